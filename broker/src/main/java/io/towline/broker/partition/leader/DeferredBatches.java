package io.towline.broker.partition.leader;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.config.resource.BoundedMap;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.LinkedHashMap;

/**
 * Decides whether a producer that a partition does not know may start at a sequence above 0.
 *
 * <p>Either its state is gone, as after an expiry or a re-creation of the topic, or its earlier
 * batches are unresolved: they wait on a former leader, or this broker has refused them. The batch
 * does not say which. A client retries a batch only once all earlier ones are resolved, so the
 * first attempt is refused and the second is accepted. kafkajs can lose records in any retry, so
 * this happens only soon after an election, a topic's creation or a refusal. Thread-safe.
 */
public final class DeferredBatches {
  /** Beyond this count a refusal is not recorded, which costs its producer another retry. */
  static final int MAX_COUNT = 50_000;

  /** A full set forgets a refusal without a retry in this time, since its producer may be gone. */
  static final long RETRY_TIMEOUT_MS = 30_000;

  /** Twice the default age at which clients refresh their metadata. */
  private static final long MAX_METADATA_AGE_MS = 600_000;

  /** It omits the topic, whose name or id a broker with older metadata cannot resolve. */
  private record Sender(int partitionIndex, long producerId, short epoch) {}

  private record Key(PartitionId partitionId, long producerId, short epoch, int baseSequence) {}

  /** The time of each deferral, least recent first. */
  @GuardedBy("this")
  private final LinkedHashMap<Key, Long> deferralTimesMs = new LinkedHashMap<>();

  /** The time of each sender's latest refused batch, least recent first. */
  @GuardedBy("this")
  private final BoundedMap<Sender, Long> refusalTimesMs = new BoundedMap<>(MAX_COUNT);

  /** The latest time that was evicted from {@code refusalTimesMs}. */
  @GuardedBy("this")
  private long evictedRefusalTimeMs = Long.MIN_VALUE;

  /** Records that this broker did not append {@code batch}, for any reason. */
  public synchronized void recordRefusal(int partitionIndex, RecordBatch batch, long nowMs) {
    Long evictedMs =
        refusalTimesMs.putAndEvict(
            new Sender(partitionIndex, batch.producerId(), batch.producerEpoch()), nowMs);
    if (evictedMs != null) {
      evictedRefusalTimeMs = evictedMs;
    }
  }

  /**
   * Throws a retriable {@link ApiException} if an earlier batch may be unresolved, unless {@code
   * batch} has been refused for that before.
   *
   * @param electionTimeMs when this leader's epoch began, or {@link Long#MIN_VALUE} to ignore that
   */
  synchronized void requireResolvedPredecessors(
      PartitionId partitionId,
      RecordBatch batch,
      long electionTimeMs,
      int requestTimeoutMs,
      long nowMs) {
    var sender = new Sender(partitionId.index(), batch.producerId(), batch.producerEpoch());
    long latestCauseMs =
        Math.max(electionTimeMs, refusalTimesMs.getOrDefault(sender, evictedRefusalTimeMs));
    var key = new Key(partitionId, batch.producerId(), batch.producerEpoch(), batch.baseSequence());
    if (deferralTimesMs.remove(key) != null
        || latestCauseMs < nowMs - MAX_METADATA_AGE_MS - Math.max(0, requestTimeoutMs)) {
      return;
    }
    // Retries arrive in the order of their refusals, so evicting a recent key would refuse them
    // all.
    if (deferralTimesMs.size() == MAX_COUNT
        && deferralTimesMs.firstEntry().getValue() < nowMs - RETRY_TIMEOUT_MS) {
      deferralTimesMs.pollFirstEntry();
    }
    if (deferralTimesMs.size() < MAX_COUNT) {
      deferralTimesMs.put(key, nowMs);
    }
    // Clients retry this error with the same epoch and sequence. After OUT_OF_ORDER_SEQUENCE_NUMBER
    // or UNKNOWN_PRODUCER_ID they can raise their epoch, or stop.
    throw new ApiException(
        ErrorCode.NOT_ENOUGH_REPLICAS,
        "Producer %d is unknown to the partition and sent sequence %d; a retry will be accepted"
            .formatted(batch.producerId(), batch.baseSequence()));
  }
}
