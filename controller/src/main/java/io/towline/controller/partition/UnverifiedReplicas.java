package io.towline.controller.partition;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The replicas that left the ISR and the ELR while the partition could not commit, usually because
 * their broker could not verify its disk. Each has every committed record unless its disk lost
 * some.
 *
 * <p>The metadata holds them only in the {@code lastKnownElr} of a leaderless partition, while
 * every controller is Towline. Otherwise a comparison needs more replicas after a failover.
 */
final class UnverifiedReplicas {
  /** Valid while the partition equals {@code state}. */
  private record Entry(Partition state, int[] brokerIds) {}

  private final Map<PartitionKey, Entry> entries = new HashMap<>();

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int[] getBrokerIds(PartitionKey key, Partition state) {
    Entry entry = entries.get(key);
    return entry != null && entry.state.equals(state) ? entry.brokerIds : BrokerIds.NONE;
  }

  /** Returns the replicas that have every committed record, unless their disk lost some. */
  int[] getCompleteReplicas(PartitionKey key, Partition state, boolean isElrValid) {
    int[] brokerIds = ReplicaLists.union(getBrokerIds(key, state), state.isr());
    return isElrValid
        ? ReplicaLists.union(brokerIds, ReplicaLists.union(state.elr(), state.lastKnownElr()))
        : brokerIds;
  }

  void setBrokerIds(PartitionKey key, Partition state, int[] brokerIds) {
    if (brokerIds.length == 0) {
      entries.remove(key);
    } else {
      entries.put(key, new Entry(state, brokerIds));
    }
  }

  void removeTopics(Predicate<Uuid> topicIdFilter) {
    entries.keySet().removeIf(key -> topicIdFilter.test(key.topicId()));
  }

  void clear() {
    entries.clear();
  }
}
