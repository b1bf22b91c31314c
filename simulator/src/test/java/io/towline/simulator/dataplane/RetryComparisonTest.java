package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cached batch's sequences and records identify its retry, whatever the client and timestamp. */
class RetryComparisonTest {
  private static final int BATCH_COUNT = 3;

  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker first = cluster.getBroker(1);

  RetryComparisonTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CreateTime", "LogAppendTime"})
  void comparesWithTheLog(String timestampType) {
    cluster.setTopicConfig("message.timestamp.type", timestampType);
    writeBatches();
    assertRetriesAreIdentified(first, /* isReadable= */ true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"follower", "restarted follower", "new replica"})
  void comparesWithADeletedBatchOnEveryReplica(String replica) throws IOException {
    writeBatches();
    first.getReplica(0).deleteRecords(BATCH_COUNT);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    if (!replica.equals("follower")) {
      cluster.getBroker(2).losePower();
      if (replica.equals("new replica")) {
        cluster.getBroker(2).disk.erase(cluster.getBroker(2).paths.getLast());
      }
      cluster.restartSecondBroker(/* erasesDisk= */ replica.equals("new replica"));
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    }
    cluster.electLeader(2, 1, 2, 3);
    assertRetriesAreIdentified(cluster.getBroker(2), /* isReadable= */ false);
  }

