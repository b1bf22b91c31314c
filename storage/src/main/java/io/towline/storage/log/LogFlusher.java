package io.towline.storage.log;

import io.towline.storage.Revision;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the changes that a log has made in memory to its files, in order. */
final class LogFlusher {
  /** The changes that one call of {@link #write} applies to the files. */
  record Changes(
      Revision revision,
      List<Segment> expired,
      List<Segment> deletions,
      List<SegmentWriter.Write> writes) {}

  private final Log log;

  // Guarded by the log's writeLock.
  private @Nullable IOException failure;

  LogFlusher(Log log) {
    this.log = log;
  }

  /** Applies all earlier changes to the files, and returns them. */
  Changes write(boolean syncs) throws IOException {
    log.writeLock.lock();
    try {
      if (failure != null) {
        throw new IOException("Cannot write: " + failure.getMessage(), failure);
      }
      log.prepareIndexes(syncs);
      Changes changes = collectChanges(syncs);
      try {
        applyChanges(changes, syncs);
      } catch (IOException e) {
        failure = e;
        throw e;
      }
      completeChanges(changes, syncs);
      return changes;
    } finally {
      log.writeLock.unlock();
    }
  }

  /** Removes preallocated space, closes the files, and makes every later write fail. */
  void close() throws IOException {
    log.writeLock.lock();
    try (log.files) {
      Segment last;
      int writtenBytes;
      synchronized (log) {
        // A segment that was rolled after the last flush has no file yet.
        last =
            log.segments.copySegments().reversed().stream()
                .filter(segment -> segment.getFileBytes() >= 0)
                .findFirst()
                .orElse(log.segments.getLast());
        writtenBytes = last.hasPendingTruncation() ? -1 : last.getWrittenBytes();
      }
      if (failure == null && writtenBytes >= 0) {
        log.writer.trim(last, writtenBytes);
      }
    } finally {
      failure = new IOException("%s is closed".formatted(log.directory));
      log.writeLock.unlock();
    }
  }

  private Changes collectChanges(boolean syncs) {
    synchronized (log) {
      var writes = new ArrayList<SegmentWriter.Write>(1);
      for (Segment segment : log.segments.getUnsynced()) {
        SegmentWriter.Write write = log.collectWrite(segment, syncs);
        if (write != null) {
          writes.add(write);
        }
        segment.setNeedsSync(!syncs);
      }
      log.flushingEndOffset = log.segments.getEndOffset();
      return new Changes(
          log.getRevision(), log.segments.takeExpired(), log.segments.takeDeletions(), writes);
    }
  }

  private void applyChanges(Changes changes, boolean syncs) throws IOException {
    boolean removes = !changes.expired.isEmpty() || !changes.deletions.isEmpty();
    for (SegmentWriter.Write write : changes.writes) {
      removes |= write.truncation() < write.segment().getFileBytes();
    }
    log.beforeWrite(removes);
    log.writer.deleteObsoleteFiles();
    for (Segment segment : changes.expired) {
      Path deleted = log.writer.renameToDeleted(segment);
      if (deleted != null) {
        log.removeExpiredFile(deleted);
      }
    }
    for (Segment segment : changes.deletions) {
      log.writer.syncRenames();
      log.writer.delete(segment);
    }
    for (SegmentWriter.Write write : changes.writes) {
      if (write.truncation() < write.segment().getIndexedBytes()) {
        StoredIndexes.loadEntries(log, write.segment());
      }
      log.writer.write(write, syncs, log.usesPageCache());
    }
  }

  private void completeChanges(Changes changes, boolean syncs) {
    synchronized (log) {
      for (SegmentWriter.Write write : changes.writes) {
        write.segment().markWrittenUpTo(write.endPosition());
        write.segment().unloadIndex();
      }
      if (syncs) {
        log.onFlush(changes.revision);
      }
    }
  }
}
