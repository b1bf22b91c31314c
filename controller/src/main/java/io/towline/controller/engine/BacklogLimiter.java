package io.towline.controller.engine;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Keeps small changes from being appended faster than the brokers receive them.
 *
 * <p>The small changes that the typical broker lacks must fit a window, which is the size of the
 * log that it has recently received in {@code maxBacklogMs}. On a fast link the window is never
 * reached. Other records do not count against it, so an ISR change commits at once behind a zone
 * failure. See journal/controller-backlog-limit.md.
 */
final class BacklogLimiter {
  /** Admits the completions of 1,000 reassignments without a measured rate. */
  static final long MIN_WINDOW_BYTES = 128 << 10;

  /** About 500 changes a second, which proceed even if the brokers receive nothing. */
  static final long MIN_BYTES_PER_MS = 32;

  /** The value of {@code admittedBytes} at the end of the batch that starts at a log position. */
  private static final class BatchMark {
    final long startBytes;
    long admittedBytes;

    BatchMark(long startBytes) {
      this.startBytes = startBytes;
    }
  }

  private final long maxBacklogMs;
  private final ArrayDeque<BatchMark> marks = new ArrayDeque<>();
  private long admittedBytes;

  /** The part of {@code admittedBytes} that no longer counts against the window. */
  private long releasedBytes;

  private long releaseMs;
  private long sampledBytes;
  private long sampleMs;
  private long windowBytes = MIN_WINDOW_BYTES;

  /** The start of the interval over which the delivery rate is being measured. */
  private long intervalStartMs;

  private long intervalStartBytes;

  BacklogLimiter(long maxBacklogMs, long nowMs) {
    this.maxBacklogMs = maxBacklogMs;
    releaseMs = nowMs;
    sampleMs = nowMs;
    intervalStartMs = nowMs;
  }

  /**
   * Returns whether another small change may execute.
   *
   * @param deliveredBytes returns the log position of the typical broker. It inspects every broker,
   *     so it is called only if the window is full, and at most once a millisecond
   */
  boolean canAdmit(long nowMs, LongSupplier deliveredBytes) {
    releasedBytes = Math.min(admittedBytes, releasedBytes + (nowMs - releaseMs) * MIN_BYTES_PER_MS);
    releaseMs = nowMs;
    if (isWindowFull() && nowMs > sampleMs) {
      recordDelivery(nowMs, deliveredBytes.getAsLong());
    }
    while (!marks.isEmpty()
        && (marks.getFirst().startBytes < sampledBytes
            || marks.getFirst().admittedBytes <= releasedBytes)) {
      releasedBytes = Math.max(releasedBytes, marks.removeFirst().admittedBytes);
    }
    return !isWindowFull();
  }

  /** Counts a change in the batch that starts at the log position {@code batchStartBytes}. */
  void recordAdmission(long batchStartBytes, long sizeBytes) {
    if (marks.isEmpty() || marks.getLast().startBytes != batchStartBytes) {
      marks.addLast(new BatchMark(batchStartBytes));
    }
    admittedBytes += sizeBytes;
    marks.getLast().admittedBytes = admittedBytes;
  }

  private boolean isWindowFull() {
    return admittedBytes - releasedBytes > windowBytes;
  }

  /**
   * Brokers advance in steps, one for each round of replies. An interval therefore ends only at a
   * step, and a step never counts as faster than its size in {@code maxBacklogMs}.
   */
  private void recordDelivery(long nowMs, long positionBytes) {
    sampleMs = nowMs;
    // The position falls when brokers that are behind connect.
    if (positionBytes <= sampledBytes) {
      return;
    }
    sampledBytes = positionBytes;
    long progressBytes = positionBytes - intervalStartBytes;
    long elapsedMs = nowMs - intervalStartMs;
    if (elapsedMs < maxBacklogMs) {
      windowBytes = Math.max(windowBytes, progressBytes);
      return;
    }
    double share = (double) maxBacklogMs / (double) elapsedMs;
    windowBytes = Math.max(MIN_WINDOW_BYTES, (long) ((double) progressBytes * share));
    intervalStartMs = nowMs;
    intervalStartBytes = positionBytes;
  }
}
