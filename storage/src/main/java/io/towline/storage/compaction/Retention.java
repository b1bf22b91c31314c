package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.function.LongUnaryOperator;

/**
 * Applies a log's time and size limits, which remove whole segments below the last stable offset.
 */
public final class Retention {
  private Retention() {}

  /**
   * Reports the expired records to {@code guard}, and returns whether any segment's file can now be
   * deleted.
   */
  public static boolean apply(PartitionLog log, long nowMs, CleanupGuard guard) throws IOException {
    LogPolicy policy = log.getPolicy();
    // The oldest records of a log with a remote prefix are not in its segments.
    if (!policy.deletes()
        || log.getLogStartOffset() < log.getStartOffset()
        || !guard.allowsCleanup(log)) {
      return false;
    }
    long startOffset =
        findExpiredEnd(
            log,
            policy.retentionMs(),
            policy.retentionBytes(),
            guard.createExpiryClock(nowMs, policy.retentionMs()));
    // Local retention may have created a remote prefix meanwhile.
    if (startOffset <= log.getStartOffset() || log.getLogStartOffset() < log.getStartOffset()) {
      return false;
    }
    guard.expireRecords(log, policy, startOffset);
    return log.getStartOffset() >= startOffset;
  }

  /**
   * Returns the end of the local segments that exceed either limit, or else the local start offset.
   */
  public static long findExpiredEnd(
      PartitionLog log, long retentionMs, long retentionBytes, LongUnaryOperator expiryClock)
      throws IOException {
    var ages = new SegmentAges(expiryClock);
    if (retentionMs >= 0) {
      rollIfExpired(log, expiryClock.applyAsLong(Long.MAX_VALUE));
      ages.readFileTimes(log);
    }
    long lastStableOffset = log.getStateProvider().getTransactionOutcomes().lastStableOffset();
    synchronized (log) {
      long startOffset = log.getStartOffset();
      long remainingBytes = countCommittedBytes(log);
      for (Segment segment : log.getSegments().copySegments()) {
        remainingBytes -= segment.getSizeBytes();
        if (segment.getSizeBytes() == 0
            || segment.getEndOffset() > Math.min(lastStableOffset, log.getHighWatermark())
            || !isExpired(retentionMs, retentionBytes, ages.getAgeMs(segment), remainingBytes)) {
          break;
        }
        startOffset = segment.getEndOffset();
      }
      return startOffset;
    }
  }

  /** Whether a segment that {@code laterBytes} follow exceeds a limit that is not negative. */
  public static boolean isExpired(
      long retentionMs, long retentionBytes, long ageMs, long laterBytes) {
    return (retentionBytes >= 0 && laterBytes >= retentionBytes)
        || (retentionMs >= 0 && ageMs > retentionMs);
  }

  /** Returns the offset from which {@link #countCommittedBytes} counts. */
  public static long getFirstBaseOffset(PartitionLog log) {
    synchronized (log) {
      return log.getSegments().find(log.getStartOffset()).getBaseOffset();
    }
  }

  /** Returns a lower bound. A truncation may still remove the bytes above the high watermark. */
  public static long countCommittedBytes(PartitionLog log) {
    synchronized (log) {
      long highWatermark = log.getHighWatermark();
      return log.getSegments().copySegments().stream()
          .mapToLong(segment ->
              segment.getEndOffset() <= highWatermark
                  ? segment.getSizeBytes()
                  : segment.findFloor(highWatermark).position())
          .sum();
    }
  }

  /** Applies {@code segment.ms} to a last segment that starts without a timestamp. */
  private static void rollIfExpired(PartitionLog log, long nowMs) {
    synchronized (log) {
      Segment last = log.getSegments().getLast();
      if (last.getSizeBytes() > 0
          && last.getFirstTimestamp() < 0
          && nowMs - last.recordRetentionCheck(nowMs) > log.getPolicy().segmentMs()) {
        log.roll();
      }
    }
  }
}
