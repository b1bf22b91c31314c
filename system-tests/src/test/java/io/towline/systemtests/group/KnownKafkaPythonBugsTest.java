package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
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

  // journal/bugs/transactions/T-035-kafka-python-after-pause.md. A pause no longer moves the
  // coordinator of such
  // a client, so a reassignment does.
  @Test
  @SuppressWarnings("removal") // The group has no consumer that could supply its metadata.
  void commitsOffsetsIfThePreferredCoordinatorReturnsAfterTheRequestTimeout() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      GroupFixture group = createGroupAwayFromPreferredCoordinator(cluster);
      try (var producer = group.createTransactionalProducer();
          var connection = connectToPreferredCoordinator(cluster)) {
        producer.beginTransaction();
        producer.sendOffsetsToTransaction(
            Map.of(new TopicPartition(NAME, 0), new OffsetAndMetadata(1)),
            new ConsumerGroupMetadata(NAME));
        var transaction =
            cluster.getAdmin().describeTransactions(List.of(NAME)).description(NAME).get();

        assertThatThrownBy(() ->
                assertThat(
                        commitOffset(
                            connection, transaction.producerId(), transaction.producerEpoch()))
                    .isEqualTo(ErrorCode.NONE))
            .isInstanceOf(IOException.class);
      }
    }
  }

  // journal/bugs/transactions/T-035-kafka-python-after-pause.md. Such a client is taken for
  // kafka-python.
  @Test
  void redirectsSaramaWithACustomClientId() throws Exception {
    try (Cluster cluster = describeCluster().start()) {
      createGroupAwayFromPreferredCoordinator(cluster);
      cluster.waitUntil(
          "a redirection of the default client id",
          () -> commitAsSarama(cluster, "sarama") == ErrorCode.NOT_COORDINATOR);

      assertThatThrownBy(() ->
              assertThat(commitAsSarama(cluster, "orders")).isEqualTo(ErrorCode.NOT_COORDINATOR))
          .isInstanceOf(IOException.class);
    }
  }

  private ClusterBuilder describeCluster() {
    return GroupFixture.describeCluster(directory)
        .setProperty("auto.leader.rebalance.enable", "false")
        .disableBrokerTimeouts();
  }

  private static GroupFixture createGroupAwayFromPreferredCoordinator(Cluster cluster)
      throws Exception {
    var offsetsTopic = new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(COORDINATOR_ID)));
    cluster.createTopics(offsetsTopic);
    GroupFixture group = GroupFixture.create(cluster, NAME);
    AdminOperations.reassignPartition(
        cluster.getAdmin(), GroupCoordinator.TOPIC, 0, List.of(PREFERRED_ID, COORDINATOR_ID));
    cluster.waitUntilBrokersCaughtUp();
    return group;
  }

  private static WireConnection connectToPreferredCoordinator(Cluster cluster) throws IOException {
    return new WireConnection(
        cluster.getNode(PREFERRED_ID).getSocketAddress(), REQUEST_TIMEOUT, Optional.empty());
  }

  private static ErrorCode commitAsSarama(Cluster cluster, String clientId) throws IOException {
    try (var connection = connectToPreferredCoordinator(cluster)) {
      connection.setClientId(clientId);
      return commitOffset(connection, 0, 0);
    }
  }

  private static ErrorCode commitOffset(
      WireConnection connection, long producerId, int producerEpoch) throws IOException {
    var topic =
        new TxnOffsetCommitRequest.Topic(
            NAME, Uuid.ZERO, List.of(new TxnOffsetCommitRequest.Partition(0, 2, -1, "")));
    var commit =
        new TxnOffsetCommitRequest(
            NAME, NAME, producerId, (short) producerEpoch, -1, "", null, List.of(topic));
    return ErrorCode.forCode(
        connection
            .send(commit, KAFKA_PYTHON_VERSION)
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }
}
