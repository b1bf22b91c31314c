package io.towline.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the removal of deleted logs' files out of the rebalance that deletes them, whose processor
 * time and file system journal it would share. Thread-safe.
 */
final class RemovalDelay {
  static final long QUIET_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A longer series of deletions must free its space as it goes. */
  static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  @GuardedBy("this")
  private long firstDeletionNanos;

  @GuardedBy("this")
  private long lastDeletionNanos;

  RemovalDelay(long nowNanos) {
    lastDeletionNanos = nowNanos - QUIET_PERIOD_NANOS;
  }

  synchronized void recordDeletion(long nowNanos) {
    if (nowNanos - lastDeletionNanos >= QUIET_PERIOD_NANOS) {
      firstDeletionNanos = nowNanos;
    }
    lastDeletionNanos = nowNanos;
  }

  synchronized boolean isActive(long nowNanos) {
    return nowNanos - lastDeletionNanos < QUIET_PERIOD_NANOS
        && nowNanos - firstDeletionNanos < MAX_DELAY_NANOS;
  }
}
