package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.producer.DescribedProducers;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producer state that the memory or the log no longer holds. */
class ProducerStateTest {
  /** Several times what {@link ScriptedBroker#PRODUCER_POOL_BYTES} can hold. */
  private static final int PRODUCER_COUNT = 500;

  private final ScriptedCluster cluster;
  private final ScriptedBroker first;

  ProducerStateTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(2);
    first = cluster.getBroker(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "replay", "snapshot", "new replica"})
  void boundsEntriesAndStoresNoRetryOfAnEvictedProducer(String stateSource) throws IOException {
    writeWithManyProducers();
    if (stateSource.equals("snapshot") || stateSource.equals("new replica")) {
      deleteRecords(PRODUCER_COUNT);
    }
    ScriptedBroker leader = electFrom(stateSource);

    assertThat(leader.getReplica(0).describeProducers()).hasSizeBetween(10, PRODUCER_COUNT / 4);
    assertThat(leader.getDirectories().getProducerPool().getFreeBytes()).isNotNegative();
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      assertThat(cluster.awaitError(leader.produce(-1, createBatch(producerId, 0, producerId))))
          .isIn(ErrorCode.UNKNOWN_SERVER_ERROR, ErrorCode.NONE);
    }
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(PRODUCER_COUNT);

    assertThat(cluster.awaitError(leader.produce(-1, createBatch(0, 1, PRODUCER_COUNT))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createBatch(0, 1, PRODUCER_COUNT))).isEqualTo(PRODUCER_COUNT);
    cluster.writeAndCommit(createBatch(PRODUCER_COUNT, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "replay", "snapshot", "new replica"})
  void storesNoRenewedRetryOfARecentlyEvictedProducer(String stateSource) throws IOException {
    writeWithManyProducers();
    if (stateSource.equals("snapshot") || stateSource.equals("new replica")) {
      deleteRecords(PRODUCER_COUNT);
    }
    ScriptedBroker leader = electFrom(stateSource);
    int producerId = PRODUCER_COUNT - 2 * leader.getReplica(0).describeProducers().size();

    assertThat(cluster.awaitError(leader.produce(-1, createBatch(producerId, 0, PRODUCER_COUNT))))
        .isEqualTo(
            leader.getReplica(0).getLog().getStartOffset() > 0
                ? ErrorCode.UNKNOWN_SERVER_ERROR
                : ErrorCode.NONE);
    assertThat(cluster.awaitError(leader.produce(-1, createBatch(producerId, 1, PRODUCER_COUNT))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createBatch(producerId, 1, PRODUCER_COUNT)))
        .isEqualTo(PRODUCER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "replay"})
  void confirmsAnEvictedProducersRetryWithItsOffset(String stateSource) throws IOException {
    writeWithManyProducers();
    ScriptedBroker leader = electFrom(stateSource);

    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId += 7) {
      assertThat(cluster.writeAndCommit(createBatch(producerId, 0, producerId)))
          .isEqualTo(producerId);
    }
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(PRODUCER_COUNT);
  }

  /** After OUT_OF_ORDER_SEQUENCE_NUMBER, the client would store both batches in a new epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNoSequenceOfAProducerThatWasEvictedBetweenTwoBatches(boolean isDeleted)
      throws IOException {
    writeWithManyProducers();
    cluster.awaitError(first.produce(-1, createBatch(0, 1, PRODUCER_COUNT)));
    cluster.writeAndCommit(createBatch(0, 1, PRODUCER_COUNT));
    if (isDeleted) {
      deleteRecords(1);
    }
    ScriptedBroker leader = electFrom("follower");

    assertThat(cluster.awaitError(leader.produce(-1, createBatch(0, 0, 0))))
        .isEqualTo(isDeleted ? ErrorCode.UNKNOWN_SERVER_ERROR : ErrorCode.NONE);
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(PRODUCER_COUNT + 1);
  }

  @Test
  void confirmsNoOtherRecordsWithTheSequenceOfAnEvictedBatch() {
    writeWithManyProducers();
    ByteBuffer other =
        new RecordBatchBuilder()
            .setProducer(0, (short) 0, 0)
            .append(Batches.TIMESTAMP, null, ByteBuffer.allocate(2))
            .build(0, -1);

    assertThat(cluster.awaitError(first.produce(-1, other)))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void acceptsTheNextBatchOfAnEvictedProducerWhateverItsTimestamp() {
    writeWithManyProducers();
    deleteRecords(PRODUCER_COUNT);
    int producerId = PRODUCER_COUNT - 2 * first.getReplica(0).describeProducers().size();

    assertThat(cluster.awaitError(first.produce(-1, createBatch(producerId, 1, 0))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createBatch(producerId, 1, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void acceptsANewBatchWithAnOldTimestampThatTheWholeLogLacks() {
    writeWithManyProducers();

    assertThat(cluster.awaitError(first.produce(-1, createBatch(0, 1, 0))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createBatch(0, 1, 0))).isEqualTo(PRODUCER_COUNT);
  }

  // Expected to fail: journal/bugs/transactions/T-021-evicted-producer-retry.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesNoRenewedRetryOfAProducerWhosePositionIsEvicted(boolean isDeleted) {
    writeWithManyProducers();
    if (isDeleted) {
      deleteRecords(1);
    }
    cluster.awaitError(first.produce(-1, createBatch(0, 0, PRODUCER_COUNT)));
    long endOffset = first.getReplica(0).getLog().getEndOffset();

    assertThatThrownBy(() -> assertThat(endOffset).isEqualTo(PRODUCER_COUNT))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void evictionCoversATimestampThatTheSavedBatchesNoLongerShow() throws IOException {
    int lateTimestamp = 2 * PRODUCER_COUNT;
    for (int sequence = 0; sequence < 10; sequence++) {
      cluster.writeAndCommit(createBatch(0, sequence, sequence == 0 ? lateTimestamp : 0));
    }
    deleteRecords(10);
    ScriptedBroker leader = electFrom("snapshot");
    writeWithManyProducers();
    assertThat(cluster.awaitError(leader.produce(-1, createBatch(0, 0, lateTimestamp))))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void keepsTheProducersOfOtherPartitionsAndReleasesThoseOfADeletedTopic() {
    cluster.awaitResponse(first.produce(1, -1, createBatch(0, 0, 0)));
    writeWithManyProducers();
    cluster.runFor(1_000);
    for (int producerId = 1; producerId < 20; producerId++) {
      cluster.awaitResponse(first.produce(1, -1, createBatch(producerId, 0, 0)));
    }
    cluster.runFor(1_000);
    assertThat(first.getReplica(1).describeProducers()).hasSize(20);

    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.runFor(1_000);
    assertThat(first.getDirectories().getProducerPool().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"snapshot, 1", "snapshot, 3", "new replica, 1", "new replica, 2", "new replica, 3"})
  void recognizesTheRetryOfADeletedBatch(String stateSource, long startOffset) throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    cluster.writeAndCommit(Batches.createBatch("b", "c"));
    deleteRecords(startOffset);
    electFrom(stateSource);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, 0))).isZero();
    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "retention, false", "retention, true",
    "leader, false", "leader, true",
    "new replica, false", "new replica, true"
  })
  void recognizesTheRetryOfADeletedBatchAfterPowerLosses(String deletionSource, boolean checkpoints)
      throws IOException {
    ScriptedBroker second = cluster.getBroker(2);
    cluster.writeAndCommit(createBatch(1, 0, 0));
    if (deletionSource.equals("retention")) {
      cluster.getBroker(1).getReplica(0).getStore().applyRetention(Long.MAX_VALUE);
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    } else {
      deleteRecords(1);
    }
    if (deletionSource.equals("new replica")) {
      electFrom(deletionSource);
    }
    cluster.writeAndCommit(Batches.createBatch("b", "c"));
    if (checkpoints) {
      second.getReplica(0).getStore().checkpoint();
    }

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(electFrom("replay").getReplica(0).getLog().getStartOffset()).isEqualTo(1);
      assertThat(cluster.writeAndCommit(createBatch(1, 0, 0))).isZero();
    }
    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"replay", "new replica"})
  void recognizesARetryAfterADeletionInsideALaterBatch(String stateSource) throws IOException {
    for (int sequence = 0; sequence < 6; sequence += 2) {
      cluster.writeAndCommit(Batches.createIdempotentBatch(0, sequence, "a", "b"));
    }
    deleteRecords(5);
    electFrom(stateSource);
    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 2, "a", "b"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "replay", "snapshot", "new replica"})
  void keepsTheEpochsOfDeletedMarkers(String stateSource) throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    for (int producerId = 1; producerId <= 3; producerId++) {
      transactions.writeRecord(producerId, 0, 0, "deleted");
    }
    transactions.commitTransaction(1, 0);
    transactions.abortTransaction(2, 1);
    transactions.commitTransaction(3, 0);
    // No cached batch of producer 3 precedes the start offset.
    for (int sequence = 1; sequence <= 6; sequence++) {
      transactions.writeRecord(3, 0, sequence, "open");
    }
    deleteRecords(6);
    ScriptedBroker leader = electFrom(stateSource);

    transactions.setVerificationResult(ErrorCode.NONE);
    ByteBuffer fenced = ScriptedTransactions.createBatch(2, 0, 1, "fenced");
    assertThat(cluster.awaitError(leader.produce(-1, fenced)))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    transactions.writeRecord(1, 0, 1, "next");
    transactions.writeRecord(2, 1, 0, "next");
    transactions.writeRecord(3, 0, 7, "next");
    int deposedEpoch = ScriptedTransactions.COORDINATOR_EPOCH - 1;
    for (int producerId = 1; producerId <= 3; producerId++) {
      int epoch = producerId == 2 ? 1 : 0;
      var marker = ScriptedTransactions.createMarker(producerId, epoch, true, deposedEpoch, 0);
      assertThat(transactions.writeMarker(marker))
          .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
      transactions.abortTransaction(producerId, epoch);
    }
    assertThat(transactions.readCommitted(6)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "batch, false", "marker, false", "copied marker, false",
    "batch, true", "marker, true", "copied marker, true"
  })
  void prefersADescribedPositionToAnEarlierEntry(String entrySource, boolean expires)
      throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "first");
    // The marker starts epoch 1, in which the entry has no batch.
    int epoch = entrySource.equals("marker") ? 1 : 0;
    int sequence = 1 - epoch;
    transactions.commitTransaction(1, epoch);
    boolean copiesMarker = entrySource.equals("copied marker");
    // This replaces the state that a stock leader's follower keeps from its high watermark.
    ByteBuffer kept =
        (copiesMarker ? Records.EMPTY : first.getReplica(0).getReads().encodeDeletedProducers(2))
            .toBuffer();
    transactions.writeRecord(1, epoch, sequence, "unanswered");
    deleteRecords(3);
    if (copiesMarker) {
      transactions.commitTransaction(1, epoch);
    }
    var producer =
        new DescribeProducersResponse.Producer(1, epoch, sequence, Batches.TIMESTAMP, -1, -1);
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    ByteBuffer described =
        DescribedProducers.encodeState(List.of(producer), 3, Batches.TIMESTAMP).toBuffer();
    ByteBuffer state =
        ByteBuffer.allocate(kept.remaining() + described.remaining())
            .put(kept)
            .put(described)
            .flip();
    cluster.getBroker(2).responseEditor =
        response ->
            response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
                ? new FetchResponseBuilder.Partition(response)
                    .setRecords(new Records.Memory(state.duplicate()))
                    .build()
                : response;
    ScriptedBroker leader = electFrom("new replica");
    // From version 12, no transaction continues the sequences of another.
    leader.produceVersion = 11;
    if (expires) {
      leader.getReplica(0).expireProducers(Long.MAX_VALUE);
    }

    transactions.setVerificationResult(ErrorCode.NONE);
    ByteBuffer retry = ScriptedTransactions.createBatch(1, epoch, sequence, "unanswered");
    assertThat(cluster.awaitError(leader.produce(-1, retry)))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    ByteBuffer next = ScriptedTransactions.createBatch(1, epoch, sequence + 1, "next");
    assertThat(cluster.writeAndCommit(next)).isEqualTo(copiesMarker ? 4 : 3);
    if (expires) {
      // The coordinator epoch expires with the entry.
      return;
    }
    int deposedEpoch = ScriptedTransactions.COORDINATOR_EPOCH - 1;
    var marker = ScriptedTransactions.createMarker(1, epoch, true, deposedEpoch, 0);
    assertThat(transactions.writeMarker(marker))
        .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recognizesTheRetryOfADeletedBatchAfterTheRemovalOfItsDirectory(long startOffset)
      throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    cluster.writeAndCommit(Batches.createBatch("b", "c"));
    deleteRecords(startOffset);
    ScriptedBroker second = cluster.getBroker(2);
    Path directory = second.getReplica(0).getLog().getDirectory();
    second.shutDown();
    second.disk.deleteDirectory(directory);
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, 0))).isZero();
    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isEqualTo(3);
  }

  @Test
  void refusesAnEpochBelowADescribedOne() throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    deleteRecords(1);
    var producer = new DescribeProducersResponse.Producer(1, 1, 0, Batches.TIMESTAMP, -1, -1);
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    cluster.getBroker(2).setStockDescription(producer);

    ScriptedBroker leader = electFrom("new replica");

    assertThat(cluster.awaitError(leader.produce(-1, createBatch(1, 0, 0))))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    leader.getReplica(0).expireProducers(Long.MAX_VALUE);
    assertThat(cluster.awaitError(leader.produce(-1, createBatch(1, 0, 0))))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    var next = new RecordBatchBuilder().setProducer(1, (short) 1, 1);
    next.append(Batches.TIMESTAMP, null, ByteBuffer.allocate(1));
    assertThat(cluster.writeAndCommit(next.build(0, -1))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatTheWriteAheadLogRestoresKeepsItsDeletedProducers(boolean restartsWhileEmpty)
      throws IOException {
    ScriptedBroker second = cluster.getBroker(2);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "deleted"));
    deleteRecords(1);
    second.getReplica(0).getStore().checkpoint();
    if (restartsWhileEmpty) {
      second.shutDown();
      cluster.restartSecondBroker(/* erasesDisk= */ false);
      cluster.electLeaderOnceInSync(1);
    }
    cluster.writeAndCommit("restored");
    Path directory = second.getReplica(0).getLog().getDirectory();
    second.losePower();
    second.disk.deleteDirectory(directory);
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);

    assertThat(cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "deleted"))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false"})
  void requestsTheDeletedProducersAfterTheLossOfItsStateFiles(
      long leaderStartOffset, boolean restarts) throws IOException {
    removeStateFilesOfSecond();
    deleteRecords(leaderStartOffset);
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
    if (restarts) {
      electFrom("replay");
    }

    assertThat(cluster.writeAndCommit(createBatch(1, 0, 0))).isZero();
    assertThat(cluster.writeAndCommit(createBatch(2, 0, 0))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isEqualTo(2);
    assertThat(cluster.writeAndCommit(createBatch(1, 2, 0))).isEqualTo(3);
  }

  @Test
  void confirmsARetryIfItLeadsDirectlyAfterTheLossOfItsStateFiles() throws IOException {
    cluster.allowUncleanElections();
    removeStateFilesOfSecond();
    cluster.electLeader(2, 1, 2, 3);
    cluster.start(2);
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);

    assertThat(cluster.writeAndCommit(createBatch(1, 0, 0))).isZero();
  }

  @Test
  void leadsAloneAfterTheLossOfItsStateFilesOnlyIfThatIsAccepted() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.writeAndCommit(createBatch(3, 0, 0));
    removeStateFilesOfSecond();
    first.isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    cluster.electLeader(2, 2);
    cluster.start(2);
    cluster.electLeader(2, 2);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    ScriptedBroker second = cluster.getBroker(2);

    assertThat(cluster.awaitError(second.produce(-1, createBatch(3, 0, 0))))
        .isIn(ErrorCode.NOT_LEADER_OR_FOLLOWER, ErrorCode.KAFKA_STORAGE_ERROR);
    cluster.allowUncleanElections();
    cluster.electLeader(2, 2);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(second.readLog()).hasSize(3);
    assertThat(cluster.writeAndCommit(createBatch(1, 2, 0))).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void storesNoRetryOfItsOwnUnverifiableBatchWithoutADescription(
      boolean isFirstBatch, boolean expires) throws IOException {
    ScriptedBroker second = cluster.getBroker(2);
    int sequence = isFirstBatch ? 0 : 1;
    cluster.writeAndCommit(createBatch(isFirstBatch ? 2 : 1, 0, 0));
    // The follower learns neither the next high watermark nor the next start offset.
    second.responseEditor =
        response ->
            new FetchResponseBuilder.Partition(response)
                .setHighWatermark(1)
                .setLogStartOffset(0)
                .build();
    cluster.writeAndCommit(createBatch(1, sequence, 0));
    second.losePower();
    cluster.electLeader(1, 1, 3);
    deleteRecords(2);
    followStockWithoutADescriptionAndElectSecond(/* hasTowlinePeer= */ false);
    if (expires) {
      second.getReplica(0).expireProducers(Long.MAX_VALUE);
    }

    assertThat(cluster.awaitError(second.produce(-1, createBatch(1, sequence, 0))))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(1, sequence + 1, 0))).isEqualTo(2);
  }

  @Test
  void acceptsTheSuccessorOfADeletedBatchThatReplacedItsUnreplicatedOne() throws IOException {
    divergeSecondFromStock(/* hasTowlinePeer= */ false);

    // The second attempt proves that sequence 1 is not in flight.
    assertThat(cluster.awaitError(cluster.getBroker(2).produce(-1, createBatch(1, 2, 0))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createBatch(1, 2, 0))).isEqualTo(2);
  }

  @Test
  void replacesItsUnverifiableBatchesByThoseOfATowlinePeer() throws IOException {
    divergeSecondFromStock(/* hasTowlinePeer= */ true);

    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(1, 2, 0))).isEqualTo(2);
    assertThat(cluster.writeAndCommit(createBatch(2, 0, 0))).isEqualTo(3);
  }

  // Expected to fail: journal/bugs/storage/D-055-entry-hides-described-position.md
  @Test
  void storesTheRetryOfItsUnreplicatedBatchThatStockDidNotStore() throws IOException {
    divergeSecondFromStock(/* hasTowlinePeer= */ false);
    ErrorCode error = cluster.awaitError(cluster.getBroker(2).produce(-1, createBatch(2, 0, 0)));
    assertThat(error).isIn(ErrorCode.NONE, ErrorCode.UNKNOWN_SERVER_ERROR);

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void keepsTheLastEpochOfAnEmptiedLogWithoutProducerState() throws IOException {
    cluster.writeAndCommit("deleted");
    deleteRecords(1);
    assertThat(electFrom("replay").getReplica(0).getLog().getRevision().lastEpoch()).isZero();
  }

  @Test
  void keepsTheOffsetsOfAnIntactEmptyLogWithoutProducerState() throws IOException {
    cluster.writeAndCommit("expired");
    ScriptedBroker second = cluster.getBroker(2);
    second.getReplica(0).getLog().deletePrefix(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(electFrom("replay").getReplica(0).getLog().getStartOffset()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "message.timestamp.before.max.ms, 1000, INVALID_TIMESTAMP",
    "max.message.bytes, 1, MESSAGE_TOO_LARGE",
    "cleanup.policy, compact, INVALID_RECORD"
  })
  void confirmsAStoredRetryThatIsNoLongerValid(String key, String value, ErrorCode expectedError) {
    cluster.writeAndCommit(createBatch(1, 0, -60_000));
    cluster.setTopicConfig(key, value);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, -60_000))).isZero();
    assertThat(cluster.awaitError(first.produce(-1, createBatch(1, 1, -60_000))))
        .isEqualTo(expectedError);
    assertThat(first.getReplica(0).getLog().getEndOffset()).isOne();
  }

  @Test
  void confirmsAnInvalidRetryWhoseLatestTimestampTheBrokerReplaced() {
    Supplier<ByteBuffer> batch =
        () ->
            new RecordBatchBuilder()
                .setProducer(1, (short) 0, 0)
                .append(Batches.TIMESTAMP + 600_000, null, ByteBuffer.allocate(1))
                .append(Batches.TIMESTAMP + 600_001, null, ByteBuffer.allocate(1))
                .build(0, -1);
    cluster.setTopicConfig("message.timestamp.type", "LogAppendTime");
    cluster.writeAndCommit(batch.get());
    cluster.setTopicConfig("max.message.bytes", "1");
    assertThat(cluster.writeAndCommit(batch.get())).isZero();
  }

  @Test
  void storesTheRetryOfAnUncommittedBatchThatStockHasDescribed() throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    deleteRecords(1);
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    // The stock leader has appended sequence 1, which no follower copies before the election.
    RecordBatch uncommitted = RecordBatch.wrap(createBatch(1, 1, 0));
    uncommitted.setBaseOffset(1);
    ScriptedBroker second = cluster.getBroker(2);
    second.stockLeaderTail = new StockLeaderTail(uncommitted);
    second.responseEditor =
        response ->
            response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
                ? new FetchResponseBuilder.Partition(response)
                    .setLogStartOffset(-1)
                    .setRecords(Records.EMPTY)
                    .build()
                : response;
    ScriptedBroker leader = electFrom("new replica");

    assertThat(cluster.awaitError(leader.produce(-1, createBatch(1, 0, 0))))
        .as("the retry of the deleted batch")
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    var response = cluster.awaitResponse(leader.produce(-1, createBatch(1, 1, 0)));
    assertThat(response.errorCode()).isEqualTo(ErrorCode.NONE.code());
    assertThat(response.baseOffset()).isOne();
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(2);
  }

  /** Broker 2 crashes with producer 2's batch, and its successor stores and deletes another. */
  private void divergeSecondFromStock(boolean hasTowlinePeer) throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    cluster.electLeaderOnceInSync(2);
    ScriptedBroker second = cluster.getBroker(2);
    first.isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    var _ = second.produce(-1, createBatch(2, 0, 0));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(second.getReplica(0).getLog().getEndOffset()).isEqualTo(2);
    second.getReplica(0).getStore().checkpoint();
    second.losePower();
    cluster.electLeader(1, 1, 3);
    first.isIsolated = false;
    cluster.getBroker(3).isIsolated = false;
    assertThat(cluster.writeAndCommit(createBatch(1, 1, 0))).isOne();
    deleteRecords(2);
    followStockWithoutADescriptionAndElectSecond(hasTowlinePeer);
  }

  private void followStockWithoutADescriptionAndElectSecond(boolean hasTowlinePeer)
      throws IOException {
    cluster.registerAsStock(1);
    if (!hasTowlinePeer) {
      cluster.registerAsStock(3);
    }
    cluster.getBroker(2).setStockDescription();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
  }

  private void removeStateFilesOfSecond() throws IOException {
    cluster.writeAndCommit(createBatch(1, 0, 0));
    cluster.writeAndCommit(createBatch(2, 0, 0));
    cluster.writeAndCommit(createBatch(1, 1, 0));
    deleteRecords(1);
    ScriptedBroker second = cluster.getBroker(2);
    Path directory = second.getReplica(0).getLog().getDirectory();
    second.shutDown();
    second.disk.delete(directory.resolve("towline-state"));
    second.disk.delete(directory.resolve("towline-start-state"));
  }

  private void writeWithManyProducers() {
    ScriptedBroker leader = cluster.getBroker(cluster.getPartition().leader());
    var results =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(producerId -> leader.produce(-1, createBatch(producerId, 0, producerId)))
            .toList();
    assertThat(cluster.awaitError(results.getLast())).isEqualTo(ErrorCode.NONE);
  }

  private void deleteRecords(long startOffset) {
    first.getReplica(0).deleteRecords(startOffset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  /** Returns a leader of partition 0 whose producer state comes from {@code stateSource}. */
  private ScriptedBroker electFrom(String stateSource) throws IOException {
    if (stateSource.equals("leader")) {
      return first;
    }
    ScriptedBroker second = cluster.getBroker(2);
    if (!stateSource.equals("follower")) {
      if (stateSource.equals("snapshot")) {
        second.getReplica(0).getStore().checkpoint();
        second.disk.killProcess();
      } else {
        second.losePower();
      }
      cluster.restartSecondBroker(/* erasesDisk= */ stateSource.equals("new replica"));
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    }
    assertThat(cluster.getPartition().isr()).contains(2);
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    return second;
  }

  private static ByteBuffer createBatch(long producerId, int sequence, long timestampOffsetMs) {
    return new RecordBatchBuilder()
        .setProducer(producerId, (short) 0, sequence)
        .append(Batches.TIMESTAMP + timestampOffsetMs, null, ByteBuffer.allocate(1))
        .build(0, -1);
  }
}
