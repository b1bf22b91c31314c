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

  private static final int COMMIT_SAMPLE_COUNT = 8;

  /** An admitted operation, which had {@code backlogBytes} ahead of its last byte. */
  private record Admission(long timeMs, long endBytes, long backlogBytes) {}

  private final long targetDelayMs;
  private final ArrayDeque<Admission> undeliveredAdmissions = new ArrayDeque<>();
  private long windowBytes = MIN_WINDOW_BYTES;
  private long minCommitMs = Integer.MAX_VALUE;
  private double meanCommitMs;
  private long lastAdmissionMs = Long.MIN_VALUE;

  BulkPacer(long targetDelayMs) {
    this.targetDelayMs = targetDelayMs;
  }

  /** Notes a batch's commit latency. */
  void recordCommit(long latencyMs) {
    minCommitMs = Math.min(minCommitMs, latencyMs);
    meanCommitMs += ((double) latencyMs - meanCommitMs) / COMMIT_SAMPLE_COUNT;
  }

  /**
   * Returns whether an operation that has waited since {@code arrivalMs} may execute.
   *
   * @param appendedBytes the size of all batches so far
   * @param backlogBytes the part of them that the typical broker lacks, committed or not
   */
  boolean canAdmit(long nowMs, long arrivalMs, long appendedBytes, long backlogBytes) {
    while (!undeliveredAdmissions.isEmpty()
        && undeliveredAdmissions.element().endBytes() <= appendedBytes - backlogBytes) {
      Admission delivered = undeliveredAdmissions.remove();
      // Nothing looks at the backlog while no bulk work waits, so the delay would be overstated.
      if (arrivalMs < nowMs) {
        adjustWindow(delivered.backlogBytes(), Math.max(1, nowMs - delivered.timeMs()));
      }
    }
    return backlogBytes <= windowBytes
        || nowMs - Math.max(lastAdmissionMs, arrivalMs) >= MAX_PAUSE_MS;
  }

  /** Notes an admitted operation; the arguments include its records. */
  void recordAdmission(long nowMs, long appendedBytes, long backlogBytes) {
    lastAdmissionMs = nowMs;
    // A backlog this small says nothing about the rate: its delay is all latency.
    if (backlogBytes > MIN_WINDOW_BYTES / 2) {
      undeliveredAdmissions.add(new Admission(nowMs, appendedBytes, backlogBytes));
    }
  }

  private void adjustWindow(long drainedBytes, long durationMs) {
    // A batch waits for the voters' next Fetch, so up to two round trips are not queueing.
    long transitMs = Math.max(minCommitMs, Math.min((long) meanCommitMs, 2 * minCommitMs));
    long budgetMs = targetDelayMs + Math.min(transitMs, durationMs);
    windowBytes =
        Math.max(MIN_WINDOW_BYTES, (windowBytes + drainedBytes * budgetMs / durationMs) / 2);
  }
}
