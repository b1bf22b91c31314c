package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Decides whether retention and compaction may remove records. No method blocks. Thread-safe. */
public interface CleanupGuard {
  /** The guard of a store until its owner sets another. */
  CleanupGuard DENY_ALL = new Constant(false);

  /** For a store whose logs have no other replica, and whose policies cannot be outdated. */
  CleanupGuard ALLOW_ALL = new Constant(true);

  /** Returns whether {@code log} may lose records now, if its policy is current. */
  boolean allowsCleanup(PartitionLog log);

  /** Returns whether a compaction pass over {@code log} may start now, if its policy is current. */
  boolean allowsCompaction(PartitionLog log);

  /**
   * Returns whether every log has each change of its policy that was committed at this call. A
   * check that cannot complete yields false.
   */
  CompletableFuture<Boolean> confirmPolicies();

  /**
   * Returns the time by which records expire that are kept for {@code retentionMs}, as a function
   * of their timestamp, or of {@link Long#MAX_VALUE} if brokers set the times. It is at most {@code
   * wallClockMs}.
   */
  LongUnaryOperator createExpiryClock(long wallClockMs, long retentionMs);

  /**
   * Deletes the records below {@code startOffset}, now or later, unless {@code policy} proves to be
   * outdated. The caller holds no lock.
   */
  void expireRecords(PartitionLog log, LogPolicy policy, long startOffset);

  /** Gives the same answer for every log. */
  record Constant(boolean isAllowed) implements CleanupGuard {
    @Override
    public boolean allowsCleanup(PartitionLog log) {
      return isAllowed;
    }

    @Override
    public boolean allowsCompaction(PartitionLog log) {
      return isAllowed;
    }

    @Override
    public CompletableFuture<Boolean> confirmPolicies() {
      return CompletableFuture.completedFuture(isAllowed);
    }

    @Override
    public LongUnaryOperator createExpiryClock(long wallClockMs, long retentionMs) {
      return _ -> wallClockMs;
    }

    @Override
    public void expireRecords(PartitionLog log, LogPolicy policy, long startOffset) {
      if (isAllowed) {
        log.deletePrefix(startOffset);
      }
    }
  }
}
