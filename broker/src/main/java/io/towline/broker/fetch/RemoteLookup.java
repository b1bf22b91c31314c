package io.towline.broker.fetch;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.RemoteLogs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TimestampedOffset;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the remote store contributes to one lookup of ListOffsets.
 *
 * @param endOffset the end of the searched records, or of all tiered ones for a lookup that needs
 *     no search
 */
public record RemoteLookup(long endOffset, Optional<TimestampedOffset> match) {
  /** The result for a log without remote records. */
  public static final RemoteLookup NONE = new RemoteLookup(-1, Optional.empty());

  /** Returns null if the lookup of {@code timestamp} needs no remote store. */
  public static @Nullable CompletableFuture<RemoteLookup> start(
      PartitionReplica replica, long timestamp, @Nullable RemoteLogs remoteLogs) {
    PartitionLog log = replica.getLog();
    if (remoteLogs == null || !replica.isLeader()) {
      return null;
    }
    if (timestamp == ListOffsetsRequest.LATEST_TIERED
        || timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD) {
      return replica.getPolicy().tiered().isEnabled()
          ? remoteLogs
              .findTieredEnd(log)
              .thenApply(offset -> new RemoteLookup(offset, Optional.empty()))
          : null;
    }
    long endOffset = log.getStartOffset();
    return isSearch(timestamp) && log.getLogStartOffset() < endOffset
        ? remoteLogs
            .findByTimestamp(log, timestamp, endOffset)
            .thenApply(match -> new RemoteLookup(endOffset, match))
        : null;
  }

  static boolean isSearch(long timestamp) {
    return timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP;
  }

  /** Combines this search with one of the local records, which has returned {@code localMatch}. */
  public Optional<TimestampedOffset> mergeSearches(
      PartitionLog log, long timestamp, long maxOffset, Optional<TimestampedOffset> localMatch) {
    long localStartOffset = log.getStartOffset();
    long startOffset = log.getLogStartOffset();
    if (Math.max(endOffset, startOffset) < localStartOffset
        || match.filter(found -> found.offset() < startOffset).isPresent()) {
      // Records were moved or deleted between the two searches, or this broker has no remote store.
      throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
    }
    return match
        .filter(found -> found.offset() < maxOffset)
        .filter(found ->
            timestamp >= 0
                || found.timestamp() >= localMatch.map(TimestampedOffset::timestamp).orElse(-1L))
        .or(() -> localMatch);
  }
}
