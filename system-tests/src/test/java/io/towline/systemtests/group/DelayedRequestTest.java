package io.towline.systemtests.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.TopicPartitions;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnResponse;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.EndTxnResponse;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Delivers an offset commit, or a transaction request of the protocol before {@code
 * transaction.version} 2 after its retry, on the connection that its sender has abandoned. Some
 * cases move the coordinator, so they run in sequence.
 */
@Execution(ExecutionMode.SAME_THREAD)
class DelayedRequestTest {
  private static final int BROKER_ID = 101;
  private static final int OTHER_BROKER_ID = 102;
  private static final int UNUSED_BROKER_ID = 103;
  private static final int VERSION = 3;
  private static final int KAFKA_PYTHON_VERSION = 2;
  private static final int EPOCH_BUMP_VERSION = 5;
  private static final int MARKER_VERSION = 1;
  private static final int HEARTBEAT_VERSION = 1;

  @TempDir static Path directory;
  private static Cluster cluster;

  private final List<WireConnection> connections = new ArrayList<>();
  private WireConnection abandoned;
  private GroupFixture group;
  private String name;
  private long producerId;
  private short epoch;
  private int nextSequence;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        GroupFixture.describeCluster(directory)
            .disableBrokerTimeouts()
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("group.consumer.assignment.interval.ms", "0")
            .setProperty("group.consumer.session.timeout.ms", "60000")
            .setProperty("transaction.state.log.replication.factor", "1")
            .start();
    createTopic(TransactionCoordinator.TOPIC);
    createTopic(GroupCoordinator.TOPIC);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void initializeProducer(TestInfo test) throws Exception {
    name = test.getTestMethod().orElseThrow().getName();
    group = GroupFixture.create(cluster, name);
    movePartition(name, BROKER_ID);
    abandoned = openConnection();
    openConnection();
    InitProducerIdResponse response =
        sendWithRetries(createInit(), InitProducerIdResponse::errorCode);
    producerId = response.producerId();
    epoch = response.producerEpoch();
  }

  @AfterEach
  void closeConnections() throws IOException {
    for (WireConnection connection : connections) {
      connection.close();
    }
  }

