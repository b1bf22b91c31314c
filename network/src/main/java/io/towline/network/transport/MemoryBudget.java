package io.towline.network.transport;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe limit on the bytes that incomplete frames may hold together. */
final class MemoryBudget {
  private final AtomicLong availableBytes;

  MemoryBudget(long limitBytes) {
    availableBytes = new AtomicLong(limitBytes);
  }

  boolean tryReserve(int sizeBytes) {
    if (availableBytes.addAndGet(-sizeBytes) >= 0) {
      return true;
    }
    release(sizeBytes);
    return false;
  }

  void release(int sizeBytes) {
    availableBytes.addAndGet(sizeBytes);
  }
}
