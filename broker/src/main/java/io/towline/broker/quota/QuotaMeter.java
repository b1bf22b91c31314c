package io.towline.broker.quota;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.node.TokenBucket;
import org.jspecify.annotations.Nullable;

/** The token bucket and the usage totals of one quota account. Thread-safe. */
final class QuotaMeter {
  @GuardedBy("this")
  private final TokenBucket bucket;

  @GuardedBy("this")
  private long chargeTimeNanos;

  @GuardedBy("this")
  private double totalUnits;

  @GuardedBy("this")
  private long throttleCount;

  @GuardedBy("this")
  private long totalThrottleMs;

  @GuardedBy("this")
  private double ratePerSecond;

  private volatile @Nullable FetchQueue fetchQueue;

  QuotaMeter(double ratePerSecond, double burstSeconds, long nowNanos) {
    bucket = new TokenBucket(ratePerSecond, burstSeconds, nowNanos);
    this.ratePerSecond = ratePerSecond;
  }

  /**
   * A rise that doubles the rate or leaves no debt empties the queue, whose deadlines derive from
   * the former debt.
   */
  synchronized void setRate(double newRatePerSecond, long nowNanos) {
    bucket.setRate(newRatePerSecond, nowNanos);
    if (newRatePerSecond >= 2 * ratePerSecond
        || (newRatePerSecond > ratePerSecond && bucket.getDelayMs(nowNanos) == 0)) {
      fetchQueue = null;
    }
    ratePerSecond = newRatePerSecond;
  }

  /**
   * Charges {@code units}, or refunds them if negative, and returns the throttle time in
   * milliseconds.
   */
  synchronized int chargeUnits(double units, double ratePerSecond, long nowNanos) {
    setRate(ratePerSecond, nowNanos);
    bucket.takeTokens(units, nowNanos);
    int throttleMs = bucket.getDelayMs(nowNanos);
    chargeTimeNanos = nowNanos;
    totalUnits += units;
    throttleCount += throttleMs > 0 ? 1 : 0;
    totalThrottleMs += throttleMs;
    return throttleMs;
  }

  /** Returns null if no fetcher has waited yet, as for most accounts. */
  @Nullable FetchQueue findFetchQueue() {
    return fetchQueue;
  }

  synchronized FetchQueue getOrCreateFetchQueue() {
    if (fetchQueue == null) {
      fetchQueue = new FetchQueue();
    }
    return fetchQueue;
  }

  synchronized boolean isChargedSince(long timeNanos) {
    return chargeTimeNanos - timeNanos >= 0;
  }

  synchronized QuotaStatus.Usage getUsage() {
    return new QuotaStatus.Usage(Math.round(totalUnits), throttleCount, totalThrottleMs);
  }

  synchronized boolean isBucketFull(long nowNanos) {
    return bucket.isFull(nowNanos);
  }

  synchronized int getDelayMs(long nowNanos) {
    return bucket.getDelayMs(nowNanos);
  }
}
