package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.Assignor;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.Uuid;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Runs the {@link Assignor} of a KIP-848 group. */
final class TargetAssignments {
  /**
   * A topic and its subscribers.
   *
   * @param memberIndexes the subscribers' positions in the list of assignments
   */
  record Subscribers(Uuid topicId, int partitionCount, BitSet memberIndexes) {}

  private TargetAssignments() {}

  /** Returns each member's new partitions, given its {@code previous} ones. */
  static List<SortedSet<PartitionKey>> computeTargets(
      Assignor assignor, List<Subscribers> topics, List<SortedSet<PartitionKey>> previous) {
    List<SortedSet<PartitionKey>> result =
        Stream.<SortedSet<PartitionKey>>generate(TreeSet::new).limit(previous.size()).toList();
    switch (assignor) {
      case UNIFORM -> new UniformAssignment(result).assign(topics, previous);
      case RANGE -> topics.forEach(topic -> assignRanges(topic, result));
    }
    return result;
  }

  private static void assignRanges(Subscribers topic, List<SortedSet<PartitionKey>> result) {
    int partition = 0;
    int remainingCount = topic.memberIndexes.cardinality();
    for (int memberIndex = topic.memberIndexes.nextSetBit(0);
        partition < topic.partitionCount;
        memberIndex = topic.memberIndexes.nextSetBit(memberIndex + 1)) {
      int end = partition + Math.ceilDiv(topic.partitionCount - partition, remainingCount--);
      while (partition < end) {
        result.get(memberIndex).add(new PartitionKey(topic.topicId, partition++));
      }
    }
  }
}
