package io.towline.storage.store;

import io.towline.storage.space.SpaceStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The threads of a {@link LogStore}, and when each of them runs. */
final class StoreWorkers {
  private static final long MAINTENANCE_INTERVAL_MS = 1000;

  private final LogStore store;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Worker> flushers = new ArrayList<>();
  private final Worker committer;
  private final Worker cacheWriter;
  private final Worker checkpointer;
  private final Worker repairer;
  private final Worker remover;
  private final Worker compactor;
  private final Worker retention;
  private final Worker spaceCheck;
  private final Worker strayWriter;
  private final Worker truncationReader;
  private final RemovalDelay removalDelay = new RemovalDelay(System.nanoTime());
  private volatile boolean isStopping;

  /** When the committer began its last commit. */
  private long commitNanos = System.nanoTime();

  /** Creates the threads, which use {@code store} only after {@link #start}. */
  StoreWorkers(LogStore store, StoreConfig config) {
    this.store = store;
    committer = addWorker("commit", Worker.NO_INTERVAL, this::commitWriteAheadLog);
    cacheWriter = addWorker("write", Worker.NO_INTERVAL, this::writeBehindIfDue);
    checkpointer =
        addWorker("checkpoint", MAINTENANCE_INTERVAL_MS, () -> store.checkpointer.runMaintenance());
    remover = addWorker("remove", MAINTENANCE_INTERVAL_MS, this::removeDeletedFiles);
    truncationReader = addWorker("truncate", Worker.NO_INTERVAL, store.writes::prepareTruncations);
    strayWriter = addWorker("stray", Worker.NO_INTERVAL, store::writeStrayCopies);
    repairer = addWorker("repair", MAINTENANCE_INTERVAL_MS, store::repairSegments);
    for (int index = 0; index < config.threadCount(); index++) {
      flushers.add(addWorker("flush-" + index, Worker.NO_INTERVAL, this::flushAndCommit));
    }

    spaceCheck = addWorker("space", MAINTENANCE_INTERVAL_MS, store::checkSpace);
    retention =
        addWorker(
            "retention",
            config.retentionIntervalMs(),
            () -> store.applyRetention(System.currentTimeMillis()));
    compactor = addWorker("compaction", config.compactionIntervalMs(), store::compactWithPermit);
  }

  void start() {
    workers.forEach(Worker::start);
  }

  /** Waits for the running tasks, which end early if they poll {@link #isStopping}. */
  void stop() {
    isStopping = true;
    workers.forEach(Worker::stop);
  }

  boolean isStopping() {
    return isStopping;
  }

  void signalCommitter() {
    committer.signal();
  }

  void signalCacheWriter() {
    cacheWriter.signal();
  }

  void signalCheckpointer() {
    checkpointer.signal();
  }

  void signalCompactor() {
    compactor.signal();
  }

  void signalRetention() {
    retention.signal();
  }

  void signalSpaceCheck() {
    spaceCheck.signal();
  }

  void signalRemover() {
    removalDelay.recordDeletion(System.nanoTime());
    remover.signal();
  }

  void signalTruncationReader() {
    truncationReader.signal();
  }

  void signalStrayWriter() {
    strayWriter.signal();
  }

  void signalRepairer() {
    repairer.signal();
  }

  void signalFlusher() {
    // A busy flusher also takes the log from the queue, but only after its own sync.
    for (Worker flusher : flushers) {
      if (flusher.isIdle()) {
        flusher.signal();
        return;
      }
    }
    flushers.getFirst().signal();
  }

  private void removeDeletedFiles() throws IOException {
    if (removalDelay.isActive(System.nanoTime())
        && store.space.getStatus().level() == SpaceStatus.Level.NORMAL) {
      store.registry.releaseDeletedLogs(store.remover);
    } else {
      store.removeDeletedFiles();
    }
  }

  private void writeBehindIfDue() throws IOException {
    // Appends keep signaling during a pass, until it has freed enough.
    while (store.writes.isWriteBehindDue() && !isStopping) {
      store.writeBehind();
    }
  }

  /**
   * Skips the commit interval: a follower fetches nothing more from a leader, for any partition,
   * until a large batch from it is durable.
   */
  private void flushAndCommit() throws IOException {
    store.writes.flushBypassingLogs();
    store.ensureHealthy();
    store.commitWriteAheadLog();
  }

  private void commitWriteAheadLog() throws IOException {
    long startNanos = commitNanos + store.config.commitIntervalNanos();
    for (commitNanos = System.nanoTime();
        commitNanos - startNanos < 0 && !store.wal.isCommitUrgent();
        commitNanos = System.nanoTime()) {
      LockSupport.parkNanos(startNanos - commitNanos);
    }
    store.ensureHealthy();
    store.commitWriteAheadLog();
    if (store.wal.getSizeBytes() >= store.checkpointBytes) {
      checkpointer.signal();
    }
  }

  private Worker addWorker(String name, long intervalMs, Worker.Task task) {
    var worker = new Worker("store-" + name, intervalMs, task, store::fail);
    workers.add(worker);
    return worker;
  }
}
