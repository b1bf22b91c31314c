package io.towline.coordinator.consumer;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The strategies that compute a group's target assignment. */
public enum Assignor {
  /** Balances the partition counts and moves as few partitions as it can. */
  UNIFORM,

  /**
   * Gives each subscriber a contiguous range of each topic, so that equal indexes stay together.
   */
  RANGE;

  /**
   * A topic and its subscribers.
   *
   * @param memberIndexes the subscribers' positions in the list of assignments, ascending
   */
  record Subscribers(Uuid topicId, int partitionCount, List<Integer> memberIndexes) {}

  /** Parses the value of {@code group.consumer.assignors}. */
  public static List<Assignor> parseNames(List<String> entries) {
    // Stock also accepts the class name of a built-in assignor, and 3.9 only that.
    List<String> names =
        entries.stream()
            .map(entry ->
                switch (entry) {
                  case "org.apache.kafka.coordinator.group.assignor.UniformAssignor" -> "uniform";
                  case "org.apache.kafka.coordinator.group.assignor.RangeAssignor" -> "range";
                  default -> entry;
                })
            .toList();
    if (names.isEmpty() || !Set.of("uniform", "range").containsAll(names)) {
      throw new IllegalArgumentException(
          "expected uniform, range or both; custom assignors are not supported");
    }
    return names.stream().map(name -> valueOf(name.toUpperCase(Locale.ROOT))).toList();
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns each member's new partitions, given its {@code previous} ones. */
  List<SortedSet<PartitionKey>> assign(
      List<Subscribers> topics, List<SortedSet<PartitionKey>> previous) {
    List<SortedSet<PartitionKey>> result =
        Stream.<SortedSet<PartitionKey>>generate(TreeSet::new).limit(previous.size()).toList();
    switch (this) {
      case UNIFORM -> new UniformAssignment(result).assign(topics, previous);
      case RANGE -> topics.forEach(topic -> assignRanges(topic, result));
    }
    return result;
  }

  private static void assignRanges(Subscribers topic, List<SortedSet<PartitionKey>> result) {
    int partition = 0;
    int remainingCount = topic.memberIndexes.size();
    for (int memberIndex : topic.memberIndexes) {
      int end = partition + Math.ceilDiv(topic.partitionCount - partition, remainingCount--);
      while (partition < end) {
        result.get(memberIndex).add(new PartitionKey(topic.topicId, partition++));
      }
    }
  }
}
