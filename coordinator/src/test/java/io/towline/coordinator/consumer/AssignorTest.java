package io.towline.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.Assignor;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignorTest {
  @Test
  void givesRangesWithEqualIndexesToOneMember() {
    List<SortedSet<PartitionKey>> result =
        TargetAssignments.computeTargets(Assignor.RANGE, createTopics(2, 5, 2), createEmpty(2));
    assertThat(result.get(0)).map(PartitionKey::index).containsExactly(0, 1, 2, 0, 1, 2);
    assertThat(result.get(1)).map(PartitionKey::index).containsExactly(3, 4, 3, 4);
  }

  @Test
  void movesOnlyTheShareOfANewMember() {
    var previous =
        new ArrayList<>(
            TargetAssignments.computeTargets(
                Assignor.UNIFORM, createTopics(10, 12, 5), createEmpty(5)));
    previous.add(new TreeSet<>());
    List<SortedSet<PartitionKey>> result =
        TargetAssignments.computeTargets(Assignor.UNIFORM, createTopics(10, 12, 6), previous);
    assertThat(result).allSatisfy(partitions -> assertThat(partitions).hasSize(20));
    IntStream.range(0, 5)
        .forEach(member -> assertThat(previous.get(member)).containsAll(result.get(member)));
  }

  @Test
  void leavesNoMoveThatImprovesTheBalanceOfUnequalSubscriptions() {
    var random = new SplittableRandom(1);
    List<SortedSet<PartitionKey>> previous = createEmpty(6);
    for (int round = 0; round < 200; round++) {
      List<TargetAssignments.Subscribers> topics =
          IntStream.range(0, 5)
              .mapToObj(topic ->
                  new TargetAssignments.Subscribers(
                      new Uuid(1, topic), 1 + random.nextInt(20), toBitSet(random.ints(3, 0, 6))))
              .toList();
      List<SortedSet<PartitionKey>> result =
          TargetAssignments.computeTargets(Assignor.UNIFORM, topics, previous);
      assertThat(result.stream().mapToInt(Set::size).sum())
          .isEqualTo(topics.stream().mapToInt(TargetAssignments.Subscribers::partitionCount).sum());
      for (TargetAssignments.Subscribers topic : topics) {
        int minLoad =
            topic.memberIndexes().stream()
                .map(member -> result.get(member).size())
                .min()
                .orElseThrow();
        for (int index = 0; index < topic.partitionCount(); index++) {
          var partition = new PartitionKey(topic.topicId(), index);
          assertThat(topic.memberIndexes().stream().boxed())
              .map(result::get)
              .filteredOn(owned -> owned.contains(partition))
              .singleElement()
              .matches(owned -> owned.size() <= minLoad + 1);
        }
      }
      previous = result;
    }
  }

  private static List<TargetAssignments.Subscribers> createTopics(
      int topicCount, int partitionCount, int memberCount) {
    return IntStream.range(0, topicCount)
        .mapToObj(topic ->
            new TargetAssignments.Subscribers(
                new Uuid(1, topic), partitionCount, toBitSet(IntStream.range(0, memberCount))))
        .toList();
  }

  private static BitSet toBitSet(IntStream indexes) {
    return indexes.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private static List<SortedSet<PartitionKey>> createEmpty(int memberCount) {
    return Collections.nCopies(memberCount, new TreeSet<>());
  }
}
