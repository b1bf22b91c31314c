package io.towline.broker.producer;

import io.towline.protocol.record.RecordBatch;

/**
 * Bounds on the batches of the producers that a partition has forgotten before their expiry. They
 * identify a possible retry that repeats its timestamps, even without {@link EvictedPositions}.
 *
 * @param updateTimeMs the latest write of any of these producers, by the broker's wall clock
 */
record EvictedProducers(long minId, long maxId, long maxTimestamp, long updateTimeMs) {
  static final EvictedProducers NONE =
      new EvictedProducers(Long.MAX_VALUE, -1, Long.MIN_VALUE, Long.MIN_VALUE);

  EvictedProducers merge(EvictedProducers other) {
    return new EvictedProducers(
        Math.min(minId, other.minId),
        Math.max(maxId, other.maxId),
        Math.max(maxTimestamp, other.maxTimestamp),
        Math.max(updateTimeMs, other.updateTimeMs));
  }

  /** Whether an unknown producer's {@code batch} may already be stored. */
  boolean mayBeRetry(RecordBatch batch) {
    // With LogAppendTime, only the base timestamp is the client's.
    long timestamp = Math.min(batch.baseTimestamp(), batch.maxTimestamp());
    return mayInclude(batch.producerId()) && timestamp <= maxTimestamp;
  }

  boolean mayInclude(long producerId) {
    return producerId >= minId && producerId <= maxId;
  }
}
