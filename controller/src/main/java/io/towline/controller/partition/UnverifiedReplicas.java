package io.towline.controller.partition;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.election.UnlistedReplicas;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that left the ISR and the ELR while the partition could not commit, usually because
 * their broker could not verify its disk. Each has every committed record unless its disk lost
 * some.
 *
 * <p>The metadata holds them only in the {@code lastKnownElr} of a leaderless partition, while
 * every controller is Towline. Otherwise a comparison needs more replicas after a failover.
 *
 * <p>A leaderless partition's entry also has the eligible replicas that its ELR does not list. A
 * ClearElrRecord removes them, and a minimum ISR of 1 leaves room for only one.
 */
final class UnverifiedReplicas {
  /** Valid while the partition equals {@code state}. */
  private record Entry(Partition state, int[] brokerIds, int[] eligibleIds) {}

  private final Map<PartitionKey, Entry> entries = new HashMap<>();

  UnlistedReplicas getReplicas(PartitionKey key, Partition state) {
    Entry entry = findEntry(key, state);
    return entry == null ? UnlistedReplicas.NONE : new UnlistedReplicas(entry.brokerIds, entry.eligibleIds);
  }

  void setReplicas(PartitionKey key, Partition state, UnlistedReplicas replicas) {
    setBrokerIds(key, state, replicas.brokerIds(), replicas.eligibleIds());
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int[] getBrokerIds(PartitionKey key, Partition state) {
    Entry entry = findEntry(key, state);
    return entry == null ? BrokerIds.NONE : entry.brokerIds;
  }

  /** Returns the ELR, followed by the eligible replicas that it does not list. */
  int[] getEligibleReplicas(PartitionKey key, Partition state) {
    Entry entry = state.hasLeader() ? null : findEntry(key, state);
    return entry == null ? state.elr() : ReplicaLists.union(state.elr(), entry.eligibleIds);
  }

  /** Returns the replicas that have every committed record, unless their disk lost some. */
  int[] getCompleteReplicas(PartitionKey key, Partition state, boolean isElrValid) {
    int[] brokerIds = ReplicaLists.union(getBrokerIds(key, state), state.isr());
    return isElrValid
        ? ReplicaLists.union(brokerIds, ReplicaLists.union(state.elr(), state.lastKnownElr()))
        : brokerIds;
  }

  /** Takes as {@code eligibleIds} those of {@code brokerIds} that need no log comparison. */
  void setBrokerIds(PartitionKey key, Partition state, int[] brokerIds, int[] eligibleIds) {
    if (brokerIds.length == 0) {
      entries.remove(key);
    } else {
      entries.put(key, new Entry(state, brokerIds, eligibleIds));
    }
  }

  void removeTopics(Predicate<Uuid> topicIdFilter) {
    entries.keySet().removeIf(key -> topicIdFilter.test(key.topicId()));
  }

  void clear() {
    entries.clear();
  }

  private @Nullable Entry findEntry(PartitionKey key, Partition state) {
    Entry entry = entries.get(key);
    return entry != null && entry.state.equals(state) ? entry : null;
  }
}
