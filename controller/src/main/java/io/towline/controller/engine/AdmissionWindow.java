package io.towline.controller.engine;

import java.util.ArrayDeque;
import java.util.function.LongFunction;

/**
 * Bounds the queueing delay that one class of writes causes at the brokers.
 *
 * <p>The log is one queue, so a change waits for every record ahead of it. Writes are admitted
 * while the bytes of their class that the average broker lacks fit a window, which is what the
 * brokers have recently taken in two round trips plus {@code maxDelayMs}. A write that most brokers
 * have counts only in part, so the next one commits just before the leader's link would become
 * idle. Bytes are counted before compression. See
 * journal/decisions/controller/admission-rounds.md.
 */
final class AdmissionWindow {

  /** A write stops counting after this time, so that writes proceed if no broker advances. */
  static final long EXPIRY_MS = 2_000;

  /** Caps the second round trip, which absorbs jitter, for distant voters and slow links. */
  private static final long MAX_JITTER_MS = Integer.getInteger("x.jitter", 30);

  /** Written records, with the value of {@link #getDeliveredBytes} at that time. */
  private record Admission(long timeMs, long endOffset, long sizeBytes, long startDeliveredBytes) {}

  private final long maxDelayMs;
  private final LongFunction<long[]> brokerOffsets;
  private final ArrayDeque<Admission> admissions = new ArrayDeque<>();
  private long minBytes;
  private long outstandingBytes;
  private long releasedBytes;

  /** The part of {@code outstandingBytes} that the average broker has. */
  private long partlyDeliveredBytes;

  private long lastWriteMs;
  private long windowBytes;

  /** The shortest time until the first brokers had a write, which has the least queueing in it. */
  private long minRoundTripMs = EXPIRY_MS;

  private long lastRoundTripMs;

  /**
   * Creates an empty window.
   *
   * @param minBytes the outstanding bytes below which a write is always admitted
   * @param brokerOffsets returns the end offsets of one or more brokers at a given time, in
   *     ascending order
   */
  AdmissionWindow(long minBytes, long maxDelayMs, LongFunction<long[]> brokerOffsets) {
    this.minBytes = minBytes;
    this.maxDelayMs = maxDelayMs;
    this.brokerOffsets = brokerOffsets;
  }

  void setMinBytes(long minBytes) {
    this.minBytes = minBytes;
  }

  /** Releases the writes that the brokers have, and resizes the window. */
  void releaseWrites(long nowMs) {
    if (admissions.isEmpty()) {
      // The next burst may have records that cost the brokers more.
      if (nowMs >= lastWriteMs + EXPIRY_MS) {
        windowBytes = 0;
        minRoundTripMs = EXPIRY_MS;
        lastRoundTripMs = 0;
      }
      return;
    }
    long[] offsets = brokerOffsets.apply(nowMs);
    measureDelivery(nowMs, offsets);
    while (!admissions.isEmpty()
        && (admissions.element().endOffset <= offsets[0]
            || nowMs >= admissions.element().timeMs + EXPIRY_MS)) {
      Admission released = admissions.remove();
      outstandingBytes -= released.sizeBytes;
      releasedBytes += released.sizeBytes;
      partlyDeliveredBytes -= computeDeliveredBytes(released, offsets);
      lastRoundTripMs = Math.max(1, nowMs - released.timeMs);
      long targetMs = minRoundTripMs + Math.min(minRoundTripMs, MAX_JITTER_MS) + maxDelayMs;
      long targetBytes =
          lastRoundTripMs >= EXPIRY_MS
              ? 0
              : (getDeliveredBytes() - released.startDeliveredBytes) * targetMs / lastRoundTripMs;
      // One short delivery overstates the rate, so the window at most doubles in a round trip.
      windowBytes = Math.min(targetBytes, Math.max(minBytes, windowBytes) + released.sizeBytes);
    }
  }

  boolean hasCapacity() {
    return hasCapacity(0);
  }

  /** Returns whether a write fits if {@code exemptBytes} of the outstanding ones do not count. */
  boolean hasCapacity(long exemptBytes) {
    long countedBytes = outstandingBytes - exemptBytes;
    return countedBytes < minBytes || countedBytes - partlyDeliveredBytes < windowBytes;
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
      admissions.add(new Admission(nowMs, endOffset, sizeBytes, getDeliveredBytes()));
      outstandingBytes += sizeBytes;
    }
  }

  private void measureDelivery(long nowMs, long[] offsets) {
    partlyDeliveredBytes = 0;
    for (Admission admission : admissions) {
      if (admission.endOffset > offsets[offsets.length - 1]) {
        break;
      }
      partlyDeliveredBytes += computeDeliveredBytes(admission, offsets);
      minRoundTripMs = Math.clamp(nowMs - admission.timeMs, 1, minRoundTripMs);
    }
  }

  private static long computeDeliveredBytes(Admission admission, long[] offsets) {
    int lackingCount = 0;
    while (lackingCount < offsets.length && offsets[lackingCount] < admission.endOffset) {
      lackingCount++;
    }
    return admission.sizeBytes * (offsets.length - lackingCount) / offsets.length;
  }

  private long getDeliveredBytes() {
    return releasedBytes + partlyDeliveredBytes;
  }
}
