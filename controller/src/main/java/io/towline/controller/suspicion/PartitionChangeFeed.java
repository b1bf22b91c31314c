package io.towline.controller.suspicion;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the failure detector's parts what each operation has changed, so that none rescans.
 *
 * @param scannedBrokers those whose partitions have not changed since their scan, by id
 */
record PartitionChangeFeed(
    Int2ObjectMap<BrokerHealth> brokers,
    Int2ObjectMap<BrokerHealth> scannedBrokers,
    SuspectExclusion exclusion,
    LeadershipReturns returns)
    implements Consumer<ChangeSet> {
  @Override
  public void accept(ChangeSet changes) {
    MetadataView image = changes.getImage();
    // In a healthy cluster, no part tracks a partition.
    boolean needsPartitions =
        !scannedBrokers.isEmpty() || !exclusion.isEmpty() || !returns.isEmpty();
    boolean mayRemoveReplicas = false;
    for (MetadataRecord record : changes.getRecords()) {
      switch (record) {
        case PartitionChangeRecord change when needsPartitions -> {
          recordChange(image, image.getTopic(change.topicId()), change.partitionId());
          mayRemoveReplicas |= change.replicas() != null;
        }
        case PartitionRecord created when needsPartitions ->
            recordChange(image, image.getTopic(created.topicId()), created.partitionId());
        case ConfigRecord config -> recordConfig(image, config);
        case BrokerRegistrationChangeRecord change
            when change.fenced() == BrokerRegistrationChangeRecord.FENCE
                && brokers.containsKey(change.brokerId()) ->
            brokers.get(change.brokerId()).recordFence();
        case FeatureLevelRecord _ -> exclusion.recordClusterChange();
        case RemoveTopicRecord _ -> mayRemoveReplicas = true;
        default -> {}
      }
    }
    if (mayRemoveReplicas && !scannedBrokers.isEmpty()) {
      scannedBrokers.values().forEach(health -> health.hasChangedPartitions = true);
      scannedBrokers.clear();
    }
  }

  private void recordConfig(MetadataView image, ConfigRecord config) {
    if (exclusion.isEmpty() || !config.name().equals(TopicConfigs.MIN_INSYNC_REPLICAS.name())) {
      return;
    }
    if (config.resourceType() != ConfigResource.TOPIC) {
      exclusion.recordClusterChange();
      return;
    }
    Topic topic = image.getTopic(config.resourceName());
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      recordChange(image, topic, index);
    }
  }

  private void recordChange(MetadataView image, @Nullable Topic topic, int index) {
    if (topic == null) {
      return;
    }
    var entry = new PartitionEntry(topic, index, topic.requirePartition(index));
    for (int brokerId : entry.partition().replicas()) {
      BrokerHealth health = scannedBrokers.remove(brokerId);
      if (health != null) {
        health.hasChangedPartitions = true;
      }
      returns.recordChange(brokerId, entry);
    }
    exclusion.recordChange(image, entry);
  }
}
