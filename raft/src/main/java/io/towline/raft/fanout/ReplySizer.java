package io.towline.raft.fanout;

/**
 * Sizes the catch-up replies on one connection by the timing of the previous one. A stock broker
 * discards a reply that takes 2 s, and requests the same size again on a new connection. For the
 * connection's catch-up thread, except for {@link #getLimitBytes}.
 */
final class ReplySizer {
  private static final int INITIAL_BYTES = 32 << 10;
  private static final int MIN_BYTES = 4 << 10;
  private static final int MAX_BYTES = 8 << 20;
  private static final double MAX_GROWTH_FACTOR = 4;

  /** From one request to the next, which includes the transfer on the observer's own link. */
  private static final double MAX_CYCLE_MS = 1000;

  /** The wait behind the other observers' replies, during which an observer receives nothing. */
  private static final double MAX_QUEUE_MS = 300;

  private volatile int limitBytes = INITIAL_BYTES;
  private long lastRequestMs;
  private int lastSizeBytes;

  /** Returns the result of the latest {@link #updateLimitBytes}. */
  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns the size limit of a reply at {@code nowMs} to a request from {@code requestMs}. */
  int updateLimitBytes(long requestMs, long nowMs) {
    if (lastSizeBytes > 0) {
      double factor =
          Math.min(
              MAX_CYCLE_MS / (double) Math.max(1, requestMs - lastRequestMs),
              MAX_QUEUE_MS / (double) Math.max(1, nowMs - requestMs));
      long sizeBytes = (long) (lastSizeBytes * Math.min(factor, MAX_GROWTH_FACTOR));
      limitBytes = Math.clamp(sizeBytes, MIN_BYTES, MAX_BYTES);
    }
    lastRequestMs = requestMs;
    return limitBytes;
  }

  void recordReply(int sizeBytes) {
    lastSizeBytes = sizeBytes;
  }
}
