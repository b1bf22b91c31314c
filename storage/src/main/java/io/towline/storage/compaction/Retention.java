package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;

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
    if (!policy.deletes() || !guard.allowsCleanup(log)) {
      return false;
    }
    var ages = new SegmentAges(nowMs);
    if (policy.retentionMs() >= 0) {
      rollIfExpired(log, nowMs);
      ages.readFileTimes(log);
    }
    long lastStableOffset = log.getStateProvider().getTransactionOutcomes().lastStableOffset();
    long startOffset;

    synchronized (log) {
      startOffset = log.getStartOffset();
      long remainingBytes = countCommittedBytes(log);
      for (Segment segment : log.getSegments().copySegments()) {
        if (segment.getSizeBytes() == 0
            || segment.getEndOffset() > Math.min(lastStableOffset, log.getHighWatermark())) {
          break;
        }
        remainingBytes -= segment.getSizeBytes();
        if ((policy.retentionBytes() < 0 || remainingBytes < policy.retentionBytes())
            && (policy.retentionMs() < 0 || ages.getAgeMs(segment) <= policy.retentionMs())) {
          break;
        }
        startOffset = segment.getEndOffset();
      }
      if (startOffset <= log.getStartOffset()) {
        return false;
      }
    }
    guard.expireRecords(log, policy, startOffset);
    return log.getStartOffset() >= startOffset;
  }

  /** Returns a lower bound. A truncation may still remove the bytes above the high watermark. */
  private static long countCommittedBytes(PartitionLog log) {
    long highWatermark = log.getHighWatermark();
    return log.getSegments().copySegments().stream()
        .mapToLong(segment ->
            segment.getEndOffset() <= highWatermark
                ? segment.getSizeBytes()
                : segment.findFloor(highWatermark).position())
        .sum();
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
