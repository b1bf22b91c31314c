package io.towline.storage.log;

import io.towline.protocol.WireWriter;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a run of sealed, synced segments with one new segment that spans the same offsets. The
 * new file takes effect with one rename.
 *
 * @param truncationCount the log's count when {@code run} was selected
 */
public record SegmentRewrite(PartitionLog log, List<Segment> run, long truncationCount) {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRewrite.class);
  private static final String OUTPUT_SUFFIX = ".log.cleaned";

  /** The content of the new segment. */
  public interface Content {
    /** Returns the next batch, or null after the last. */
    @Nullable ByteBuffer readNextBatch() throws IOException;
  }

  /**
   * Returns false, and changes nothing, if {@code content} ends early, the directory lacks the
   * space, or the run left the log.
   */
  public boolean replaceSegments(Content content) throws IOException {
    return replaceSegments(content, /* isImported= */ false);
  }

  /** The same, for content that lacks what another replica has compacted. */
  public boolean importCompaction(Content content) throws IOException {
    return replaceSegments(content, /* isImported= */ true);
  }

  private boolean replaceSegments(Content content, boolean isImported) throws IOException {
    Disk disk = log.files.getDisk();
    var output = new Segment(log.directory, run.getFirst().getBaseOffset());
    Path outputPath = output.getSibling(OUTPUT_SUFFIX);
    // Holding this lock keeps the directory from being renamed or reused.
    log.getRewrites().getLock().lock();
    try {
      // A log has no directory if all of its segments were deleted before their first write.
      if (log.getRewrites().isCanceled() || !isRunInLog()) {
        return false;
      }
      try {
        try (DiskFile file = disk.openForWrite(outputPath)) {
          writeBatches(content, output, file);
          file.truncate(output.getSizeBytes());
          file.sync();
        }
        if (output.getMaxTimestamp() < 0) {
          // Retention takes the age of such a segment from its file.
          OptionalLong timeMs = log.readModifiedTimeMs(run.getLast());
          if (timeMs.isPresent()) {
            disk.setModifiedTimeMs(outputPath, timeMs.getAsLong());
          }
        }
        return output.getEndOffset() == run.getLast().getEndOffset()
            && swapSegments(output, outputPath, isImported);
      } finally {
        disk.delete(outputPath);
      }
    } finally {
      log.getRewrites().getLock().unlock();
    }
  }

  private boolean isRunInLog() {
    synchronized (log) {
      return truncationCount == log.segments.getTruncationCount()
          && log.segments.containsSealed(run);
    }
  }

  private void writeBatches(Content content, Segment output, DiskFile file) throws IOException {
    var buffer = new WireWriter();
    FreeSpace space = log.getSpace();
    for (ByteBuffer batch = content.readNextBatch();
        batch != null;
        batch = content.readNextBatch()) {
      if (space != null && !space.tryAllocate(SpaceUse.INTERNAL, batch.remaining())) {
        LOG.warn("Postponing the rewrite of {}: its directory lacks free space", output.getPath());
        return;
      }
      output.addBatch(batch, 0);
      buffer.writeRaw(batch);
      if (buffer.sizeBytes() >= Log.SCAN_BYTES) {
        file.write(buffer.toBuffer(), output.getSizeBytes() - buffer.sizeBytes());
        buffer.reset();
      }
    }
    file.write(buffer.toBuffer(), output.getSizeBytes() - buffer.sizeBytes());
    output.markFileComplete();
  }

  private boolean swapSegments(Segment output, Path outputPath, boolean isImported)
      throws IOException {
    Disk disk = log.files.getDisk();
    log.writeLock.lock();
    try {
      // The output lacks the records below the start offset, so their deletion must be durable.
      log.beforeWrite(true);
      StoredIndexes.loadEntries(log, run.getFirst());
      IndexFile.delete(disk, run.getFirst());
      log.fileLock.writeLock().lock();
      try {
        synchronized (log) {
          if (!isRunInLog()) {
            return false;
          }
          log.segments.replace(run, output);
          log.segments.countImportedCompactions(isImported ? 1 : 0);
        }
        log.files.evict(output.getPath());
        disk.rename(outputPath, output.getPath());
      } finally {
        log.fileLock.writeLock().unlock();
      }
      // Merged segments that a crash leaves behind overlap the output, so the loader drops them.
      disk.syncDirectory(log.directory);
      for (Segment merged : run.subList(1, run.size())) {
        log.writer.delete(merged);
      }
      return true;
    } finally {
      log.writeLock.unlock();
    }
  }
}
