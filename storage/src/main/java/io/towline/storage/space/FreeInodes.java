package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.InodeCounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reserve of a data directory's inodes. A log's files appear after its records are
 * acknowledged, so a segment without a file counts as if it had them. One thread at a time
 * measures, and any may read.
 */
final class FreeInodes {
  private static final Logger LOG = LoggerFactory.getLogger(FreeInodes.class);

  /** The segment and its index, and for a log's first one the directory and its two files. */
  private static final int INODES_PER_SEGMENT = 5;

  private static final long MAX_RESERVE_COUNT = 16_384;
  private static final int RESERVE_DIVISOR = 10;

  /** {@code countedSegments} is the value of {@code addedSegments} in {@code freeCount}. */
  private record Measurement(
      long freeCount, long reserveCount, long countedSegments, boolean isFull) {}

  private final LongSupplier unwrittenSegments;
  private final AtomicLong addedSegments = new AtomicLong();
  private volatile Measurement last = new Measurement(0, 0, 0, false);

  FreeInodes(LongSupplier unwrittenSegments) {
    this.unwrittenSegments = unwrittenSegments;
  }

  void countSegment() {
    addedSegments.incrementAndGet();
  }

  boolean isFull() {
    return last.isFull;
  }

  boolean hasInodes(SpaceUse use, int newSegmentCount) {
    Measurement current = last;
    long segmentCount = addedSegments.get() - current.countedSegments + newSegmentCount;
    return current.reserveCount == 0
        || current.freeCount - segmentCount * INODES_PER_SEGMENT
            >= use.getMinFreeBytes(current.reserveCount);
  }

  void measure(Disk disk, Path directory) throws IOException {
    long countedSegments = addedSegments.get();
    // In this order, a file that is created meanwhile counts twice, and none is missed.
    long pendingCount = unwrittenSegments.getAsLong() * INODES_PER_SEGMENT;
    InodeCounts counts = disk.getInodeCounts(directory);
    // Some FUSE file systems always report 0 free inodes. On any other, opening a store frees one.
    if (counts.freeCount() == 0 && last.reserveCount == 0) {
      return;
    }
    long reserveCount = Math.min(MAX_RESERVE_COUNT, counts.totalCount() / RESERVE_DIVISOR);
    long freeCount = counts.freeCount() - pendingCount;
    long marginCount = last.isFull ? reserveCount / SpaceStatus.HYSTERESIS_DIVISOR : 0;
    boolean isFull = reserveCount > 0 && freeCount < reserveCount + marginCount;
    last = new Measurement(freeCount, reserveCount, countedSegments, isFull);
  }

  /** Keeps {@code spares} only near the reserve, and takes none of the last inodes for them. */
  void adjustSpares(SpareInodes spares) {
    Measurement current = last;
    try {
      if (current.freeCount >= 3 * current.reserveCount) {
        spares.deleteFiles();
      } else if (current.freeCount < 2 * current.reserveCount
          && current.freeCount > Math.max(2 * SpareInodes.COUNT, current.reserveCount / 2)) {
        spares.createFiles();
      }
    } catch (IOException e) {
      // Another program has taken the inodes since the measurement, and no record is affected.
      LOG.warn("Cannot adjust the ballast files in {}: {}", spares.directory(), e.toString());
    }
  }

  String describeCounts() {
    return "%,d free inodes for a reserve of %,d"
        .formatted(Math.max(0, last.freeCount), last.reserveCount);
  }
}