  @Test
  void delayedCommitDoesNotCommitTheNextTransaction() throws Exception {
    commitFirstAndBeginSecond();
    abandoned.send(createEnd(true), VERSION);
    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedCommitIsRefusedByACoordinatorThatHasReturned() throws Exception {
    commitFirstAndBeginSecond();
    WireConnection latest = connections.getLast();
    movePartition(TransactionCoordinator.TOPIC, OTHER_BROKER_ID);
    WireConnection reopened = openConnection();
    movePartition(TransactionCoordinator.TOPIC, BROKER_ID);
    assertThat(readState()).isEqualTo(TransactionState.ONGOING);
    abandoned.send(createEnd(true), VERSION);
    reopened.send(createEnd(true), VERSION);
    // kafka-python hangs if the coordinator closes its connection.
    assertThat(latest.send(createEnd(true), VERSION).errorCode())
        .isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS.code());
    openConnection();
    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedCommitIsRefusedByACoordinatorThatHasNotSeenItsProducer() throws Exception {
    WireConnection delayed = openConnection(UNUSED_BROKER_ID);
    openConnection();
    commitFirstAndBeginSecond();
    movePartition(TransactionCoordinator.TOPIC, UNUSED_BROKER_ID);
    assertThat(readState()).isEqualTo(TransactionState.ONGOING);

    delayed.send(createEnd(true), VERSION);

    movePartition(TransactionCoordinator.TOPIC, BROKER_ID);
    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedCommitIsRefusedAsTheFirstRequestOfItsConnection() throws Exception {
    commitFirstAndBeginSecond();

    try (var acceptedLate = new WireConnection(cluster.getNode(BROKER_ID))) {
      acceptedLate.send(createEnd(true), KAFKA_PYTHON_VERSION);
    }

    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedOffsetDoesNotReplaceALaterOneOfItsTransaction() throws Exception {
    writeOffset(1);
    connections.getLast().send(createOffsetCommit(2), EPOCH_BUMP_VERSION);

    abandoned.send(createOffsetCommit(1), EPOCH_BUMP_VERSION);

    endTransaction(true);
    cluster.waitUntil("the markers", () -> readState() == TransactionState.COMPLETE_COMMIT);
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 2L));
  }

  @Test
  void delayedOffsetOfKafkajsIsRefusedOnAnOpenConnection() throws Exception {
    try (var delayed = new WireConnection(cluster.getNode(BROKER_ID))) {
      writeOffset(2);
      movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
      movePartition(GroupCoordinator.TOPIC, BROKER_ID);

      // The refusal can precede the close.
      assertThatThrownBy(
              () -> {
                for (int count = 0; count < 3; count++) {
                  delayed.send(createOffsetCommit(1), 1);
                }
              })
          .isInstanceOf(IOException.class);
    }

    endTransaction(true);
    cluster.waitUntil("the markers", () -> readState() == TransactionState.COMPLETE_COMMIT);
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 2L));
  }

  /** The coordinator holds the offset for 1 s after its verification. */
  @Test
  void heldOffsetOfKafkajsDoesNotJoinTheNextTransaction() throws Exception {
    movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
    try (var held = new WireConnection(cluster.getNode(OTHER_BROKER_ID));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      assertThat(group.readCommittedOffsets()).isEmpty();
      writeRecord("aborted");
      sendWithRetries(createGroupAddition(), AddOffsetsToTxnResponse::errorCode);
      double previousCount = countPartitionAdditions();
      var response = executor.submit(() -> held.send(createOffsetCommit(1), 1));
      cluster.waitUntil("the verification", () -> countPartitionAdditions() > previousCount);
      endTransaction(false);
      sendWithRetries(createGroupAddition(), AddOffsetsToTxnResponse::errorCode);
      response.get();

      endTransaction(true);
      cluster.waitUntil("the markers", () -> readState() == TransactionState.COMPLETE_COMMIT);
      assertThat(group.readCommittedOffsets()).isEmpty();
    } finally {
      movePartition(GroupCoordinator.TOPIC, BROKER_ID);
    }
  }

  /** kafka-python hangs after any error of TxnOffsetCommit, and retries after a disconnect. */
  @Test
  void formerCoordinatorDisconnectsKafkaPython() throws Exception {
    try (var connection = new WireConnection(cluster.getNode(OTHER_BROKER_ID))) {
      assertThatThrownBy(() -> connection.send(createOffsetCommit(1), KAFKA_PYTHON_VERSION))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void formerCoordinatorRedirectsSarama() throws Exception {
    try (var connection = new WireConnection(cluster.getNode(OTHER_BROKER_ID))) {
      connection.setClientId("sarama");
      var response = connection.send(createOffsetCommit(1), KAFKA_PYTHON_VERSION);
      assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
          .isEqualTo(ErrorCode.NOT_COORDINATOR.code());
    }
  }

  @Test
  void confirmsTheFirstRetryOfSaramaWithItsDefaultClientId() throws Exception {
    assertFirstRetryOfSaramaIsConfirmed("sarama");
  }

  @Test
  void confirmsTheFirstRetryOfSaramaWithACustomClientId() throws Exception {
    assertFirstRetryOfSaramaIsConfirmed("orders");
  }

  private void assertFirstRetryOfSaramaIsConfirmed(String clientId) throws Exception {
    connections.add(new WireConnection(cluster.getNode(BROKER_ID)));
    connections.getLast().setClientId(clientId);
    long timestamp = System.currentTimeMillis();
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      ByteBuffer batch =
          new RecordBatchBuilder()
              .setProducer(producerId, epoch, 0)
              .append(timestamp + attemptIndex, null, UTF_8.encode("value"))
              .build(0, 0)
              .putLong(RecordBatch.MAX_TIMESTAMP_INDEX, -1);
      var checksum = new CRC32C();
      checksum.update(batch.duplicate().position(RecordBatch.ATTRIBUTES_INDEX));
      sendBatch(null, batch.putInt(RecordBatch.CHECKSUM_INDEX, (int) checksum.getValue()));
    }
    assertCommittedValues("value");
  }

  private void moveGroupFromPreferredCoordinator() throws Exception {
    writeOffset(1);
    movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
    AdminOperations.reassignPartition(
        cluster.getAdmin(), GroupCoordinator.TOPIC, 0, List.of(BROKER_ID, OTHER_BROKER_ID));
    var metadataRequest = new MetadataRequestBuilder().setTopics(null).build();
    cluster.waitUntil(
        "the replica in the broker's own metadata",
        () ->
            abandoned.send(metadataRequest, VERSION).topics().stream()
                .anyMatch(topic ->
                    GroupCoordinator.TOPIC.equals(topic.name())
                        && topic.partitions().getFirst().isrNodes().length == 2));
  }

  /**
   * No leadership returns from a coordinator that another kafka-python producer has made exempt.
   */
  @Test
  void preferredCoordinatorDisconnectsKafkaPythonIfItDoesNotLeadAgain() throws Exception {
    moveGroupFromPreferredCoordinator();
    try (var connection =
        new WireConnection(
            cluster.getNode(BROKER_ID).getSocketAddress(),
            Duration.ofSeconds(60),
            Optional.empty())) {
      assertThatThrownBy(() -> connection.send(createOffsetCommit(2), KAFKA_PYTHON_VERSION))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    } finally {
      movePartition(GroupCoordinator.TOPIC, BROKER_ID);
    }
  }

  @Test
  void preferredCoordinatorHoldsKafkaPythonUntilItLeadsAgain() throws Exception {
    moveGroupFromPreferredCoordinator();
    try (var connection = new WireConnection(cluster.getNode(BROKER_ID));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var response =
          executor.submit(() -> connection.send(createOffsetCommit(2), KAFKA_PYTHON_VERSION));
      // Longer than offsets.commit.timeout.ms and a suspect's first two readmission delays.
      Thread.sleep(10_000);
      movePartition(GroupCoordinator.TOPIC, BROKER_ID);

      assertThat(response.get().topics().getFirst().partitions().getFirst().errorCode()).isZero();
    }
  }

  @Test
  void delayedHeartbeatReleasesNoPartition() throws Exception {
    int ownerEpoch =
        sendWithRetries(
                createHeartbeat("owner", 0, List.of()), ConsumerGroupHeartbeatResponse::errorCode)
            .memberEpoch();
    int otherEpoch =
        sendWithRetries(
                createHeartbeat("other", 0, List.of()), ConsumerGroupHeartbeatResponse::errorCode)
            .memberEpoch();
    sendWithRetries(
        createHeartbeat("owner", ownerEpoch, null), ConsumerGroupHeartbeatResponse::errorCode);

    assertHeartbeatIsRefused(createHeartbeat("owner", ownerEpoch, List.of()));

    assertThat(
            sendWithRetries(
                    createHeartbeat("other", otherEpoch, List.of()),
                    ConsumerGroupHeartbeatResponse::errorCode)
                .assignment()
                .topicPartitions())
        .isEmpty();
  }

  @Test
  void delayedLeaveDoesNotRemoveAMemberThatHasJoinedAgain() {
    int ownerEpoch =
        sendWithRetries(
                createHeartbeat("owner", 0, List.of()), ConsumerGroupHeartbeatResponse::errorCode)
            .memberEpoch();

    assertHeartbeatIsRefused(createHeartbeat("owner", -1, null));

    sendWithRetries(
        createHeartbeat("owner", ownerEpoch, null), ConsumerGroupHeartbeatResponse::errorCode);
  }

  /** The Java client repeats such a join without a backoff. */
  @Test
  void delaysTheRetriableRefusalOfAJoin() throws Exception {
    movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
    connections.add(new WireConnection(cluster.getNode(OTHER_BROKER_ID)));
    sendWithRetries(createStaticJoin("holder"), ConsumerGroupHeartbeatResponse::errorCode);
    movePartition(GroupCoordinator.TOPIC, BROKER_ID);

    Duration duration =
        Waits.retryUntilSuccess(
            "a refused join",
            () -> {
              try (var connection = new WireConnection(cluster.getNode(BROKER_ID))) {
                long startNanos = System.nanoTime();
                var response = connection.send(createStaticJoin("replacement"), HEARTBEAT_VERSION);
                return Optional.of(Duration.ofNanos(System.nanoTime() - startNanos))
                    .filter(
                        _ -> response.errorCode() == ErrorCode.COORDINATOR_LOAD_IN_PROGRESS.code())
                    .orElseThrow();
              }
            });

    // A busy machine can only lengthen the delay.
    assertThat(duration).isGreaterThan(Duration.ofMillis(240));
  }

  @Test
  void olderConnectionOfAPoolRaisesAnOffset() throws Exception {
    commitOffset(3);

    var response = abandoned.send(createPlainCommit(4), VERSION);

    assertThat(response.topics().getFirst().partitions().getFirst().errorCode()).isZero();
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 4L));
  }

  @Test
  void librdkafkaAdminRewindsAfterAnotherClientsCommit() throws Exception {
    try (var admin = new WireConnection(cluster.getNode(BROKER_ID))) {
      admin.send(
          new ApiVersionsRequestBuilder()
              .setClientSoftwareName("librdkafka")
              .setClientSoftwareVersion("2.14.0")
              .build(),
          VERSION);
      openConnection();
      commitOffset(10);

      admin.send(createPlainCommit(3), VERSION);
    }

    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 3L));
  }

  /** A {@code handshakeVersion} of -1 omits ApiVersions. */
  private record Client(String softwareName, int handshakeVersion, int commitVersion) {}

  private WireConnection connectClient(Client client) throws IOException {
    var connection = new WireConnection(cluster.getNode(BROKER_ID));
    if (client.handshakeVersion >= 0) {
      // After a failed reconnection, the correlation id of kafkajs's handshake is above 0.
      connection.send(new MetadataRequestBuilder().build(), 1);
      connection.send(
          new ApiVersionsRequestBuilder()
              .setClientSoftwareName(client.softwareName)
              .setClientSoftwareVersion(client.softwareName.isEmpty() ? "" : "1")
              .build(),
          client.handshakeVersion);
    }
    return connection;
  }

  /** Repeats the commit while the broker has not loaded the partition after a move. */
  private void assertCommitClosesConnection(WireConnection connection, Client client, long offset) {
    var isClosed = new AtomicBoolean();
    cluster.waitUntil(
        "the coordinator's result",
        () -> {
          try {
            var response = connection.send(createPlainCommit(offset), client.commitVersion);
            short errorCode = response.topics().getFirst().partitions().getFirst().errorCode();
            return !ErrorCode.forCode(errorCode).isRetriable();
          } catch (IOException e) {
            isClosed.set(true);
            return true;
          }
        });
    assertThat(isClosed).isTrue();
  }

  /** Returns a connection from before the commit of offset 10 and two moves of the coordinator. */
  private WireConnection connectBeforeMoves(Client client) throws Exception {
    WireConnection connection = connectClient(client);
    openConnection();
    commitOffset(10);
    movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
    movePartition(GroupCoordinator.TOPIC, BROKER_ID);
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 10L));
    return connection;
  }

  /**
   * kafka-go, which sends ApiVersions 0, keeps the connection of a cancelled commit open. Its
   * rewind is the same request, and so is expected to fail:
   * journal/bugs/transactions/T-070-sarama-rewind.md.
   */
  @Test
  void refusesALoweringCommitOfAnUnknownClientOnAnOlderOpenConnection() throws Exception {
    for (Client client : List.of(new Client("", 0, 7), new Client("unknown", 3, 8))) {
      try (var beforeMoves = connectBeforeMoves(client);
          var beforeCommit = connectClient(client)) {
        assertCommitClosesConnection(beforeMoves, client, 3);
        assertThat(group.readCommittedOffsets()).as("%s", client).isEqualTo(Map.of(0, 10L));

        openConnection();
        commitOffset(10);
        assertCommitClosesConnection(beforeCommit, client, 4);
        assertThat(group.readCommittedOffsets()).as("%s", client).isEqualTo(Map.of(0, 10L));
      }
    }
  }

  @Test
  void clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit() throws Exception {
    for (Client client :
        List.of(new Client("sarama", 3, 7), new Client("", -1, 6), new Client("", 2, 5))) {
      try (var connection = connectBeforeMoves(client)) {
        connection.send(createPlainCommit(3), client.commitVersion);
        assertThat(group.readCommittedOffsets()).as("%s", client).isEqualTo(Map.of(0, 3L));

        openConnection();
        commitOffset(10);
        connection.send(createPlainCommit(4), client.commitVersion);
        assertThat(group.readCommittedOffsets()).as("%s", client).isEqualTo(Map.of(0, 4L));
      }
    }
  }

  @Test
  void kafkajsRewindsAfterItsCoordinatorHasReturned() throws Exception {
    // kafkajs sends no ApiVersions when it reconnects.
    connections.add(new WireConnection(cluster.getNode(BROKER_ID)));
    commitOffset(10);
    movePartition(GroupCoordinator.TOPIC, OTHER_BROKER_ID);
    movePartition(GroupCoordinator.TOPIC, BROKER_ID);

    commitOffset(3);

    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 3L));
  }

  @Test
  void kafkajsCommitsAfterANewEpochOfItsCoordinator() throws Throwable {
    assertKafkajsCommitsAfter(() -> {
      AdminOperations.reassignPartition(
          cluster.getAdmin(), TransactionCoordinator.TOPIC, 0, List.of(BROKER_ID, OTHER_BROKER_ID));
      cluster.waitUntil(
          "a second replica",
          () ->
              group.describePartitions(TransactionCoordinator.TOPIC).getFirst().isr().size() == 2);
      // Removing a replica increments the leader epoch.
      movePartition(TransactionCoordinator.TOPIC, BROKER_ID);
    });
  }

  @Test
  void kafkajsCommitsAfterItsCoordinatorHasReturned() throws Throwable {
    assertKafkajsCommitsAfter(() -> {
      movePartition(TransactionCoordinator.TOPIC, OTHER_BROKER_ID);
      movePartition(TransactionCoordinator.TOPIC, BROKER_ID);
    });
  }

  /** Expected to fail: journal/bugs/transactions/T-058-kafkajs-repeated-handshake.md. */
  @Test
  void admitsATransactionRequestOfKafkajsAfterARepeatedHandshake() throws Exception {
    writeRecord("first");
    try (var connection = connectClient(new Client("", 2, 5))) {
      movePartition(TransactionCoordinator.TOPIC, OTHER_BROKER_ID);
      movePartition(TransactionCoordinator.TOPIC, BROKER_ID);
      assertThat(readState()).isEqualTo(TransactionState.ONGOING);

      short errorCode = connection.send(createInit(), 1).errorCode();

      assertThatThrownBy(() -> assertThat(errorCode).isZero()).isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void delayedInitDoesNotFenceItsOwnProducer() throws Exception {
    commitFirstAndBeginSecond();
    abandoned.send(createInit(), VERSION);
    endTransaction(true);
    assertCommittedValues("first", "second");
  }

  @Test
  void initSucceedsAsTheOnlyRequestOfItsConnection() throws Exception {
    try (var connection = new WireConnection(cluster.getNode(BROKER_ID))) {
      assertThat(connection.send(createInit(), 1).errorCode()).isZero();
    }
  }

  /** Sarama repeats a refused InitProducerId only on a new connection. */
  @Test
  void initOfSaramaSucceedsWithoutApiVersions() throws Exception {
    try (var connection = new WireConnection(cluster.getNode(BROKER_ID))) {
      assertThat(connection.send(createInit(), 2).errorCode()).isZero();
    }
  }

  @Test
  void delayedAdditionsOpenNoTransaction() throws Exception {
    writeRecord("first");
    endTransaction(true);
    assertCommittedValues("first");
    abandoned.send(createPartitionAddition(), VERSION);
    abandoned.send(createGroupAddition(), VERSION);
    assertThat(readState()).isNotEqualTo(TransactionState.ONGOING);
  }

  @Test
  void delayedOffsetDoesNotReplaceThatOfTheNextTransaction() throws Exception {
    writeOffset(1);
    endTransaction(true);
    writeOffset(2);
    abandoned.send(createOffsetCommit(1), VERSION);
    endTransaction(true);
    cluster.waitUntil("the markers", () -> readState() == TransactionState.COMPLETE_COMMIT);
    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 2L));
  }

  @Test
  void delayedMarkerIsRefusedAfterItsRetry() throws Exception {
    writeRecord("first");
    endTransaction(true);
    assertCommittedValues("first");
    // As from a coordinator, the retry has a higher correlation id than the delayed request.
    connections.getLast().send(createCommitMarker(), MARKER_VERSION);
    writeRecord("second");
    abandoned.send(createCommitMarker(), MARKER_VERSION);
    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedMarkerIsRefusedByALeaderThatHasReturned() throws Exception {
    commitFirstAndBeginSecond();
    movePartition(name, OTHER_BROKER_ID);
    movePartition(name, BROKER_ID);
    abandoned.send(createCommitMarker(), MARKER_VERSION);
    endTransaction(false);
    assertCommittedValues("first");
  }

  @Test
  void delayedOffsetCommitsDoNotLowerTheOffset() throws Exception {
    commitOffset(3);

    assertCommitIsRefused(1);

    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 3L));
  }

  @Test
  void delayedOffsetCommitDoesNotUndoARewind() throws Exception {
    commitOffset(4);
    openConnection();
    commitOffset(2);

    assertCommitIsRefused(4);

    assertThat(group.readCommittedOffsets()).isEqualTo(Map.of(0, 2L));
  }

  @Test
  void clientWithAConnectionPoolSucceedsOnItsRetry() throws Exception {
    writeRecord("first");
    abandoned.send(createEnd(true), VERSION);
    assertThat(abandoned.send(createEnd(true), VERSION).errorCode()).isZero();
    assertCommittedValues("first");
  }

  private void assertCommitIsRefused(long offset) {
    assertConnectionIsClosed(() ->
        abandoned
            .send(createPlainCommit(offset), VERSION)
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }

  private void assertHeartbeatIsRefused(ConsumerGroupHeartbeatRequest request) {
    assertConnectionIsClosed(() -> abandoned.send(request, HEARTBEAT_VERSION).errorCode());
  }

  private static void assertConnectionIsClosed(Callable<Short> request) {
    // The close runs as a task of the event loop, so a refusal can precede it.
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 3; count++) {
                assertThat(request.call()).isEqualTo(ErrorCode.NOT_COORDINATOR.code());
              }
            })
        .isInstanceOf(IOException.class);
  }

  private static void createTopic(String topic) throws Exception {
    cluster.createTopics(new NewTopic(topic, Map.of(0, List.of(BROKER_ID))));
  }

  /** Opens the producer's next connection. The broker orders connections by their millisecond. */
  private WireConnection openConnection() throws Exception {
    return openConnection(BROKER_ID);
  }

  private WireConnection openConnection(int brokerId) throws Exception {
    Thread.sleep(2);
    var connection = new WireConnection(cluster.getNode(brokerId));
    connections.add(connection);
    connection.send(ApiVersionsRequest.DEFAULT, 0);
    return connection;
  }

  /** kafkajs does not retry EndTxn. */
  private void assertKafkajsCommitsAfter(Executable change) throws Throwable {
    ClientProgram.KAFKAJS.requireInstalled();
    Path outputFile = directory.resolve(name + ".out");
    Process client =
        ClientProgram.KAFKAJS
            .createOpenTransaction(cluster.getBootstrapServers(), name)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      cluster.waitUntil("the record", () -> group.readEndOffsets().containsValue(1L));
      change.execute();
      assertThat(readState()).isEqualTo(TransactionState.ONGOING);
      client.getOutputStream().close();
      cluster.waitUntil("the client's exit", () -> !client.isAlive());
      assertThat(client.exitValue()).as("%s", Files.readString(outputFile)).isZero();
    } finally {
      client.destroyForcibly();
    }
    assertCommittedValues("first");
  }

  private void movePartition(String topic, int brokerId) throws Exception {
    var partition = new TopicPartition(topic, 0);
    group.movePartition(topic, brokerId);
    cluster.getAdmin().listOffsets(Map.of(partition, OffsetSpec.latest())).all().get();
  }

  private void commitFirstAndBeginSecond() {
    writeRecord("first");
    endTransaction(true);
    writeRecord("second");
  }

  private void writeRecord(String value) {
    sendWithRetries(
        createPartitionAddition(),
        response ->
            response
                .resultsByTopicV3AndBelow()
                .getFirst()
                .resultsByPartition()
                .getFirst()
                .partitionErrorCode());
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setTransactional(true)
            .setProducer(producerId, epoch, nextSequence++)
            .append(System.currentTimeMillis(), null, UTF_8.encode(value))
            .build(0, -1);
    sendBatch(name, batch);
  }

  private void sendBatch(String transactionalId, ByteBuffer batch) {
    var topic =
        new ProduceRequest.Topic(
            name, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    sendWithRetries(
        new ProduceRequest(transactionalId, (short) -1, 30_000, List.of(topic)),
        response -> response.responses().getFirst().partitionResponses().getFirst().errorCode());
  }

  private void writeOffset(long offset) {
    sendWithRetries(createGroupAddition(), AddOffsetsToTxnResponse::errorCode);
    sendWithRetries(
        createOffsetCommit(offset),
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private void commitOffset(long offset) {
    sendWithRetries(
        createPlainCommit(offset),
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private void endTransaction(boolean isCommit) {
    sendWithRetries(createEnd(isCommit), EndTxnResponse::errorCode);
  }

  private <R extends Response> R sendWithRetries(Request<R> request, Function<R, Short> errorCode) {
    Function<R, ErrorCode> error = errorCode.andThen(ErrorCode::forCode);
    R response =
        Waits.retryUntilSuccess(
            request.toString(),
            () ->
                Optional.of(
                        connections
                            .getLast()
                            .send(
                                request,
                                request instanceof ConsumerGroupHeartbeatRequest
                                    ? HEARTBEAT_VERSION
                                    : VERSION))
                    .filter(result -> !error.apply(result).isRetriable())
                    .orElseThrow());
    assertThat(error.apply(response)).as("%s", request).isEqualTo(ErrorCode.NONE);
    return response;
  }

  private InitProducerIdRequest createInit() {
    return new InitProducerIdRequest(name, 600_000, -1, (short) -1);
  }

  private AddPartitionsToTxnRequest createPartitionAddition() {
    return new AddPartitionsToTxnRequest(
        List.of(),
        name,
        producerId,
        epoch,
        List.of(new AddPartitionsToTxnRequest.Topic(name, new int[] {0})));
  }

  private AddOffsetsToTxnRequest createGroupAddition() {
    return new AddOffsetsToTxnRequest(name, producerId, epoch, name);
  }

  private TxnOffsetCommitRequest createOffsetCommit(long offset) {
    var topic =
        new TxnOffsetCommitRequest.Topic(
            name, Uuid.ZERO, List.of(new TxnOffsetCommitRequest.Partition(0, offset, -1, "")));
    return new TxnOffsetCommitRequest(name, name, producerId, epoch, -1, "", null, List.of(topic));
  }

  private OffsetCommitRequest createPlainCommit(long offset) {
    var topic =
        new OffsetCommitRequest.Topic(
            name, Uuid.ZERO, List.of(new OffsetCommitRequest.Partition(0, offset, -1, "")));
    return new OffsetCommitRequest(name, -1, "", null, -1, List.of(topic));
  }

  private ConsumerGroupHeartbeatRequest createHeartbeat(
      String memberId, int memberEpoch, List<TopicPartitions> owned) {
    return new ConsumerGroupHeartbeatRequest(
        name, memberId, memberEpoch, null, null, 600_000, List.of(name), null, null, owned);
  }

  private ConsumerGroupHeartbeatRequest createStaticJoin(String memberId) {
    return new ConsumerGroupHeartbeatRequest(
        name, memberId, 0, "instance", null, 600_000, List.of(name), null, null, List.of());
  }

  private EndTxnRequest createEnd(boolean isCommit) {
    return new EndTxnRequest(name, producerId, epoch, isCommit);
  }

  private WriteTxnMarkersRequest createCommitMarker() throws Exception {
    var partition = new TopicPartition(name, 0);
    int coordinatorEpoch =
        cluster
            .getAdmin()
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .getFirst()
            .coordinatorEpoch()
            .orElseThrow();
    return new WriteTxnMarkersRequest(
        List.of(
            new WriteTxnMarkersRequest.Marker(
                producerId,
                epoch,
                true,
                List.of(new WriteTxnMarkersRequest.Topic(name, new int[] {0})),
                coordinatorEpoch,
                (byte) 0)));
  }

  private static double countPartitionAdditions() throws Exception {
    return cluster.getNode(BROKER_ID).readMetric("requests_total{api=\"ADD_PARTITIONS_TO_TXN\"}");
  }

  private TransactionState readState() throws Exception {
    return cluster.getAdmin().describeTransactions(List.of(name)).description(name).get().state();
  }

  private void assertCommittedValues(String... expected) {
    assertThat(group.readCommittedRecords()).map(ConsumerRecord::value).containsExactly(expected);
  }
}