  @Test
  void comparesWithADeletedBatchAfterACrashThatFollowsAnEarlierSnapshot() throws IOException {
    writeBatches();
    cluster.writeAndCommit(
        new RecordBatchBuilder().append(Batches.TIMESTAMP, null, null).build(0, -1));
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    PartitionReplica follower = cluster.getBroker(2).getReplica(0);
    follower.getLog().getRecoveryFiles().markStateOutdated();
    follower.getStore().checkpoint();
    // The checkpoint after a further write syncs the snapshot.
    cluster.writeAndCommit(
        new RecordBatchBuilder().append(Batches.TIMESTAMP, null, null).build(0, -1));
    follower.getStore().checkpoint();
    first.getReplica(0).deleteRecords(BATCH_COUNT);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(2, 1, 2, 3);
    assertRetriesAreIdentified(cluster.getBroker(2), /* isReadable= */ false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void comparesWithADeletedBatchAfterACrashDuringItsDeletion(boolean isRead) throws IOException {
    writeBatches();
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    PartitionReplica replica = cluster.getBroker(2).getReplica(0);
    replica.deleteRecords(BATCH_COUNT);
    if (isRead) {
      cluster.runFor(1);
      assertThat(replica.getLog().getStartOffset()).isEqualTo(BATCH_COUNT);
    }
    replica.getStore().commit();
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(2, 1, 2, 3);

    assertThat(produce(createBatch(2, 0, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void comparesWithACompactedBatchAfterACrash() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    writeBatches();
    compactLog(cluster.getBroker(2));
    crashAndElectSecondBroker();
    assertRetriesAreIdentified(cluster.getBroker(2), /* isReadable= */ false);
  }

  @Test
  void comparesWithACompactedBatchAfterAMoveAndACrash() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    writeBatches();
    ScriptedBroker second = cluster.getBroker(2);
    compactLog(second);
    int targetIndex = 1 - second.paths.indexOf(second.getReplica(0).getStore().getDirectory());
    second.startMove(targetIndex);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(second.getReplica(0).getStore().getDirectory())
        .isEqualTo(second.paths.get(targetIndex));

    crashAndElectSecondBroker();
    assertRetriesAreIdentified(second, /* isReadable= */ false);
  }

  @Test
  void comparesWithACompactedBatchAfterATruncationAndACrash() throws IOException {
    truncateSecondBrokerAfterCompaction();

    crashAndElectSecondBroker();
    assertRetriesAreIdentified(cluster.getBroker(2), /* isReadable= */ false);
  }

  @Test
  void comparesWithACompactedBatchAfterACrashDuringItsTruncation() throws IOException {
    cluster.getBroker(2).dropsDiskTasks = true;
    truncateSecondBrokerAfterCompaction();
    cluster.getBroker(2).dropsDiskTasks = false;
    crashAndElectSecondBroker();
    assertRetriesAreIdentified(cluster.getBroker(2), /* isReadable= */ false);
  }

  @Test
  void comparesWithACompactedBatchAfterACrashThatTearsTheSavedState() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    writeBatches();
    ScriptedBroker second = cluster.getBroker(2);
    compactLog(second);
    PartitionLog log = second.getReplica(0).getLog();
    log.getRecoveryFiles().markStateOutdated();
    second.getReplica(0).getStore().checkpoint();
    Path stateFile = log.getDirectory().resolve("towline-state");
    second.disk.flipBit(stateFile, 100);
    try (var file = second.disk.openForWrite(stateFile)) {
      file.sync();
    }

    crashAndElectSecondBroker();
    assertRetriesAreIdentified(second, /* isReadable= */ false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, BATCH_COUNT})
  void followersReportADeletionThatHasWaitedForItsReads(int firstOffset) {
    writeBatches();
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    PartitionReplica leader = first.getReplica(0);
    leader.deleteRecords(firstOffset);
    leader.deleteRecords(BATCH_COUNT);
    leader.deleteRecords(2);
    cluster.runFor(4 * ScriptedCluster.EXCHANGE_MS);

    assertThat(leader.getLowWatermark()).isEqualTo(BATCH_COUNT);
  }

  @Test
  void readsDeletedBatchesFromTheirSegment() throws IOException {
    writeBatches();
    PartitionReplica leader = first.getReplica(0);
    // The second checkpoint evicts the idle log.
    leader.getStore().checkpoint();
    leader.getStore().checkpoint();
    assertThat(leader.getLog().readCached(0, Long.MAX_VALUE, 1, true)).isNull();
    leader.deleteRecords(BATCH_COUNT);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    leader.getLog().flushSegments();
    assertThat(first.disk.exists(leader.getLog().getDirectory().resolve("0".repeat(20) + ".log")))
        .isFalse();
    assertRetriesAreIdentified(first, /* isReadable= */ false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void comparesWithACompactedBatch(int brokerId) throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    writeBatches();
    compactLog(cluster.getBroker(brokerId));
    cluster.electLeader(brokerId, 1, 2, 3);
    assertRetriesAreIdentified(cluster.getBroker(brokerId), /* isReadable= */ false);
  }

  @Test
  void confirmsARenewedRetryByItsSequencesWithoutAChecksum() throws IOException {
    electCopyOfCompactedLog();
    assertThat(cluster.writeAndCommit(createBatch(0, 1, "old"))).isZero();
    assertThat(cluster.writeAndCommit(createBatch(1, 1, "old"))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(2, 1, "old"))).isEqualTo(2);
    ErrorCode error = produce(createBatch(2, 1, "new"));

    // Expected to fail: journal/bugs/transactions/T-048-reused-cached-sequence.md
    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"FRANZ_GO", "KAFKA_PYTHON"})
  void refusesALaterTimestampWithoutAChecksumIfTheClientKeepsTimestamps(ClientProfile client)
      throws IOException {
    electCopyOfCompactedLog().client = client;
    assertThat(produce(createBatch(2, 1, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(0, 0, "old"))).isZero();
  }

  @Test
  void storesOtherRecordsOfKafkajsAfterARefusalOfTheirSequence() throws IOException {
    electCopyOfCompactedLog().client = ClientProfile.KAFKAJS;
    ErrorCode error = produce(createBatch(2, 2, "old"));
    assertThat(error).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(produce(createBatch(2, 3, "old"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(produce(createBatch(2, 1, "delayed"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(2, 4, "other"))).isEqualTo(BATCH_COUNT + 1);

    // Expected to fail: journal/bugs/transactions/T-072-retry-of-deleted-batch.md
    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void makesFranzGoRetryATransactionalBatchThatTheNextLeaderMayHave() {
    ScriptedBroker second = cluster.getBroker(2);
    first.client = ClientProfile.FRANZ_GO;
    second.client = ClientProfile.FRANZ_GO;
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "answered");
    cluster.getBroker(3).isIsolated = true;
    var pending = first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "stored"), 9);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(2, 1, 2);
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    var retry = second.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "stored"), 9);
    assertThat(cluster.awaitResponse(retry).baseOffset()).isOne();
    transactions.abortTransaction(1, 0);
    transactions.setVerificationResult(ErrorCode.NONE);
    var next = second.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 2, "next"), 9);
    assertThat(cluster.awaitError(next)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesOtherRecordsWithTheSequenceAndTimestampOfADeletedBatch() {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "failed"));
    cluster.electLeader(1, 1, 2, 3);
    first.getReplica(0).deleteRecords(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    ErrorCode error = cluster.awaitError(first.produce(-1, createBatch(1, 0, "new")));
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(2);

    assertThat(error).isNotEqualTo(ErrorCode.NONE);
  }

  @Test
  void storesEqualRecordsInANewEpochAfterRefusingTheSequenceOfADeletedBatch() throws IOException {
    first.client = ClientProfile.KAFKA_PYTHON;
    cluster.writeAndCommit(createBatch(0, 0, "same"));
    first.getReplica(0).deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(produce(createBatch(0, 1, "same")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);

    assertThat(cluster.writeAndCommit(createBatch(/* epoch= */ 1, 0, 1, "same"))).isOne();
    assertThat(first.readLog()).containsExactly("same");
  }

  @Test
  void confirmsTheRenewedRetryOfADeletedBatchOfAnUnrecognizedClient() {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "unanswered"));
    first.getReplica(0).deleteRecords(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    ByteBuffer retry = createBatch(1, 1, "unanswered");
    ErrorCode error = cluster.awaitError(first.produce(-1, retry));
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(2);

    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesResentRecordsWithTheSequenceOfAnEarlierDeletedBatch() {
    first.produceVersion = 9;
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "failed"));
    cluster.writeAndCommit(createBatch(2, 0, "also failed"));
    cluster.electLeader(1, 1, 2, 3);
    first.getReplica(0).deleteRecords(3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.awaitError(first.produce(-1, createBatch(1, 1, "new"))))
        .isNotEqualTo(ErrorCode.NONE);
    ErrorCode error = cluster.awaitError(first.produce(-1, createBatch(1, 2, "new")));
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(3);

    assertThat(error).isNotEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 12})
  void confirmsTheRenewedRetryOfAnEarlierDeletedBatchFromProduceVersion10(int version) {
    first.produceVersion = version;
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(createBatch(sequence, 0, "unanswered"));
    }
    first.getReplica(0).deleteRecords(3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.awaitError(first.produce(-1, createBatch(1, 1, "unanswered")));
    ErrorCode error = cluster.awaitError(first.produce(-1, createBatch(1, 2, "unanswered")));
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(3);

    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void confirmsTheRetryOfADeletedBatchOfAClientThatMayBeKafkajs() {
    first.client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "unanswered"));
    first.getReplica(0).deleteRecords(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    ErrorCode error = cluster.awaitError(first.produce(-1, createBatch(1, 0, "unanswered")));

    assertThat(error).isEqualTo(ErrorCode.NONE);
  }

