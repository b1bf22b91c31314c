package io.towline.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalPosition;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a store's {@link Checkpoint} is due, and writes it. Its monitor is held during I/O.
 */
final class Checkpointer {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final LogStore store;
  private final LogRegistry registry;
  private final WriteAheadLog wal;
  private final Disk disk;
  private final Volume volume;

  @GuardedBy("this")
  private WalPosition walStart;

  @GuardedBy("this")
  private long brokerEpoch = Checkpoint.NO_BROKER_EPOCH;

  @GuardedBy("this")
  private long previousBrokerEpoch = Checkpoint.NO_BROKER_EPOCH;

  @GuardedBy("this")
  private long checkpointNanos = System.nanoTime();

  @GuardedBy("this")
  private long saveNanos = checkpointNanos;

  private volatile boolean isStale;

  /** Shared by all callers of {@link #requestSave} since the last save began. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> requestedSave =
      new AtomicReference<>();

  Checkpointer(
      LogStore store, LogRegistry registry, Disk disk, Volume volume, WalPosition walStart) {
    this.store = store;
    this.registry = registry;
    this.disk = disk;
    this.volume = volume;
    this.walStart = walStart;
    wal = store.wal;
  }

  /** Records that a value in the checkpoint file has changed. It never blocks. */
  void markStale() {
    // Reading first keeps the cache line shared between the threads that call this per append.
    if (!isStale) {
      isStale = true;
    }
  }

  /** Returns a future that completes with the next save that begins. It never blocks. */
  Future<Void> requestSave() {
    var created = new CompletableFuture<Void>();
    return Objects.requireNonNullElse(requestedSave.compareAndExchange(null, created), created);
  }

  void saveIfRequested() throws IOException {
    if (requestedSave.get() != null) {
      try {
        synchronized (this) {
          saveFile(false);
        }
      } catch (IOException e) {
        // No later save completes the request that this one has taken.
        store.fail(e);
        throw e;
      }
    }
  }

  /** Syncs the segments or only saves the file, if either is due. */
  synchronized void runMaintenance() throws IOException {
    long nowNanos = System.nanoTime();
    // A full directory writes its segments before another program takes the rest of the reserve.
    long intervalNanos =
        store.space.getStatus().level() == SpaceStatus.Level.FULL
            ? SAVE_INTERVAL_NANOS
            : CHECKPOINT_INTERVAL_NANOS;
    if (wal.getSizeBytes() >= store.checkpointBytes
        || (wal.getSizeBytes() > 0 && nowNanos - checkpointNanos >= intervalNanos)) {
      checkpoint();
    } else if (isStale && nowNanos - saveNanos >= SAVE_INTERVAL_NANOS) {
      saveFile(false);
    }
    saveIfRequested();
  }

  synchronized void checkpoint() throws IOException {
    store.ensureHealthy();
    try {
      WalPosition nextStart = wal.rotate();
      BatchedWrites.checkpoint(store.getLogs(), volume);
      walStart = nextStart;
      saveFile(false);
      wal.releasePreviousFile();
      checkpointNanos = saveNanos;
    } catch (IOException e) {
      // Another rotation would overwrite the file that the last checkpoint still needs.
      store.fail(e);
      throw e;
    }
  }

  synchronized void saveBrokerEpoch(long epoch, long previousEpoch) throws IOException {
    previousBrokerEpoch = previousEpoch;
    brokerEpoch = epoch;
    saveFile(false);
  }

  /** Syncs everything, and records a clean shutdown under {@code lastBrokerEpoch}. */
  synchronized void saveShutdown(long lastBrokerEpoch) throws IOException {
    store.commit();
    checkpoint();
    brokerEpoch = lastBrokerEpoch;
    saveFile(true);
  }

  @GuardedBy("this")
  private void saveFile(boolean isClosed) throws IOException {
    isStale = false;
    CompletableFuture<Void> request = requestedSave.getAndSet(null);
    LogRegistry.Snapshot snapshot = registry.createSnapshot();
    List<LogIdentity> deletedLogs =
        snapshot.deletedLogs().stream().map(PartitionLog::getIdentity).toList();
    List<LogCheckpoint> entries =
        snapshot.logs().stream().map(PartitionLog::getCheckpointEntry).toList();
    // A log that the checkpoint omits must not come back through an earlier Create entry.
    wal.commit();
    new Checkpoint(
            brokerEpoch,
            previousBrokerEpoch,
            isClosed,
            walStart,
            entries,
            deletedLogs,
            store.directoryIds)
        .write(disk, store.getDirectory());
    saveNanos = System.nanoTime();
    if (request != null) {
      request.complete(null);
    }
  }
}
