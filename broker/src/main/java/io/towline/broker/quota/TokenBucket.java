package io.towline.broker.quota;

/** A rate limit whose token count may become negative. Time is an input. Thread-safe. */
final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MILLIS_PER_SECOND = 1e3;

  private final double burstSeconds;

  /** The units that have been used and not yet paid off at the quota's rate. */
  private double usedUnits;

  private double unitsPerSecond;
  private long updateTimeNanos;
  private long chargeTimeNanos;
  private double totalUnits;
  private long throttleCount;
  private long totalThrottleMs;

  TokenBucket(double burstSeconds, long nowNanos) {
    this.burstSeconds = burstSeconds;
    updateTimeNanos = nowNanos;
  }

  /**
   * Uses {@code units}, or returns them if negative, and gives the time until the count is zero.
   */
  synchronized int charge(double units, double ratePerSecond, long nowNanos) {
    unitsPerSecond = ratePerSecond;
    refill(nowNanos);
    usedUnits += units;
    int throttleMs =
        (int) Math.ceil(Math.max(0, usedUnits / unitsPerSecond - burstSeconds) * MILLIS_PER_SECOND);
    chargeTimeNanos = nowNanos;
    totalUnits += units;
    throttleCount += throttleMs > 0 ? 1 : 0;
    totalThrottleMs += throttleMs;
    return throttleMs;
  }

  synchronized boolean isChargedSince(long timeNanos) {
    return chargeTimeNanos - timeNanos >= 0;
  }

  synchronized QuotaStatus.Usage getUsage() {
    return new QuotaStatus.Usage(Math.round(totalUnits), throttleCount, totalThrottleMs);
  }

  /** Whether a new bucket would behave the same. */
  synchronized boolean isFull(long nowNanos) {
    refill(nowNanos);
    return usedUnits <= 0;
  }

  private void refill(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - updateTimeNanos);
    usedUnits = Math.max(0, usedUnits - unitsPerSecond * (double) elapsedNanos / NANOS_PER_SECOND);
    updateTimeNanos += elapsedNanos;
  }
}
