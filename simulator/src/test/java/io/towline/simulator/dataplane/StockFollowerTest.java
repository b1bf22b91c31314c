package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.metadata.TopicNames;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsRequestBuilder;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Broker 1 leads, and the test sends the fetches of broker 2, which is registered as a stock
 * broker.
 */
class StockFollowerTest {
  private static final int FETCHER_COUNT = 2;
  private static final long BROKER_EPOCH = 100;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final List<FetchResponse> responses = new ArrayList<>();
  private boolean isFetcherBlocked;
  private long followerStartOffset;
  private int partitionMaxBytes = Batches.createPosition(0, 0).partitionMaxBytes();

  StockFollowerTest() throws IOException {
    cluster.getBroker(2).losePower();
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(2)
            .setBrokerEpoch(BROKER_EPOCH)
            .setFenced(false)
            .build());
    cluster.createTopic(FETCHER_COUNT, 1, 2);
    cluster.controller.isUnreachable = true;
    for (int partition = 0; partition < FETCHER_COUNT; partition++) {
      pollPartition(partition, 0, 0);
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  @Test
  void confirmsEachPartitionThroughTheSessionThatFetchesIt() {
    var result = new CompletableFuture<ConfirmedLeaders>();
    Set<PartitionReplica> replicas = Set.of(leader.getReplica(0), leader.getReplica(1));
    leader
        .getPlane()
        .getReplicas()
        .getConfirmer()
        .confirm(replicas, leader.getScheduler(), result::complete);

    ConfirmedLeaders confirmed = cluster.awaitResponse(result);
    assertThat(replicas).allMatch(replica -> confirmed.contains(replica, 0));
    assertThat(responses).isNotEmpty().allMatch(response -> response.errorCode() == 0);
  }

  @Test
  void endsPollsEarlyOnlyDirectlyAfterAnElection() {
    cluster.electLeader(1, 1, 2);
    cluster.runFor(200);
    responses.clear();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(responses).isNotEmpty();

    cluster.runFor(1_000);
    responses.clear();
    cluster.runFor(1_000);
    assertThat(responses).isEmpty();
  }

  @Test
  void reportsAWithheldErrorBeforeThePollEnds() {
    cluster.runFor(2_000);
    int leaderEpoch = leader.getReplica(0).getLeaderEpoch();
    FetchRequest full =
        new FetchRequestBuilder(buildPoll(0, leaderEpoch, 0, 0)).setMaxWaitMs(0).build();
    int sessionId = cluster.awaitResponse(leader.fetch(full, ScriptedBroker.CALLER)).sessionId();
    var response = leader.fetch(buildPoll(0, leaderEpoch + 1, sessionId, 1), ScriptedBroker.CALLER);
    cluster.runFor(200);
    assertThat(response).isNotDone();
    cluster.runFor(100);
    assertThat(response).isDone();
    assertThat(response.join().responses().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.UNKNOWN_LEADER_EPOCH.code());
  }

  /**
   * Stock's fetcher blocks in this request, so it cannot send the Fetch that a confirmation needs.
   */
  @Test
  void listsOffsetsForAFollowerWithoutAConfirmation() {
    isFetcherBlocked = true;

    assertThat(listStartOffset(leader.getReplica(0).getLeaderEpoch())).isEqualTo(ErrorCode.NONE);
    // A client that sets a replica id names no leader epoch.
    assertThat(listStartOffset(-1)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  /** Stock stops replicating a partition whose records in one response exceed segment.bytes. */
  @Test
  void sendsAtMostSegmentBytesFromARecoveredLog() throws IOException {
    isFetcherBlocked = true;
    cluster.setTopicConfig("segment.bytes", "3000");
    for (int count = 0; count < 10; count++) {
      assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("x".repeat(1000)))))
          .isEqualTo(ErrorCode.NONE);
    }
    leader.losePower();
    cluster.start(1);
    cluster.electLeader(1, 1, 2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
            .setReplicaState(new FetchRequest.ReplicaState(2, BROKER_EPOCH))
            .build();
    FetchResponse response = cluster.awaitResponse(leader.fetch(request, ScriptedBroker.CALLER));

    assertThat(response.responses().getFirst().partitions().getFirst().records().sizeBytes())
        .isBetween(1000, 3000);
  }

  /** Stock appends across a gap, although that may have held the tombstone of one of its keys. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartsAFollowerThatLacksCompactedRecords(boolean sharesBatch) throws IOException {
    expireTombstoneWithoutFollower(sharesBatch);

    FetchResponse.Partition response = fetchAsFollower(1);
    assertThat(response.divergingEpoch()).isEqualTo(new FetchResponse.DivergingEpoch(1, 0));
    assertThat(Batches.readValues(response)).isEmpty();

    assertThat(fetchAsFollower(0).divergingEpoch()).isEqualTo(FetchResponse.DivergingEpoch.NONE);
    assertThat(Batches.readValues(fetchAsFollower(1))).containsExactly("later");
  }

  @Test
  void restartsAFollowerThatHasAnAbortedRecordWithoutItsExpiredMarker() throws IOException {
    isFetcherBlocked = true;
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    cluster.writeAndCommit(Batches.createKeyedBatch("first", 0, "value"));
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "aborted");
    transactions.abortTransaction(1, 0);
    transactions.writeRecord(1, 1, 0, "committed");
    transactions.commitTransaction(1, 1);
    cluster.electLeader(1, 1);
    for (int pass = 1; pass <= 4; pass++) {
      leader.compactLog(Duration.ofDays(2L * pass));
    }

    assertThat(fetchAsFollower(2).divergingEpoch().endOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartsAFollowerAtAFillerOnlyIfStockHasCompactedItsRecords(boolean isCompacted)
      throws IOException {
    convertWithoutSecondSegment(isCompacted);
    startLeader();

    assertThat(fetchAsFollower(2).divergingEpoch().endOffset()).isEqualTo(isCompacted ? 0 : -1);

    if (isCompacted) {
      // A rewritten filler keeps its flag.
      leader.compactLog(Duration.ofDays(2));
      assertThat(fetchAsFollower(2).divergingEpoch().endOffset()).isZero();
    }
  }

  @Test
  void refusesAFollowerThatLacksCompactedRecordsAndHasLostOnes() throws IOException {
    cluster.allowUncleanElections();
    convertWithoutSecondSegment(/* isCompacted= */ false);
    startLeader();
    assertThat(Batches.readValues(fetchAsFollower(3))).containsExactly("value");
    for (int sequence = 4; sequence < 12; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "value"));
    }
    leader.compactLog(Duration.ofDays(2));

    assertRefused(fetchAsFollower(3));
  }

  /** The gap of release 0.2.0's filler may have held a tombstone, or lost records. */
  @Test
  void passesNoFillerWithoutAFlag() throws IOException {
    Path segment = convertWithoutSecondSegment(/* isCompacted= */ true);
    ByteBuffer filler =
        EmptyBatches.removeRecords(
            RecordBatch.wrap(ByteBuffer.wrap(leader.disk.readAll(segment))), 0);
    leader.disk.replace(segment, filler.array());
    startLeader();

    assertRefused(fetchAsFollower(2));
    assertThat(fetchAsFollower(1).divergingEpoch().endOffset()).isZero();
  }

  /** The follower's record at offset 1 may be from before the epoch that started in the gap. */
  @Test
  void truncatesAFollowerThatEndsWithAGapBeforeAnEpoch() throws IOException {
    isFetcherBlocked = true;
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    for (String key : List.of("kept", "key", "key")) {
      if (leader.getReplica(0).getLog().getEndOffset() == 2) {
        cluster.electLeader(1, 1);
      }
      cluster.writeAndCommit(
          new RecordBatchBuilder()
              .append(Batches.TIMESTAMP, UTF_8.encode(key), UTF_8.encode(key))
              .build(0, -1));
    }
    assertThat(Batches.readValues(fetchAsFollower(2))).containsExactly("key");
    leader.compactLog(Duration.ofDays(2));

    assertThat(fetchAsFollower(2).divergingEpoch().endOffset()).isOne();
    assertThat(fetchAsFollower(1).divergingEpoch().endOffset()).isZero();
  }

  /** Stock would confirm the retry of its diverged batch at offset 1. */
  @Test
  void restartsAFollowerThatEndsAtTheStartOffsetInADeletedEpoch() {
    deleteFirstEpoch();

    assertThat(sendFetch(3, /* lastFetchedEpoch= */ 1).divergingEpoch().endOffset()).isEqualTo(2);
    assertThat(sendFetch(2, /* lastFetchedEpoch= */ 1).divergingEpoch().endOffset()).isZero();
  }

  @Test
  void keepsTheStateOfAFollowerThatCannotHaveDivergedBelowTheStartOffset() {
    deleteFirstEpoch();
    cluster.electLeader(1, 1);

    assertThat(Batches.readValues(sendFetch(2, /* lastFetchedEpoch= */ 2))).containsExactly("kept");
    followerStartOffset = 2;
    assertThat(Batches.readValues(sendFetch(2, /* lastFetchedEpoch= */ 1))).containsExactly("kept");
    followerStartOffset = 0;
    cluster.applyRecord(cluster.buildChange().setEligibleLeaderReplicas(new int[] {2}).build());
    assertThat(Batches.readValues(sendFetch(2, /* lastFetchedEpoch= */ 1))).containsExactly("kept");
  }

  @Test
  void neverRestartsAnElectableFollower() throws IOException {
    expireTombstoneWithoutFollower(/* sharesBatch= */ false);
    cluster.applyRecord(cluster.buildChange().setEligibleLeaderReplicas(new int[] {2}).build());

    assertThat(Batches.readValues(fetchAsFollower(1))).containsExactly("later");
  }

  /** The lost segment has offsets 2 to 5, and the restored markers have the last two. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void refusesAFollowerThatEndsInsideALostSegmentWithMarkers(long endOffset) throws IOException {
    loseSegmentWithMarkers(/* hasOpenTransactions= */ true);

    assertRefused(fetchAsFollower(endOffset));
    assertThat(Batches.readValues(fetchAsFollower(0))).startsWith("first");
  }

  /** Stock keeps an open transaction when its start offset advances. */
  @Test
  void truncatesARefusedFollowerOnceAllOfItsRecordsAreDeleted() throws IOException {
    loseSegmentWithMarkers(/* hasOpenTransactions= */ true);
    assertRefused(fetchAsFollower(5));
    leader.getReplica(0).deleteRecords(5);
    cluster.runFor(1_000);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(fetchAsFollower(5).divergingEpoch().endOffset()).isZero();
    }
    followerStartOffset = 5;
    assertThat(fetchAsFollower(5).records().sizeBytes()).isPositive();
  }

  @Test
  void refusesAFollowerWhoseTransactionStartedInALostSegment() throws IOException {
    loseSegmentWithMarkers(/* hasOpenTransactions= */ false);

    assertRefused(fetchAsFollower(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void servesAFollowerThatEndsAtABoundaryOfALostSegment(long endOffset) throws IOException {
    loseSegmentWithMarkers(/* hasOpenTransactions= */ true);

    for (long offset = endOffset; offset <= 6; offset++) {
      assertThat(fetchAsFollower(offset).records().sizeBytes()).isPositive();
    }
  }

  /** The empty batch at an epoch's start ends inside the original batch of another replica. */
  @Test
  void endsTheSmallestResponseWithAFillerAtTheEndOfAnOriginalBatch() throws IOException {
    PartitionLog log = leadWithoutFollower();
    cluster.writeAndCommit(Batches.createBatch("a", "b"));
    log.roll();
    cluster.writeAndCommit("c");
    cluster.writeAndCommit("d");
    restartWithoutSegment(0);
    partitionMaxBytes = 1;

    assertThat(fetchEndOffsets(0)).containsExactly(1L, 2L, 3L);
  }

  /** A replica that has copied a filler has it in one segment with the other batches. */
  @Test
  void endsAFullResponseBeforeAFiller() {
    PartitionLog log = leadWithoutFollower();
    cluster.writeAndCommit("a");
    log.append(EmptyBatches.create(1, leader.getReplica(0).getLeaderEpoch()));
    partitionMaxBytes = (int) log.getSizeBytes();
    cluster.writeAndCommit("b");

    assertThat(fetchEndOffsets(0)).containsExactly(1L);
    assertThat(fetchEndOffsets(1)).containsExactly(2L, 3L);
  }

  @Test
  void restartsACopyIfARepairHasRemovedATombstone() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    PartitionLog log = leadWithoutFollower();
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key" + sequence, sequence, "value"));
    }
    ByteBuffer lastBatch = log.read(2, 3, 0, true);
    partitionMaxBytes = 1;
    assertThat(fetchEndOffsets(0)).containsExactly(1L);
    log.flushSegments();
    log.shrinkCache(0);
    leader.disk.flipBit(
        StockFiles.getPath(log.getDirectory(), 0, ".log"), 8L * (2 * lastBatch.remaining() - 1));
    assertThat(sendFetch(1).errorCode()).isEqualTo(ErrorCode.KAFKA_STORAGE_ERROR.code());
    // The other replica has compacted all but the last batch.
    leader
        .getReplica(0)
        .getStore()
        .setCopyFinder(_ -> List.of(new ReliableCopy(_ -> lastBatch.duplicate())));
    leader.getReplica(0).getStore().repairSegments();

    assertThat(fetchAsFollower(1).divergingEpoch().endOffset()).isZero();
    assertThat(fetchEndOffsets(0)).containsExactly(1L);
    assertThat(fetchEndOffsets(1)).containsExactly(3L);
  }

  @Test
  void endsAResponseBeforeItsOffsetsOverflowAStockSegment() throws IOException {
    PartitionLog log = leadWithoutFollower();
    long distantOffset = 3L << 30;
    // An earlier release has merged these batches into one segment.
    ByteBuffer batches = ByteBuffer.allocate(1_000);
    for (long offset : new long[] {0, distantOffset}) {
      RecordBatch batch = RecordBatch.wrap(Batches.createBatch("value"));
      batch.setBaseOffset(offset);
      batch.setLeaderEpoch(leader.getReplica(0).getLeaderEpoch());
      batches.put(batch.toBuffer());
    }
    log.append(batches.flip());
    log.flushSegments();
    log.shrinkCache(0);

    assertThat(fetchEndOffsets(0)).containsExactly(1L);
    assertThat(fetchEndOffsets(1)).containsExactly(distantOffset + 1);
  }

  private List<Long> fetchEndOffsets(long offset) {
    return RecordBatch.split(fetchAsFollower(offset).records().toBuffer()).stream()
        .map(RecordBatch::endOffset)
        .toList();
  }

  private PartitionLog leadWithoutFollower() {
    isFetcherBlocked = true;
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    return leader.getReplica(0).getLog();
  }

  private void loseSegmentWithMarkers(boolean hasOpenTransactions) throws IOException {
    PartitionLog log = leadWithoutFollower();
    cluster.applyRecord(new TopicRecord(TopicNames.TRANSACTION_STATE, new Uuid(2, 1)));
    var transactions = new ScriptedTransactions(cluster);
    if (hasOpenTransactions) {
      transactions.writeRecord(1, 0, 0, "first");
      transactions.writeRecord(2, 0, 0, "second");
    } else {
      cluster.writeAndCommit(Batches.createBatch("first", "second"));
    }
    log.roll();
    transactions.commitTransaction(2, 0);
    transactions.commitTransaction(1, 0);
    transactions.writeRecord(3, 0, 0, "lost");
    transactions.abortTransaction(3, 0);
    log.roll();
    cluster.writeAndCommit("later");
    restartWithoutSegment(2);
  }

  private void restartWithoutSegment(long baseOffset) throws IOException {
    cluster.allowUncleanElections();
    Path directory = leader.getReplica(0).getLog().getDirectory();
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(directory, baseOffset, ".log"));
    startLeader();
  }

  /** Returns the file of the filler, which replaces offsets 1 and 2. */
  private Path convertWithoutSecondSegment(boolean isCompacted) throws IOException {
    isFetcherBlocked = true;
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    PartitionLog log = leader.getReplica(0).getLog();
    for (int sequence = 0; sequence < 4; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key" + sequence, sequence, "value"));
      if (sequence % 2 == 0) {
        log.roll();
      }
    }
    StockFiles.stopAsStock(leader);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      leader.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    StockFiles.convertDirectory(leader);
    Path segment = StockFiles.getPath(log.getDirectory(), 1, ".log");
    if (!isCompacted) {
      // Recovery then writes the filler of a missing segment.
      leader.disk.delete(segment);
    }
    return segment;
  }

  private void startLeader() throws IOException {
    cluster.start(1);
    cluster.electLeader(1, 1);
  }

  private static void assertRefused(FetchResponse.Partition response) {
    assertThat(response.errorCode()).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(response.divergingEpoch()).isEqualTo(FetchResponse.DivergingEpoch.NONE);
  }

  private void expireTombstoneWithoutFollower(boolean sharesBatch) throws IOException {
    isFetcherBlocked = true;
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    ByteBuffer key = UTF_8.encode("deleted");
    cluster.writeAndCommit(Batches.createKeyedBatch("deleted", 0, "value"));
    var builder = new RecordBatchBuilder().append(Batches.TIMESTAMP, key, null);
    if (!sharesBatch) {
      cluster.writeAndCommit(builder.build(0, -1));
      builder = new RecordBatchBuilder();
    }
    cluster.writeAndCommit(
        builder
            .append(Batches.TIMESTAMP, UTF_8.encode("kept"), UTF_8.encode("later"))
            .build(0, -1));
    cluster.electLeader(1, 1);
    leader.compactLog(Duration.ofDays(2));
    leader.compactLog(Duration.ofDays(4));
  }

  /** Repeats a refused fetch once, as stock does after its backoff. */
  private FetchResponse.Partition fetchAsFollower(long offset) {
    FetchResponse.Partition response = sendFetch(offset);
    if (response.errorCode() == ErrorCode.NONE.code()) {
      return response;
    }
    cluster.runFor(1_000);
    return sendFetch(offset);
  }

  /** Epoch 1 has offset 0 and epoch 2 the offsets 1 and 2, of which only the last remains. */
  private void deleteFirstEpoch() {
    leadWithoutFollower();
    cluster.writeAndCommit("shared");
    cluster.electLeader(1, 1);
    cluster.writeAndCommit("deleted");
    cluster.writeAndCommit("kept");
    leader.getReplica(0).deleteRecords(2);
    cluster.runFor(1_000);
  }

  private FetchResponse.Partition sendFetch(long offset) {
    return sendFetch(offset, leader.getReplica(0).getLog().getEpochs().getEpochAt(offset - 1));
  }

  private FetchResponse.Partition sendFetch(long offset, int lastFetchedEpoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(0, offset))
            .setCurrentLeaderEpoch(leader.getReplica(0).getLeaderEpoch())
            .setLastFetchedEpoch(lastFetchedEpoch)
            .setLogStartOffset(followerStartOffset)
            .setPartitionMaxBytes(partitionMaxBytes)
            .build();
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), position)
            .setReplicaState(new FetchRequest.ReplicaState(2, BROKER_EPOCH))
            .build();
    return cluster
        .awaitResponse(leader.fetch(request, ScriptedBroker.CALLER))
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private ErrorCode listStartOffset(int leaderEpoch) {
    var lookup =
        new ListOffsetsRequestBuilder.Partition()
            .setCurrentLeaderEpoch(leaderEpoch)
            .setTimestamp(ListOffsetsRequest.EARLIEST)
            .build();
    var request =
        new ListOffsetsRequestBuilder()
            .setReplicaId(2)
            .setTopics(
                List.of(new ListOffsetsRequest.Topic(ScriptedCluster.TOPIC, List.of(lookup))))
            .build();
    var result = new CompletableFuture<ListOffsetsResponse>();
    new OffsetLookups(leader.getPlane().getReplicas(), Runnable::run)
        .listOffsets(
            request, (short) 9, ScriptedBroker.CALLER, leader.getScheduler(), result::complete);
    cluster.runFor(LeadershipConfirmer.TIMEOUT_MS);
    return ErrorCode.forCode(
        cluster.awaitResponse(result).topics().getFirst().partitions().getFirst().errorCode());
  }

  private FetchRequest buildPoll(int partition, int leaderEpoch, int sessionId, int sessionEpoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(partition, 0))
            .setCurrentLeaderEpoch(leaderEpoch)
            .build();
    return Batches.buildFetch(cluster.getTopicId(), position)
        .setReplicaState(new FetchRequest.ReplicaState(2, BROKER_EPOCH))
        .setSessionId(sessionId)
        .setSessionEpoch(sessionEpoch)
        .setMinBytes(1)
        .setMaxWaitMs(10_000)
        .build();
  }

  private void pollPartition(int partition, int sessionId, int sessionEpoch) {
    FetchRequest request =
        buildPoll(
            partition, leader.getReplica(partition).getLeaderEpoch(), sessionId, sessionEpoch);
    Futures.handleResult(
        leader.fetch(request, ScriptedBroker.CALLER),
        (result, _) -> {
          FetchResponse response = requireNonNull(result);
          responses.add(response);
          if (response.errorCode() == 0 && !isFetcherBlocked) {
            leader
                .getScheduler()
                .schedule(
                    () -> pollPartition(partition, response.sessionId(), sessionEpoch + 1), 1);
          }
        });
  }
}
