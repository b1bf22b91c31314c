package io.towline.storage.store;

import io.towline.storage.disk.Volume;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RecoveryFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes to many logs with one sync of the whole volume per group, not one or more per log. The
 * groups are small, so that a commit of the write-ahead log never queues behind a long write-back.
 */
final class BatchedWrites {
  private static final int GROUP_SIZE = 128;

  private final Volume volume;
  private final List<RecoveryFiles.PendingCheckpoint> pending = new ArrayList<>();
  private int writeCount;

  BatchedWrites(Volume volume) {
    this.volume = volume;
  }

  /** Makes the segments of {@code logs} durable, and saves whatever shortens the next recovery. */
  static void checkpoint(List<PartitionLog> logs, Volume volume) throws IOException {
    var writes = new BatchedWrites(volume);
    for (PartitionLog log : logs) {
      RecoveryFiles.PendingCheckpoint checkpoint = log.getRecoveryFiles().beginCheckpoint();
      writes.pending.add(checkpoint);
      if (checkpoint.hasWrites()) {
        writes.countWrite();
      }
    }
    writes.sync();
  }

  /** Counts one log that was written without a sync. */
  void countWrite() throws IOException {
    if (++writeCount == GROUP_SIZE) {
      sync();
    }
  }

  private void sync() throws IOException {
    if (writeCount > 0) {
      volume.sync();
    }
    writeCount = 0;
    for (RecoveryFiles.PendingCheckpoint checkpoint : pending) {
      checkpoint.log().getRecoveryFiles().completeCheckpoint(checkpoint);
    }
    pending.clear();
  }
}
