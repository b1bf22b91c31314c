package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Applies a log's time and size limits, which remove whole segments below the last stable offset.
 */
public final class Retention {

  /** The time since a segment was last written, when it ended at {@code endOffset}. */
  private record FileAge(long endOffset, long ageMs) {}

  private Retention() {}

  /**
   * Reports the expired records to the log, and returns whether any segment's file can now be
   * deleted.
   */
  public static boolean apply(PartitionLog log, long nowMs) throws IOException {
    LogPolicy policy = log.getPolicy();
    if (!policy.deletes()) {
      return false;
    }
    Map<Segment, FileAge> fileAges = policy.retentionMs() < 0 ? Map.of() : readFileAges(log, nowMs);
    long lastStableOffset = log.getTransactionOutcomes().lastStableOffset();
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
            && (policy.retentionMs() < 0
                || getAgeMs(segment, fileAges, nowMs) <= policy.retentionMs())) {
          break;
        }
        startOffset = segment.getEndOffset();
      }
      if (startOffset <= log.getStartOffset()) {
        return false;
      }
    }
    log.expireRecords(policy, startOffset);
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

  private static long getAgeMs(Segment segment, Map<Segment, FileAge> fileAges, long nowMs) {
    if (segment.getMaxTimestamp() >= 0) {
      return nowMs - segment.getMaxTimestamp();
    }
    FileAge age = fileAges.get(segment);
    return age != null && age.endOffset == segment.getEndOffset() ? age.ageMs : 0;
  }

  /**
   * Returns the ages of the segments without timestamps, and applies {@code segment.ms} to the
   * last.
   */
  private static Map<Segment, FileAge> readFileAges(PartitionLog log, long nowMs)
      throws IOException {
    var endOffsets = new LinkedHashMap<Segment, Long>();
    synchronized (log) {
      Segment last = log.getSegments().getLast();
      if (last.getSizeBytes() > 0
          && last.getFirstTimestamp() < 0
          && nowMs - last.recordRetentionCheck(nowMs) > log.getPolicy().segmentMs()) {
        log.roll();
      }
      for (Segment segment : log.getSegments().copySegments()) {
        if (segment.getSizeBytes() > 0 && segment.getMaxTimestamp() < 0) {
          endOffsets.put(segment, segment.getEndOffset());
        }
      }
    }
    var ages = new HashMap<Segment, FileAge>();
    for (var entry : endOffsets.entrySet()) {
      log.readModifiedTimeMs(entry.getKey())
          .ifPresent(
              timeMs -> ages.put(entry.getKey(), new FileAge(entry.getValue(), nowMs - timeMs)));
    }
    return ages;
  }
}
