package io.towline.broker.share;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.fetch.RemoteLookup;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.LeaderView;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.storage.log.TimestampedOffset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Applies {@code share.auto.offset.reset} to a share partition that has no start offset yet. */
final class StartOffsets {
  private StartOffsets() {}

  /** The future fails if the lookup must be repeated. */
  static CompletableFuture<Long> findStartOffset(
      ShareContext context, PartitionReplica replica, String offsetReset) {
    if (offsetReset.equals("earliest")) {
      return completedFuture(replica.getLog().getLogStartOffset());
    }
    if (offsetReset.equals("latest")) {
      return CompletableFuture.supplyAsync(
          () -> requireCurrentView(replica).highWatermark(), context.scheduler);
    }
    long nowMs = context.scheduler.getWallClockMs();
    Duration age = Duration.parse(offsetReset.substring(offsetReset.indexOf(':') + 1));
    long timestamp = age.compareTo(Duration.ofMillis(nowMs)) < 0 ? nowMs - age.toMillis() : 0;
    return Objects.requireNonNullElse(
            RemoteLookup.start(replica, timestamp, context.replicas.getBroker().findRemoteLogs()),
            completedFuture(RemoteLookup.NONE))
        .thenApplyAsync(
            remote -> searchLog(replica, remote, timestamp),
            context.diskExecutor.getExecutor(replica.getStore()));
  }

  private static long searchLog(PartitionReplica replica, RemoteLookup remote, long timestamp) {
    LeaderView view = requireCurrentView(replica);
    long endOffset = view.highWatermark();
    try {
      Optional<TimestampedOffset> match =
          remote.mergeSearches(
              view.log(), timestamp, endOffset, view.log().findByTimestamp(timestamp, endOffset));
      replica.getReads().confirmRead(view.log(), view.leaderEpoch());
      return match.map(TimestampedOffset::offset).orElse(endOffset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LeaderView requireCurrentView(PartitionReplica replica) {
    LeaderView view = replica.getLeaderView(PartitionReplica.ANY_EPOCH);
    if (!view.isHighWatermarkCurrent()) {
      throw new ApiException(ErrorCode.OFFSET_NOT_AVAILABLE);
    }
    return view;
  }
}
