package io.towline.storage.log;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction pass over one log. It rewrites runs of sealed segments, oldest first, and swaps
 * each in with one rename. Offsets never change.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final String OUTPUT_SUFFIX = ".log.cleaned";

  private final PartitionLog log;
  private final LogPolicy policy;
  private final Disk disk;
  private final long nowMs;
  private final long bufferBytes;
  private final BooleanSupplier isCanceled;

  private final List<Segment> cleanable = new ArrayList<>();
  private CompactionProgress progress = CompactionProgress.NONE;
  private long truncationCount;

  Compactor(PartitionLog log, long nowMs, long bufferBytes, BooleanSupplier isCanceled) {
    this.log = log;
    this.nowMs = nowMs;
    this.bufferBytes = bufferBytes;
    this.isCanceled = isCanceled;
    policy = log.getPolicy();
    disk = log.files.disk;
  }

  /** Runs the pass if one is due, and returns whether it completed. */
  boolean compact() throws IOException {
    if (!selectSegments()) {
      return false;
    }
    // This moves the recovery point past the cleanable range, so no replay starts inside it.
    log.flushSegments();
    boolean removesTombstones = haveTombstonesExpired();
    var filter = new RecordFilter(removesTombstones ? progress.tombstoneOffset() : 0, nowMs);
    try {
      long cleanOffset = readKeys(filter);
      cleanable.removeIf(segment -> segment.baseOffset >= cleanOffset);
      for (List<Segment> run : splitIntoRuns()) {
        if (!rewriteRun(run, filter)) {
          return false;
        }
      }
      return saveProgress(cleanOffset, removesTombstones, filter.hasKeptTombstone());
    } catch (MalformedInputException e) {
      LOG.warn("Cannot compact {}: {}", log.directory, e.getMessage());
      return false;
    }
  }

  private boolean selectSegments() {
    synchronized (log) {
      Segment last = log.segments.getLast();
      // A restart reopens the last segment that has a file, even if it was sealed and compacted.
      if (isOverdue(last) || last.baseOffset < log.compaction.cleanOffset()) {
        log.roll();
      }
      progress = log.compaction;
      truncationCount = log.segments.truncationCount;
      long totalBytes = 0;
      long dirtyBytes = 0;
      boolean isOverdue = false;
      for (Segment segment : log.segments.copySegments()) {
        if (segment == log.segments.getLast()
            || segment.endOffset > log.getHighWatermark()
            || (policy.minCompactionLagMs() > 0
                && nowMs - segment.maxTimestamp < policy.minCompactionLagMs())) {
          break;
        }
        cleanable.add(segment);
        totalBytes += segment.sizeBytes;
        if (segment.endOffset > progress.cleanOffset()) {
          dirtyBytes += segment.sizeBytes;
          // A pass that filled its buffer inside this segment is continued regardless of the ratio.
          isOverdue |= isOverdue(segment) || segment.baseOffset < progress.cleanOffset();
        }
      }
      return !cleanable.isEmpty()
          && (isOverdue
              || haveTombstonesExpired()
              || (dirtyBytes > 0 && dirtyBytes >= policy.minDirtyRatio() * totalBytes));
    }
  }

  private boolean isOverdue(Segment segment) {
    return segment.sizeBytes > 0
        && segment.firstTimestamp >= 0
        && nowMs - segment.firstTimestamp > policy.maxCompactionLagMs();
  }

  private boolean haveTombstonesExpired() {
    return progress.tombstoneOffset() > 0
        && nowMs - progress.tombstoneTimeMs() >= policy.deleteRetentionMs();
  }

  /** Reads the dirty range until the buffer is full, and returns the offset that it reached. */
  private long readKeys(RecordFilter filter) throws IOException {
    long endOffset = cleanable.getLast().endOffset;
    var batches = new BatchCursor(log, progress.cleanOffset(), endOffset);
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      filter.addBatch(batch);
      if (filter.getSizeBytes() >= bufferBytes || isCanceled.getAsBoolean()) {
        return batch.endOffset();
      }
    }
    return endOffset;
  }

  /** Groups consecutive segments that fit in one, so that small ones are merged. */
  private List<List<Segment>> splitIntoRuns() {
    var runs = new ArrayList<List<Segment>>();
    long runBytes = 0;
    for (Segment segment : cleanable) {
      runBytes += segment.sizeBytes;
      if (runs.isEmpty() || runBytes > policy.segmentBytes()) {
        runs.add(new ArrayList<>());
        runBytes = segment.sizeBytes;
      }
      runs.getLast().add(segment);
    }
    return runs;
  }

  private boolean rewriteRun(List<Segment> run, RecordFilter filter) throws IOException {
    var output = new Segment(log.directory, run.getFirst().baseOffset);
    Path outputPath = output.getSibling(OUTPUT_SUFFIX);
    long endOffset = run.getLast().endOffset;
    // Holding this lock keeps the directory from being purged or reused.
    log.compactionLock.lock();
    try {
      if (log.isDetached()) {
        return false;
      }
      try {
        try (DiskFile file = disk.openForWrite(outputPath)) {
          copyBatches(
              new BatchCursor(log, output.baseOffset, endOffset), endOffset, filter, output, file);
          file.truncate(output.sizeBytes);
          file.sync();
        }
        return output.endOffset == endOffset && swapSegments(run, output, outputPath);
      } finally {
        disk.delete(outputPath);
      }
    } finally {
      log.compactionLock.unlock();
    }
  }

  private void copyBatches(
      BatchCursor batches, long endOffset, RecordFilter filter, Segment output, DiskFile file)
      throws IOException {
    var buffer = new WireWriter();
    for (ByteBuffer bytes = batches.next();
        bytes != null && !isCanceled.getAsBoolean();
        bytes = batches.next()) {
      // The last header stays, so that the segment still ends where the next one begins.
      ByteBuffer kept =
          filter.filterBatch(RecordBatch.wrap(bytes), Batches.getEndOffset(bytes, 0) == endOffset);
      if (kept != null) {
        output.addBatch(kept, 0);
        buffer.writeRaw(kept);
      }
      if (buffer.sizeBytes() >= Log.SCAN_BYTES) {
        file.write(buffer.toBuffer(), output.sizeBytes - buffer.sizeBytes());
        buffer.reset();
      }
    }
    file.write(buffer.toBuffer(), output.sizeBytes - buffer.sizeBytes());
    output.writtenBytes = output.sizeBytes;
    output.fileBytes = output.sizeBytes;
  }

  private boolean swapSegments(List<Segment> run, Segment output, Path outputPath)
      throws IOException {
    log.writeLock.lock();
    try {
      // The output lacks the records below the start offset, so their deletion must be durable.
      log.beforeWrite(true);
      IndexFile.delete(disk, run.getFirst());
      log.fileLock.writeLock().lock();
      try {
        synchronized (log) {
          if (truncationCount != log.segments.truncationCount
              || !log.segments.containsSealed(run)) {
            return false;
          }
          log.segments.replace(run, output);
        }
        log.files.evict(output.path);
        disk.rename(outputPath, output.path);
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

  private boolean saveProgress(long cleanOffset, boolean removedTombstones, boolean keptTombstone) {
    synchronized (log) {
      if (truncationCount != log.segments.truncationCount) {
        return false;
      }
      boolean isTimerRunning = progress.tombstoneOffset() > 0 && !removedTombstones;
      log.compaction =
          isTimerRunning
              ? new CompactionProgress(
                  cleanOffset, progress.tombstoneOffset(), progress.tombstoneTimeMs())
              : new CompactionProgress(cleanOffset, keptTombstone ? cleanOffset : 0, nowMs);
    }
    LOG.info("Compacted {} up to offset {}", log.directory, cleanOffset);
    return true;
  }
}
