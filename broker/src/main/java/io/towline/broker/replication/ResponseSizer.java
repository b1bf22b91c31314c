package io.towline.broker.replication;

/**
 * Chooses the size of one leader's catch-up responses from their durations, as LEDBAT (RFC 6817)
 * chooses a window. Whatever delays those responses in a link or a disk also delays the records of
 * producers, so the size falls while they take longer than the fastest one by {@link
 * #TARGET_DELAY_MS}.
 */
final class ResponseSizer {
  static final int MIN_BYTES = 256 << 10;
  static final int TARGET_DELAY_MS = 8;

  private final int maxBytes;
  private int sizeBytes;
  private long minDurationMs = Long.MAX_VALUE;

  ResponseSizer(int maxBytes) {
    this.maxBytes = maxBytes;
    sizeBytes = Math.min(MIN_BYTES, maxBytes);
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Records a response with {@code byteCount} bytes of records.
   *
   * @param isLagGrowing whether a replica is further behind than before the response. It would
   *     never reach the ISR if it kept yielding
   */
  void recordResponse(long byteCount, long durationMs, boolean isLagGrowing) {
    minDurationMs = Math.min(minDurationMs, durationMs);
    long nextBytes = sizeBytes;
    if (!isLagGrowing && durationMs - minDurationMs > TARGET_DELAY_MS) {
      nextBytes -= sizeBytes / 4;
    } else if (byteCount >= sizeBytes / 2) {
      nextBytes += sizeBytes / 4;
    }
    sizeBytes = Math.clamp(nextBytes, Math.min(MIN_BYTES, maxBytes), maxBytes);
  }
}
