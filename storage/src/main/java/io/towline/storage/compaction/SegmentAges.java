package io.towline.storage.compaction;

import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** The time since each segment's greatest timestamp or, without one, since its last write. */
final class SegmentAges {
  /** The modification time of a segment's file, when the segment ended at {@code endOffset}. */
  private record FileTime(long endOffset, long timeMs) {}

  private final Map<Segment, FileTime> fileTimes = new HashMap<>();
  private final LongUnaryOperator expiryClock;

  SegmentAges(LongUnaryOperator expiryClock) {
    this.expiryClock = expiryClock;
  }

  /** Reads the times of the segments without timestamps, outside the monitor of {@code log}. */
  void readFileTimes(PartitionLog log) throws IOException {
    var endOffsets = new LinkedHashMap<Segment, Long>();
    synchronized (log) {
      for (Segment segment : log.getSegments().copySegments()) {
        if (segment.getSizeBytes() > 0 && segment.getMaxTimestamp() < 0) {
          endOffsets.put(segment, segment.getEndOffset());
        }
      }
    }
    for (var entry : endOffsets.entrySet()) {
      log.readModifiedTimeMs(entry.getKey())
          .ifPresent(
              timeMs -> fileTimes.put(entry.getKey(), new FileTime(entry.getValue(), timeMs)));
    }
  }

  /** Returns 0 for a segment without timestamps that has changed since {@link #readFileTimes}. */
  long getAgeMs(Segment segment) {
    if (segment.getMaxTimestamp() >= 0) {
      return getAgeMs(segment.getMaxTimestamp());
    }
    FileTime time = fileTimes.get(segment);
    return time != null && time.endOffset == segment.getEndOffset() ? getAgeMs(time.timeMs) : 0;
  }

  private long getAgeMs(long timestampMs) {
    return expiryClock.applyAsLong(timestampMs) - timestampMs;
  }
}
