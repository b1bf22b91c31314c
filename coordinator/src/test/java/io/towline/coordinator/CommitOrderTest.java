package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.OffsetCommitRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitOrderTest {
  private final CoordinatorHarness harness = new CoordinatorHarness();

  /** A connection of a client, by default without a member id and without retries. */
  private final class Committer {
    final SenderConnection connection;
    int correlationId;
    boolean isOpen = true;
    String memberId = "";
    boolean isRetried;
    boolean mayPrecedeAccept;

    Committer(int firstCorrelationId) {
      harness.advance(1);
      correlationId = firstCorrelationId;
      connection =
          new SenderConnection(
              harness.getNowMs(), firstCorrelationId, () -> isOpen, () -> isOpen = false);
    }

    CompletableFuture<List<ErrorCode>> commitOffset(int partition, long offset) {
      var topic =
          new OffsetCommitRequest.Topic(
              CoordinatorHarness.TOPIC,
              CoordinatorHarness.TOPIC_ID,
              List.of(new OffsetCommitRequest.Partition(partition, offset, -1, "")));
      var request = new OffsetCommitRequest(GROUP, -1, memberId, null, -1, List.of(topic));
      var origin =
          new RequestOrder.Origin(
              "", connection, ApiKey.OFFSET_COMMIT, ++correlationId, isRetried, mayPrecedeAccept);
      CompletableFuture<List<ErrorCode>> response =
          harness.coordinator.runInOrder(
              GROUP,
              origin,
              (shard, _) -> shard.checkCommitOrder(request, origin),
              shard ->
                  CompletableFuture.completedFuture(
                      shard.commitInOrder(request, (short) 9, origin)));
      harness.advance(0);
      return response;
    }
  }

  @Test
  void ordersNoCommitsOfDifferentPartitions() {
    var older = new Committer(1);
    assertThat(older.commitOffset(0, 5)).isCompleted();
    assertThat(new Committer(100).commitOffset(1, 5)).isCompleted();

    assertThat(older.commitOffset(0, 3)).isCompleted();
  }

  @Test
  void refusesAConnectionWhoseCorrelationIdsANewerOneContinues() {
    var abandoned = new Committer(1);
    assertThat(new Committer(4).commitOffset(0, 5)).isCompleted();

    assertThat(abandoned.commitOffset(0, 5)).isCompleted();
    assertThat(abandoned.commitOffset(0, 3)).isCompletedExceptionally();

    assertThat(abandoned.isOpen).isFalse();
    assertThat(harness.fetchOffset()).isCompletedWithValue(5L);
  }

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 5"})
  void appliesAHeldCommitOnlyIfItsConnectionStaysOpen(boolean staysOpen, long expectedOffset) {
    var older = new Committer(1);
    assertThat(new Committer(1).commitOffset(0, 5)).isCompleted();

    assertThat(older.commitOffset(0, 3)).isNotDone();
    older.isOpen = staysOpen;
    harness.advance(1000);

    assertThat(harness.fetchOffset()).isCompletedWithValue(expectedOffset);
  }

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 5"})
  void holdsARewindIfTheNewerConnectionMayBeAnotherClients(boolean staysOpen, long expectedOffset) {
    var older = new Committer(SenderConnection.NO_CORRELATION_ID);
    assertThat(new Committer(1).commitOffset(0, 5)).isCompleted();

    assertThat(older.commitOffset(0, 3)).isNotDone();
    older.isOpen = staysOpen;
    harness.advance(1000);

    assertThat(harness.fetchOffset()).isCompletedWithValue(expectedOffset);
  }

  /** All committers have one sender, and the order is checked before the membership. */
  @Test
  void refusesAMembersRewindOnAnOlderConnection() {
    var abandoned = new Committer(SenderConnection.NO_CORRELATION_ID);
    abandoned.memberId = "member";
    assertThat(new Committer(SenderConnection.NO_CORRELATION_ID).commitOffset(0, 5)).isCompleted();

    assertThat(abandoned.commitOffset(0, 3)).isCompletedExceptionally();

    assertThat(abandoned.isOpen).isFalse();
  }

  /** The abandoned connection's setup was delayed with its commit, so it is accepted last. */
  @ParameterizedTest
  @CsvSource({"false, false, 3", "false, true, 3", "true, false, 9"})
  void holdsAFirstCommitWithoutApiVersionsAfterARewind(
      boolean staysOpen, boolean hasMoved, long expectedOffset) {
    var current = new Committer(SenderConnection.NO_CORRELATION_ID);
    assertThat(current.commitOffset(0, 9)).isCompleted();
    assertThat(current.commitOffset(0, 3)).isCompleted();
    if (hasMoved) {
      harness.coordinator.handleResignation(0);
      harness.failOver();
    }
    var delayed = new Committer(SenderConnection.NO_CORRELATION_ID);
    delayed.mayPrecedeAccept = true;

    var _ = delayed.commitOffset(0, 9);
    delayed.isOpen = staysOpen;
    harness.advance(1000);

    assertThat(harness.fetchOffset()).isCompletedWithValue(expectedOffset);
  }

  @Test
  void admitsRisingOffsetsFromAConnectionPool() {
    List<Committer> pool =
        List.of(
            new Committer(SenderConnection.NO_CORRELATION_ID),
            new Committer(SenderConnection.NO_CORRELATION_ID));

    for (int offset = 0; offset < 6; offset++) {
      var response = pool.get(offset % 2).commitOffset(0, offset);
      harness.advance(1000);
      assertThat(response).isCompleted();
    }

    assertThat(pool)
        .allSatisfy(committer ->
            assertThat(committer.commitOffset(0, 7 + pool.indexOf(committer))).isCompleted());
  }

  @Test
  void admitsARewindAfterAnotherClientThatHadReconnected() {
    var admin = new Committer(1);
    assertThat(new Committer(55).commitOffset(0, 5)).isCompleted();

    var response = admin.commitOffset(0, 3);
    harness.advance(1000);

    assertThat(response).isCompleted();
  }

  @Test
  void refusesAHeldRewindWithUnreadRequestsBehindIt() {
    var older = new Committer(1);
    assertThat(new Committer(5000).commitOffset(0, 5)).isCompleted();

    var response = older.commitOffset(0, 3);
    older.connection.recordPipelining();
    harness.advance(1000);

    assertThat(response).isCompletedExceptionally();
  }

  @Test
  void refusesALoweringCommitOnAnyConnectionOfAPool() {
    List<Committer> pool =
        List.of(
            new Committer(SenderConnection.NO_CORRELATION_ID),
            new Committer(SenderConnection.NO_CORRELATION_ID));
    for (int offset = 0; offset < 7; offset++) {
      var _ = pool.get(offset % 2).commitOffset(0, offset);
      harness.advance(1001);
    }

    pool.getLast().isRetried = true;
    assertThat(pool.getLast().commitOffset(0, 5)).isCompletedExceptionally();
  }
}
