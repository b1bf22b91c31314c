package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.SequenceGapException;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.LinkedHashMap;

/**
 * Counts the attempts of librdkafka's batches that follow a gap in their sequences. Usually their
 * predecessor awaits its retry, after a refusal by this or another broker. On
 * OUT_OF_ORDER_SEQUENCE_NUMBER, librdkafka then raises its epoch, which duplicates the
 * unacknowledged batches of all its partitions. Thread-safe.
 */
final class SequenceGaps {
  /** Beyond this count the oldest batch is forgotten, which costs its producer further retries. */
  private static final int MAX_BATCH_COUNT = 50_000;

  /** A gap that outlasts this many attempts counts as lost records. */
  private static final int MAX_RETRY_COUNT = 3;

  private record Key(PartitionId partitionId, long producerId, short epoch, int baseSequence) {}

  @GuardedBy("this")
  private final LinkedHashMap<Key, Integer> attemptCounts = new LinkedHashMap<>();

  /** Returns a retriable error for the first attempts of {@code batch}, and then {@code gap}. */
  synchronized ApiException recordAttempt(
      PartitionId partitionId, RecordBatch batch, SequenceGapException gap) {
    var key = new Key(partitionId, batch.producerId(), batch.producerEpoch(), batch.baseSequence());
    int attemptCount = attemptCounts.merge(key, 1, Integer::sum);
    if (attemptCounts.size() > MAX_BATCH_COUNT) {
      attemptCounts.pollFirstEntry();
    }
    return attemptCount > MAX_RETRY_COUNT
        ? gap
        : new ApiException(
            ErrorCode.NOT_ENOUGH_REPLICAS,
            "Retry the batch with producerId=%d and sequence=%d after its predecessor"
                .formatted(batch.producerId(), batch.baseSequence()));
  }
}
