package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.TOPIC;
import static io.towline.coordinator.CoordinatorHarness.getError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.transaction.ClusterAccess;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.ProducerIdentity;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionFilter;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionCoordinatorTest implements ClusterAccess {
  private static final String NAME = "payments";
  private static final int TIMEOUT_MS = 60_000;

  private record SentMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback) {}

  private final CoordinatorHarness harness = new CoordinatorHarness();
  private final Deque<SentMarker> markers = new ArrayDeque<>();
  private final MemoryPool pool = new MemoryPool(1 << 20);
  private final TransactionCoordinator coordinator =
      new TransactionCoordinator(new Config("test", Map.of("node.id", "1")), harness, this, pool);
  private long nextProducerId = 100;
  private long metadataOffset = -1;
  private final Deque<LongConsumer> allocations = new ArrayDeque<>();
  private boolean isAllocationDelayed;

  @BeforeEach
  void electCoordinator() {
    harness.coordinator.handleResignation(0);
    harness.createTopic(TransactionCoordinator.TOPIC, new Uuid(7, 7), 1);
    harness.apply(new FeatureLevelRecord("transaction.version", (short) 2));
    failOver();
  }

  @Test
  void sendsMarkersOnlyAfterTheDecisionIsCommitted() {
    ProducerIdentity producer = beginTransaction();
    harness.holdAppends();
    var lostCommit = endTransaction(producer, true);
    harness.releaseAppends(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(getError(lostCommit)).isEqualTo(ErrorCode.NOT_COORDINATOR);
    assertThat(markers).isEmpty();

    failOver();
    assertThat(endTransaction(producer, false)).isCompletedWithValue(createIdentity(100, 1));
    assertThat(markers.getFirst().marker.transactionResult()).isFalse();
  }

  @Test
  void servesATransactionWhileItMatchesACostlyListingPattern() {
    String regex =
        IntStream.range(0, 100)
            .mapToObj(index -> ".*tenant" + index + "-.*")
            .collect(Collectors.joining("|"));
    var filter =
        new TransactionFilter(new ListTransactionsRequest(List.of(), new long[0], -1, regex));
    List<ListTransactionsResponse.Transaction> candidates =
        IntStream.range(0, 200)
            .mapToObj(index ->
                new ListTransactionsResponse.Transaction(
                    "x".repeat(50) + "tenant" + index + "-writer", index, "Empty"))
            .toList();

    var listing = filter.applyPattern(candidates, coordinator, () -> false);
    harness.advance(1);
    beginTransaction();
    assertThat(describeState()).isEqualTo("Ongoing");
    assertThat(listing).isNotDone();

    harness.advance(1_000);
    assertThat(listing).isCompletedWithValue(candidates.subList(0, 100));
  }

  @Test
  void holdsTheNextTransactionUntilTheMarkersAreWritten() {
    ProducerIdentity next = endTransaction(beginTransaction(), true).resultNow();
    var addition = addPartition(next);
    assertThat(addition).isNotDone();
    answerMarker(ErrorCode.NONE);
    assertThat(addition).isCompletedWithValue(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("Ongoing");
  }

  @Test
  void refusesTheNextTransactionOnceTheMarkersAreOverdue() {
    ProducerIdentity next = endTransaction(beginTransaction(), true).resultNow();
    var addition = addPartition(next);
    harness.advance(500);
    assertThat(getError(addition)).isEqualTo(ErrorCode.CONCURRENT_TRANSACTIONS);
    assertThat(getError(addPartition(next))).isEqualTo(ErrorCode.CONCURRENT_TRANSACTIONS);
  }

  @Test
  void completesAPreparedTransactionAfterAFailover() {
    ProducerIdentity producer = beginTransaction();
    ProducerIdentity next = endTransaction(producer, true).resultNow();
    SentMarker lost = markers.removeFirst();
    failOver();
    assertThat(lost.isCancelled.getAsBoolean()).isTrue();
    assertThat(markers.getFirst().marker.coordinatorEpoch())
        .isGreaterThan(lost.marker.coordinatorEpoch());
    assertThat(getError(endTransaction(producer, false))).isEqualTo(ErrorCode.INVALID_TXN_STATE);
    answerMarker(ErrorCode.NOT_ENOUGH_REPLICAS);
    harness.advance(100);
    assertThat(markers.getFirst().marker.transactionResult()).isTrue();
    answerMarker(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("CompleteCommit");
    assertThat(endTransaction(producer, true)).isCompletedWithValue(next);
  }

  @Test
  void retriesAMarkerOnlyWithConfirmedLeadership() {
    assertThat(endTransaction(beginTransaction(), true)).isCompleted();
    harness.isDeposed = true;
    answerMarker(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    harness.advance(5_000);
    assertThat(markers).isEmpty();

    harness.isDeposed = false;
    harness.advance(1_000);
    assertThat(markers).hasSize(1);
    answerMarker(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("CompleteCommit");
  }

  /**
   * Expected to fail: journal/bugs/transactions/T-055-deleted-marker-loses-epochs.md. A failed
   * confirmation is all that an outage shows.
   */
  @Test
  void retriesAMarkerInAQuorumOutageWithAnAbsentFollower() {
    assertThat(endTransaction(beginTransaction(), true)).isCompleted();
    harness.isDeposed = true;
    answerMarker(ErrorCode.NETWORK_EXCEPTION);
    harness.advance(20_000);

    assertThatThrownBy(() -> assertThat(markers).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void waitsForTheNewLeaderAfterRedirectingAMarker() {
    assertThat(endTransaction(beginTransaction(), true)).isCompleted();
    harness.apply(
        new PartitionChangeRecordBuilder()
            .setTopicId(CoordinatorHarness.TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(new int[] {2})
            .setIsr(new int[] {2})
            .setLeader(2)
            .build());
    harness.advance(100);
    assertThat(markers).map(SentMarker::brokerId).containsExactly(1, 2);
    answerMarker(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("PrepareCommit");
    answerMarker(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("CompleteCommit");
  }

  @Test
  void skipsAnUnknownTopicOnlyWithCurrentMetadata() {
    ProducerIdentity producer = beginTransaction();
    harness.apply(new RemoveTopicRecord(CoordinatorHarness.TOPIC_ID));
    assertThat(endTransaction(producer, true)).isCompleted();
    harness.advance(1_000);
    metadataOffset = harness.getMetadata().endOffset() + 1;
    harness.advance(1_000);
    assertThat(describeState()).isEqualTo("PrepareCommit");
    harness.apply(new NoOpRecord());
    harness.advance(1_000);
    assertThat(describeState()).isEqualTo("CompleteCommit");
  }

  @Test
  void fencesThePreviousProducerWithoutLettingItAbortItsSuccessor() {
    ProducerIdentity fenced = beginTransaction();
    var successor = initProducer(null);
    assertThat(markers.getFirst().marker.transactionResult()).isFalse();
    assertThat(getError(initProducer(fenced))).isEqualTo(ErrorCode.PRODUCER_FENCED);
    answerMarker(ErrorCode.NONE);
    assertThat(addPartition(successor.resultNow())).isCompleted();
    assertThat(
            List.of(
                addPartition(fenced),
                endTransaction(fenced, true),
                endTransaction(fenced, false),
                initProducer(fenced)))
        .allMatch(result -> getError(result) == ErrorCode.PRODUCER_FENCED);
    assertThat(describeState()).isEqualTo("Ongoing");
  }

  @Test
  void keepsAProducerFencedAfterASuccessorOfTheOldProtocolAborts() {
    ProducerIdentity fenced = initProducer(null).resultNow();
    ProducerIdentity successor = beginTransaction();
    assertThat(runOperation(shard -> shard.endTransaction(NAME, successor, false, false)))
        .isCompleted();
    answerMarker(ErrorCode.NONE);
    assertThat(getError(endTransaction(fenced, false))).isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @Test
  void abortsAtTheTimeoutAndExpiresTheIdAcrossFailovers() {
    ProducerIdentity producer = beginTransaction();
    harness.advance(TIMEOUT_MS - 1);
    failOver();
    assertThat(markers).isEmpty();
    harness.advance(1);
    answerMarker(ErrorCode.NONE);
    assertThat(describeState()).isEqualTo("CompleteAbort");
    assertThat(getError(endTransaction(producer, true))).isEqualTo(ErrorCode.PRODUCER_FENCED);
    harness.advance(Duration.ofDays(7).toMillis());
    failOver();
    assertThat(getError(addPartition(producer))).isEqualTo(ErrorCode.INVALID_PRODUCER_ID_MAPPING);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 8, false",
    "0, 8, true",
    "8, 0, false",
    "8, 0, true",
    "0, -8, false",
    "0, -8, true"
  })
  void abortsAtTheTimeoutAfterAStepOfOneClock(
      int stepDays, int controllerStepDays, boolean isMoved) {
    ProducerIdentity producer = beginTransaction();
    harness.clockErrorMs = Duration.ofDays(stepDays).toMillis();
    harness.controllerClockErrorMs = Duration.ofDays(controllerStepDays).toMillis();
    if (isMoved) {
      failOver();
    }
    harness.advance(TIMEOUT_MS / 2);
    assertThat(
            runOperation(shard ->
                shard.addPartitions(NAME, producer, List.of(new NamedPartition(TOPIC, 1)), true)))
        .isCompletedWithValue(ErrorCode.NONE);

    harness.advance(TIMEOUT_MS / 2 - 1);
    assertThat(describeState()).isEqualTo("Ongoing");
    harness.advance(1);
    assertThat(describeState()).isEqualTo("PrepareAbort");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 600, 600",
    "0, 0, 5, 5",
    "0, 0, -600, -600",
    "0, 0, 600, 0",
    "0, 0, 0, 600",
    "0, 0, 0, -600",
    "600, 0, 0, 0",
    "-600, 0, 0, 0",
    "0, 600, 0, 0",
    "0, -600, 0, 0"
  })
  void keepsTheDeadlineAcrossMovesWithOneWrongClock(
      int errorSeconds,
      int laterErrorSeconds,
      int controllerErrorSeconds,
      int laterControllerErrorSeconds) {
    harness.clockErrorMs = errorSeconds * 1_000L;
    harness.controllerClockErrorMs = controllerErrorSeconds * 1_000L;
    ProducerIdentity producer = beginTransaction();
    harness.advance(TIMEOUT_MS / 3);
    harness.clockErrorMs = laterErrorSeconds * 1_000L;
    harness.controllerClockErrorMs = laterControllerErrorSeconds * 1_000L;
    failOver();
    assertThat(
            runOperation(shard ->
                shard.addPartitions(NAME, producer, List.of(new NamedPartition(TOPIC, 1)), true)))
        .isCompletedWithValue(ErrorCode.NONE);
    harness.advance(TIMEOUT_MS / 3);
    failOver();

    harness.advance(TIMEOUT_MS / 3 - 1);
    assertThat(describeState()).isEqualTo("Ongoing");
    harness.advance(1);
    assertThat(describeState()).isEqualTo("PrepareAbort");
  }

  @Test
  void letsNoRetryOvertakeARefusedRequestThatWaitsForAProducerId() {
    isAllocationDelayed = true;
    var other = runOperation(shard -> shard.initProducer("other", TIMEOUT_MS, null));
    var otherRetry = runOperation(shard -> shard.initProducer("other", TIMEOUT_MS, null));
    var refused = initProducer(null);
    harness.isDeposed = true;
    harness.advance(3_000);
    assertThat(List.of(other, otherRetry, refused))
        .allSatisfy(result -> assertThat(getError(result)).isEqualTo(ErrorCode.NOT_COORDINATOR));
    harness.isDeposed = false;

    // The second id is left over, and the third is in the broker's next block.
    completeAllocations(2);
    var retry = initProducer(null);
    completeAllocations(allocations.size());

    assertThat(addPartition(retry.resultNow())).isCompletedWithValue(ErrorCode.NONE);
  }

  @Test
  void expiresNoIdByAStepOfTheSharedClock() {
    ProducerIdentity producer = initProducer(null).resultNow();
    harness.stepSharedClock(Duration.ofDays(8).toMillis());
    failOver();
    harness.advance(1_000);
    assertThat(addPartition(producer)).isCompletedWithValue(ErrorCode.NONE);
  }

  @Test
  void expiresNoIdByAFastClock() {
    ProducerIdentity producer = initProducer(null).resultNow();
    harness.clockErrorMs = Duration.ofDays(8).toMillis();
    failOver();
    harness.advance(1_000);
    assertThat(addPartition(producer)).isCompletedWithValue(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "timeout", "init"})
  void replacesAProducerIdWhoseEpochsAreExhausted(String trigger) {
    exhaustEpochs();
    ProducerIdentity last = beginTransaction();
    boolean isCommit = trigger.equals("commit");
    switch (trigger) {
      case "commit" ->
          assertThat(endTransaction(last, true)).isCompletedWithValue(createIdentity(101, 0));
      case "timeout" -> harness.advance(TIMEOUT_MS + 1_000);
      default -> assertThat(initProducer(null)).isNotDone();
    }
    markers.clear();
    failOver();
    assertThat(markers.getFirst().marker.producerId()).isEqualTo(100);
    assertThat(markers.getFirst().marker.producerEpoch()).isEqualTo(Short.MAX_VALUE);
    answerMarker(ErrorCode.NONE);
    assertThat(endTransaction(last, isCommit)).isCompletedWithValue(createIdentity(101, 0));
    assertThat(getError(addPartition(last))).isEqualTo(ErrorCode.INVALID_PRODUCER_ID_MAPPING);
  }

  @Test
  void repeatsAnEpochIncrementAfterAFailoverOnlyForTheProducerThatAskedForIt() {
    ProducerIdentity first = initProducer(null).resultNow();
    ProducerIdentity second = initProducer(first).resultNow();
    failOver();
    assertThat(initProducer(first)).isCompletedWithValue(second);

    assertThat(initProducer(null)).isCompleted();
    failOver();
    assertThat(getError(initProducer(second))).isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @ParameterizedTest
  @CsvSource({"true, NONE", "false, PRODUCER_FENCED"})
  void repeatsTheReplacementOfAProducerIdAfterAFailover(
      boolean isSameProducer, ErrorCode expectedError) {
    exhaustEpochs();
    ProducerIdentity last = initProducer(null).resultNow();
    assertThat(initProducer(isSameProducer ? last : null))
        .isCompletedWithValue(createIdentity(101, 0));

    failOver();

    assertThat(getError(initProducer(last))).isEqualTo(expectedError);
  }

  @Test
  void continuesAfterAFailoverOnceAnAbortHasReplacedTheProducerId() {
    exhaustEpochs();
    ProducerIdentity last = beginTransaction();
    harness.advance(TIMEOUT_MS + 1_000);
    answerMarker(ErrorCode.NONE);

    failOver();

    assertThat(initProducer(last)).isCompletedWithValue(createIdentity(101, 0));
  }

  @Test
  void repeatsTheReplacementOfAnExpiredProducerIdAfterAFailover() {
    ProducerIdentity expired = createIdentity(7, 3);
    ProducerIdentity replacement = initProducer(expired).resultNow();

    failOver();

    assertThat(initProducer(expired)).isCompletedWithValue(replacement);
  }

  @ParameterizedTest
  @CsvSource({"true, NONE", "false, INVALID_TXN_STATE"})
  void letsTheRecordsFollowACommitThatOvertookThem(boolean hasRecords, ErrorCode expectedError) {
    ProducerIdentity producer = initProducer(null).resultNow();
    assertThat(getError(endTransaction(producer, true)))
        .isEqualTo(ErrorCode.CONCURRENT_TRANSACTIONS);

    if (hasRecords) {
      assertThat(addPartition(producer)).isCompleted();
    }

    assertThat(getError(endTransaction(producer, true))).isEqualTo(expectedError);
  }

  @Test
  void verifiesNothingOnceDeposed() {
    ProducerIdentity producer = beginTransaction();
    harness.isDeposed = true;
    assertThat(getError(addPartition(producer))).isEqualTo(ErrorCode.NOT_COORDINATOR);
    assertThat(getError(addPartition(createIdentity(100, 5)))).isEqualTo(ErrorCode.NOT_COORDINATOR);
  }

  @Test
  void refusesOnlyNewIdsAtTheMemoryLimit() {
    ProducerIdentity producer = initProducer(null).resultNow();
    pool.setLimitBytes(pool.getUsedBytes());
    assertThat(getError(runOperation(shard -> shard.initProducer("other", TIMEOUT_MS, null))))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    assertThat(addPartition(producer)).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsAnIdleIdAsLessThanHalfOfAnActiveOne(boolean failsOver) {
    ProducerIdentity producer = initProducer(null).resultNow();
    harness.advance(2_000);
    long activeBytes = pool.getUsedBytes();

    waitUntilIdle(failsOver);

    assertThat(describeState()).isEqualTo("Empty");
    assertThat(listIds()).containsExactly(NAME);
    harness.advance(2_000);
    assertThat(pool.getUsedBytes()).isBetween(1L, activeBytes / 2);
    assertThat(initProducer(producer)).isCompletedWithValue(createIdentity(100, 1));
    harness.advance(2_000);
    assertThat(pool.getUsedBytes()).isEqualTo(activeBytes);
    assertThat(listIds()).containsExactly(NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheCommitOfAnIdleIdAndStartsItsNextTransaction(boolean failsOver) {
    ProducerIdentity producer = beginTransaction();
    ProducerIdentity next = endTransaction(producer, true).resultNow();
    answerMarker(ErrorCode.NONE);
    var description = describeTransaction();

    waitUntilIdle(failsOver);

    assertThat(describeTransaction()).isEqualTo(description);
    assertThat(endTransaction(producer, true)).isCompletedWithValue(next);
    assertThat(getError(addPartition(producer))).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(addPartition(next)).isCompleted();
    harness.advance(TIMEOUT_MS + 1_000);
    assertThat(describeState()).isEqualTo("PrepareAbort");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheInitializationOfAnIdleId(boolean failsOver) {
    ProducerIdentity producer = initProducer(null).resultNow();
    ProducerIdentity next = initProducer(producer).resultNow();

    waitUntilIdle(failsOver);

    assertThat(initProducer(producer)).isCompletedWithValue(next);
  }

  @Test
  void refusesTheEmptyCommitOfAnIdleIdRetriablyOnlyOnce() {
    ProducerIdentity producer = initProducer(null).resultNow();
    waitUntilIdle(/* failsOver= */ false);

    assertThat(getError(endTransaction(producer, true)))
        .isEqualTo(ErrorCode.CONCURRENT_TRANSACTIONS);
    assertThat(getError(endTransaction(producer, true))).isEqualTo(ErrorCode.INVALID_TXN_STATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiresIdleIdsInTheOrderOfTheirLastUse(boolean failsOver) {
    long dayMs = 86_400_000;
    for (String name : List.of("first", "second", "third", "first")) {
      assertThat(runOperation(shard -> shard.initProducer(name, TIMEOUT_MS, null))).isCompleted();
      harness.advance(dayMs);
    }
    waitUntilIdle(failsOver);

    harness.advance(3 * dayMs);
    assertThat(listIds()).containsExactlyInAnyOrder("first", "second", "third");
    harness.advance(dayMs);
    assertThat(listIds()).containsExactlyInAnyOrder("first", "third");
    harness.advance(dayMs);
    assertThat(listIds()).containsExactly("first");
    harness.advance(dayMs);
    assertThat(listIds()).isEmpty();
    assertThat(pool.getUsedBytes()).isZero();
  }

  // Expected to fail: journal/bugs/transactions/T-686-flink-fills-transactional-ids.md
  @Test
  void admitsANewIdForEachCheckpointOfADay() {
    pool.setLimitBytes(pool.getUsedBytes() + 10_000);
    var errors = new ArrayList<ErrorCode>();
    for (int checkpoint = 0; checkpoint < 100; checkpoint++) {
      String id = "sink-0-" + checkpoint;
      errors.add(getError(runOperation(shard -> shard.initProducer(id, TIMEOUT_MS, null))));
      harness.advance(864_000);
    }
    assertThat(errors).startsWith(ErrorCode.NONE, ErrorCode.NONE);

    assertThatThrownBy(() -> assertThat(errors).containsOnly(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("COORDINATOR_NOT_AVAILABLE");
  }

  @Override
  public void allocateProducerId(LongConsumer callback) {
    if (isAllocationDelayed) {
      allocations.add(callback);
    } else {
      callback.accept(nextProducerId++);
    }
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    callback.accept(metadataOffset);
  }

  @Override
  public void sendMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback) {
    markers.add(new SentMarker(brokerId, marker, isCancelled, callback));
  }

  private static ProducerIdentity createIdentity(long id, int epoch) {
    return new ProducerIdentity(id, (short) epoch);
  }

  /** Leaves one epoch of the producer id for the next InitProducerId. */
  private void exhaustEpochs() {
    for (int epoch = 0; epoch < Short.MAX_VALUE - 1; epoch++) {
      assertThat(initProducer(null)).isCompleted();
    }
  }

  private void completeAllocations(int count) {
    for (int index = 0; index < count; index++) {
      allocations.removeFirst().accept(nextProducerId++);
    }
    harness.advance(0);
  }

  private void failOver() {
    coordinator.handleElection(0, harness);
    harness.advance(0);
  }

  private void answerMarker(ErrorCode error) {
    markers
        .removeFirst()
        .callback
        .accept(
            List.of(
                new WriteTxnMarkersResponse.Topic(
                    TOPIC, List.of(new WriteTxnMarkersResponse.Partition(0, error.code())))));
    harness.advance(0);
  }

  private ProducerIdentity beginTransaction() {
    ProducerIdentity producer = initProducer(null).resultNow();
    assertThat(addPartition(producer)).isCompleted();
    return producer;
  }

  private CompletableFuture<ProducerIdentity> initProducer(@Nullable ProducerIdentity sender) {
    return runOperation(shard -> shard.initProducer(NAME, TIMEOUT_MS, sender));
  }

  private CompletableFuture<ErrorCode> addPartition(ProducerIdentity sender) {
    return runOperation(
        shard -> shard.addPartitions(NAME, sender, List.of(new NamedPartition(TOPIC, 0)), true));
  }

  private CompletableFuture<ProducerIdentity> endTransaction(
      ProducerIdentity sender, boolean isCommit) {
    return runOperation(shard -> shard.endTransaction(NAME, sender, isCommit, true));
  }

  private void waitUntilIdle(boolean failsOver) {
    if (failsOver) {
      failOver();
    }
    harness.advance(15_000);
  }

  private List<String> listIds() {
    var filter = new TransactionFilter(new ListTransactionsRequestBuilder().build());
    return runOperation(shard -> CompletableFuture.completedFuture(shard.listTransactions(filter)))
        .resultNow()
        .stream()
        .map(ListTransactionsResponse.Transaction::transactionalId)
        .toList();
  }

  private String describeState() {
    return describeTransaction().transactionState();
  }

  private DescribeTransactionsResponse.Transaction describeTransaction() {
    return runOperation(shard -> CompletableFuture.completedFuture(shard.describeTransaction(NAME)))
        .resultNow();
  }

  private <T> CompletableFuture<T> runOperation(
      Function<TransactionShard, CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        coordinator.runDeferred(NAME, Coordinator.Access.WRITE, operation);
    harness.advance(0);
    return result;
  }
}
