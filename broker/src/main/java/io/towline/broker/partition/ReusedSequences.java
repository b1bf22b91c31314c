package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordDigests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Tells a retry of a producer's last batch from other records with its sequence. kafkajs rolls its
 * sequence back after any error, and the next {@code send} takes it, even if the batch was stored.
 */
public final class ReusedSequences {
  /** The offset that stands for no batch. */
  public static final long NO_OFFSET = -1;

  /** The result of {@link #hasNewRecords} for the stored batch at {@code offset}. */
  public record Comparison(long offset, boolean hasNewRecords) {
    public static final Comparison NONE = new Comparison(NO_OFFSET, false);
  }

  /** Another batch with the same sequence was stored after the caller's {@link Comparison}. */
  public static final class StaleComparisonException extends ApiException {
    private static final long serialVersionUID = 1;

    StaleComparisonException() {
      super(ErrorCode.REQUEST_TIMED_OUT);
    }
  }

  private ReusedSequences() {}

  /** Returns the offset of the producer's last batch if {@code batch} starts at its sequence. */
  public static long findLastBatchOffset(PartitionReplica replica, RecordBatch batch) {
    return replica.accessProducers(producers -> {
      ProducerEntry entry = producers.findEntry(batch.producerId());
      return entry == null ? NO_OFFSET : entry.findLastBatchOffset(batch);
    });
  }

  /**
   * Whether {@code batch} is a later one than that at {@code offset}, and not its retry. It may
   * read the disk.
   *
   * @throws ApiException if a confirmation could lose its records, and an append duplicate them
   */
  public static boolean hasNewRecords(PartitionReplica replica, long offset, RecordBatch batch)
      throws IOException {
    ByteBuffer bytes = replica.getLog().read(offset, Long.MAX_VALUE, 1, true);
    RecordBatch stored = bytes.hasRemaining() ? RecordBatch.wrap(bytes) : null;
    if (stored == null
        || stored.baseOffset() != offset
        || stored.recordCount() != stored.lastOffsetDelta() + 1) {
      throw createRefusal(batch, offset, "has been deleted or compacted");
    }
    // A delete horizon replaces the base timestamp.
    boolean isLater = !stored.hasDeleteHorizon() && stored.baseTimestamp() <= batch.baseTimestamp();
    if (haveEqualPrefix(stored, batch)) {
      return isLater && followsTransaction(replica, stored, batch);
    }
    if (!isLater) {
      // A delayed request has an earlier timestamp, but so can an application's new records.
      throw createRefusal(batch, offset, "has other records and may be later");
    }
    return true;
  }

  private static ApiException createRefusal(RecordBatch batch, long offset, String reason) {
    return new ApiException(
        ErrorCode.UNKNOWN_SERVER_ERROR,
        "The batch may already be stored: producer %d has written sequence %d at offset %d, and that batch %s"
            .formatted(batch.producerId(), batch.baseSequence(), offset, reason));
  }

  /**
   * Whether {@code batch} was created after the marker that ended the transaction of {@code
   * stored}, unlike a delayed retry.
   */
  private static boolean followsTransaction(
      PartitionReplica replica, RecordBatch stored, RecordBatch batch) {
    long endTimeMs =
        replica.accessProducers(producers -> {
          ProducerEntry entry = producers.findEntry(batch.producerId());
          return entry != null && entry.getTransactionEndOffset() > stored.baseOffset()
              ? entry.getUpdateTimeMs()
              : Long.MAX_VALUE;
        });
    return Math.max(endTimeMs, stored.baseTimestamp()) < batch.baseTimestamp();
  }

  /**
   * Ignores the timestamps, which kafkajs renews in a retry, and the end of the longer batch:
   * Sarama retries with more or fewer records.
   */
  private static boolean haveEqualPrefix(RecordBatch first, RecordBatch second) {
    int recordCount = Math.min(first.recordCount(), second.recordCount());
    return Arrays.equals(
        RecordDigests.computeDigest(first, recordCount),
        RecordDigests.computeDigest(second, recordCount));
  }
}
