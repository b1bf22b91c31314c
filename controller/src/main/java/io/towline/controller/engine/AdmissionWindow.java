package io.towline.controller.engine;

import java.util.ArrayDeque;
import java.util.function.LongUnaryOperator;

/**
 * Bounds the queueing delay that one class of writes causes at the brokers.
 *
 * <p>The log is one queue, so a change waits for every record ahead of it. Writes are admitted
 * while the bytes of their class that the brokers lack fit a window, which is what the brokers have
 * recently taken in two round trips plus {@code maxDelayMs}. Bytes are counted before compression.
 * See journal/decisions/controller/controller-admission.md.
 */
final class AdmissionWindow {

  /** A write stops counting after this time, so that writes proceed if no broker advances. */
  static final long EXPIRY_MS = 2_000;

  /** Caps the second round trip, which absorbs jitter, for distant voters and slow links. */
  private static final long MAX_JITTER_MS = 30;

  /** Written records, with the value of {@code releasedBytes} at that time. */
  private record Admission(long timeMs, long endOffset, long sizeBytes, long startReleasedBytes) {}

  private final long maxDelayMs;
  private final LongUnaryOperator brokerOffsets;
  private final ArrayDeque<Admission> admissions = new ArrayDeque<>();
  private long minBytes;
  private long outstandingBytes;
  private long releasedBytes;
  private long lastWriteMs;
  private long windowBytes;

  /** The shortest time from a write until its release, which has the least queueing in it. */
  private long minRoundTripMs = EXPIRY_MS;

  private long lastRoundTripMs;

  /**
   * Creates an empty window.
   *
   * @param brokerOffsets returns the end of the records that the brokers have at a given time
   */
  AdmissionWindow(long minBytes, long maxDelayMs, LongUnaryOperator brokerOffsets) {
    this.minBytes = minBytes;
    this.maxDelayMs = maxDelayMs;
    this.brokerOffsets = brokerOffsets;
  }

  /** Releases the writes that the brokers have, and resizes the window. */
  void releaseWrites(long nowMs) {
    if (admissions.isEmpty()) {
      // The next burst may have records that cost the brokers more.
      if (nowMs >= lastWriteMs + EXPIRY_MS) {
        windowBytes = 0;
        lastRoundTripMs = 0;
        minRoundTripMs = EXPIRY_MS;
      }
      return;
    }
    long brokerOffset = brokerOffsets.applyAsLong(nowMs);
    while (!admissions.isEmpty()
        && (admissions.element().endOffset <= brokerOffset
            || nowMs >= admissions.element().timeMs + EXPIRY_MS)) {
      Admission released = admissions.remove();
      outstandingBytes -= released.sizeBytes;
      releasedBytes += released.sizeBytes;
      long roundTripMs = Math.max(1, nowMs - released.timeMs);
      minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
      lastRoundTripMs = roundTripMs;
      long targetMs = minRoundTripMs + Math.min(minRoundTripMs, MAX_JITTER_MS) + maxDelayMs;
      long targetBytes =
          roundTripMs >= EXPIRY_MS
              ? 0
              : (releasedBytes - released.startReleasedBytes) * targetMs / roundTripMs;
      // One short delivery overstates the rate, so the window at most doubles in a round trip.
      windowBytes = Math.min(targetBytes, Math.max(minBytes, windowBytes) + released.sizeBytes);
    }
  }

  boolean hasCapacity() {
    return hasCapacity(0);
  }

  /** Returns whether a write fits if {@code exemptBytes} of the outstanding ones do not count. */
  boolean hasCapacity(long exemptBytes) {
    return outstandingBytes - exemptBytes < Math.max(minBytes, windowBytes);
  }

  void setMinBytes(long minBytes) {
    this.minBytes = minBytes;
  }

  long getOutstandingBytes() {
    return outstandingBytes;
  }

  /** Returns how long the last released write was outstanding, or 0 between bursts. */
  long getLastRoundTripMs() {
    return lastRoundTripMs;
  }

  void addWrite(long nowMs, long endOffset, long sizeBytes) {
    if (sizeBytes > 0) {
      lastWriteMs = nowMs;
      admissions.add(new Admission(nowMs, endOffset, sizeBytes, releasedBytes));
      outstandingBytes += sizeBytes;
    }
  }
}
