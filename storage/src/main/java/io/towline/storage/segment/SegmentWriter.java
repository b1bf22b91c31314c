package io.towline.storage.segment;

import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Applies a log's changes to its files, in an order that leaves a valid log after a crash at any
 * point. One thread uses it at a time.
 */
public final class SegmentWriter {
  /**
   * Preallocated bytes. As a batch length they exceed the file, which stock's reader and dump tool
   * take for an incomplete last batch; on zeros they would fail.
   */
  static final byte FILL = 0x7f;

  private static final String DELETED_SUFFIX = ".log.deleted";
  private static final int COPY_BYTES = 1 << 20;

  /** A write of this share of the preallocation step or more gains less than the fill costs. */
  private static final int LARGE_WRITE_DIVISOR = 16;

  /**
   * The changes to one segment.
   *
   * @param truncation the size to cut the file to first, or {@link Segment#NO_TRUNCATION}
   * @param indexContent a new index file for the segment as of {@code endPosition}
   */
  public record Write(
      Segment segment,
      int truncation,
      int position,
      List<ByteBuffer> buffers,
      int endPosition,
      boolean isLast,
      byte @Nullable [] indexContent) {}

  private final FileCache files;
  private final Disk disk;
  private final Path directory;
  private final Uuid topicId;
  private final int preallocateBytes;
  private final Lock readerExclusion;
  private final List<Path> obsoleteFiles;
  private boolean ownsDirectory;
  private boolean isDirectoryPrepared;
  private boolean hasWritten;
  private boolean hasUnsyncedRenames;
  private boolean needsDirectorySync;

  /** Whether the directory's entry and its {@code partition.metadata} may not be durable yet. */
  private boolean needsIdentitySync;

  private boolean isRewriting;

  /**
   * Creates a writer that has not touched the directory yet.
   *
   * @param readerExclusion held while bytes that a reader may have located are removed
   * @param loaded names the obsolete files, which are deleted in order before the first change
   */
  public SegmentWriter(
      FileCache files,
      Path directory,
      Uuid topicId,
      int preallocateBytes,
      Lock readerExclusion,
      LogLoader loaded) {
    this.files = files;
    this.disk = files.getDisk();
    this.directory = directory;
    this.topicId = topicId;
    this.preallocateBytes = preallocateBytes;
    this.readerExclusion = readerExclusion;
    obsoleteFiles = new ArrayList<>(loaded.obsoleteFiles);
    ownsDirectory = loaded.ownsDirectory();
  }

  /**
   * Set during recovery, if whatever is written after a truncation equals the bytes that it
   * removed.
   */
  public void setRewriting(boolean isRewriting) {
    this.isRewriting = isRewriting;
  }

  /** Durably deletes the files that the loader rejected. */
  public void deleteObsoleteFiles() throws IOException {
    for (Path path : obsoleteFiles) {
      prepareDirectory(true);
      disk.delete(path);
      disk.syncDirectory(directory);
    }
    obsoleteFiles.clear();
  }

  /** Durably deletes a segment, so that deletions in order never leave a gap in the log. */
  public void delete(Segment segment) throws IOException {
    if (segment.fileBytes >= 0) {
      prepareDirectory(true);
      IndexFile.delete(disk, segment);
      closeFile(segment);
      disk.delete(segment.path);
      disk.syncDirectory(directory);
    }
  }

  /**
   * Renames the file of a segment below the durable start offset, and returns its new path if it
   * has one. This takes no sync, because recovery ignores such a file.
   */
  public @Nullable Path renameToDeleted(Segment segment) throws IOException {
    closeFile(segment);
    if (segment.fileBytes < 0 || !disk.exists(segment.path)) {
      return null;
    }
    disk.delete(segment.getSibling(IndexFile.SUFFIX));
    Path deleted = segment.getSibling(DELETED_SUFFIX);
    disk.rename(segment.path, deleted);
    hasUnsyncedRenames = true;
    return deleted;
  }

  /**
   * Makes {@link #renameToDeleted} durable, as must happen before the start offset can decrease.
   */
  public void syncRenames() throws IOException {
    if (hasUnsyncedRenames) {
      disk.syncDirectory(directory);
      hasUnsyncedRenames = false;
    }
  }

  /** Renames the log's directory for removal, without a sync. Returns null if the log has none. */
  public @Nullable Path renameDirectoryToDeleted() throws IOException {
    return ownsDirectory && disk.exists(directory)
        ? DirectoryNames.renameToDeleted(disk, directory)
        : null;
  }

  public void renameDirectoryToStray(String reason, long startOffset) throws IOException {
    if (ownsDirectory) {
      Path stray = DirectoryNames.renameToStray(disk, directory, reason);
      ownsDirectory = false;
      new StrayMarker(disk, stray).writeFile(startOffset);
    }
  }

  public void closeFile(Segment segment) throws IOException {
    readerExclusion.lock();
    try {
      files.evict(segment.path);
    } finally {
      readerExclusion.unlock();
    }
  }

