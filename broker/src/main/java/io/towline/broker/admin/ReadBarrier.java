package io.towline.broker.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.broker.lifecycle.WatchedImage;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this broker has everything that is committed now. A response to a change does not
 * carry its offset, so the leader's high watermark stands in for it. Callers that arrive during one
 * query share the next.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome completes the callers' future.
final class ReadBarrier {
  /** A broker that lags further answers anyway, since the change itself has succeeded. */
  private static final int TIMEOUT_MS = 5000;

  private final ControllerChannel channel;

  private boolean isQueryInFlight;
  private @Nullable CompletableFuture<Long> nextRound;

  ReadBarrier(ControllerChannel channel) {
    this.channel = channel;
  }

  /** Returns a future that never fails. */
  CompletableFuture<Void> waitForCommitted(WatchedImage watched) {
    return queryHighWatermark()
        .thenCompose(highWatermark ->
            watched
                .waitUntil(image -> image.endOffset() >= highWatermark)
                .completeOnTimeout(null, TIMEOUT_MS, MILLISECONDS));
  }

  /** Returns -1 if the query fails. */
  private synchronized CompletableFuture<Long> queryHighWatermark() {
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
    channel
        .send(
            QuorumRequests.DESCRIBE_QUORUM,
            response ->
                findPartition(response)
                    .filter(partition ->
                        partition.errorCode() == ErrorCode.NOT_LEADER_OR_FOLLOWER.code())
                    .isPresent(),
            TIMEOUT_MS)
        .whenComplete((response, failure) -> {
          startNextRound();
          long highWatermark =
              failure != null
                  ? -1
                  : findPartition(response)
                      .map(DescribeQuorumResponse.Partition::highWatermark)
                      .orElse(-1L);
          round.complete(highWatermark);
        });
  }

  private static Optional<DescribeQuorumResponse.Partition> findPartition(
      DescribeQuorumResponse response) {
    return response.topics().stream().flatMap(topic -> topic.partitions().stream()).findFirst();
  }
}
