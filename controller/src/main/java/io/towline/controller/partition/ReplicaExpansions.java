package io.towline.controller.partition;
import io.towline.node.IncarnationIds;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.node.EpochFence;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Arrays;
import java.util.TreeSet;

/**
 * Keeps a broker's automatic request for more replicas from replacing an operator's reassignment,
 * which the broker's image may lack. See journal/replica-expansion.md.
 */
final class ReplicaExpansions {
  private ReplicaExpansions() {}

  /** Returns whether a broker has made the request. It forwards a client's inside an Envelope. */
  static boolean isExpansion(RequestContext context) {
    return !context.isForwarded()
        && EpochFence.parseEpoch(context.clientId()) != EpochFence.ANY_EPOCH;
  }

  /** Throws {@link ApiException} unless {@code target} only adds replicas to an idle partition. */
  static void validateExpansion(MetadataView image, PartitionEntry entry, int[] target) {
    Partition partition = entry.partition();
    if (partition.isReassigning()
        || target.length <= partition.replicas().length
        || !BrokerIds.containsAll(target, partition.replicas())
        || BrokerConfigs.listFixedReplicationTopics(image).contains(entry.topic().name())) {
      throw new ApiException(
          ErrorCode.REASSIGNMENT_IN_PROGRESS,
          "Expanding replicas=%s to target=%s would replace another reassignment."
              .formatted(Arrays.toString(partition.replicas()), Arrays.toString(target)));
    }
  }

  /**
   * Ends the expansion of a coordinator's topic if an operator's {@code target} leaves a broker
   * unused.
   */
  static void recordReassignment(ChangeSet changes, String topicName, int[] target) {
    MetadataView image = changes.getImage();
    // Only Towline brokers expand, and on a stock one the key breaks the kafka-configs of Kafka 3.9.
    if (TopicNames.isInternal(topicName) && IncarnationIds.listStockBrokerIds(image).size() < image.cluster().brokers().size()
        && target.length < image.cluster().getSafeReplicationFactor()) {
      var topicNames = new TreeSet<>(BrokerConfigs.listFixedReplicationTopics(image));
      if (topicNames.add(topicName)) {
        changes.append(
            new ConfigRecord(
                ConfigResource.BROKER,
                "",
                BrokerConfigs.FIXED_REPLICATION_TOPICS,
                String.join(",", topicNames)));
      }
    }
  }
}
