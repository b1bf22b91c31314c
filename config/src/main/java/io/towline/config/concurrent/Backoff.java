package io.towline.config.concurrent;

/** A retry delay that doubles with each consecutive failure. Not thread-safe. */
public final class Backoff {
  private final int minDelayMs;
  private final int maxDelayMs;
  private int delayMs;

  public Backoff(int minDelayMs, int maxDelayMs) {
    this.minDelayMs = minDelayMs;
    this.maxDelayMs = maxDelayMs;
  }

  /** Returns the delay after the latest failure, or 0 if there was none since {@link #reset}. */
  public int getDelayMs() {
    return delayMs;
  }

  /** Records a failure, and returns the delay before the next attempt. */
  public int recordFailure() {
    delayMs = Math.clamp(2L * delayMs, minDelayMs, maxDelayMs);
    return delayMs;
  }

  /** Records a failure, and returns whether it is the one that reaches {@code maxDelayMs}. */
  public boolean increaseDelay() {
    int previousMs = delayMs;
    return recordFailure() == maxDelayMs && previousMs < maxDelayMs;
  }

  public void reset() {
    delayMs = 0;
  }
}
