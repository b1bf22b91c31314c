package io.towline.storage.store;

import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.Batches;
import io.towline.storage.disk.DamagedFiles;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.StrayMarker;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the end of a log to a stray directory, before a truncation removes committed records. */
public final class StrayCopy {
  private static final Logger LOG = LoggerFactory.getLogger(StrayCopy.class);

  private final PartitionLog log;
  private final long startOffset;
  private final long endOffset;
  private final long sizeBytes;
  private final long truncationCount;

  /** Why the leader lacks the records, or null for a temporary copy. */
  private final @Nullable String reason;

  private volatile @Nullable Path directory;
  private volatile boolean lacksSpace;
  private volatile boolean isDurable;
  private volatile boolean isCanceled;

  StrayCopy(PartitionLog log, long startOffset, @Nullable String reason) {
    this.log = log;
    this.startOffset = startOffset;
    this.reason = reason;
    synchronized (log) {
      endOffset = log.getEndOffset();
      sizeBytes = log.getSizeBytes();
      truncationCount = log.getSegments().getTruncationCount();
    }
  }

  /** Returns whether this copy includes all that the log now has from {@code offset} on. */
  public boolean includesOffset(long offset) {
    synchronized (log) {
      return !isCanceled
          && startOffset <= offset
          && endOffset == log.getEndOffset()
          && truncationCount == log.getSegments().getTruncationCount();
    }
  }

  public boolean isDurable() {
    return isDurable;
  }

  public boolean isTemporary() {
    return reason == null;
  }

  /** Whether this copy was abandoned, because it would have filled the volume. */
  public boolean lacksSpace() {
    return lacksSpace;
  }

  /** Returns null until the copy has started. */
  public @Nullable Path getDirectory() {
    return directory;
  }

  /** Ends the copy before its log is removed, and returns whether it may be incomplete. */
  public boolean cancel() {
    boolean isIncomplete = !isDurable && includesOffset(startOffset);
    isCanceled = true;
    return isIncomplete;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * A copy that ends early has no {@code partition.metadata}, and the log keeps its records.
   *
   * @param reservedBytes what the logs of the existing temporary strays have yet to fetch, at most
   */
  void writeFiles(Disk disk, FreeSpace space, long reservedBytes, BooleanSupplier isStopping)
      throws IOException {
    if (!includesOffset(startOffset)) {
      return;
    }
    if (!space.hasSpace(SpaceUse.REPLICATION, reservedBytes + countCopiedBytes())) {
      lacksSpace = true;
      return;
    }
    Path stray = DirectoryNames.createStray(disk, log.getDirectory());
    directory = stray;
    long offset = Math.max(startOffset, log.getStartOffset());
    if (isTemporary()) {
      LOG.warn("Keeping {} in {} until it is copied again", log.getDirectory(), stray);
    } else {
      LOG.error(
          "{} loses committed records: {}. Keeping offsets {} to {} in {}",
          log.getDirectory(),
          reason,
          offset,
          endOffset - 1,
          stray);
    }
    while (offset < endOffset) {
      if (isStopping.getAsBoolean() || !includesOffset(startOffset)) {
        return;
      }
      try {
        offset = Math.max(copySegment(disk, space, stray, offset), log.getStartOffset());
        if (lacksSpace) {
          directory = null;
          disk.deleteDirectory(stray);
          return;
        }
      } catch (NoSuchFileException e) {
        // The whole log may have become a stray.
        if (!isCanceled) {
          throw e;
        }
      }
    }
    if (!includesOffset(startOffset)) {
      return;
    }
    new StrayMarker(disk, stray).writeFile(log.getStartOffset());
    PartitionMetadataFile.write(disk, stray, log.getTopicId());
    isDurable = true;
  }

  private long countCopiedBytes() {
    synchronized (log) {
      long offset = Math.max(startOffset, log.getStartOffset());
      return log.getSegments().copySegments().stream()
          .filter(segment -> segment.getEndOffset() > offset)
          .mapToLong(segment ->
              segment.getSizeBytes()
                  - (segment.getBaseOffset() < offset ? segment.findFloor(offset).position() : 0))
          .sum();
    }
  }

  /**
   * Copies from the batch that holds {@code offset} to the end of its segment, and returns that
   * end.
   */
  private long copySegment(Disk disk, FreeSpace space, Path stray, long offset) throws IOException {
    Segment segment;
    long segmentEndOffset;
    int segmentBytes;
    synchronized (log) {
      segment = log.getSegments().find(offset);
      segmentEndOffset = segment.getEndOffset();
      segmentBytes = segment.getSizeBytes();
    }
    try {
      copyBatches(disk, space, stray, offset, segmentEndOffset);
    } catch (UnreadableLogException _) {
      log.flushSegments();
      lacksSpace = !space.tryAllocate(SpaceUse.REPLICATION, segmentBytes);
      if (!lacksSpace) {
        Path path = segment.getPath();
        DamagedFiles.copyReadableBlocks(
            disk, path, stray.resolve(path.getFileName()), segmentBytes);
      }
    }
    return segmentEndOffset;
  }

  private void copyBatches(Disk disk, FreeSpace space, Path stray, long offset, long maxOffset)
      throws IOException {
    var batches = new BatchCursor(log, offset, maxOffset);
    ByteBuffer batch = batches.next();
    if (batch == null) {
      return;
    }
    var target = new Segment(stray, Math.min(offset, Batches.getBaseOffset(batch, 0)));
    try (DiskFile output = disk.openForWrite(target.getPath())) {
      for (long position = 0; batch != null; batch = batches.next()) {
        if (!space.tryAllocate(SpaceUse.REPLICATION, batch.remaining())) {
          lacksSpace = true;
          return;
        }
        output.write(batch, position);
        position += batch.remaining();
      }
      output.sync();
    }
  }
}