  public void write(Write write, boolean syncs, boolean usesPageCache) throws IOException {
    Segment segment = write.segment;
    prepareDirectory(syncs);
    try (FileCache.Lease lease = files.openForWrite(segment.path)) {
      DiskFile file = lease.getFile();
      if (segment.fileBytes < 0) {
        segment.fileBytes = 0;
        needsDirectorySync = true;
      } else if (syncs && !hasWritten) {
        // A killed process may have truncated the file without a sync. A power loss would then
        // bring the removed bytes back, behind or in place of parts of this write.
        file.sync();
      }
      hasWritten = true;
      if (write.truncation < segment.fileBytes) {
        truncate(segment, file, write.truncation);
      }
      rewriteUnverified(segment, file, write.position);
      if (usesPageCache || !syncs) {
        file.write(write.buffers, write.position);
      } else {
        file.appendUncached(write.buffers, write.position);
      }
      adjustFileSize(segment, file, write);
      if (syncs) {
        file.sync();
      }
    }
    if (syncs && needsDirectorySync) {
      disk.syncDirectory(directory);
      needsDirectorySync = false;
    }
    if (syncs) {
      markSynced(write);
    }
  }

  /** Saves the index of a write that has become durable, by its own sync or by the volume's. */
  public void markSynced(Write write) throws IOException {
    needsIdentitySync = false;
    if (write.indexContent != null && write.endPosition > write.segment.indexedBytes) {
      write.segment.indexedBytes = write.endPosition;
      IndexFile.write(disk, write.segment, write.indexContent);
    }
  }

  /** Cuts preallocated space off a segment that this writer has flushed. */
  public void trim(Segment segment, int sizeBytes) throws IOException {
    if (isDirectoryPrepared && segment.fileBytes > sizeBytes) {
      try (FileCache.Lease lease = files.openForWrite(segment.path)) {
        truncate(segment, lease.getFile(), sizeBytes);
      }
    }
  }

  /** Creates the directory and its identity, unless they exist. */
  public void prepareDirectory(boolean syncs) throws IOException {
    if (!ownsDirectory && disk.exists(directory)) {
      DirectoryNames.renameToStray(disk, directory, "a new log needs its name");
    }
    ownsDirectory = true;
    if (!isDirectoryPrepared
        && !PartitionMetadataFile.read(disk, directory).equals(Optional.of(topicId))) {
      needsIdentitySync = true;
      if (!syncs) {
        disk.createDirectory(directory);
        PartitionMetadataFile.writeUnsynced(disk, directory, topicId);
      }
    } else if (!isDirectoryPrepared && syncs) {
      // A killed process may have deleted a segment that a power loss would bring back. Only a
      // store writes without a sync, and its recovery has synced the whole volume.
      disk.syncDirectory(directory);
    }
    if (syncs && needsIdentitySync) {
      disk.createDirectories(directory);
      // The directory may come from an unsynced write, or from a process that was killed.
      disk.syncDirectory(Disk.getParent(directory));
      PartitionMetadataFile.write(disk, directory, topicId);
      needsIdentitySync = false;
    }
    isDirectoryPrepared = true;
  }

  private void truncate(Segment segment, DiskFile file, int sizeBytes) throws IOException {
    if (sizeBytes < segment.indexedBytes) {
      IndexFile.delete(disk, segment);
    }
    readerExclusion.lock();
    try {
      file.truncate(sizeBytes);
    } finally {
      readerExclusion.unlock();
    }
    // Without this sync a crash could leave new batches followed by the removed ones.
    if (!isRewriting) {
      file.sync();
    }
    segment.fileBytes = sizeBytes;
  }

  /**
   * Writes recovered bytes again. If their sync failed before the restart, the page cache holds
   * them as clean pages, and a sync alone would succeed without storing them.
   */
  private static void rewriteUnverified(Segment segment, DiskFile file, int endPosition)
      throws IOException {
    for (long position = segment.unverifiedPosition;
        position < endPosition;
        position += COPY_BYTES) {
      file.write(file.read(position, (int) Math.min(COPY_BYTES, endPosition - position)), position);
    }
    segment.unverifiedPosition = Segment.NO_TRUNCATION;
  }

  private void adjustFileSize(Segment segment, DiskFile file, Write write) throws IOException {
    int writtenBytes = write.endPosition - write.position;
    if (!write.isLast) {
      // Stock drops every segment after one that ends in anything but a batch.
      if (segment.fileBytes > write.endPosition) {
        file.truncate(write.endPosition);
      }
      segment.fileBytes = write.endPosition;
    } else if (write.endPosition > segment.fileBytes) {
      segment.fileBytes = write.endPosition;
      if (writtenBytes < preallocateBytes / LARGE_WRITE_DIVISOR) {
        var fill = new byte[preallocateBytes];
        Arrays.fill(fill, FILL);
        file.write(ByteBuffer.wrap(fill), write.endPosition);
        segment.fileBytes += preallocateBytes;
      }
    }
  }
}
