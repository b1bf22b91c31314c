package io.towline.storage.log;

import io.towline.storage.segment.SegmentWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A flush of one log that relies on a sync of the whole volume, which many logs share. The log is
 * not locked between {@link #begin} and {@link #complete}.
 */
public final class SharedFlush {
  private final PartitionLog log;
  private final LogFlusher.@Nullable Changes changes;

  private SharedFlush(PartitionLog log, LogFlusher.@Nullable Changes changes) {
    this.log = log;
    this.changes = changes;
  }

  /** Writes the segments of {@code log} without a sync. */
  public static SharedFlush begin(PartitionLog log) throws IOException {
    log.writeLock.lock();
    try {
      log.recoveryFiles.isInSharedFlush = true;
      return new SharedFlush(log, log.isDetached() ? null : log.flusher.write(false));
    } finally {
      log.recoveryFiles.isInSharedFlush = false;
      log.writeLock.unlock();
    }
  }

  /** Records the flush. The volume must have been synced since {@link #begin}. */
  public void complete() throws IOException {
    log.writeLock.lock();
    try {
      if (changes != null && !log.isDetached()) {
        for (SegmentWriter.Write write : log.markFlushed(changes)) {
          log.writer.markSynced(write);
        }
      }
    } finally {
      log.writeLock.unlock();
    }
  }
}
