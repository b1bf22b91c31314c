package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordDigests;
import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * The batches that were refused as possible retries of a batch that cannot be read. Each takes the
 * role of that batch in the next comparison, so that a client which reuses the sequence for other
 * records continues. Thread-safe.
 */
public final class RefusedRetries {
  /** Beyond this count the oldest refusal is forgotten, which costs its producer another one. */
  private static final int MAX_COUNT = 10_000;

  enum Attempt {
    FIRST,
    /** It has the first attempt's first key and value, and a later timestamp. */
    RENEWED_RETRY,
    OTHER
  }

  /** Any append of the producer changes {@code storedOffset}, or precedes a new leader epoch. */
  private record Key(
      PartitionId partitionId,
      int leaderEpoch,
      long producerId,
      short producerEpoch,
      int baseSequence,
      long storedOffset) {}

  private static final class Refusal {
    final long baseTimestamp;
    final byte[] firstRecordDigest;

    Refusal(RecordBatch batch) {
      baseTimestamp = batch.baseTimestamp();
      firstRecordDigest = RecordDigests.computeDigest(batch, 1, /* includesHeaders= */ false);
    }
  }

  @GuardedBy("this")
  private final LinkedHashMap<Key, Refusal> refusals = new LinkedHashMap<>();

  /**
   * Whether {@code batch} has the sequence of a refused one, another first key or value and no
   * earlier timestamp. The first batch with that sequence is recorded as refused.
   */
  boolean supersedesRefusal(PartitionReplica replica, long storedOffset, RecordBatch batch) {
    var candidate = new Refusal(batch);
    Refusal first = recordRefusal(createKey(replica, storedOffset, batch), candidate);
    return first.baseTimestamp <= candidate.baseTimestamp
        && !Arrays.equals(first.firstRecordDigest, candidate.firstRecordDigest);
  }

  /** Compares {@code batch} with the first one that had its sequence, which it records. */
  Attempt classifyAttempt(PartitionReplica replica, long storedOffset, RecordBatch batch) {
    var candidate = new Refusal(batch);
    Refusal first = recordRefusal(createKey(replica, storedOffset, batch), candidate);
    if (first == candidate) {
      return Attempt.FIRST;
    }
    return first.baseTimestamp < candidate.baseTimestamp
            && Arrays.equals(first.firstRecordDigest, candidate.firstRecordDigest)
        ? Attempt.RENEWED_RETRY
        : Attempt.OTHER;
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
    Refusal first = refusals.computeIfAbsent(key, _ -> refusal);
    if (refusals.size() > MAX_COUNT) {
      refusals.pollFirstEntry();
    }
    return first;
  }
}
