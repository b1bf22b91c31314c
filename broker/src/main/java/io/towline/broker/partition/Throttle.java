package io.towline.broker.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.concurrent.Scheduler;
import io.towline.node.TokenBucket;

/** Limits the rate of replication bytes. Thread-safe. */
public final class Throttle {
  private static final int BURST_SECONDS = 1;

  private final Scheduler scheduler;

  @GuardedBy("this")
  private final TokenBucket bucket;

  @GuardedBy("this")
  private long bytesPerSecond = Long.MAX_VALUE;

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    bucket = new TokenBucket((double) bytesPerSecond, BURST_SECONDS, getNowNanos());
  }

  public synchronized void setRate(long newBytesPerSecond) {
    bytesPerSecond = Math.max(1, newBytesPerSecond);
    bucket.setRate((double) bytesPerSecond, getNowNanos());
  }

  /** Returns the time until more bytes may be transferred, which is 0 if they may be now. */
  public synchronized long getDelayMs() {
    return bucket.getDelayMs(getNowNanos());
  }

  /** Lowers {@code maxBytes} so that one transfer does not overdraw the bucket by much. */
  public synchronized int limitBytes(int maxBytes) {
    return (int) Math.min(maxBytes, bytesPerSecond);
  }

  public synchronized void recordBytes(int byteCount) {
    bucket.takeTokens(byteCount, getNowNanos());
  }

  private long getNowNanos() {
    return MILLISECONDS.toNanos(scheduler.getNowMs());
  }
}
