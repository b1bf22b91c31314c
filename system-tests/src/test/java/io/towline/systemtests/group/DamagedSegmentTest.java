package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedSegmentTest {
  private static final String SEGMENT = "damaged-0/00000000000000000000.log";

  @TempDir Path directory;

  @Test
  void servesEveryRecordAndRepairsARunningLeaderWhoseIndexedSegmentIsDamaged() throws Exception {
    try (Cluster cluster =
        GroupFixture.describeCluster(directory).disableBrokerTimeouts().start()) {
      var group = GroupFixture.create(cluster, "damaged");
      // Only a segment of some size gets an index file, which replaces the scan at start-up.
      List<String> expected = group.sendValues("v".repeat(100_000));
      Node leader = cluster.getNode(describePartition(group).leader().id());
      leader.terminate();
      Path segment = leader.getDataDirectory().resolve(SEGMENT);
      byte[] original = Files.readAllBytes(segment);
      byte[] damaged = original.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(segment, damaged);
      leader.start();
      waitUntilInSync(group);
      cluster.waitUntil(
          "the leadership of " + leader,
          () -> {
            cluster
                .getAdmin()
                .electLeaders(ElectionType.PREFERRED, Set.of(new TopicPartition(group.name(), 0)))
                .partitions()
                .get();
            return describePartition(group).leader().id() == leader.getId();
          });

      try (var consumer = PollingConsumer.start(group)) {
        Waits.waitUntil("every record", () -> consumer.values.containsAll(expected));
        assertThat(expected.containsAll(consumer.values)).isTrue();
      }
      assertThat(segment).hasBinaryContent(original);
      cluster.waitUntilBrokersCaughtUp();
      assertThat(describePartition(group).leader().id()).isEqualTo(leader.getId());
      waitUntilInSync(group);
    }
  }

  @Test
  void needsAnUncleanElectionOnlyIfEveryReplicaLacksASegment() throws Exception {
    try (Cluster cluster =
        GroupFixture.describeCluster(directory)
            .setProperty("log.segment.bytes", "1048576")
            .start()) {
      var group = GroupFixture.create(cluster, "damaged");
      // Each record has its own segment.
      var expected = new ArrayList<>(group.sendValues("v".repeat(600_000)));
      expected.remove(GroupFixture.PARTITION_COUNT);
      cluster.getBrokers().forEach(Node::terminate);
      for (Node broker : cluster.getBrokers()) {
        int partitionCount =
            broker.equals(cluster.getBrokers().getLast()) ? 1 : GroupFixture.PARTITION_COUNT;
        for (int index = 0; index < partitionCount; index++) {
          Files.delete(
              broker.getDataDirectory().resolve("damaged-%d/%020d.log".formatted(index, 1)));
        }
      }
      cluster.getBrokers().forEach(Node::start);
      cluster.waitUntil(
          "a leader for each partition with a complete log",
          () ->
              group.describePartitions(group.name()).stream()
                  .skip(1)
                  .allMatch(partition -> partition.isr().size() == 3));
      assertThat(describePartition(group).isr()).isEmpty();
      cluster
          .getAdmin()
          .electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(group.name(), 0)))
          .all()
          .get();
      cluster.waitUntilServing();
      waitUntilInSync(group);

      assertThat(group.readCommittedRecords())
          .map(record -> record.value().replace("v", ""))
          .containsExactlyInAnyOrderElementsOf(
              expected.stream().map(value -> value.replace("v", "")).toList());
    }
  }

  private static void waitUntilInSync(GroupFixture group) {
    group
        .cluster()
        .waitUntil("three in-sync replicas", () -> describePartition(group).isr().size() == 3);
  }

  private static TopicPartitionInfo describePartition(GroupFixture group) throws Exception {
    return group.describePartitions(group.name()).getFirst();
  }
}
