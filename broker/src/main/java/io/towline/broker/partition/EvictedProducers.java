package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;

/**
 * Bounds on the batches of the producers that a partition has forgotten before their expiry. A
 * retry repeats its batch's producer id and timestamps, so a batch outside these bounds is new.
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

  /** Throws {@link ApiException} if an unknown producer's {@code batch} may already be stored. */
  void requireNewBatch(RecordBatch batch) {
    // With LogAppendTime, only the base timestamp is the client's.
    long timestamp = Math.min(batch.baseTimestamp(), batch.maxTimestamp());
    if (batch.producerId() >= minId && batch.producerId() <= maxId && timestamp <= maxTimestamp) {
      // Clients report this error. After UNKNOWN_PRODUCER_ID they would resend in a new epoch.
      throw new ApiException(
          ErrorCode.UNKNOWN_SERVER_ERROR,
          "The batch may already be stored: for lack of memory, the partition has forgotten producers %d to %d with timestamps up to %d, and it has producerId=%d and timestamp=%d"
              .formatted(minId, maxId, maxTimestamp, batch.producerId(), timestamp));
    }
  }
}
