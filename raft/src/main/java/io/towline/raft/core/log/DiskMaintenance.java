package io.towline.raft.core.log;

import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.ReplicaClock;

/** Submits the periodic disk task of log retention. */
public final class DiskMaintenance {
  private static final int RETENTION_INTERVAL_MS = 60_000;

  private final DiskQueue disk;
  private final ReplicaClock clock;
  private long nextRetentionMs = RETENTION_INTERVAL_MS;

  public DiskMaintenance(DiskQueue disk, ReplicaClock clock) {
    this.disk = disk;
    this.clock = clock;
  }

  public void scheduleRetention() {
    nextRetentionMs = 0;
  }

  /** Returns whether the task was due. */
  public boolean poll() {
    boolean isDue = clock.hasExpired(nextRetentionMs);
    if (isDue) {
      nextRetentionMs = clock.getNowMs() + RETENTION_INTERVAL_MS;
      disk.submit(new DiskTask.ApplyRetention(clock.getWallClockMs()));
    }
    return isDue;
  }
}
