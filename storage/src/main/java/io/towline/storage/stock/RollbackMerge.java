package io.towline.storage.stock;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.log.TimestampedOffset;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Prepares a log for stock's search by timestamp, which reads only the first segment that reaches
 * the timestamp by its batch headers, or else by its modification time. Towline keeps headers
 * without records, so such a segment is merged with the following ones up to a matching record.
 */
public final class RollbackMerge {
  private RollbackMerge() {}

  /** Merges the segments of an idle {@code log}, into at most {@code maxSegmentBytes} each. */
  public static void mergeSegments(Disk disk, PartitionLog log, int maxSegmentBytes)
      throws IOException {
    var run = new ArrayList<Segment>();
    long runBytes = 0;
    long matchOffset = -1;
    long reachedTimestamp = -1;
    for (Segment segment : log.getSegments().copySegments()) {
      runBytes += segment.getSizeBytes();
      if (!run.isEmpty()
          && (segment.getBaseOffset() > matchOffset
              || runBytes > maxSegmentBytes
              // Stock's indexes have int32 relative offsets.
              || segment.getEndOffset() - run.getFirst().getBaseOffset() > Integer.MAX_VALUE)) {
        mergeRun(disk, log, List.copyOf(run));
        run.clear();
        // No later run can bring that record into the segment that stock searches.
        matchOffset = -1;
        runBytes = segment.getSizeBytes();
      }
      run.add(segment);
      boolean hasTimestamp = segment.getMaxTimestamp() >= 0;
      long timestamp =
          hasTimestamp ? segment.getMaxTimestamp() : log.readModifiedTimeMs(segment).orElse(-1);
      if (timestamp > reachedTimestamp) {
        reachedTimestamp = timestamp;
        var match = log.findByTimestamp(timestamp, Long.MAX_VALUE);
        if (match.isEmpty()) {
          // A search for an earlier timestamp also ends in this segment.
          match = log.findMaxTimestamp(Long.MAX_VALUE);
        }
        matchOffset = Math.max(matchOffset, match.map(TimestampedOffset::offset).orElse(-1L));
      }
    }
    mergeRun(disk, log, run);
  }

  private static void mergeRun(Disk disk, PartitionLog log, List<Segment> run) throws IOException {
    if (run.size() < 2) {
      return;
    }
    if (run.getLast().getEndOffset() == log.getEndOffset()) {
      log.roll();
    }
    log.flushSegments();
    Segment first = run.getFirst();
    var batches = new BatchCursor(log, first.getBaseOffset(), run.getLast().getEndOffset());
    try (DiskFile file = disk.openForRead(first.getPath())) {
      // Stock rebuilds its producer state from the batches below the start offset too.
      var scanner =
          new SegmentScanner(
              file,
              first.getPath(),
              new Boundary(first.getBaseOffset(), 0),
              first.getSizeBytes(),
              Log.SCAN_BYTES);
      long startOffset = log.getStartOffset();
      new SegmentRewrite(log, run, log.getSegments().getTruncationCount())
          .replaceSegments(() -> {
            RecordBatch batch =
                scanner.getBoundary().offset() < startOffset ? scanner.readValidBatch() : null;
            return batch != null && batch.endOffset() <= startOffset
                ? batch.toBuffer()
                : batches.next();
          });
    }
  }
}
