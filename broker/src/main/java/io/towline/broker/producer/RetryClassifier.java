package io.towline.broker.producer;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.producer.BatchComparison.Match;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a data batch is new or a retry. A batch with the producer id, epoch and sequences
 * of a cached batch is its retry, unless their records are known to differ, or it may be a new send
 * that a confirmation would leave unreadable. It does no I/O and changes nothing. See
 * journal/decisions/replication/retry-classification.md.
 *
 * @param opensOwnEpoch whether the batch opens a transaction that the coordinator has confirmed as
 *     ongoing, and that shares its producer epoch with no ended one
 */
public record RetryClassifier(
    ProducerStates producers,
    RecordBatch batch,
    ClientProfile client,
    BatchComparison comparison,
    boolean opensOwnEpoch) {
  private static final Decision APPEND = new Append();

  public sealed interface Decision {}

  record Append() implements Decision {}

  public record Duplicate(AppendResult stored) implements Decision {}

  /** The decision needs the {@link BatchComparison} for {@code offset}. */
  public record CompareStored(long offset) implements Decision {}

  public record Reject(ErrorCode error, String message) implements Decision {}

  public Decision classifyBatch() {
    long producerId = batch.producerId();
    if (producerId < 0) {
      return APPEND;
    }
    ProducerEntry entry = producers.findEntry(producerId);
    ExpiredProducers expired = producers.getExpired();
    int latestEpoch =
        Math.max(entry == null ? -1 : entry.getEpoch(), expired.getDescribedEpoch(producerId));
    if (batch.producerEpoch() < latestEpoch) {
      return new Reject(
          ErrorCode.INVALID_PRODUCER_EPOCH,
          ProducerStates.describeStaleEpoch(producerId, batch.producerEpoch(), latestEpoch));
    }
    if (batch.baseSequence() == RecordBatch.NO_SEQUENCE) {
      // A coordinator's batch, which is never resent.
      return APPEND;
    }
    if (entry == null || expired.supersedesEntry(batch, entry)) {
      return classifyWithoutEntry(expired);
    }
    return batch.producerEpoch() > entry.getEpoch()
        ? checkSequence(entry, 0)
        : classifyInEpoch(entry);
  }

  private Decision classifyInEpoch(ProducerEntry entry) {
    AppendResult stored = findStoredBatch(entry);
    if (stored != null && stored.equals(AppendResult.DUPLICATE_WITHOUT_OFFSET)) {
      return client.restartsSequences() && entry.mayBeRestart(batch)
          ? checkSequence(entry, entry.getNextSequence())
          : new Duplicate(stored);
    }
    long reusedOffset =
        client.reusesSequencesWithoutRecovery()
            ? entry.findLastBatchOffset(batch)
            : BatchComparison.NO_OFFSET;
    long offset = stored == null || reusedOffset >= 0 ? reusedOffset : stored.baseOffset();
    if (offset == BatchComparison.NO_OFFSET) {
      // The entry starts again with the first batch after its eviction.
      return entry.isOlderThanKnown(batch) && !batch.isTransactional() && mayBeEvictedRetry()
          ? classifyBySearch(checkSequence(entry, entry.getNextSequence()))
          : checkSequence(entry, entry.getNextSequence());
    }
    if (offset != comparison.offset()) {
      return new CompareStored(offset);
    }
    if (client.reusesSequencesWithoutRecovery()) {
      return classifyReuse(entry, stored, /* isLastBatch= */ offset == reusedOffset);
    }
    return stored == null || hasOtherRecords(entry) || mayReplaceUnreadableBatch(entry)
        ? checkSequence(entry, entry.getNextSequence())
        : new Duplicate(stored);
  }

  private boolean hasOtherRecords(ProducerEntry entry) {
    // With LogAppendTime, a stock leader's recompression changes a batch's fingerprint.
    return comparison.match() == Match.DIFFERENT
        || (comparison.match() == Match.UNKNOWN
            && client.keepsRetryTimestamps()
            && !batch.isLogAppendTime()
            && entry.hasNewRecords(batch));
  }

  /**
   * Whether the batch may be a new send with the sequence of a failed one that is no longer
   * readable. Equal records do not exclude that, so only a copy without a later timestamp is
   * confirmed. A conforming client sends the same bytes as a retry, so this holds only for those
   * that are known to reuse sequences.
   */
  private boolean mayReplaceUnreadableBatch(ProducerEntry entry) {
    return !comparison.isReadable()
        && batch.baseTimestamp() > entry.getMaxTimestamp()
        && (client.keepsRetryTimestamps() || client.reusesSequencesWithoutRecovery());
  }

  /**
   * A producer retries no batch after the end of its transaction, but can reuse its sequences for
   * the next one.
   */
  private @Nullable AppendResult findStoredBatch(ProducerEntry entry) {
    AppendResult stored = entry.findDuplicate(batch);
    if (stored == null
        || stored.equals(AppendResult.DUPLICATE_WITHOUT_OFFSET)
        || !batch.isTransactional()) {
      return stored;
    }
    PartitionTransactions.Open open = producers.getTransactions().findOpen(batch.producerId());
    return open != null && stored.baseOffset() >= open.firstOffset() ? stored : null;
  }

  /** Stores new records at the last batch's sequence, because their client cannot continue else. */
  private Decision classifyReuse(
      ProducerEntry entry, @Nullable AppendResult stored, boolean isLastBatch) {
    if (comparison.match() == Match.EQUAL) {
      if (!followsTransaction(entry)) {
        if (mayReplaceUnreadableBatch(entry)) {
          return rejectAsUndecidable(
              "the batch with that sequence and the same records at offset=%d is no longer readable"
                  .formatted(comparison.offset()));
        }
        return stored == null
            ? checkSequence(entry, entry.getNextSequence())
            : new Duplicate(stored);
      }
    } else if (!comparison.supersedesRefusal()
        && (comparison.match() == Match.UNKNOWN
            || batch.baseTimestamp() < comparison.storedTimestamp())) {
      // A delayed request has an earlier timestamp, but so can an application's new records.
      return rejectAsUndecidable(
          "the batch with that sequence at offset=%d cannot be compared, or has other records and may be later"
              .formatted(comparison.offset()));
    }
    // After this append, the stored batch's retry gets the next sequence and is stored again. An
    // open transaction must fail instead.
    return isLastBatch && producers.getTransactions().findOpen(batch.producerId()) == null
        ? APPEND
        : checkSequence(entry, entry.getNextSequence());
  }

  /** Whether the batch was created after the end of the compared batch's transaction. */
  private boolean followsTransaction(ProducerEntry entry) {
    return entry.getTransactionEndOffset() > comparison.offset()
        && batch.baseTimestamp() > Math.max(entry.getUpdateTimeMs(), comparison.storedTimestamp());
  }

  private Decision classifyWithoutEntry(ExpiredProducers expired) {
    if (expired.isNextBatch(batch)) {
      return APPEND;
    }
    return expired.mayBeRetry(batch) || mayBeEvictedRetry() ? classifyBySearch(APPEND) : APPEND;
  }

  private boolean mayBeEvictedRetry() {
    // No producer is evicted during its transaction.
    return producers.precedesEvictedPosition(batch)
        || (!opensOwnEpoch
            && producers.getEvicted().mayBeRetry(batch)
            && !producers.isAtEvictedPosition(batch));
  }

  /**
   * Lets the log decide about a batch that the producer state may have lost.
   *
   * @param newBatchDecision the decision if the batch is no retry
   */
  private Decision classifyBySearch(Decision newBatchDecision) {
    if (comparison.offset() != BatchComparison.UNKNOWN_OFFSET) {
      return new CompareStored(BatchComparison.UNKNOWN_OFFSET);
    }
    // A forgotten batch's transaction has ended, and the next one may reuse its sequences.
    if (comparison.original() != null && !batch.isTransactional()) {
      return new Duplicate(comparison.original());
    }
    // Another attempt may have been appended and evicted since the search.
    if (producers.getExpired().mayBeRetry(batch) || producers.precedesEvictedPosition(batch)) {
      return comparison.supersedesRefusal()
          ? newBatchDecision
          : rejectAsUndecidable(
              "a later sequence was expected before the producer was evicted, or this replica was copied from a stock leader");
    }
    return comparison.match() == Match.ABSENT
        ? newBatchDecision
        : rejectAsUndecidable("the partition has evicted such a producer for lack of memory");
  }

  private Decision checkSequence(ProducerEntry entry, int expectedSequence) {
    return batch.baseSequence() == expectedSequence || entry.followsOriginals(batch)
        ? APPEND
        : new Reject(
            ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER,
            "Producer %d sent sequence %d, expected %d"
                .formatted(batch.producerId(), batch.baseSequence(), expectedSequence));
  }

  /** Clients report this error. After UNKNOWN_PRODUCER_ID they would resend in a new epoch. */
  private Decision rejectAsUndecidable(String reason) {
    return new Reject(
        ErrorCode.UNKNOWN_SERVER_ERROR,
        "The batch may already be stored: it has producerId=%d and sequence=%d, and %s"
            .formatted(batch.producerId(), batch.baseSequence(), reason));
  }
}
