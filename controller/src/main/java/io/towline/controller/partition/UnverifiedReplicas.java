package io.towline.controller.partition;

import io.towline.controller.election.UnlistedReplicas;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Each partition's {@link UnlistedReplicas}. The metadata holds them only in the {@code
 * lastKnownElr} of a leaderless partition, while every controller is Towline. Otherwise a
 * comparison needs more replicas after a failover.
 */
final class UnverifiedReplicas {
  /** Valid while the partition equals {@code state}. */
  private record Entry(Partition state, UnlistedReplicas replicas) {}

  private final Map<PartitionKey, Entry> entries = new HashMap<>();

  UnlistedReplicas getReplicas(PartitionKey key, Partition state) {
    Entry entry = entries.isEmpty() ? null : entries.get(key);
    return entry != null && entry.state.equals(state) ? entry.replicas : UnlistedReplicas.NONE;
  }

  void setReplicas(PartitionKey key, Partition state, UnlistedReplicas replicas) {
    if (replicas.brokerIds().length > 0) {
      entries.put(key, new Entry(state, replicas));
    } else if (!entries.isEmpty()) {
      entries.remove(key);
    }
  }

  void removePartition(PartitionKey key) {
    entries.remove(key);
  }

  void removeTopics(Predicate<Uuid> topicIdFilter) {
    entries.keySet().removeIf(key -> topicIdFilter.test(key.topicId()));
  }

  void clear() {
    entries.clear();
  }
}
