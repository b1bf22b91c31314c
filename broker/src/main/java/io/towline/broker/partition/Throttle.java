package io.towline.broker.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.concurrent.Scheduler;
import io.towline.node.TokenBucket;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Limits the rate of replication bytes, at one of two priorities. Thread-safe. */
public final class Throttle {
  private static final int BURST_SECONDS = 1;

  /**
   * The low priority leaves this much of the burst, so it gets only what the other does not use.
   */
  private static final double RESERVED_SECONDS = 0.5;

  private final Scheduler scheduler;

  /** Shared by both priorities, and guarded by its own monitor. */
  private final TokenBucket bucket;

  private final AtomicLong bytesPerSecond;
  private final @Nullable Throttle lowPriority;

  public Throttle(Scheduler scheduler) {
    this(scheduler, BURST_SECONDS);
  }

  Throttle(Scheduler scheduler, double burstSeconds) {
    this.scheduler = scheduler;
    bytesPerSecond = new AtomicLong(Long.MAX_VALUE);
    bucket = new TokenBucket((double) Long.MAX_VALUE, burstSeconds, getNowNanos());
    lowPriority = new Throttle(this);
  }

  private Throttle(Throttle highPriority) {
    scheduler = highPriority.scheduler;
    bytesPerSecond = highPriority.bytesPerSecond;
    bucket = highPriority.bucket;
    lowPriority = null;
  }

  /** A replica that a reassignment adds yields to one whose return restores the redundancy. */
  public Throttle selectPriority(boolean isAddingReplica) {
    return isAddingReplica && lowPriority != null ? lowPriority : this;
  }

  public void setRate(long newBytesPerSecond) {
    synchronized (bucket) {
      bytesPerSecond.set(Math.max(1, newBytesPerSecond));
      bucket.setRate((double) bytesPerSecond.get(), getNowNanos());
    }
  }

  /** Returns the time until more bytes may be transferred, which is 0 if they may be now. */
  public long getDelayMs() {
    synchronized (bucket) {
      return bucket.getDelayMs(getNowNanos(), lowPriority == null ? RESERVED_SECONDS : 0);
    }
  }

  /** Lowers {@code maxBytes} so that one transfer does not overdraw the bucket by much. */
  public int limitBytes(int maxBytes) {
    return (int) Math.min(maxBytes, bytesPerSecond.get());
  }

  /** Takes {@code byteCount} tokens, or returns them if it is negative. */
  public void recordBytes(long byteCount) {
    synchronized (bucket) {
      bucket.takeTokens((double) byteCount, getNowNanos());
    }
  }

  private long getNowNanos() {
    return MILLISECONDS.toNanos(scheduler.getNowMs());
  }
}
