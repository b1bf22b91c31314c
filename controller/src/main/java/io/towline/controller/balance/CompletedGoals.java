package io.towline.controller.balance;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;

/** Removes the factors that topics have reached, and the drains of brokers that are gone. */
final class CompletedGoals {
  /**
   * The partition at which each topic's last scan has stopped. The next one starts there, so all
   * scans of one change visit each partition about twice.
   */
  private final Map<Uuid, Integer> incompleteIndexes = new HashMap<>();

  void removeGoals(ChangeSet changes) {
    MetadataView image = changes.getImage();
    Map<Uuid, Integer> factors = BalanceStore.listReplicationFactors(image);
    incompleteIndexes.keySet().retainAll(factors.keySet());
    factors.forEach((topicId, factor) -> {
      Topic topic = image.getTopic(topicId);
      if (topic == null || hasFactor(topic, factor)) {
        changes.append(BalanceStore.createFactorRecord(topicId, null));
      }
    });
    for (int brokerId : BalanceStore.listDrainedBrokerIds(image)) {
      if (image.getBroker(brokerId) == null && image.countPartitionsOfBroker(brokerId) == 0) {
        changes.append(BalanceStore.createDrainRecord(brokerId, false));
      }
    }
  }

  private boolean hasFactor(Topic topic, int factor) {
    int firstIndex = incompleteIndexes.getOrDefault(topic.id(), 0);
    for (int count = 0; count < topic.partitionCount(); count++) {
      int index = (firstIndex + count) % topic.partitionCount();
      Partition partition = topic.requirePartition(index);
      if (partition.replicas().length != factor || partition.isReassigning()) {
        incompleteIndexes.put(topic.id(), index);
        return false;
      }
    }
    return true;
  }
}
