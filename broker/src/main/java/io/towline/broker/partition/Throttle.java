package io.towline.broker.partition;

/** A token bucket for replication bytes that holds one second of its rate. Thread-safe. */
public final class Throttle {
  private final Scheduler scheduler;
  private long bytesPerSecond = Long.MAX_VALUE;
  private double availableBytes;
  private long refillMs;

  Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    refillMs = scheduler.getNowMs();
  }

  public synchronized void setRate(long newBytesPerSecond) {
    refill();
    bytesPerSecond = Math.max(1, newBytesPerSecond);
  }

  /** Returns the time until more bytes may be transferred, which is 0 if they may be now. */
  public synchronized long getDelayMs() {
    refill();
    return availableBytes >= 0 ? 0 : (long) Math.ceil(-availableBytes * 1000 / bytesPerSecond);
  }

  /** Lowers {@code maxBytes} so that one transfer does not overdraw the bucket by much. */
  public synchronized int limitBytes(int maxBytes) {
    return (int) Math.min(maxBytes, bytesPerSecond);
  }

  public synchronized void recordBytes(int byteCount) {
    refill();
    availableBytes -= byteCount;
  }

  private void refill() {
    long nowMs = scheduler.getNowMs();
    availableBytes =
        Math.min(
            (double) bytesPerSecond, availableBytes + (nowMs - refillMs) / 1000.0 * bytesPerSecond);
    refillMs = nowMs;
  }
}
