package io.towline.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.sharestate.ShareStateShard;
import io.towline.coordinator.sharestate.StateBatches;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.StateBatch;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareStateTest {
  private static final ShareKey KEY = new ShareKey("workers", CoordinatorHarness.TOPIC_ID, 0);

  private static final String LEADER_CONNECTION = "leader";

  private final CoordinatorHarness harness =
      new CoordinatorHarness("towline.share.state.prune.records=30");

  @BeforeEach
  void initializePartition() {
    harness.coordinator.handleResignation(0);
    harness.createTopic(ShareCoordinator.TOPIC, new Uuid(7, 7), 1);
    failOver();
    assertThat(initialize(KEY, 3, 0)).isCompleted();
    assertThat(read(KEY, 0)).isCompleted();
  }

  @Test
  void keepsEveryChangeThroughUpdatesPruningAndFailovers() {
    var idleKey = new ShareKey("idle", KEY.topicId(), 1);
    assertThat(initialize(idleKey, 1, 77)).isCompleted();
    var expected = new ArrayList<StateBatch>();
    for (long offset = 1; offset < 200; offset += 2) {
      expected.add(new StateBatch(offset, offset, StateBatch.ACKNOWLEDGED, (short) 1));
      assertThat(write(3, 0, expected.getLast())).isCompleted();
      if (offset % 7 == 0) {
        failOver();
      }
      assertThat(read(KEY, 0).join().stateBatches()).isEqualTo(expected);
    }

    failOver();

    assertThat(read(idleKey, 0).join().startOffset()).isEqualTo(77);
    assertThat(harness.getBatches()).hasSizeLessThan(40);
  }

  @Test
  void keepsTheLogEpochsThroughPruningAndFailoversButInNoSnapshot() {
    for (int offset = 1; offset < 100; offset++) {
      assertThat(writeWithEpochs(offset, createEpochs(offset + 1))).isCompleted();
      assertThat(read(KEY, 0).join().stateBatches())
          .containsExactly(new StateBatch(1, offset, StateBatch.ACKNOWLEDGED, (short) 1));
      if (offset % 40 == 0) {
        failOver();
      }
      assertThat(readEpochs()).isEqualTo(createEpochs(offset + 1));
    }
    assertThat(read(KEY, 5)).isCompleted();
    failOver();

    assertThat(readEpochs()).isEqualTo(createEpochs(100));
    assertThat(run(shard -> shard.readSummary(KEY, false)).join().errorMessage()).isNull();
    assertThat(harness.readValues(RecordType.SHARE_SNAPSHOT))
        .flatMap(state -> state.stateBatches())
        .allMatch(batch -> batch.firstOffset() >= 0);
  }

  @Test
  void ignoresTheLogEpochsOfADelayedWriteAndForgetsThemAtAWriteWithoutAny() {
    assertThat(writeWithEpochs(5, createEpochs(6))).isCompleted();
    assertThat(writeWithEpochs(2, createEpochs(3))).isCompleted();
    assertThat(readEpochs()).isEqualTo(createEpochs(6));

    assertThat(writeWithEpochs(9, ShareLogEpochs.UNKNOWN)).isCompleted();
    failOver();

    assertThat(readEpochs()).isEqualTo(ShareLogEpochs.UNKNOWN);
  }

  /** T-385: the epoch of a lagging image would make the next leader undo the reset. */
  @Test
  void storesTheCurrentLeaderEpochWithAReset() {
    harness.metadataLag = 1;
    CompletableFuture<StateOutcome> reset = initialize(KEY, 4, 9);
    harness.advance(100);
    assertThat(reset).isNotDone();

    harness.apply(
        new PartitionChangeRecordBuilder()
            .setTopicId(KEY.topicId())
            .setPartitionId(KEY.partition())
            .setLeader(1)
            .build());
    harness.advance(100);

    assertThat(reset).isCompleted();
    failOver();
    int leaderEpoch =
        harness.getMetadata().getTopic(KEY.topicId()).requirePartition(0).leaderEpoch();
    assertThat(readEpochs())
        .isEqualTo(new ShareLogEpochs(List.of(new ShareLogEpochs.EpochStart(leaderEpoch, 9)), 9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAResetIfTheImageKeepsLaggingOrALeaderWritesMeanwhile(boolean isWritten) {
    harness.metadataLag = 1;
    CompletableFuture<StateOutcome> reset = initialize(KEY, 4, 9);
    if (isWritten) {
      assertThat(writeWithEpochs(1, createEpochs(2))).isCompleted();
      harness.createTopic("other", new Uuid(7, 1), 1);
    }

    harness.advance(5_000);

    assertRefusedOnce(reset);
    assertThat(read(KEY, 0).join().startOffset()).isZero();
  }

  private static ShareLogEpochs createEpochs(long endOffset) {
    return new ShareLogEpochs(
        List.of(new ShareLogEpochs.EpochStart(0, 0), new ShareLogEpochs.EpochStart(4, 1)),
        endOffset);
  }

  private CompletableFuture<StateOutcome> writeWithEpochs(long offset, ShareLogEpochs epochs) {
    var batch = new StateBatch(offset, offset, StateBatch.ACKNOWLEDGED, (short) 1);
    return write(3, 0, epochs.prependTo(List.of(batch)).toArray(StateBatch[]::new));
  }

  private ShareLogEpochs readEpochs() {
    return ShareLogEpochs.decodeMessage(
        run(shard -> shard.readSummary(KEY, true)).join().errorMessage());
  }

  @Test
  void fencesAnEarlierLeaderAlsoAfterAFailover() {
    assertThat(read(KEY, 5)).isCompleted();
    failOver();

    assertThat(CoordinatorHarness.getError(write(3, 4))).isEqualTo(ErrorCode.FENCED_LEADER_EPOCH);
    assertThat(CoordinatorHarness.getError(read(KEY, 4))).isEqualTo(ErrorCode.FENCED_LEADER_EPOCH);
    assertThat(CoordinatorHarness.getError(write(4, 5))).isEqualTo(ErrorCode.FENCED_STATE_EPOCH);
  }

  @Test
  void keepsTheStateUntilAResetIsRepeatedOnItsConnection() {
    assertThat(write(3, 0, new StateBatch(1, 1, StateBatch.ACKNOWLEDGED, (short) 1))).isCompleted();

    assertRefusedOnce(initialize(KEY, 3, 0, "abandoned"));
    assertThat(initialize(KEY, 3, -1)).isCompleted();
    assertThat(CoordinatorHarness.getError(initialize(KEY, 2, 9)))
        .isEqualTo(ErrorCode.FENCED_STATE_EPOCH);
    assertThat(read(KEY, 0).join().stateBatches()).hasSize(1);

    assertRefusedOnce(initialize(KEY, 3, 9));
    assertThat(initialize(KEY, 3, 9)).isCompleted();
    assertThat(read(KEY, 0).join().startOffset()).isEqualTo(9);
  }

  /** The higher epoch is that of a deleted group of a stock coordinator. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void keepsTheStateAfterDelayedInitializationsAndAFailover(int stateEpoch) {
    assertThat(write(3, 0, new StateBatch(1, 1, StateBatch.ACKNOWLEDGED, (short) 1))).isCompleted();
    failOver();

    assertRefusedOnce(initialize(KEY, stateEpoch, 0, "first"));
    assertRefusedOnce(initialize(KEY, stateEpoch, 0, "second"));

    assertThat(read(KEY, 0).join().stateBatches()).hasSize(1);
  }

  @Test
  void deletesOnlyTheStateForWhichItsConnectionWasRefused() {
    assertRefusedOnce(run(shard -> shard.deleteState(KEY, "first")));
    assertRefusedOnce(run(shard -> shard.deleteState(KEY, "second")));
    assertThat(run(shard -> shard.deleteState(KEY, "second"))).isCompleted();
    assertThat(harness.readValues(RecordType.SHARE_SNAPSHOT)).isEmpty();
    assertThat(initialize(KEY, 4, 7)).isCompleted();

    assertRefusedOnce(run(shard -> shard.deleteState(KEY, "first")));

    assertThat(read(KEY, 0).join().startOffset()).isEqualTo(7);
  }

  @Test
  void refusesADelayedRepetitionAfterALeadersWrite() {
    assertRefusedOnce(initialize(KEY, 4, 100, "abandoned"));
    assertThat(write(3, 0, new StateBatch(1, 1, StateBatch.ACKNOWLEDGED, (short) 1))).isCompleted();

    assertRefusedOnce(initialize(KEY, 4, 100, "abandoned"));
  }

  /** A stock group coordinator resets a group, or creates it again, with the former epoch. */
  @Test
  void fencesALeaderThatHasNotReadTheStateOfARepeatedEpoch() {
    assertThat(initialize(KEY, 3, 9)).isCompleted();
    failOver();

    assertThat(CoordinatorHarness.getError(write(3, 0))).isEqualTo(ErrorCode.FENCED_STATE_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removesTheStateOfAPartitionThatARecoveryHasLost(boolean isAddedAgain) {
    assertThat(initialize(new ShareKey("workers", KEY.topicId(), 5), 3, 77)).isCompleted();
    harness.shareCoordinator.handleResignation(0);
    harness.recoverMetadata(5, isAddedAgain);

    failOver();

    assertThat(harness.readValues(RecordType.SHARE_SNAPSHOT))
        .singleElement()
        .matches(state -> state.startOffset() == 0);
  }

  @Test
  void removesTheStateOfADeletedTopicOnlyWithCurrentMetadata() {
    harness.metadataLag = 2;
    failOver();
    harness.apply(new RemoveTopicRecord(KEY.topicId()));
    harness.advance(5_000);
    assertThat(harness.readValues(RecordType.SHARE_SNAPSHOT)).hasSize(1);

    harness.createTopic("other", new Uuid(7, 1), 1);
    harness.advance(5_000);

    assertThat(harness.readValues(RecordType.SHARE_SNAPSHOT)).isEmpty();
  }

  @Test
  void mergesBatchesLikeAModelOfSingleOffsets() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      List<StateBatch> batches =
          IntStream.range(0, random.nextInt(6))
              .mapToObj(_ -> random.nextInt(20))
              .map(first ->
                  new StateBatch(
                      first,
                      first + random.nextInt(8),
                      (byte) (2 * random.nextInt(3)),
                      (short) random.nextInt(3)))
              .toList();
      int startOffset = random.nextInt(-1, 10);

      List<StateBatch> merged = StateBatches.mergeBatches(List.of(), batches, startOffset);

      for (long offset = 0; offset < 30; offset++) {
        assertThat(listRanks(merged, offset))
            .isEqualTo(
                offset < startOffset
                    ? List.of()
                    : listRanks(batches, offset).stream().max(Integer::compare).stream().toList());
      }
    }
  }

  private static List<Integer> listRanks(List<StateBatch> batches, long offset) {
    return batches.stream()
        .filter(batch -> batch.firstOffset() <= offset && offset <= batch.lastOffset())
        .map(batch -> 10 * batch.deliveryCount() + batch.deliveryState())
        .toList();
  }

  private static void assertRefusedOnce(CompletableFuture<?> response) {
    assertThat(CoordinatorHarness.getError(response))
        .isEqualTo(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private void failOver() {
    harness.shareCoordinator.handleElection(0, harness);
    harness.advance(0);
  }

  private CompletableFuture<StateOutcome> initialize(
      ShareKey key, int stateEpoch, long startOffset) {
    return initialize(key, stateEpoch, startOffset, "coordinator");
  }

  private CompletableFuture<StateOutcome> initialize(
      ShareKey key, int stateEpoch, long startOffset, String connection) {
    return runDeferred(shard ->
        shard.initializeState(
            key,
            new InitializeShareGroupStateRequest.Partition(
                key.partition(), stateEpoch, startOffset),
            connection));
  }

  private CompletableFuture<ReadShareGroupStateResponse.Partition> read(
      ShareKey key, int leaderEpoch) {
    return run(shard ->
        shard.readState(
            key, new ReadShareGroupStateRequest.Partition(key.partition(), leaderEpoch)));
  }

  private CompletableFuture<StateOutcome> write(
      int stateEpoch, int leaderEpoch, StateBatch... batches) {
    return run(shard ->
        shard.writeState(
            KEY,
            new WriteShareGroupStateRequest.Partition(
                0, stateEpoch, leaderEpoch, 0, 0, List.of(batches)),
            LEADER_CONNECTION));
  }

  private <T> CompletableFuture<T> run(Function<ShareStateShard, T> operation) {
    return runDeferred(shard -> completedFuture(operation.apply(shard)));
  }

  private <T> CompletableFuture<T> runDeferred(
      Function<ShareStateShard, CompletableFuture<T>> operation) {
    CompletableFuture<T> response =
        harness.shareCoordinator.runDeferred("key", Coordinator.Access.WRITE, operation);
    harness.advance(0);
    return response;
  }
}
