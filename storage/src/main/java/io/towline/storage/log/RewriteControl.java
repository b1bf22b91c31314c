package io.towline.storage.log;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Coordinates the compaction and the repairs that rewrite one log's segments with each other, and
 * with its move and removal. Thread-safe.
 */
public final class RewriteControl {
  private final PartitionLog log;
  private final Lock lock = new ReentrantLock();
  private volatile boolean isCompactionPaused;
  private volatile boolean isCanceled;
  private volatile boolean isImportingCompaction;

  RewriteControl(PartitionLog log) {
    this.log = log;
  }

  /**
   * Held during a compaction pass or a repair, and while a {@link SegmentRewrite} has a file in the
   * directory. Taken before the log's write lock.
   */
  public Lock getLock() {
    return lock;
  }

  public boolean isCompactionPaused() {
    return isCompactionPaused;
  }

  /** A pass that is running may still replace one run of segments. */
  public void setCompactionPaused(boolean isPaused) {
    synchronized (log) {
      isCompactionPaused = isPaused;
    }
  }

  /** Whether the holder of the lock must give up, because the directory is being removed. */
  public boolean isCanceled() {
    return isCanceled || log.isDetached();
  }

  void cancelRewrites() {
    isCanceled = true;
  }

  /** Whether a repair has begun to import another replica's compaction, and is not complete. */
  public boolean isImportingCompaction() {
    return isImportingCompaction;
  }

  public void setImportingCompaction(boolean isImporting) {
    isImportingCompaction = isImporting;
  }
}
