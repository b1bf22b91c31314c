package io.towline.broker.replication;

/** The delay before a follower fetches again, which doubles with each consecutive failure. */
final class Backoff {
  private static final long MIN_DELAY_MS = 2;
  private static final long MAX_DELAY_MS = 1_000;

  private long delayMs;

  long getDelayMs() {
    return delayMs;
  }

  /** Records a failure, and returns whether it is the one that reaches the maximum delay. */
  boolean increaseDelay() {
    long previousMs = delayMs;
    delayMs = Math.clamp(previousMs * 2, MIN_DELAY_MS, MAX_DELAY_MS);
    return delayMs == MAX_DELAY_MS && previousMs < MAX_DELAY_MS;
  }

  void reset() {
    delayMs = 0;
  }
}
