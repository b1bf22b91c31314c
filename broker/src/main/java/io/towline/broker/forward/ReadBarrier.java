package io.towline.broker.forward;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.lifecycle.WatchedImage;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.protocol.Request;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this broker has a committed change. If the response lacks the change's offset, the
 * leader's high watermark replaces it, and callers that arrive during one query share the next.
 */
final class ReadBarrier {
  /** A broker that lags further answers anyway, since the change itself has succeeded. */
  static final int TIMEOUT_MS = 5000;

  private final QuorumLink link;
  private final ControllerChannel channel;
  private final MetadataApplier applier;
  private final int brokerId;

  @GuardedBy("this")
  private boolean isQueryInFlight;

  @GuardedBy("this")
  private @Nullable CompletableFuture<Long> nextRound;

  ReadBarrier(QuorumLink link, ControllerChannel channel, MetadataApplier applier, int brokerId) {
    this.applier = applier;
    this.brokerId = brokerId;
    this.link = link;
    this.channel = channel;
  }

  /** Returns a future that never fails. */
  CompletableFuture<Void> waitForChange(Request<?> change, OptionalLong endOffset) {
    return endOffset.isPresent()
        ? waitForOffset(change, endOffset.getAsLong())
        : queryHighWatermark().thenCompose(highWatermark -> waitForOffset(change, highWatermark));
  }

  /**
   * Waits until the replicas reflect everything that is committed now. The result is false after a
   * timeout or a failed query. The future never fails.
   */
  CompletableFuture<Boolean> confirmCommitted() {
    WatchedImage applied = applier.getAppliedImage();
    return queryHighWatermark()
        .thenCompose(highWatermark ->
            waitForImage(applied, highWatermark, link.getNowMs() + TIMEOUT_MS)
                .thenApply(
                    _ -> highWatermark >= 0 && applied.getImage().endOffset() >= highWatermark));
  }

  private CompletableFuture<Void> waitForOffset(Request<?> change, long endOffset) {
    long deadlineMs = link.getNowMs() + TIMEOUT_MS;
    WatchedImage received = applier.getReceivedImage();
    return waitForImage(received, endOffset, deadlineMs)
        .thenCompose(_ ->
            ReplicaDependence.affectsReplicas(change, received.getImage(), brokerId)
                ? waitForImage(applier.getAppliedImage(), endOffset, deadlineMs)
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> waitForImage(
      WatchedImage watched, long endOffset, long deadlineMs) {
    CompletableFuture<Void> visible = watched.waitUntil(image -> image.endOffset() >= endOffset);
    if (!visible.isDone()) {
      Runnable cancelTimeout =
          link.schedule(() -> visible.complete(null), Math.max(0, deadlineMs - link.getNowMs()));
      Futures.handleResult(visible, (_, _) -> cancelTimeout.run());
    }
    return visible;
  }

  /** Returns -1 if the query fails. */
  synchronized CompletableFuture<Long> queryHighWatermark() {
    CompletableFuture<Long> round = nextRound == null ? new CompletableFuture<>() : nextRound;
    nextRound = round;
    if (!isQueryInFlight) {
      startNextRound();
    }
    return round;
  }

  private synchronized void startNextRound() {
    CompletableFuture<Long> round = nextRound;
    nextRound = null;
    isQueryInFlight = round != null;
    if (round == null) {
      return;
    }
    Futures.handleResult(
        QuorumPosition.queryLeader(channel, TIMEOUT_MS),
        (position, _) -> {
          startNextRound();
          round.complete(requireNonNull(position).map(QuorumPosition::highWatermark).orElse(-1L));
        });
  }
}
