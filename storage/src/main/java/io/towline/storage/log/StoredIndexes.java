package io.towline.storage.log;

import io.towline.storage.batch.Boundary;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentIndex;

/**
 * Reads the index entries that only a segment's index file has. An index without them is coarser
 * but valid, so a lost file costs a longer scan. Callers do not hold the log's monitor. See
 * journal/decisions/storage/index-memory.md.
 */
final class StoredIndexes {
  private StoredIndexes() {}

  /** Returns the last known boundary at or before {@code offset}, which {@code plan} reads. */
  static Boundary findFloor(Log log, SegmentReads.Plan plan, long offset) {
    if (!plan.needsIndexFile()) {
      return plan.floor();
    }
    SegmentIndex index = readIndex(log, plan.segment());
    synchronized (log) {
      Boundary stored = index.findFloor(offset);
      // After a truncation, an entry may describe other bytes than the file still has.
      return plan.truncationCount() == log.segments.getTruncationCount()
              && stored.position() > plan.floor().position()
          ? stored
          : plan.floor();
    }
  }

  /** Returns the index of {@code segment} with all entries, for use inside the log's monitor. */
  static SegmentIndex readIndex(Log log, Segment segment) {
    log.fileLock.readLock().lock();
    try {
      synchronized (log) {
        // The path of a segment that has left the log may belong to another one.
        if (segment.getIndex().isComplete()
            || log.segments.find(segment.getBaseOffset()) != segment) {
          return segment.getIndex();
        }
      }
      SegmentIndex stored = IndexFile.readEntries(log.files.getDisk(), segment);
      synchronized (log) {
        return stored == null ? segment.getIndex() : segment.getIndex().mergeInto(stored);
      }
    } finally {
      log.fileLock.readLock().unlock();
    }
  }

  /** Must precede the deletion or replacement of the index file. Requires the {@code writeLock}. */
  static void loadEntries(Log log, Segment segment) {
    synchronized (log) {
      if (segment.getIndex().isComplete() || segment.getIndexedBytes() == 0) {
        return;
      }
    }
    SegmentIndex stored = IndexFile.readEntries(log.files.getDisk(), segment);
    if (stored != null) {
      synchronized (log) {
        segment.loadIndex(stored);
      }
    }
  }
}
