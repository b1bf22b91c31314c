package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.network.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that names topics from running on an outdated image, in which the name can belong
 * to a deleted topic. Any thread may call it; all state is confined to the environment's thread.
 */
public final class MetadataLag {
  private static final long TIMEOUT_MS = 1_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long POLL_INTERVAL_MS = 5;

  private final CoordinatorEnvironment environment;
  private final MetadataCatchUp.OffsetQuery query;

  /** The highest offset that the quorum has reported. */
  private long committedOffset = -1;

  /**
   * The image's end offset when the last query went unanswered, or -1 if it was answered. Without a
   * quorum, no topic can be re-created, so requests do not wait while the image stays there.
   */
  private long unansweredOffset = -1;

  /** Callers that arrive during a query share the next one. */
  private @Nullable CompletableFuture<Boolean> nextRound;

  private boolean isQuerying;

  public MetadataLag(CoordinatorEnvironment environment, MetadataCatchUp.OffsetQuery query) {
    this.environment = environment;
    this.query = query;
  }

  /**
   * Waits for all that the quorum reports as committed. The result is false if the image still lags
   * after a timeout. The future never fails.
   */
  public CompletableFuture<Boolean> waitUntilCurrent() {
    var result = new CompletableFuture<Boolean>();
    environment.execute(() -> {
      if (isQuorumSilent()) {
        result.complete(unansweredOffset >= committedOffset);
        return;
      }
      CompletableFuture<Boolean> round = nextRound == null ? new CompletableFuture<>() : nextRound;
      nextRound = round;
      Futures.handleResult(round, (isCurrent, _) -> result.complete(requireNonNull(isCurrent)));
      if (!isQuerying) {
        startRound();
      }
    });
    return result;
  }

  private boolean isQuorumSilent() {
    return environment.getMetadata().endOffset() == unansweredOffset;
  }

  private CompletableFuture<Boolean> takeNextRound() {
    CompletableFuture<Boolean> round = nextRound == null ? new CompletableFuture<>() : nextRound;
    nextRound = null;
    return round;
  }

  private void startRound() {
    CompletableFuture<Boolean> round = takeNextRound();
    isQuerying = true;
    var answer = new CompletableFuture<Long>();
    environment.schedule(TIMEOUT_MS, () -> answer.complete(-1L));
    query.queryMetadataOffset(offset -> environment.execute(() -> answer.complete(offset)));
    Futures.handleResult(answer, (offset, _) -> completeRound(round, requireNonNull(offset)));
  }

  private void completeRound(CompletableFuture<Boolean> round, long offset) {
    isQuerying = false;
    unansweredOffset = offset < 0 ? environment.getMetadata().endOffset() : -1;
    committedOffset = Math.max(committedOffset, offset);
    long deadlineMs = environment.getNowMs() + TIMEOUT_MS;
    pollImage(committedOffset, deadlineMs, round);
    if (offset < 0) {
      pollImage(committedOffset, deadlineMs, takeNextRound());
      // The quorum may return without sending metadata to this broker.
      environment.schedule(
          RETRY_DELAY_MS,
          () -> {
            if (!isQuerying && isQuorumSilent()) {
              startRound();
            }
          });
    } else if (nextRound != null) {
      startRound();
    }
  }

  private void pollImage(long endOffset, long deadlineMs, CompletableFuture<Boolean> round) {
    if (environment.getMetadata().endOffset() >= endOffset) {
      round.complete(true);
    } else if (environment.getNowMs() >= deadlineMs) {
      round.complete(false);
    } else {
      environment.schedule(POLL_INTERVAL_MS, () -> pollImage(endOffset, deadlineMs, round));
    }
  }
}
