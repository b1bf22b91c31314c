package io.towline.coordinator.consumer;

import io.towline.metadata.PartitionKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One run of the uniform assignor. Members keep what they may, the rest goes to the least loaded
 * subscriber, and then partitions move from the most to the least loaded until no move helps.
 */
final class UniformAssignment {
  /** The partitions of all topics that have the same subscribers, by owner. */
  private record Pool(
      BitSet memberIndexes,
      Map<Integer, List<PartitionKey>> partitionsByMember,
      List<PartitionKey> unassigned) {}

  private final List<SortedSet<PartitionKey>> result;
  private final int[] loads;
  private final Comparator<Integer> byLoad;

  UniformAssignment(List<SortedSet<PartitionKey>> result) {
    this.result = result;
    loads = new int[result.size()];
    byLoad =
        Comparator.<Integer>comparingInt(member -> loads[member])
            .thenComparingInt(member -> member);
  }

  void assign(List<TargetAssignments.Subscribers> topics, List<SortedSet<PartitionKey>> previous) {
    Collection<Pool> pools = createPools(topics, previous);
    boolean hasMoved = true;
    // Each move lowers the sum of the squared loads, so this ends.
    while (hasMoved) {
      hasMoved = false;
      for (Pool pool : pools) {
        hasMoved |= balancePool(pool);
      }
    }
    pools.forEach(pool ->
        pool.partitionsByMember.forEach(
            (member, partitions) -> result.get(member).addAll(partitions)));
  }

  private Collection<Pool> createPools(
      List<TargetAssignments.Subscribers> topics, List<SortedSet<PartitionKey>> previous) {
    var previousOwners = new HashMap<PartitionKey, Integer>();
    for (int member = 0; member < previous.size(); member++) {
      for (PartitionKey partition : previous.get(member)) {
        previousOwners.put(partition, member);
      }
    }
    var pools = new LinkedHashMap<BitSet, Pool>();
    for (TargetAssignments.Subscribers topic : topics) {
      Pool pool =
          pools.computeIfAbsent(
              topic.memberIndexes(),
              members -> new Pool(members, new HashMap<>(), new ArrayList<>()));
      for (int index = 0; index < topic.partitionCount(); index++) {
        var partition = new PartitionKey(topic.topicId(), index);
        int owner = previousOwners.getOrDefault(partition, -1);
        if (owner >= 0 && pool.memberIndexes.get(owner)) {
          getPartitions(pool, owner).add(partition);
          loads[owner]++;
        } else {
          pool.unassigned.add(partition);
        }
      }
    }
    return pools.values();
  }

  /** Returns whether any load changed. */
  private boolean balancePool(Pool pool) {
    SortedSet<Integer> subscribers = selectCandidates(pool);
    boolean hasMoved = !pool.unassigned.isEmpty();
    pool.unassigned.forEach(partition -> giveToLeastLoaded(pool, subscribers, partition));
    pool.unassigned.clear();
    while (loads[subscribers.last()] > loads[subscribers.first()] + 1) {
      int mostLoaded = subscribers.removeLast();
      // A member whose load is all in other pools can give nothing here.
      if (!getPartitions(pool, mostLoaded).isEmpty()) {
        loads[mostLoaded]--;
        giveToLeastLoaded(pool, subscribers, getPartitions(pool, mostLoaded).removeLast());
        subscribers.add(mostLoaded);
        hasMoved = true;
      }
    }
    pool.partitionsByMember.values().removeIf(List::isEmpty);
    return hasMoved;
  }

  /** Returns the owners, and as many of the least loaded subscribers as there are partitions. */
  private SortedSet<Integer> selectCandidates(Pool pool) {
    int partitionCount =
        pool.unassigned.size()
            + pool.partitionsByMember.values().stream().mapToInt(List::size).sum();
    var candidates = new TreeSet<>(byLoad);
    int maxLoad = Integer.MAX_VALUE;
    for (int member = pool.memberIndexes.nextSetBit(0);
        member >= 0;
        member = pool.memberIndexes.nextSetBit(member + 1)) {
      if (loads[member] < maxLoad) {
        candidates.add(member);
        // One more keeps the set from being empty.
        if (candidates.size() > partitionCount + 1) {
          candidates.removeLast();
          maxLoad = loads[candidates.last()];
        }
      }
    }
    candidates.addAll(pool.partitionsByMember.keySet());
    return candidates;
  }

  private void giveToLeastLoaded(
      Pool pool, SortedSet<Integer> subscribers, PartitionKey partition) {
    int receiver = subscribers.removeFirst();
    getPartitions(pool, receiver).add(partition);
    loads[receiver]++;
    subscribers.add(receiver);
  }

  private static List<PartitionKey> getPartitions(Pool pool, int member) {
    return pool.partitionsByMember.computeIfAbsent(member, _ -> new ArrayList<>());
  }
}
