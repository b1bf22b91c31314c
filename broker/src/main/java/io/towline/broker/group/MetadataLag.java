package io.towline.broker.group;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps offset requests that name topics from running on an outdated image, in which the name can
 * belong to a deleted topic. Any thread may call it.
 */
final class MetadataLag {
  /** An idle quorum commits a record every 500 ms. */
  private static final long MAX_SILENCE_MS = 1_000;

  private static final long TIMEOUT_MS = 1_000;
  private static final long POLL_INTERVAL_MS = 5;

  private final CoordinatorEnvironment environment;
  private final MetadataCatchUp.OffsetQuery query;

  /** When the image last advanced or was last compared with the quorum. */
  private volatile long progressTimeMs;

  /** The highest offset that the quorum has reported. Only the environment's thread writes it. */
  private volatile long committedOffset = -1;

  /**
   * Whether the last query went unanswered, and no image has followed. Without a quorum, no topic
   * can be re-created.
   */
  private volatile boolean isQuorumSilent;

  // Confined to the environment's thread. Callers that arrive during a query share the next one.
  private @Nullable CompletableFuture<Boolean> nextRound;
  private boolean isQuerying;

  MetadataLag(CoordinatorEnvironment environment, MetadataCatchUp.OffsetQuery query) {
    this.environment = environment;
    this.query = query;
    progressTimeMs = environment.getNowMs();
  }

  void recordImage() {
    isQuorumSilent = false;
    progressTimeMs = environment.getNowMs();
  }

  /** Like {@link #waitUntilCurrent}, but asks the quorum only after a sign of lag. */
  CompletableFuture<Boolean> waitIfLagging() {
    boolean mayLag =
        environment.getMetadata().endOffset() < committedOffset
            || environment.getNowMs() - progressTimeMs > MAX_SILENCE_MS;
    return mayLag ? waitUntilCurrent() : CompletableFuture.completedFuture(true);
  }

  /** Waits for all that the quorum reports as committed, or fails with a retriable error. */
  CompletableFuture<Boolean> waitUntilCurrent() {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            _ -> {
              CompletableFuture<Boolean> round =
                  nextRound == null ? new CompletableFuture<>() : nextRound;
              nextRound = round;
              startRound();
              return (isQuorumSilent && environment.getMetadata().endOffset() >= committedOffset)
                  ? CompletableFuture.completedFuture(true)
                  : round;
            },
            environment);
  }

  private void startRound() {
    CompletableFuture<Boolean> round = nextRound;
    if (isQuerying || round == null) {
      return;
    }
    nextRound = null;
    isQuerying = true;
    var answer = new CompletableFuture<Long>();
    environment.schedule(TIMEOUT_MS, () -> answer.complete(-1L));
    query.queryMetadataOffset(offset -> environment.execute(() -> answer.complete(offset)));
    Futures.handleResult(
        answer,
        (offset, _) -> {
          isQuerying = false;
          isQuorumSilent = requireNonNull(offset) < 0;
          committedOffset = Math.max(committedOffset, offset);
          progressTimeMs = environment.getNowMs();
          pollImage(committedOffset, environment.getNowMs() + TIMEOUT_MS, round);
          startRound();
        });
  }

  private void pollImage(long endOffset, long deadlineMs, CompletableFuture<Boolean> round) {
    if (environment.getMetadata().endOffset() >= endOffset) {
      round.complete(true);
    } else if (environment.getNowMs() >= deadlineMs) {
      round.completeExceptionally(new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS));
    } else {
      environment.schedule(POLL_INTERVAL_MS, () -> pollImage(endOffset, deadlineMs, round));
    }
  }
}
