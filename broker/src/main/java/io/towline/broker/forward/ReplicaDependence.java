package io.towline.broker.forward;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Envelopes;
import io.towline.protocol.Request;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the reply to a change must wait until this broker's replicas reflect it. That can
 * take much longer than its arrival, because earlier changes open and close logs first.
 */
final class ReplicaDependence {
  private ReplicaDependence() {}

  /**
   * Returns whether a client's next request to {@code brokerId} can observe {@code change} in a
   * replica.
   */
  static boolean affectsReplicas(Request<?> change, MetadataImage image, int brokerId) {
    if (Envelopes.isReadOnly(change)) {
      return false;
    }
    return switch (change) {
      case CreateTopicsRequest _,
          CreatePartitionsRequest _,
          ElectLeadersRequest _,
          UpdateFeaturesRequest _,
          UnregisterBrokerRequest _ ->
          true;
      case AlterConfigsRequest request -> affectsLeaders(request.resources(), image, brokerId);
      case IncrementalAlterConfigsRequest request ->
          affectsLeaders(request.resources(), image, brokerId);
      default -> false;
    };
  }

  private static boolean affectsLeaders(
      List<? extends AlteredResource> resources, MetadataImage image, int brokerId) {
    return resources.stream()
        .anyMatch(resource ->
            resource.resourceType() == ConfigResource.BROKER
                || (resource.resourceType() == ConfigResource.TOPIC
                    && leadsPartition(image.getTopic(resource.resourceName()), brokerId)));
  }

  private static boolean leadsPartition(@Nullable Topic topic, int brokerId) {
    return topic != null
        && topic.partitions().streamValues().anyMatch(partition -> partition.leader() == brokerId);
  }
}
