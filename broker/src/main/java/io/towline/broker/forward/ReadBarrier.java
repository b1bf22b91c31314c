package io.towline.broker.forward;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.lifecycle.WatchedImage;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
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

  /** The result of a query by a principal that lacks Describe on the cluster. */
  private static final long DENIED_OFFSET = -2;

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
   * timeout or a failed query. It is true if ACLs deny the query, since that state is permanent and
   * must not stop retention. The future never fails.
   */
  CompletableFuture<Boolean> confirmCommitted() {
    WatchedImage applied = applier.getAppliedImage();
    return joinNextRound()
        .thenCompose(highWatermark ->
            waitForImage(applied, highWatermark, link.getNowMs() + TIMEOUT_MS)
                .thenApply(_ ->
                    highWatermark == DENIED_OFFSET
                        || (highWatermark >= 0
                            && applied.getImage().endOffset() >= highWatermark)));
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
  CompletableFuture<Long> queryHighWatermark() {
    return joinNextRound().thenApply(offset -> offset == DENIED_OFFSET ? -1 : offset);
  }

  private synchronized CompletableFuture<Long> joinNextRound() {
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
        QuorumPosition.sendQuery(channel, TIMEOUT_MS),
        (response, _) -> {
          startNextRound();
          round.complete(response == null ? -1 : readHighWatermark(response));
        });
  }

  private static long readHighWatermark(DescribeQuorumResponse response) {
    return response.errorCode() == ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code()
        ? DENIED_OFFSET
        : QuorumPosition.readResponse(response).map(QuorumPosition::highWatermark).orElse(-1L);
  }
}
