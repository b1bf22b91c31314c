package io.towline.storage.store;

import io.towline.storage.UnreadableLogException;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.compaction.CompactionPermits;
import io.towline.storage.compaction.CompactionRound;
import io.towline.storage.compaction.Compactor;
import io.towline.storage.compaction.PolicyConfirmation;
import io.towline.storage.compaction.Retention;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the retention and the compaction of one store's logs. */
final class LogCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(LogCleaner.class);

  private final Disk disk;
  private final StoreConfig config;
  private final LogRegistry registry;
  private final Checkpointer checkpointer;
  private final StoreWorkers workers;
  private final CompactionPermits.Permit permit;
  private final AtomicLong compactionCount = new AtomicLong();
  private volatile CleanupGuard cleanupGuard = CleanupGuard.DENY_ALL;

  /**
   * The confirmation for which the last round deferred a pass. It belongs to the caller of {@link
   * #compact}.
   */
  private @Nullable PolicyConfirmation pendingConfirmation;

  private volatile CompactionRound lastCompaction =
      new CompactionRound(System.currentTimeMillis(), 0, 0);

  LogCleaner(
      Disk disk,
      StoreConfig config,
      LogRegistry registry,
      Checkpointer checkpointer,
      StoreWorkers workers) {
    this.disk = disk;
    this.config = config;
    this.registry = registry;
    this.checkpointer = checkpointer;
    this.workers = workers;
    permit = config.compactionPermits().createPermit();
  }

  void setGuard(CleanupGuard guard) {
    cleanupGuard = guard;
  }

  CompactionRound getLastCompaction() {
    return lastCompaction;
  }

  long getCompactionCount() {
    return compactionCount.get();
  }

  /** Deletes the segments that each log's time and size limits no longer cover. */
  void applyRetention(long nowMs) throws IOException {
    for (PartitionLog log : registry.getLogs()) {
      if (Retention.apply(log, nowMs, cleanupGuard)) {
        log.flushSegments();
      }
    }
  }

  /** Waits for a permit, unless the store stops, and runs {@link #compact} at the current time. */
  void compactWithPermit() throws IOException {
    try {
      if (permit.acquire(workers::isStopping)) {
        compact(System.currentTimeMillis());
      }
    } finally {
      permit.release();
    }
  }

  /**
   * Runs one compaction pass on each log that is due for one. A pass that has to wait for {@link
   * CleanupGuard#confirmPolicies} is left to the next call.
   */
  void compact(long nowMs) throws IOException {
    if (!config.isCompactionEnabled()) {
      return;
    }
    double maxDirtyRatio = 0;
    int uncleanableCount = 0;
    List<PartitionLog> logs =
        registry.getLogs().stream().filter(log -> log.getPolicy().compacts()).toList();
    PolicyConfirmation confirmation =
        pendingConfirmation != null
            ? pendingConfirmation
            : new PolicyConfirmation(logs, cleanupGuard, workers::signalCompactor);
    for (PartitionLog log : logs) {
      if (!log.getPolicy().compacts()
          || log.getRewrites().isCompactionPaused()
          || !cleanupGuard.allowsCleanup(log)
          || !log.getRewrites().getLock().tryLock()) {
        continue;
      }
      try {
        var compactor =
            new Compactor(
                log,
                disk,
                nowMs,
                cleanupGuard.createExpiryClock(
                    nowMs,
                    Math.max(
                        log.getPolicy().deleteRetentionMs(), log.getPolicy().minCompactionLagMs())),
                config.compactionBufferBytes(),
                () -> {
                  // A pass polls this after each batch.
                  permit.recordProgress();
                  return workers.isStopping()
                      || log.getRewrites().isCompactionPaused()
                      || log.getRewrites().isCanceled();
                });
        if (compactor.compact(confirmation)) {
          checkpointer.markStale();
          compactionCount.incrementAndGet();
        }
        maxDirtyRatio = Math.max(maxDirtyRatio, compactor.getDirtyRatio());
        uncleanableCount += compactor.hasMalformedBatch() ? 1 : 0;
      } catch (UnreadableLogException e) {
        // The failed read has queued a repair, after which a later pass continues.
        LOG.error("Cannot compact {}: {}", log.getDirectory(), e.getMessage());
        uncleanableCount++;
      } finally {
        log.getRewrites().getLock().unlock();
      }
    }
    pendingConfirmation = confirmation.endRound() ? confirmation : null;
    lastCompaction = new CompactionRound(nowMs, maxDirtyRatio, uncleanableCount);
  }
}
