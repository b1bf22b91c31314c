package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownCoordinatorBugsTest {
  private final CoordinatorHarness harness = new CoordinatorHarness();

  // journal/decisions/coordinators/delayed-requests.md
  @Test
  void discardsAHeldCommitWhoseFinIsLate() {
    assertThat(commitOffset(openConnection(() -> true), 9))
        .isCompletedWithValue(List.of(ErrorCode.NONE));

    var isOpen = new AtomicBoolean(true);
    var delayed = commitOffset(openConnection(isOpen::get), 3);
    assertThat(delayed).isNotDone();
    harness.advance(1_500);
    isOpen.set(false);
    harness.advance(60_000);
    assertThat(delayed).isDone();
    long offset = harness.fetchOffset().resultNow();

    assertThatThrownBy(() -> assertThat(offset).isEqualTo(9))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 3L");
  }

  // journal/bugs/transactions/T-070-sarama-rewind.md
  @Test
  void discardsASupersededCommitOnAConnectionThatStaysOpen() {
    RequestOrder.Origin timedOut = openConnection(() -> true);
    var retry = commitOffset(openConnection(() -> true), 9);
    harness.advance(60_000);
    assertThat(retry).isCompletedWithValue(List.of(ErrorCode.NONE));

    var delayed = commitOffset(timedOut, 3);
    harness.advance(60_000);
    assertThat(delayed).isDone();
    long offset = harness.fetchOffset().resultNow();

    assertThatThrownBy(() -> assertThat(offset).isEqualTo(9)).hasMessageContaining("but was: 3L");
  }

  // journal/bugs/transactions/T-070-sarama-rewind.md
  @Test
  void appliesARewindOfKafkaGoAfterAnotherClientsCommit() {
    RequestOrder.Origin pooled = openConnection(() -> true, /* isRetried= */ true);
    assertThat(commitOffset(openConnection(() -> true), 9)).isCompleted();

    var rewind = commitOffset(pooled, 3);
    harness.advance(60_000);
    assertThat(rewind).isDone();
    long offset = harness.fetchOffset().resultNow();

    assertThatThrownBy(() -> assertThat(offset).isEqualTo(3)).hasMessageContaining("but was: 9L");
  }

  // journal/decisions/coordinators/delayed-requests.md
  @Test
  void answersAHeldCommitWithinARequestTimeoutOfOneSecond() {
    assertThat(commitOffset(openConnection(() -> true), 9)).isCompleted();
    var rewind = commitOffset(openConnection(() -> true), 3);
    harness.advance(999);
    boolean isAnswered = rewind.isDone();
    harness.advance(1);
    assertThat(rewind).isCompletedWithValue(List.of(ErrorCode.NONE));

    assertThatThrownBy(() -> assertThat(isAnswered).isTrue()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-006-inherited-offsets.md
  @Test
  void dropsAnOffsetWithoutATopicIdWhoseTopicWasRecreatedBeforeTheLoad() {
    harness.coordinator.handleResignation(0);
    harness.writeRecord(
        RecordType.OFFSET,
        new OffsetKey(CoordinatorHarness.GROUP, CoordinatorHarness.TOPIC, 0),
        new OffsetValue(7, -1, "", harness.getWallClockMs(), -1, Uuid.ZERO));
    harness.apply(new RemoveTopicRecord(CoordinatorHarness.TOPIC_ID));
    harness.createTopic(CoordinatorHarness.TOPIC, new Uuid(3, 3), 1);

    harness.failOver();

    long offset = harness.fetchOffset().resultNow();
    assertThatThrownBy(() -> assertThat(offset).isEqualTo(-1))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 7L");
  }

  // journal/bugs/transactions/T-030-load-below-minimum.md
  @Test
  void servesAGroupWithACommitInFlightBelowTheMinimumIsr() {
    assertThat(harness.commit("", -1, 0, 7)).isCompleted();
    assertThat(harness.commit("", -1, 0, 8)).isCompleted();
    harness.isBelowMinIsr = true;
    harness.failOver();
    assertThat(harness.fetchOffset()).isCompletedWithValue(8L);

    harness.uncertainBatchCount = 1;
    harness.failOver();
    harness.advance(60_000);
    ErrorCode error = CoordinatorHarness.getError(harness.fetchOffset());

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("COORDINATOR_NOT_AVAILABLE");
  }

  // "Stalls under repeated restarts" in journal/checks/leads-coordinators.md
  @Test
  void reassignsThePartitionsOfAMemberWhoseLeaveMetAMove() {
    assertThat(sendHeartbeat("closed", ConsumerGroupHeartbeatRequest.JOIN_EPOCH)).isCompleted();
    harness.coordinator.handleResignation(0);
    assertThat(CoordinatorHarness.getError(sendHeartbeat("closed", -1)))
        .isEqualTo(ErrorCode.NOT_COORDINATOR);
    harness.failOver();
    harness.advance(40_000);

    var assignment =
        sendHeartbeat("next", ConsumerGroupHeartbeatRequest.JOIN_EPOCH)
            .resultNow()
            .assignment()
            .topicPartitions();

    assertThatThrownBy(() -> assertThat(assignment).isNotEmpty())
        .isInstanceOf(AssertionError.class);
  }

  private CompletableFuture<ConsumerGroupHeartbeatResponse> sendHeartbeat(
      String memberId, int epoch) {
    var request =
        new ConsumerGroupHeartbeatRequest(
            CoordinatorHarness.GROUP,
            memberId,
            epoch,
            null,
            null,
            300_000,
            List.of(CoordinatorHarness.TOPIC),
            null,
            null,
            List.of());
    return harness.run(shard ->
        shard.getConsumerGroups().handleHeartbeat(request, CoordinatorHarness.createClient(1)));
  }

  /** Accepts a connection of a client that sends no ApiVersions and retries no refusal. */
  private RequestOrder.Origin openConnection(BooleanSupplier isOpen) {
    return openConnection(isOpen, /* isRetried= */ false);
  }

  /** With {@code isRetried}, the broker assumes that the client repeats a refused request. */
  private RequestOrder.Origin openConnection(BooleanSupplier isOpen, boolean isRetried) {
    harness.advance(10);
    var connection =
        new SenderConnection(
            harness.getNowMs(), SenderConnection.NO_CORRELATION_ID, isOpen, () -> {});
    return new RequestOrder.Origin(
        "consumer", connection, ApiKey.OFFSET_COMMIT, 1, isRetried, /* mayPrecedeAccept= */ true);
  }

  private CompletableFuture<List<ErrorCode>> commitOffset(RequestOrder.Origin origin, long offset) {
    var topic =
        new OffsetCommitRequest.Topic(
            CoordinatorHarness.TOPIC,
            CoordinatorHarness.TOPIC_ID,
            List.of(new OffsetCommitRequest.Partition(0, offset, -1, "")));
    var request =
        new OffsetCommitRequest(CoordinatorHarness.GROUP, -1, "", null, -1, List.of(topic));
    CompletableFuture<List<ErrorCode>> response =
        harness.coordinator.runInOrder(
            request.groupId(),
            origin,
            (shard, _) -> shard.checkCommitOrder(request, origin),
            shard ->
                CompletableFuture.completedFuture(shard.commitInOrder(request, (short) 5, origin)));
    harness.advance(0);
    return response;
  }
}
