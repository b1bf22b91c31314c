package io.towline.broker.partition;

import io.towline.broker.producer.ProducerStates;
import io.towline.config.resource.MemoryPool;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.util.concurrent.locks.Lock;

/**
 * Evicts one log's aborted ranges, and reserves the memory in which a compaction pass loads them
 * again. The replica's lock guards it.
 */
final class AbortMemory {
  /** A pass takes at most this fraction of the pool, and half of its free bytes. */
  private static final int PASS_DIVISOR = 8;

  private final MemoryPool pool;
  private long reservedBytes;

  AbortMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Does nothing during a rewrite of {@code log}. A read that holds records which the rewrite
   * removes could not find their outcome in the log.
   */
  static void evictRanges(PartitionLog log, ProducerStates producers) {
    Lock rewriteLock = log.getRewrites().getLock();
    if (rewriteLock.tryLock()) {
      try {
        producers.getTransactions().evictAborted(listSegmentOffsets(log));
        producers.recountTransactionBytes();
      } finally {
        rewriteLock.unlock();
      }
    }
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the reserved size, which is positive. */
  long reserveBytes() {
    reservedBytes =
        Math.max(1, Math.min(pool.getLimitBytes() / PASS_DIVISOR, pool.getFreeBytes() / 2));
    pool.forceReserve(reservedBytes);
    return reservedBytes;
  }

  /** Counts the loaded ranges instead, or evicts them if the next pass would lack memory. */
  void releaseBytes(PartitionLog log, ProducerStates producers) {
    if (reservedBytes == 0) {
      return;
    }
    pool.release(reservedBytes);
    reservedBytes = 0;
    producers.recountTransactionBytes();
    if (pool.getFreeBytes() < pool.getLimitBytes() / PASS_DIVISOR * 2) {
      evictRanges(log, producers);
    }
  }

  private static long[] listSegmentOffsets(PartitionLog log) {
    synchronized (log) {
      return log.getSegments().copySegments().stream().mapToLong(Segment::getBaseOffset).toArray();
    }
  }
}
