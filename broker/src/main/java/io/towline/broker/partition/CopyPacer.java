package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.latency.ProduceLatency;
import io.towline.config.concurrent.Scheduler;

/**
 * Limits the bytes that this broker sends and receives for the balancer's moves. The rate doubles
 * in about a second while its producers have their usual latency, and halves in each interval in
 * which they do not. Thread-safe. See journal/decisions/controller/balancer.md.
 */
public final class CopyPacer {
  private static final long UPDATE_INTERVAL_MS = 250;

  /** After this time without a copy, the next one starts at the minimum rate. */
  private static final long IDLE_TIMEOUT_MS = 5_000;

  private static final double INCREASE_FACTOR = 1.15;

  /** Covers the delay of a follower that has received an empty response. */
  private static final double BURST_SECONDS = 0.1;

  private final Scheduler scheduler;
  private final Throttle throttle;
  private final ProduceLatency latency = new ProduceLatency();
  private volatile long nextUpdateMs = Long.MIN_VALUE;
  private volatile long idleFromMs = Long.MIN_VALUE;

  @GuardedBy("this")
  private long minBytesPerSecond = Long.MAX_VALUE;

  @GuardedBy("this")
  private long bytesPerSecond = Long.MAX_VALUE;

  /** Whether a copy has had to wait in this interval. Only then was the rate tested. */
  @GuardedBy("this")
  private boolean hasDelayedCopy;

  /** The exempt bytes that no copy has used yet. They expire after one further interval. */
  @GuardedBy("this")
  private long exemptByteCount;

  @GuardedBy("this")
  private long intervalExemptByteCount;

  CopyPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
    throttle = new Throttle(scheduler, BURST_SECONDS);
  }

  public synchronized void setMinRate(long newMinBytesPerSecond) {
    if (newMinBytesPerSecond != minBytesPerSecond) {
      minBytesPerSecond = newMinBytesPerSecond;
      setRate(minBytesPerSecond);
    }
  }

  /** Records a Produce request that began at {@code startMs} and ends now. */
  public void recordProduce(long startMs) {
    long nowMs = scheduler.getNowMs();
    latency.recordRequest(startMs, nowMs);
    if (nowMs >= nextUpdateMs) {
      updateRateIfDue(nowMs);
    }
  }

  /** Notes that a copy has bytes to transfer, and returns the throttle that it must obey. */
  public synchronized Throttle requestCopy() {
    long nowMs = scheduler.getNowMs();
    updateRateIfDue(nowMs);
    idleFromMs = nowMs + IDLE_TIMEOUT_MS;
    long overdrawnBytes = (long) ((double) throttle.getDelayMs() * (double) bytesPerSecond / 1000);
    long creditBytes = Math.min(overdrawnBytes + 1, exemptByteCount);
    exemptByteCount -= creditBytes;
    throttle.recordBytes(-creditBytes);
    hasDelayedCopy |= throttle.getDelayMs() > 0;
    return throttle;
  }

  boolean isCopying() {
    return idleFromMs != Long.MIN_VALUE && scheduler.getNowMs() < idleFromMs;
  }

  /** Charges bytes that a copy has received. */
  public void recordBytes(int byteCount) {
    throttle.recordBytes(byteCount);
  }

  /**
   * Exempts bytes that were appended to a partition during its copy. The rate thus applies to the
   * lag, and a copy ends even if its partition grows faster than the minimum rate.
   */
  synchronized void exemptBytes(long byteCount) {
    exemptByteCount += byteCount;
    intervalExemptByteCount += byteCount;
  }

  private synchronized void updateRateIfDue(long nowMs) {
    if (nowMs < nextUpdateMs) {
      return;
    }
    nextUpdateMs = nowMs + UPDATE_INTERVAL_MS;
    long peakMs = latency.takePeakMs();
    // Latency that remains at the minimum rate has another cause, and becomes the usual one.
    if (peakMs != ProduceLatency.NO_SAMPLE
        && (bytesPerSecond == minBytesPerSecond || !latency.hasBaseline())) {
      latency.addToBaseline(peakMs);
    }
    if (nowMs >= idleFromMs) {
      setRate(minBytesPerSecond);
    } else if (latency.exceedsBaseline(peakMs)) {
      setRate(Math.max(minBytesPerSecond, (long) ((double) bytesPerSecond / computeDivisor())));
    } else if (hasDelayedCopy) {
      setRate((long) Math.ceil((double) bytesPerSecond * INCREASE_FACTOR));
    }
    hasDelayedCopy = false;
    exemptByteCount = Math.min(exemptByteCount, intervalExemptByteCount);
    intervalExemptByteCount = 0;
  }

  /**
   * Returns 2, or less if the latency often spikes without copies. Such spikes then cancel only
   * half of the increases between them, and cannot hold the rate at the minimum.
   */
  private double computeDivisor() {
    double fraction = latency.computeOutlierFraction();
    return Math.min(2, Math.pow(INCREASE_FACTOR, (1 - fraction) / fraction / 2));
  }

  @GuardedBy("this")
  private void setRate(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    throttle.setRate(bytesPerSecond);
  }
}