  private void assertRetriesAreIdentified(ScriptedBroker leader, boolean isReadable) {
    for (ClientProfile client : ClientProfile.values()) {
      leader.client = client;
      for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
        assertThat(cluster.writeAndCommit(createBatch(sequence, 0, "old")))
            .as("the unchanged retry of %s", client)
            .isEqualTo(sequence);
        ByteBuffer renewed = createBatch(sequence, 1_000, "old");
        ErrorCode expected = isReadable ? ErrorCode.NONE : getRenewedRetryError(client);
        if (expected == ErrorCode.NONE) {
          assertThat(cluster.writeAndCommit(renewed))
              .as("the renewed retry of %s", client)
              .isEqualTo(sequence);
        } else {
          assertThat(produce(renewed)).as("a new send of %s", client).isEqualTo(expected);
        }
        if (!client.reusesSequencesWithoutRecovery()) {
          assertThat(produce(createBatch(sequence, 0, "new")))
              .as("other records of %s with sequence %d", client, sequence)
              .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
      }
    }
  }

  /** Returns the answer to equal records with a later timestamp, if the batch is unreadable. */
  private static ErrorCode getRenewedRetryError(ClientProfile client) {
    return switch (client) {
      case DEFAULT, LIBRDKAFKA, SARAMA -> ErrorCode.NONE;
      case KAFKAJS -> ErrorCode.UNKNOWN_SERVER_ERROR;
      case FRANZ_GO, KAFKA_PYTHON -> ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER;
    };
  }

  private ScriptedBroker electCopyOfCompactedLog() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatches();
    compactLog(first);
    third.isIsolated = false;
    cluster.electLeaderOnceInSync(3);
    return third;
  }

  /** The state that the pass saves ends after an uncommitted record, which broker 2 truncates. */
  private void truncateSecondBrokerAfterCompaction() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    writeBatches();
    writeLatestValue();
    ScriptedBroker second = cluster.getBroker(2);
    second.getReplica(0).getLog().roll();
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    second.isIsolated = true;
    var _ = second.produce(-1, createValue("uncommitted"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    second.getReplica(0).getStore().compact(Batches.TIMESTAMP + Duration.ofDays(30).toMillis());
    assertThat(second.readLog()).containsExactly("latest", "uncommitted");
    cluster.electLeader(1, 1, 3);
    second.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(second.readLog()).containsExactly("latest");
    // A write deletes a saved state that the truncation has invalidated.
    second.getReplica(0).getLog().flushSegments();
  }

  private void crashAndElectSecondBroker() throws IOException {
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(2, 1, 2, 3);
  }

  private void compactLog(ScriptedBroker broker) throws IOException {
    writeLatestValue();
    broker.compactLog(Duration.ofDays(30));
    assertThat(broker.readLog()).containsExactly("latest");
  }

  private void writeLatestValue() {
    cluster.writeAndCommit(createValue("latest"));
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private static ByteBuffer createValue(String value) {
    return new RecordBatchBuilder()
        .append(Batches.TIMESTAMP, UTF_8.encode("key"), UTF_8.encode(value))
        .build(0, -1);
  }

  private void writeBatches() {
    for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
      cluster.writeAndCommit(createBatch(sequence, 0, "old"));
    }
  }

  private ErrorCode produce(ByteBuffer batch) {
    return cluster.awaitError(
        cluster.getBroker(cluster.getPartition().leader()).produce(-1, batch));
  }

  private static ByteBuffer createBatch(int sequence, long timestampOffsetMs, String value) {
    return createBatch(/* epoch= */ 0, sequence, timestampOffsetMs, value);
  }

  private static ByteBuffer createBatch(
      int epoch, int sequence, long timestampOffsetMs, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) epoch, sequence)
        .append(Batches.TIMESTAMP + timestampOffsetMs, UTF_8.encode("key"), UTF_8.encode(value))
        .build(0, -1);
  }
}
