package io.towline.controller.partition;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The leader epoch in which each replica outside the ISR was last a member, if it left during this
 * controller's term. It has taken part in no commit of a later epoch.
 */
final class IsrDepartures {
  private record Key(PartitionKey partition, int brokerId) {}

  private final Map<Key, Integer> epochs = new HashMap<>();

  void recordChange(PartitionKey key, Partition previous, int[] replicas, int[] isr) {
    for (int brokerId : previous.replicas()) {
      if (BrokerIds.contains(isr, brokerId) || !BrokerIds.contains(replicas, brokerId)) {
        epochs.remove(new Key(key, brokerId));
      } else if (previous.isInIsr(brokerId)) {
        epochs.put(new Key(key, brokerId), previous.leaderEpoch());
      }
    }
  }

  /** Returns {@link Integer#MAX_VALUE} if the epoch is unknown. */
  int getLastIsrEpoch(PartitionKey key, int brokerId) {
    return epochs.getOrDefault(new Key(key, brokerId), Integer.MAX_VALUE);
  }

  void removeTopics(Predicate<Uuid> topicIdFilter) {
    epochs.keySet().removeIf(key -> topicIdFilter.test(key.partition.topicId()));
  }
}
