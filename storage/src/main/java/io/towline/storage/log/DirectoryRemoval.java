package io.towline.storage.log;

import io.towline.storage.disk.Disk;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Takes the directory of a {@link PartitionLog} out of use, so that another log can have its name.
 */
public final class DirectoryRemoval {
  private final PartitionLog log;

  // Guarded by the log's writeLock.
  private boolean isDirectoryReleased;
  private @Nullable Path deletedDirectory;

  /** A deleted log whose directory this one reuses. */
  private @Nullable PartitionLog predecessor;

  DirectoryRemoval(PartitionLog log, @Nullable PartitionLog predecessor) {
    this.log = log;
    this.predecessor = predecessor;
  }

  /**
   * Frees the directory name of a detached log, whose deletion must be durable already.
   *
   * @return the directory's new path, which is not synced yet, or null if the log had no files
   */
  public @Nullable Path releaseDirectory() throws IOException {
    log.getRewrites().getLock().lock();
    log.writeLock.lock();
    try {
      if (!isDirectoryReleased) {
        releasePredecessor();
        var removed = new ArrayList<Segment>();
        synchronized (log) {
          removed.addAll(log.segments.takeExpired());
          removed.addAll(log.segments.takeDeletions());
        }
        for (Segment segment : removed) {
          log.writer.closeFile(segment);
        }
        deletedDirectory = log.writer.renameDirectoryToDeleted();
        isDirectoryReleased = true;
      }
      return deletedDirectory;
    } finally {
      log.writeLock.unlock();
      log.getRewrites().getLock().unlock();
    }
  }

  /** Flushes an idle log and renames its directory to a stray one. Delete the log next. */
  public void renameToStray(String reason) throws IOException {
    log.getRewrites().cancelRewrites();
    log.getRewrites().getLock().lock();
    log.writeLock.lock();
    try {
      log.flushSegments();
      log.writer.renameDirectoryToStray(reason, log.getStartOffset());
    } finally {
      log.writeLock.unlock();
      log.getRewrites().getLock().unlock();
    }
  }

  void releasePredecessor() throws IOException {
    if (predecessor != null) {
      if (predecessor.getRemoval().releaseDirectory() != null) {
        log.files.getDisk().syncDirectory(Disk.getParent(log.directory));
      }
      predecessor = null;
    }
  }
}
