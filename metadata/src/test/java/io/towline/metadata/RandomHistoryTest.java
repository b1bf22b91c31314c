package io.towline.metadata;

import static io.towline.metadata.TestRecords.beginPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BatchReplay;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the indexes, differences and snapshots of images from a random sequence of changes. */
class RandomHistoryTest {
  private static final int BROKER_COUNT = 6;
  private static final int LOCAL_ID = 2;

  private final Random random = new Random(11);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesEqualAFullScanInEveryImage(boolean isBroker) {
    for (MetadataImage image : createHistory(createEmptyImage(isBroker))) {
      List<PartitionEntry> all = listPartitions(image);
      assertThat(image.partitionCount()).isEqualTo(all.size());
      assertThat(all)
          .allMatch(entry ->
              entry.topic().partitions().isFullyReplicated(entry.index())
                  == (entry.partition().hasLeader()
                      && entry.partition().isr().length == entry.partition().replicas().length));
      IntStream.range(0, BROKER_COUNT)
          .forEach(id ->
              assertThat(image.getPartitionsOfBroker(id))
                  .isEqualTo(
                      all.stream().filter(entry -> entry.partition().hasReplica(id)).toList()));
      for (PartitionCondition condition : PartitionCondition.values()) {
        assertThat(image.getPartitions(condition))
            .isEqualTo(all.stream().filter(entry -> matches(condition, entry.partition())).toList())
            .hasSize(image.countPartitions(condition));
      }
    }
  }

  private static boolean matches(PartitionCondition condition, Partition partition) {
    return switch (condition) {
      case LEADERLESS -> !partition.hasLeader();
      case NOT_ON_PREFERRED_LEADER -> !partition.hasPreferredLeader();
      case REASSIGNING -> partition.isReassigning();
      case HAS_ELR -> partition.hasElr();
    };
  }

  @Test
  void changesLeadFromAnyImageToAnyOtherAlsoAcrossASnapshot() {
    List<MetadataImage> history = createHistory(MetadataImage.EMPTY);
    for (int round = 0; round < 100; round++) {
      MetadataImage previous = history.get(random.nextInt(history.size()));
      MetadataImage source = history.get(random.nextInt(history.size()));
      MetadataImage current =
          round % 2 == 0 ? source : reloadFromSnapshot(source, MetadataImage.EMPTY);
      Map<String, Partition> partitions = mapPartitions(previous);

      new MetadataChanges(previous, current)
          .visitPartitions((topic, index, before, after) -> {
            String key = topic.name() + "-" + index;
            assertThat(before).isEqualTo(partitions.get(key)).isNotEqualTo(after);
            partitions.compute(key, (_, _) -> after);
          });

      assertThat(partitions).isEqualTo(mapPartitions(source));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changedReplicasAreTheChangedPartitionsOfTheBroker(boolean isBroker) {
    MetadataImage empty = createEmptyImage(isBroker);
    List<MetadataImage> history = createHistory(empty);
    for (int index = 1; index < history.size(); index++) {
      MetadataImage previous = history.get(index % 3 == 0 ? random.nextInt(index) : index - 1);
      MetadataImage current = history.get(index);
      var changes =
          new MetadataChanges(
              previous, index % 4 == 0 ? reloadFromSnapshot(current, empty) : current);
      var expected = new ArrayList<List<Object>>();
      changes.visitPartitions((topic, partitionIndex, before, after) -> {
        if ((before != null && before.hasReplica(LOCAL_ID))
            || (after != null && after.hasReplica(LOCAL_ID))) {
          expected.add(Arrays.asList(topic.id(), partitionIndex, before, after));
        }
      });
      var visited = new ArrayList<List<Object>>();
      changes.visitReplicas(
          LOCAL_ID,
          (topic, partitionIndex, before, after) ->
              visited.add(Arrays.asList(topic.id(), partitionIndex, before, after)));
      assertThat(visited).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static MetadataImage createEmptyImage(boolean isBroker) {
    return isBroker ? MetadataImage.createForBroker(LOCAL_ID) : MetadataImage.EMPTY;
  }

  private static MetadataImage reloadFromSnapshot(MetadataImage image, MetadataImage empty) {
    MetadataImageBuilder builder = empty.toBuilder();
    new SnapshotBatches(image, 0)
        .forEachRemaining(
            batch -> BatchReplay.replaySnapshotBatches(builder, batch, image.endOffset()));
    return builder.build();
  }

  private static List<PartitionEntry> listPartitions(MetadataImage image) {
    List<PartitionEntry> entries = new ArrayList<>();
    for (Topic topic : image.getTopics()) {
      IntStream.range(0, topic.partitionCount())
          .forEach(index ->
              entries.add(new PartitionEntry(topic, index, topic.requirePartition(index))));
    }
    return entries;
  }

  private static Map<String, Partition> mapPartitions(MetadataImage image) {
    return listPartitions(image).stream()
        .collect(
            Collectors.toMap(
                entry -> entry.topic().name() + "-" + entry.index(), PartitionEntry::partition));
  }

  private List<MetadataImage> createHistory(MetadataImage empty) {
    List<MetadataImage> history = new ArrayList<>();
    MetadataImageBuilder builder =
        reloadFromSnapshot(TestRecords.createImage(MetadataVersion.LATEST), empty).toBuilder();
    for (int step = 0; step < 4_000; step++) {
      String name = "topic" + random.nextInt(40);
      Topic topic = builder.getTopic(name);
      if (topic == null) {
        builder.replay(new TopicRecord(name, Uuid.generate(random)));
      } else if (random.nextInt(40) == 0) {
        builder.replay(new RemoveTopicRecord(topic.id()));
      } else if (topic.partitionCount() == 0 || random.nextBoolean()) {
        builder.replay(beginPartition(topic.id(), topic.partitionCount(), pickBrokers(1)).build());
      } else {
        builder.replay(
            new PartitionChangeRecordBuilder()
                .setTopicId(topic.id())
                .setPartitionId(random.nextInt(topic.partitionCount()))
                .setReplicas(pickBrokers(1))
                .setAddingReplicas(pickBrokers(0))
                .setEligibleLeaderReplicas(pickBrokers(0))
                .setLeader(random.nextInt(-2, 3))
                .build());
      }
      if (random.nextInt(50) == 0) {
        history.add(builder.build());
        builder = random.nextBoolean() ? builder : history.getLast().toBuilder();
      }
    }
    return history;
  }

  private int[] pickBrokers(int minimumCount) {
    return random.ints(0, BROKER_COUNT).distinct().limit(random.nextInt(minimumCount, 4)).toArray();
  }
}
