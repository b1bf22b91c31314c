package io.towline.broker.share;

import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The memory of a broker's {@link ReadAheadBuffer}s. It evicts the least recently used batches that
 * no fetch has pinned. Only the latest reservation can exceed the limit, so that a batch of any
 * size is delivered. Confined to the scheduler.
 */
final class ReadAheadPool {
  private final MemoryPool pool;
  private final Scheduler scheduler;
  private final SequencedSet<Reservation> evictable = new LinkedHashSet<>();
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private long evictableBytes;
  private long readingBytes;
  private boolean isWakeQueued;

  /** The memory of one buffer: its batches, or its read in progress. */
  final class Reservation {
    private final Runnable evictionHandler;
    private long sizeBytes;
    private int pinCount;
    private boolean isReading;

    private Reservation(Runnable evictionHandler) {
      this.evictionHandler = evictionHandler;
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Reserves for batches that the log has cached. It must hold nothing yet. */
    boolean tryReserve(long requestedBytes) {
      return tryReserve(requestedBytes, /* isRead= */ false);
    }

    /** Reads take about half of the pool at most, so a stalled disk delays no cached batch. */
    boolean tryStartRead(long requestedBytes) {
      return readingBytes < pool.getLimitBytes() / 2
          && tryReserve(requestedBytes, /* isRead= */ true);
    }

    /** Replaces the reservation of a read by the size of its result. */
    void completeRead(long resultBytes) {
      update(resultBytes, pinCount, /* nextIsReading= */ false);
      reclaimMemory();
    }

    /** Frees the memory of batches, but not that of a read in progress. */
    void release() {
      if (!isReading) {
        update(0, pinCount, /* nextIsReading= */ false);
      }
    }

    void pin() {
      update(sizeBytes, pinCount + 1, isReading);
    }

    /** The caller pins it again, or calls {@link ReadAheadPool#reclaimMemory}. */
    void unpin() {
      update(sizeBytes, pinCount - 1, isReading);
    }

    private boolean tryReserve(long requestedBytes, boolean isRead) {
      if (pool.getUsedBytes() - evictableBytes >= pool.getLimitBytes()) {
        return false;
      }
      evictUntilFree(requestedBytes);
      update(requestedBytes, pinCount, isRead);
      return true;
    }

    private void update(long nextBytes, int nextPinCount, boolean nextIsReading) {
      evictableBytes -= evictable.remove(this) ? sizeBytes : 0;
      readingBytes += (nextIsReading ? nextBytes : 0) - (isReading ? sizeBytes : 0);
      pool.forceReserve(nextBytes - sizeBytes);
      sizeBytes = nextBytes;
      pinCount = nextPinCount;
      isReading = nextIsReading;
      if (sizeBytes > 0 && pinCount == 0 && !isReading) {
        evictable.add(this);
        evictableBytes += sizeBytes;
      }
    }
  }

  ReadAheadPool(MemoryPool pool, Scheduler scheduler) {
    this.pool = pool;
    this.scheduler = scheduler;
  }

  /** {@code evictionHandler} drops the batches and calls {@link Reservation#release}. */
  Reservation createReservation(Runnable evictionHandler) {
    return new Reservation(evictionHandler);
  }

  /** Returns the size from which one fetch loads no further partition. */
  long getMaxFetchBytes() {
    return pool.getLimitBytes() / 4;
  }

  /** Runs {@code waiter} once, after a refused reservation may have become possible. */
  void addWaiter(Runnable waiter) {
    waiters.add(waiter);
  }

  void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  /** Follows the end of pins or of a read: evicts above the limit, and wakes the waiters. */
  void reclaimMemory() {
    evictUntilFree(0);
    if (!waiters.isEmpty() && !isWakeQueued) {
      isWakeQueued = true;
      scheduler.execute(this::wakeWaiters);
    }
  }

  private void wakeWaiters() {
    isWakeQueued = false;
    List<Runnable> woken = List.copyOf(waiters);
    waiters.clear();
    woken.forEach(Runnable::run);
  }

  private void evictUntilFree(long freeBytes) {
    while (pool.getFreeBytes() < freeBytes && !evictable.isEmpty()) {
      evictable.getFirst().evictionHandler.run();
    }
  }
}
