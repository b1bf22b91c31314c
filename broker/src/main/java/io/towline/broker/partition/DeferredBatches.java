package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.LinkedHashSet;

/**
 * Decides whether a producer that a partition does not know may start at a sequence above 0.
 *
 * <p>Either its state is gone, as after an expiry or a re-creation of the topic, or its earlier
 * batches are still in flight, perhaps to a former leader. The batch does not say which. A client
 * retries a batch only once all earlier ones are resolved, so the first attempt is refused and the
 * second is accepted. Thread-safe.
 */
final class DeferredBatches {
  /** Beyond this count the oldest refusal is forgotten, which costs its producer another retry. */
  private static final int MAX_COUNT = 50_000;

  private record Key(PartitionId partitionId, long producerId, short epoch, int baseSequence) {}

  @GuardedBy("this")
  private final LinkedHashSet<Key> keys = new LinkedHashSet<>();

  /** Throws a retriable {@link ApiException} unless {@code batch} has been refused before. */
  synchronized void requireRetry(PartitionId partitionId, RecordBatch batch) {
    var key = new Key(partitionId, batch.producerId(), batch.producerEpoch(), batch.baseSequence());
    if (keys.remove(key)) {
      return;
    }
    keys.add(key);
    if (keys.size() > MAX_COUNT) {
      keys.removeFirst();
    }
    // Clients retry this error with the same epoch and sequence. After OUT_OF_ORDER_SEQUENCE_NUMBER
    // or UNKNOWN_PRODUCER_ID they can raise their epoch, or stop.
    throw new ApiException(
        ErrorCode.NOT_ENOUGH_REPLICAS,
        "Producer %d is unknown to the partition and sent sequence %d; a retry will be accepted"
            .formatted(batch.producerId(), batch.baseSequence()));
  }
}
