package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse.DivergingEpoch;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.util.List;
import java.util.Optional;

/** Compares fetch positions with a replica's log. The caller holds the replica's lock. */
public final class LogBounds {
  private LogBounds() {}

  /** Returns the largest epoch up to {@code epoch} in a leader's log and its end, if defined. */
  static Optional<EpochCache.EpochEnd> findEpochEnd(PartitionLog log, int epoch, int leaderEpoch) {
    if (epoch < 0 || epoch > leaderEpoch) {
      return Optional.empty();
    }
    long lostEndOffset = findLostPrefixEnd(log, epoch);
    if (lostEndOffset >= 0) {
      return Optional.of(new EpochCache.EpochEnd(epoch, lostEndOffset));
    }
    var atLogEnd = new EpochCache.EpochEnd(epoch, log.getEndOffset());
    return Optional.of(
        epoch == leaderEpoch
            ? atLogEnd
            : log.getEpochHistory().findEnd(epoch, atLogEnd.endOffset()).orElse(atLogEnd));
  }

  /**
   * Returns the end of the filler of a lost first segment if {@code epoch} precedes it, or -1.
   * Without saved epochs, one filler spans all lost offsets and has the next segment's epoch, which
   * does not show where the lost ones ended.
   */
  private static long findLostPrefixEnd(PartitionLog log, int epoch) {
    synchronized (log) {
      List<EpochCache.Entry> epochs = log.getEpochHistory().entries();
      if (epochs.isEmpty() || epochs.getFirst().epoch() <= epoch) {
        return -1;
      }
      Segment first = log.getSegments().find(log.getStartOffset());
      boolean isFiller =
          first.getSizeBytes() == RecordBatch.HEADER_BYTES
              && first.getMaxTimestamp() < 0
              && first.getEndOffset() - first.getBaseOffset() > 1;
      return isFiller && epochs.getFirst().startOffset() == first.getEndOffset() - 1
          ? first.getEndOffset()
          : -1;
    }
  }

  /** Returns what a follower or a consumer may read at {@code position}, or why it may not. */
  public static ReadBounds computeReadBounds(
      ReplicaLog replicaLog, FetchRequest.Partition position, int leaderEpoch, boolean isFollower) {
    PartitionLog log = replicaLog.get();
    long startOffset = log.getLogStartOffset();
    long endOffset = log.getEndOffset();
    long fetchOffset = position.fetchOffset();
    int lastEpoch = position.lastFetchedEpoch();
    boolean isInRange = fetchOffset >= startOffset && lastEpoch <= leaderEpoch;
    boolean matchesCurrentEpoch = lastEpoch == leaderEpoch && fetchOffset <= endOffset;
    if (isInRange && lastEpoch >= 0 && !matchesCurrentEpoch) {
      EpochCache.EpochEnd end = findEpochEnd(log, lastEpoch, leaderEpoch).orElseThrow();
      if (isDiverged(position, end)) {
        return createDivergence(replicaLog, leaderEpoch, end);
      }
    }
    if (!isInRange || fetchOffset > endOffset) {
      // The start offset tells a follower where to restart without a ListOffsets round trip.
      return new ReadBounds(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          isFollower ? startOffset : -1,
          -1,
          -1,
          -1,
          leaderEpoch,
          DivergingEpoch.NONE);
    }
    if (isFollower && fetchOffset < log.getStartOffset()) {
      return new ReadBounds(
          ErrorCode.OFFSET_MOVED_TO_TIERED_STORAGE,
          startOffset,
          log.getHighWatermark(),
          -1,
          -1,
          leaderEpoch,
          DivergingEpoch.NONE);
    }
    return createBounds(
        replicaLog,
        isFollower ? endOffset : log.getHighWatermark(),
        leaderEpoch,
        DivergingEpoch.NONE);
  }

  /** Returns the bounds of the whole log, committed or not, or where {@code position} diverges. */
  static ReadBounds computeWholeLogBounds(ReplicaLog replicaLog, FetchRequest.Partition position) {
    PartitionLog log = replicaLog.get();
    if (position.lastFetchedEpoch() >= 0) {
      Revision extent = log.getRevision();
      int epoch = position.lastFetchedEpoch();
      var atLogEnd =
          new EpochCache.EpochEnd(Math.min(epoch, extent.lastEpoch()), extent.endOffset());
      EpochCache.EpochEnd end =
          extent.startOffset() == extent.endOffset()
              ? atLogEnd
              : log.getEpochs().findEnd(epoch, extent.endOffset()).orElse(atLogEnd);
      if (isDiverged(position, end)) {
        var bounds =
            new ReadBounds(
                ErrorCode.NONE,
                Math.min(log.getLogStartOffset(), extent.startOffset()),
                Math.min(log.getHighWatermark(), extent.endOffset()),
                position.fetchOffset() == Long.MAX_VALUE
                    ? log.getMatchedEpoch().getValue().encodeValue()
                    : Math.min(replicaLog.getLastStableOffset(), extent.endOffset()),
                -1,
                PartitionReplica.ANY_EPOCH,
                new DivergingEpoch(end.epoch(), end.endOffset()));
        return log.getOrigin() == LogOrigin.MISSING_SEGMENTS
            ? bounds.withStartOffset(ReservedValues.MISSING_SEGMENTS_START_OFFSET)
            : bounds;
      }
    }
    return createBounds(
        replicaLog, log.getEndOffset(), PartitionReplica.ANY_EPOCH, DivergingEpoch.NONE);
  }

  /** {@code end} is where the local log ends the {@code lastFetchedEpoch} of {@code position}. */
  private static boolean isDiverged(FetchRequest.Partition position, EpochCache.EpochEnd end) {
    return end.epoch() < position.lastFetchedEpoch() || end.endOffset() < position.fetchOffset();
  }

  private static ReadBounds createDivergence(
      ReplicaLog replicaLog, int leaderEpoch, EpochCache.EpochEnd end) {
    return createBounds(
        replicaLog, -1, leaderEpoch, new DivergingEpoch(end.epoch(), end.endOffset()));
  }

  private static ReadBounds createBounds(
      ReplicaLog replicaLog, long maxOffset, int leaderEpoch, DivergingEpoch divergence) {
    return new ReadBounds(
        ErrorCode.NONE,
        replicaLog.get().getLogStartOffset(),
        replicaLog.get().getHighWatermark(),
        replicaLog.getLastStableOffset(),
        maxOffset,
        leaderEpoch,
        divergence);
  }
}
