package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.testkit.Cluster;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownUncleanElectionBugsTest {
  private static final int COORDINATOR_ID = 101;
  private static final int LEADER_ID = 102;
  private static final int FOLLOWER_ID = 103;
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  // W12 in journal/checks/leads-coordinators.md
  @Test
  void endsATransactionWhoseMarkerAnUncleanElectionHasLost(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        GroupFixture.describeCluster(directory)
            .setProperty("min.insync.replicas", "1")
            .setProperty("unclean.leader.election.enable", "true")
            .setProperty("transaction.state.log.replication.factor", "1")
            // A busy machine must not remove the follower from the ISR.
            .disableBrokerTimeouts()
            .start()) {
      Admin admin = cluster.getAdmin();
      cluster.createTopics(
          new NewTopic(TransactionCoordinator.TOPIC, Map.of(0, List.of(COORDINATOR_ID))),
          new NewTopic(PARTITION.topic(), Map.of(0, List.of(LEADER_ID, FOLLOWER_ID))));
      var group = new GroupFixture(cluster, PARTITION.topic());
      try (var producer = group.createTransactionalProducer("transaction.timeout.ms=600000")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(PARTITION.topic(), "value")).get();
        cluster.getNode(FOLLOWER_ID).terminate();
        producer.commitTransaction();
      }
      // The initialization of a producer waits for the markers of its predecessor.
      group.createTransactionalProducer().close();
      cluster.getNode(LEADER_ID).terminate();
      cluster.getNode(FOLLOWER_ID).start();
      cluster.waitUntil(
          "the unclean election",
          () ->
              group.describePartitions(PARTITION.topic()).getFirst().leader().id() == FOLLOWER_ID);
      group.createTransactionalProducer().close();

      OptionalLong startOffset =
          Waits.retryUntilSuccess(
              "the producer's state",
              () ->
                  admin
                      .describeProducers(List.of(PARTITION))
                      .partitionResult(PARTITION)
                      .get()
                      .activeProducers()
                      .getFirst()
                      .currentTransactionStartOffset());

      assertThatThrownBy(() -> assertThat(startOffset).isEmpty())
          .isInstanceOf(AssertionError.class);
    }
  }
}
