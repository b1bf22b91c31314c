package io.towline.storage.log;

import io.towline.storage.cache.FileCache;
import io.towline.storage.segment.GapRange;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentScanner;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Computes the gap checksums that a log lacks after an upgrade, a conversion or a truncation. */
public final class GapScan {
  /** Limits how long one step holds the log's {@code fileLock}. */
  private static final int STEP_BYTES = 4 << 20;

  private GapScan() {}

  public static void completeChecksums(PartitionLog log, BooleanSupplier isCanceled) {
    List<Segment> segments;
    synchronized (log) {
      segments = log.segments.copySegments();
    }
    for (Segment segment : segments) {
      boolean hasAdvanced = true;
      while (hasAdvanced && !isCanceled.getAsBoolean()) {
        log.fileLock.readLock().lock();
        try {
          hasAdvanced = scanNextRange(log, segment);
        } finally {
          log.fileLock.readLock().unlock();
        }
      }
    }
  }

  /** Returns false if nothing more can be scanned now. */
  private static boolean scanNextRange(PartitionLog log, Segment segment) {
    GapRange range;
    long truncationCount;
    synchronized (log) {
      range = segment.getGaps().findRangeWithoutChecksum();
      if (range == null
          || log.isDetached()
          || range.endPosition() > segment.getWrittenBytes()
          || log.segments.find(segment.getBaseOffset()) != segment) {
        return false;
      }
      truncationCount = log.segments.getTruncationCount();
    }
    List<GapRange> replacements;
    try (FileCache.Lease lease = log.files.openForRead(segment.getPath())) {
      replacements =
          new SegmentScanner(
                  lease.getFile(),
                  segment.getPath(),
                  range.getStart(),
                  range.endPosition(),
                  Log.SCAN_BYTES)
              .scanGaps(STEP_BYTES);
    } catch (IOException e) {
      // The range keeps accepting any gap. A pass that reads it finds the offset of the damage.
      log.onReadFailure(segment, range.startOffset(), e);
      return false;
    }
    synchronized (log) {
      if (truncationCount != log.segments.getTruncationCount() || replacements.contains(range)) {
        return false;
      }
      segment.getGaps().replaceRange(range, replacements);
      return true;
    }
  }
}
