package io.towline.controller.engine;

import java.util.ArrayDeque;

/**
 * Decides when the next bulk operation may be appended.
 *
 * <p>The log is one queue, so a small change waits for every byte ahead of it. The pacer admits
 * bulk work while the backlog is within a window, and sizes the window so that the backlog drains
 * within a target delay. It measures the drain rate, because that differs a hundredfold between a
 * loopback and a saturated 1 Gbit/s link. See journal/controller-bulk-pacing.md.
 */
final class BulkPacer {
  /** Small changes alone keep about this much in flight, which must not block bulk work. */
  static final long MIN_WINDOW_BYTES = 16 << 10;

  /** Bulk work proceeds at least this often, even if the brokers never catch up. */
  static final long MAX_PAUSE_MS = 2_000;

  /** Above this the target grows in proportion, as the time for one reply to each broker does. */
  private static final int REFERENCE_BROKER_COUNT = 300;

  /** An admitted operation, which had {@code backlogBytes} ahead of its last byte. */
  private static final class Admission {
    final long timeMs;
    final long endBytes;
    final long backlogBytes;
    final boolean isBehindUncommitted;

    /** The part of its time until the commit that was not queueing. */
    long transitMs;

    Admission(long timeMs, long endBytes, long backlogBytes, boolean isBehindUncommitted) {
      this.timeMs = timeMs;
      this.endBytes = endBytes;
      this.backlogBytes = backlogBytes;
      this.isBehindUncommitted = isBehindUncommitted;
    }
  }

  private final long targetDelayMs;
  private final ArrayDeque<Admission> uncommittedAdmissions = new ArrayDeque<>();
  private final ArrayDeque<Admission> undeliveredAdmissions = new ArrayDeque<>();
  private long windowBytes = MIN_WINDOW_BYTES;
  private long scaledDelayMs;
  private long minCommitMs = Long.MAX_VALUE;

  /** The latest time to execute and commit an operation that had no other one ahead of it. */
  private long unqueuedCommitMs;

  private long lastAdmissionMs = Long.MIN_VALUE;

  BulkPacer(long targetDelayMs) {
    this.targetDelayMs = targetDelayMs;
  }

  /** Notes the commit of a batch that took {@code latencyMs} and ends at {@code committedBytes}. */
  void recordCommit(long nowMs, long latencyMs, long committedBytes) {
    minCommitMs = Math.min(minCommitMs, latencyMs);
    while (!uncommittedAdmissions.isEmpty()
        && uncommittedAdmissions.element().endBytes <= committedBytes) {
      Admission committed = uncommittedAdmissions.remove();
      long durationMs = nowMs - committed.timeMs;
      if (!committed.isBehindUncommitted) {
        unqueuedCommitMs = durationMs;
      }
      // Behind another batch, one waits up to a round trip for the voters' next Fetch.
      committed.transitMs = Math.min(durationMs, unqueuedCommitMs + minCommitMs);
      undeliveredAdmissions.add(committed);
    }
  }

  /**
   * Returns whether an operation that has waited since {@code arrivalMs} may execute.
   *
   * @param appendedBytes the size of all batches so far
   * @param backlogBytes the part of them that the typical broker lacks, committed or not
   */
  boolean canAdmit(long nowMs, long arrivalMs, long appendedBytes, long backlogBytes) {
    while (!undeliveredAdmissions.isEmpty()
        && undeliveredAdmissions.element().endBytes <= appendedBytes - backlogBytes) {
      Admission delivered = undeliveredAdmissions.remove();
      // Nothing looks at the backlog while no bulk work waits, so the delay would be overstated.
      if (arrivalMs < nowMs) {
        adjustWindow(delivered, Math.max(1, nowMs - delivered.timeMs));
      }
    }
    return backlogBytes <= windowBytes
        || nowMs - Math.max(lastAdmissionMs, arrivalMs) >= MAX_PAUSE_MS;
  }

  /** Notes an admitted operation; the arguments include its records. */
  void recordAdmission(long nowMs, long appendedBytes, long backlogBytes, int brokerCount) {
    lastAdmissionMs = nowMs;
    scaledDelayMs = Math.max(targetDelayMs, targetDelayMs * brokerCount / REFERENCE_BROKER_COUNT);
    // A backlog this small says nothing about the rate: its delay is all latency.
    if (backlogBytes > MIN_WINDOW_BYTES / 2) {
      uncommittedAdmissions.add(
          new Admission(nowMs, appendedBytes, backlogBytes, !uncommittedAdmissions.isEmpty()));
    }
  }

  private void adjustWindow(Admission delivered, long durationMs) {
    long budgetMs = scaledDelayMs + delivered.transitMs;
    windowBytes =
        Math.max(
            MIN_WINDOW_BYTES, (windowBytes + delivered.backlogBytes * budgetMs / durationMs) / 2);
  }
}
