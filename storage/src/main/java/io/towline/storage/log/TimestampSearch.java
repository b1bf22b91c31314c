package io.towline.storage.log;

import io.towline.protocol.MemoryMeter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.Batches;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Finds records by timestamp: the segment indexes narrow the range, and a scan decides. */
final class TimestampSearch {
  private TimestampSearch() {}

  static Optional<TimestampedOffset> findFirst(Log log, long timestamp, long maxOffset)
      throws IOException {
    for (Segment segment : copySegments(log)) {
      BatchCursor batches;
      synchronized (log) {
        if (segment.getMaxTimestamp() < timestamp) {
          continue;
        }
      }
      SegmentIndex index = StoredIndexes.readIndex(log, segment);
      synchronized (log) {
        long firstOffset = index.findOffsetBefore(timestamp);
        batches = new BatchCursor(log, firstOffset, Math.min(segment.getEndOffset(), maxOffset));
      }
      for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
        if (Batches.getMaxTimestamp(bytes, 0) < timestamp) {
          continue;
        }
        RecordBatch batch = RecordBatch.wrap(bytes);
        Optional<TimestampedOffset> match =
            scanRecords(
                batch,
                record -> {
                  while (record.next()) {
                    if (record.timestamp() >= timestamp
                        && record.offset() >= log.getStartOffset()) {
                      return Optional.of(
                          new TimestampedOffset(
                              record.timestamp(), record.offset(), batch.leaderEpoch()));
                    }
                  }
                  return Optional.empty();
                });
        if (match.isPresent()) {
          return match;
        }
      }
    }
    return Optional.empty();
  }

  static Optional<TimestampedOffset> findMax(Log log, long maxOffset) throws IOException {
    long bound = findMaxTimestamp(log, maxOffset, /* usesIndexes= */ true);
    if (bound < 0) {
      return Optional.empty();
    }
    Optional<TimestampedOffset> match = findFirst(log, bound, maxOffset);
    if (match.isPresent()) {
      return match;
    }
    // An index still counts the records that compaction or a truncation has removed.
    long timestamp = findMaxTimestamp(log, maxOffset, /* usesIndexes= */ false);
    return timestamp < 0 ? Optional.empty() : findFirst(log, timestamp, maxOffset);
  }

  private static long findMaxTimestamp(Log log, long maxOffset, boolean usesIndexes)
      throws IOException {
    long maxTimestamp = Batches.NO_TIMESTAMP;
    for (Segment segment : copySegments(log).reversed()) {
      BatchCursor batches;
      synchronized (log) {
        if (segment.getMaxTimestamp() <= maxTimestamp || segment.getBaseOffset() >= maxOffset) {
          continue;
        }
      }
      SegmentIndex index = StoredIndexes.readIndex(log, segment);
      synchronized (log) {
        long firstOffset = segment.getBaseOffset();
        // The index also counts records below the start offset, so that segment is scanned whole.
        if (usesIndexes && firstOffset >= log.getStartOffset()) {
          firstOffset = index.findFloorOffset(maxOffset);
          maxTimestamp = Math.max(maxTimestamp, index.getTimestampBeforeFloor(maxOffset));
        }
        batches = new BatchCursor(log, firstOffset, Math.min(segment.getEndOffset(), maxOffset));
      }
      for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
        maxTimestamp =
            Math.max(maxTimestamp, getMaxTimestamp(RecordBatch.wrap(bytes), log.getStartOffset()));
      }
    }
    return maxTimestamp;
  }

  /** Returns the greatest timestamp of the records from {@code startOffset} on. */
  private static long getMaxTimestamp(RecordBatch batch, long startOffset) {
    if (batch.baseOffset() >= startOffset && batch.recordCount() > 0) {
      return batch.maxTimestamp();
    }
    return scanRecords(
        batch,
        record -> {
          long maxTimestamp = Batches.NO_TIMESTAMP;
          while (record.next()) {
            if (record.offset() >= startOffset) {
              maxTimestamp = Math.max(maxTimestamp, record.timestamp());
            }
          }
          return maxTimestamp;
        });
  }

  private static <T> T scanRecords(RecordBatch batch, Function<RecordCursor, T> scan) {
    return batch.scanRecords(
        RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES, MemoryMeter.UNLIMITED, scan);
  }

  private static List<Segment> copySegments(Log log) {
    synchronized (log) {
      return log.segments.copySegments();
    }
  }
}
