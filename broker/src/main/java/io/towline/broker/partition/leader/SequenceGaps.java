package io.towline.broker.partition.leader;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.producer.ProducerEntry;
import io.towline.config.resource.BoundedMap;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Defers the batches of librdkafka that follow a gap in their sequences. Usually their predecessor
 * awaits its retry, after a refusal by this or another broker. On OUT_OF_ORDER_SEQUENCE_NUMBER,
 * librdkafka raises its epoch, which duplicates the unacknowledged batches of all its partitions.
 * Thread-safe.
 */
public final class SequenceGaps {
  /** Beyond this count the oldest gap is forgotten, which costs its producer further deferrals. */
  private static final int MAX_GAP_COUNT = 10_000;

  /** A predecessor that has failed permanently leaves a gap that only a new epoch closes. */
  private static final int MAX_DEFERRALS_PER_BATCH = 2;

  /** It covers five batches in flight, and bounds the gap of a client that purges its retries. */
  private static final int MAX_DEFERRALS_PER_GAP = 5 * MAX_DEFERRALS_PER_BATCH;

  private record Gap(PartitionId partitionId, long producerId, short epoch, int missingSequence) {}

  /** The base sequence of each deferral. */
  @GuardedBy("this")
  private final BoundedMap<Gap, IntList> deferrals = new BoundedMap<>(MAX_GAP_COUNT);

  /**
   * Returns a retriable error if {@code batch} follows a gap that its client may still close, and
   * otherwise {@code refusal}.
   */
  public ApiException deferOrRefuse(
      PartitionReplica replica, RecordBatch batch, ApiException refusal) {
    // In a transaction, the error causes an abort and no duplicate.
    if (refusal.error() != ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER || batch.isTransactional()) {
      return refusal;
    }
    int missingSequence = getNextSequence(replica, batch);
    // The count is 0 if the predecessor was appended after the refusal.
    int skippedCount = (batch.baseSequence() - missingSequence) & Integer.MAX_VALUE;
    if (skippedCount >= ProducerEntry.MAX_WRITTEN_COUNT
        || !tryRecordDeferral(createGap(replica, batch, missingSequence), batch.baseSequence())) {
      return refusal;
    }
    // Unlike NOT_ENOUGH_REPLICAS, this error does not count against librdkafka's retries.
    return new ApiException(
        ErrorCode.LEADER_NOT_AVAILABLE,
        "Retry the batch with producerId=%d and sequence=%d after the batch with sequence=%d"
            .formatted(batch.producerId(), batch.baseSequence(), missingSequence));
  }

  /** Renews the deferrals behind {@code batch}, which its client has not given up. */
  public synchronized void recordRetriableRefusal(PartitionReplica replica, RecordBatch batch) {
    deferrals.remove(createGap(replica, batch, batch.baseSequence()));
  }

  private synchronized boolean tryRecordDeferral(Gap gap, int baseSequence) {
    IntList sequences = deferrals.computeIfAbsent(gap, _ -> new IntArrayList());
    if (sequences.size() >= MAX_DEFERRALS_PER_GAP
        || sequences.intStream().filter(sequence -> sequence == baseSequence).count()
            >= MAX_DEFERRALS_PER_BATCH) {
      return false;
    }
    sequences.add(baseSequence);
    return true;
  }

  private static int getNextSequence(PartitionReplica replica, RecordBatch batch) {
    return (int)
        replica.accessProducers(producers -> {
          ProducerEntry entry = producers.findEntry(batch.producerId());
          return entry == null || entry.getEpoch() != batch.producerEpoch()
              ? 0
              : entry.getNextSequence();
        });
  }

  private static Gap createGap(PartitionReplica replica, RecordBatch batch, int missingSequence) {
    return new Gap(replica.getId(), batch.producerId(), batch.producerEpoch(), missingSequence);
  }
}
