package io.towline.config.resource;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that one {@link MemoryOwner} holds against its limit. Thread-safe. */
public final class MemoryPool {
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile long limitBytes;

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Replaces the default limit with the value of the owner's setting. */
  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the limit minus the used bytes, which {@link #forceReserve} can make negative. */
  public long getFreeBytes() {
    return limitBytes - usedBytes.get();
  }

  /** Counts {@code sizeBytes} and returns true, or returns false if that would exceed the limit. */
  public boolean tryReserve(long sizeBytes) {
    for (long used = usedBytes.get(); sizeBytes <= limitBytes - used; used = usedBytes.get()) {
      if (usedBytes.compareAndSet(used, used + sizeBytes)) {
        return true;
      }
    }
    return false;
  }

  /** Counts {@code sizeBytes} that cannot be refused, even beyond the limit. */
  public void forceReserve(long sizeBytes) {
    usedBytes.addAndGet(sizeBytes);
  }

  public void release(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
  }
}
