package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownKafkaPythonBugsTest {
  private static final int PREFERRED_ID = 101;
  private static final int COORDINATOR_ID = 102;
  private static final int KAFKA_PYTHON_VERSION = 2;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final String NAME = "events";

  @TempDir Path directory;

  // journal/bug-T-35-kafka-python-after-pause.md. A pause no longer moves the coordinator of such
  // a client, so a reassignment does.
  @Test
  @SuppressWarnings("removal") // The group has no consumer that could supply its metadata.
  void commitsOffsetsIfThePreferredCoordinatorReturnsAfterTheRequestTimeout() throws Exception {
    try (Cluster cluster =
        GroupFixture.describeCluster(directory)
            .setProperty("auto.leader.rebalance.enable", "false")
            .setProperty("towline.controller.suspicion.timeout.ms", "0")
            .start()) {
      var offsetsTopic = new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(COORDINATOR_ID)));
      cluster.getAdmin().createTopics(List.of(offsetsTopic)).all().get();
      GroupFixture group = GroupFixture.create(cluster, NAME);
      AdminOperations.reassignPartition(
          cluster.getAdmin(), GroupCoordinator.TOPIC, 0, List.of(PREFERRED_ID, COORDINATOR_ID));
      try (var producer = group.createTransactionalProducer();
          var connection =
              new WireConnection(
                  cluster.getNode(PREFERRED_ID).getSocketAddress(),
                  REQUEST_TIMEOUT,
                  Optional.empty())) {
        producer.beginTransaction();
        producer.sendOffsetsToTransaction(
            Map.of(new TopicPartition(NAME, 0), new OffsetAndMetadata(1)),
            new ConsumerGroupMetadata(NAME));
        var transaction =
            cluster.getAdmin().describeTransactions(List.of(NAME)).description(NAME).get();
        var topic =
            new TxnOffsetCommitRequest.Topic(
                NAME, Uuid.ZERO, List.of(new TxnOffsetCommitRequest.Partition(0, 2, -1, "")));
        var commit =
            new TxnOffsetCommitRequest(
                NAME,
                NAME,
                transaction.producerId(),
                (short) transaction.producerEpoch(),
                -1,
                "",
                null,
                List.of(topic));

        assertThatThrownBy(() ->
                assertThat(
                        connection
                            .send(commit, KAFKA_PYTHON_VERSION)
                            .topics()
                            .getFirst()
                            .partitions()
                            .getFirst()
                            .errorCode())
                    .isZero())
            .isInstanceOf(IOException.class);
      }
    }
  }
}
