package io.towline.raft.core.log;

import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.ReplicaClock;
import java.util.random.RandomGenerator;

/** Submits the periodic disk tasks: log retention, and the sync of a changed witness. */
public final class DiskMaintenance {
  private static final int RETENTION_INTERVAL_MS = 60_000;
  private static final int WITNESS_SYNC_INTERVAL_MS = 100;

  private final ReplicaLog log;
  private final DiskQueue disk;
  private final ReplicaClock clock;
  private final RandomGenerator random;
  private final boolean hasWitness;
  private long nextRetentionMs = RETENTION_INTERVAL_MS;
  private long nextWitnessSyncMs;
  private long syncedOffset;

  public DiskMaintenance(
      ReplicaLog log,
      DiskQueue disk,
      ReplicaClock clock,
      RandomGenerator random,
      boolean hasWitness) {
    this.log = log;
    this.disk = disk;
    this.clock = clock;
    this.random = random;
    this.hasWitness = hasWitness;
    syncedOffset = log.getDurableOffset();
  }

  public void scheduleRetention() {
    nextRetentionMs = 0;
  }

  public void poll() {
    if (clock.hasExpired(nextRetentionMs)) {
      nextRetentionMs = clock.getNowMs() + RETENTION_INTERVAL_MS;
      disk.submit(new DiskTask.ApplyRetention(clock.getWallClockMs()));
    }
    if (hasWitness
        && syncedOffset != log.getDurableOffset()
        && clock.hasExpired(nextWitnessSyncMs)) {
      // Jitter keeps a majority from delaying the same commit.
      nextWitnessSyncMs =
          clock.getNowMs() + random.nextInt(WITNESS_SYNC_INTERVAL_MS / 2, WITNESS_SYNC_INTERVAL_MS);
      syncedOffset = log.getDurableOffset();
      disk.submit(new DiskTask.SyncWitness());
    }
  }
}
