package io.towline.broker.partition.leader;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.config.resource.BoundedMap;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;

/**
 * The batches that were refused as possible retries of a batch that cannot be read. Each takes the
 * role of that batch in the next comparison, so that a client which reuses the sequence for other
 * records continues. Thread-safe.
 */
public final class RefusedRetries {
  /** Beyond this count the oldest refusal is forgotten, which costs its producer another one. */
  private static final int MAX_COUNT = 10_000;

  /** Any append of the producer changes {@code storedOffset}, or precedes a new leader epoch. */
  private record Key(
      PartitionId partitionId,
      int leaderEpoch,
      long producerId,
      short producerEpoch,
      int baseSequence,
      long storedOffset) {}

  private record Refusal(long baseTimestamp, long firstRecordChecksum) {}

  /**
   * @param isSuperseded whether the latest batch has another first key or value, and no earlier
   *     timestamp
   */
  record FirstAttempt(long baseTimestamp, boolean isSuperseded) {
    static final FirstAttempt NONE = new FirstAttempt(Long.MIN_VALUE, false);
  }

  @GuardedBy("this")
  private final BoundedMap<Key, Refusal> refusals = new BoundedMap<>(MAX_COUNT);

  /** Returns the first batch with the sequence of {@code batch}, which can be that batch itself. */
  FirstAttempt recordAttempt(PartitionReplica replica, long storedOffset, RecordBatch batch) {
    var candidate = new Refusal(batch.baseTimestamp(), RecordChecksum.computeChecksum(batch, 1));
    Refusal first = recordRefusal(createKey(replica, storedOffset, batch), candidate);
    return new FirstAttempt(
        first.baseTimestamp,
        first.baseTimestamp <= candidate.baseTimestamp
            && !RecordChecksum.areEqual(
                first.firstRecordChecksum,
                candidate.firstRecordChecksum,
                /* includesHeaders= */ false));
  }

  private static Key createKey(PartitionReplica replica, long storedOffset, RecordBatch batch) {
    return new Key(
        replica.getId(),
        replica.getLeaderEpoch(),
        batch.producerId(),
        batch.producerEpoch(),
        batch.baseSequence(),
        storedOffset);
  }

  /** Returns the first refusal of {@code key}. */
  private synchronized Refusal recordRefusal(Key key, Refusal refusal) {
    return refusals.computeIfAbsent(key, _ -> refusal);
  }
}
