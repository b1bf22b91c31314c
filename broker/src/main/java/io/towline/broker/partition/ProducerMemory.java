package io.towline.broker.partition;

import io.towline.broker.producer.ProducerStates;
import io.towline.config.resource.MemoryPool;
import io.towline.storage.log.PartitionLog;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a quarter of the producer state's memory free, at the cost of expired producers, and then
 * of the partitions that hold the most. If the pool fills between two checks, the partition that
 * grows evicts its own entries.
 *
 * <p>Once open and aborted transactions take half of the pool, the partitions that hold the most
 * evict their aborted ones. If that does not suffice, they refuse new transactions.
 */
public final class ProducerMemory {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerMemory.class);
  private static final long WARNING_INTERVAL_MS = 60_000;

  /** A check visits every replica, and only releases memory while little is in use. */
  private static final long LOW_USAGE_CHECK_INTERVAL_MS = 30_000;

  private final Replicas replicas;
  private final MemoryPool pool;
  private long nextLowUsageCheckMs = Long.MIN_VALUE;
  private long nextWarningMs = Long.MIN_VALUE;

  public ProducerMemory(Replicas replicas, MemoryPool pool) {
    this.replicas = replicas;
    this.pool = pool;
  }

  /** Releases the memory of deleted logs, and evicts entries if necessary. */
  public void checkUsage() {
    long nowMs = replicas.getBroker().getScheduler().getNowMs();
    boolean isUsageLow = pool.getUsedBytes() < pool.getLimitBytes() / 4;
    if (isUsageLow && nowMs < nextLowUsageCheckMs) {
      return;
    }
    // A check that follows high usage may have to lift the limit on transactions.
    nextLowUsageCheckMs = isUsageLow ? nowMs + LOW_USAGE_CHECK_INTERVAL_MS : Long.MIN_VALUE;
    long usedBytes = Arrays.stream(mapProducers(ProducerStates::getSizeBytes)).sum();
    long maxTransactionBytes = pool.getLimitBytes() / 2;
    long[] transactionSizes = measureTransactions(Long.MAX_VALUE);
    if (Arrays.stream(transactionSizes).sum() > maxTransactionBytes) {
      transactionSizes =
          measureTransactions(computePartitionLimit(transactionSizes, maxTransactionBytes));
    }
    long transactionBytes = Arrays.stream(transactionSizes).sum();
    pool.release(pool.getUsedBytes() - usedBytes - transactionBytes - countCompactionBytes());
    replicas
        .getBroker()
        .setMaxTransactionBytes(
            transactionBytes <= maxTransactionBytes
                ? Long.MAX_VALUE
                : computePartitionLimit(transactionSizes, maxTransactionBytes));
    long targetBytes =
        pool.getLimitBytes() / 4 * 3 - Math.min(transactionBytes, maxTransactionBytes);
    if (usedBytes <= targetBytes) {
      return;
    }
    long[] expiredSizes = mapProducers(ProducerStates::getExpiredBytes);
    long allowedExpiredBytes = Arrays.stream(expiredSizes).sum() - (usedBytes - targetBytes);
    long maxExpiredBytes = computePartitionLimit(expiredSizes, Math.max(0, allowedExpiredBytes));
    mapProducers(producers -> producers.evictExpiredDownTo(maxExpiredBytes));
    if (allowedExpiredBytes >= 0) {
      return;
    }
    long maxBytes = computePartitionLimit(mapProducers(ProducerStates::getSizeBytes), targetBytes);
    mapProducers(producers -> producers.evictDownTo(maxBytes));
    if (nowMs >= nextWarningMs) {
      nextWarningMs = nowMs + WARNING_INTERVAL_MS;
      LOG.warn(
          "Idempotent producers use {} of {} bytes, so partitions above {} bytes forget their least recent ones. Raise the heap, lower producer.id.expiration.ms or reuse producers",
          usedBytes,
          pool.getLimitBytes(),
          maxBytes);
    }
  }

  private long[] mapProducers(ToLongFunction<ProducerStates> action) {
    return replicas.getAll().stream()
        .mapToLong(replica -> replica.accessProducers(action))
        .toArray();
  }

  /**
   * Returns each replica's bytes, after those above {@code maxBytes} have evicted what they can.
   */
  private long[] measureTransactions(long maxBytes) {
    return replicas.getAll().stream()
        .mapToLong(replica -> countTransactionBytes(replica, maxBytes))
        .toArray();
  }

  private static long countTransactionBytes(PartitionReplica replica, long maxBytes) {
    return replica.accessProducers(producers -> {
      PartitionLog log = replica.getLog();
      producers.getTransactions().deletePrefix(log.getStartOffset());
      if (producers.recountTransactionBytes() > maxBytes) {
        AbortMemory.evictRanges(log, producers);
      }
      return producers.recountTransactionBytes();
    });
  }

  private long countCompactionBytes() {
    return replicas.getAll().stream()
        .mapToLong(replica ->
            replica.accessProducers(
                _ -> replica.getReplicaLog().getAbortMemory().getReservedBytes()))
        .sum();
  }

  /**
   * Returns the largest limit on each of {@code sizes} that keeps their sum within {@code
   * totalBytes}.
   */
  private static long computePartitionLimit(long[] sizes, long totalBytes) {
    Arrays.sort(sizes);
    long remainingBytes = totalBytes;
    int index = 0;
    while (index < sizes.length && sizes[index] <= remainingBytes / (sizes.length - index)) {
      remainingBytes -= sizes[index++];
    }
    return index == sizes.length ? totalBytes : remainingBytes / (sizes.length - index);
  }
}
