package io.towline.node;

/**
 * A rate limit that starts full, holds {@code burstSeconds} of its rate, and may be overdrawn. Time
 * is an input. Not thread-safe.
 */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MILLIS_PER_SECOND = 1e3;

  private final double burstSeconds;
  private double tokensPerSecond;
  private double tokenCount;
  private long refillTimeNanos;

  public TokenBucket(double tokensPerSecond, double burstSeconds, long nowNanos) {
    this.tokensPerSecond = tokensPerSecond;
    this.burstSeconds = burstSeconds;
    tokenCount = getCapacity();
    refillTimeNanos = nowNanos;
  }

  /** A higher rate adds the new capacity as tokens, so that raising a limit ends its delays. */
  public void setRate(double newTokensPerSecond, long nowNanos) {
    refillTokens(nowNanos);
    double previousCapacity = getCapacity();
    tokensPerSecond = newTokensPerSecond;
    tokenCount += Math.max(0, getCapacity() - previousCapacity);
  }

  /** Removes {@code count} tokens, or returns them if it is negative. */
  public void takeTokens(double count, long nowNanos) {
    refillTokens(nowNanos);
    tokenCount -= count;
  }

  /** Returns the time until the bucket is no longer overdrawn. */
  public int getDelayMs(long nowNanos) {
    return getDelayMs(nowNanos, 0);
  }

  /** Returns the time until the bucket holds {@code reservedSeconds} of its rate. */
  public int getDelayMs(long nowNanos, double reservedSeconds) {
    double missingCount = reservedSeconds * tokensPerSecond - getTokenCount(nowNanos);
    return (int) Math.ceil(Math.max(0, missingCount) * MILLIS_PER_SECOND / tokensPerSecond);
  }

  /** Whether a new bucket would behave the same. */
  public boolean isFull(long nowNanos) {
    return getTokenCount(nowNanos) >= getCapacity();
  }

  private void refillTokens(long nowNanos) {
    tokenCount = getTokenCount(nowNanos);
    refillTimeNanos += getElapsedNanos(nowNanos);
  }

  private double getTokenCount(long nowNanos) {
    return Math.min(
        getCapacity(),
        tokenCount + (double) getElapsedNanos(nowNanos) / NANOS_PER_SECOND * tokensPerSecond);
  }

  /** Threads that share a bucket can pass their times out of order. */
  private long getElapsedNanos(long nowNanos) {
    return Math.max(0, nowNanos - refillTimeNanos);
  }

  /** Finite even for a quota of {@code Double.MAX_VALUE}, so that no difference is NaN. */
  private double getCapacity() {
    return Math.min(Double.MAX_VALUE, tokensPerSecond * burstSeconds);
  }
}
