package io.towline.broker.latency;

/**
 * The lowest latency of the current and the previous window. Only a sample starts a window, so an
 * idle period does not erase the history.
 */
final class MinimumLatency {
  static final int WINDOW_MS = 300_000;
  private static final long NONE = Long.MAX_VALUE;

  private long previousMs = NONE;
  private long currentMs = NONE;
  private long windowEndMs = Long.MIN_VALUE;

  void addSample(long latencyMs, long nowMs) {
    if (nowMs >= windowEndMs) {
      previousMs = currentMs;
      currentMs = NONE;
      windowEndMs = nowMs + WINDOW_MS;
    }
    currentMs = Math.min(currentMs, latencyMs);
  }

  boolean hasSample() {
    return currentMs != NONE;
  }

  /** Returns 0 before the first sample. */
  long getMs() {
    return hasSample() ? Math.min(previousMs, currentMs) : 0;
  }
}
