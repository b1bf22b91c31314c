package io.towline.broker.metadata;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.lifecycle.WatchedImage;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rule for whether an image is current: it has reached the read index, which is the quorum's
 * high watermark from a query that began after the call. A check that cannot complete fails. A
 * deposed stock controller answers that query too, so deletions need {@link MetadataConfirmer}.
 * Thread-safe, and no future completes exceptionally.
 */
public final class MetadataReadIndex {
  /** Limits the query of {@link #confirmCurrent}, and separately its wait for the image. */
  public static final int TIMEOUT_MS = 5_000;

  /** The result of a failed query. */
  public static final long UNKNOWN_OFFSET = -1;

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<Long>> highWatermarkQuery;

  @GuardedBy("this")
  private boolean isQueryInFlight;

  @GuardedBy("this")
  private @Nullable CompletableFuture<Long> nextRound;

  public MetadataReadIndex(
      Scheduler scheduler, Supplier<CompletableFuture<Long>> highWatermarkQuery) {
    this.scheduler = scheduler;
    this.highWatermarkQuery = highWatermarkQuery;
  }

  /** Returns whether {@code image} reaches everything that is committed now. */
  public CompletableFuture<Boolean> confirmCurrent(WatchedImage image) {
    return queryOffset()
        .thenCompose(offset ->
            offset == UNKNOWN_OFFSET
                ? CompletableFuture.completedFuture(false)
                : waitForOffset(image, offset, TIMEOUT_MS));
  }

  /** Returns the read index or {@link #UNKNOWN_OFFSET}. Calls during one query share the next. */
  public synchronized CompletableFuture<Long> queryOffset() {
    CompletableFuture<Long> round = nextRound == null ? new CompletableFuture<>() : nextRound;
    nextRound = round;
    if (!isQueryInFlight) {
      startNextRound();
    }
    return round;
  }

  /** Returns whether {@code image} reaches {@code endOffset} within {@code timeoutMs}. */
  public CompletableFuture<Boolean> waitForOffset(
      WatchedImage image, long endOffset, long timeoutMs) {
    CompletableFuture<Void> wait = image.waitUntil(next -> next.endOffset() >= endOffset);
    if (timeoutMs <= 0) {
      wait.complete(null);
    } else if (!wait.isDone()) {
      Runnable cancelTimeout = scheduler.schedule(() -> wait.complete(null), timeoutMs);
      Futures.handleResult(wait, (_, _) -> cancelTimeout.run());
    }
    return wait.thenApply(_ -> image.getImage().endOffset() >= endOffset);
  }

  private synchronized void startNextRound() {
    CompletableFuture<Long> round = nextRound;
    nextRound = null;
    isQueryInFlight = round != null;
    if (round != null) {
      Futures.handleResult(
          highWatermarkQuery.get(),
          (offset, _) -> {
            startNextRound();
            round.complete(offset == null ? UNKNOWN_OFFSET : offset);
          });
    }
  }
}
