package io.towline.broker.partition;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How the records of a received batch relate to those that were stored at {@code offset}, apart
 * from their timestamps and their compression.
 *
 * @param storedTimestamp the base timestamp of the stored batch, or else its maximum
 * @param supersedesRefusal see {@link RefusedRetries#supersedesRefusal}
 */
public record BatchComparison(
    long offset, Match match, long storedTimestamp, boolean supersedesRefusal) {
  /** The offset that stands for no batch. */
  static final long NO_OFFSET = -1;

  /** The offset that stands for a batch that may be stored, but that this replica does not know. */
  static final long UNKNOWN_OFFSET = -2;

  public static final BatchComparison NONE =
      new BatchComparison(NO_OFFSET, Match.UNKNOWN, -1, false);

  /** No validation has bounded an invalid batch. Beyond this size, it counts as different. */
  private static final int MAX_INVALID_BATCH_BYTES = 8 << 20;

  public enum Match {
    /** The records of one batch are those of the other, or a prefix of them. */
    EQUAL,
    DIFFERENT,
    /** The stored batch is deleted or compacted, and no checksum decides. */
    UNKNOWN
  }

  /** The append must be repeated with the comparison for {@link #getOffset}. */
  public static final class RequiredException extends ApiException {
    private static final long serialVersionUID = 1;

    private final long offset;

    RequiredException(long offset) {
      super(ErrorCode.REQUEST_TIMED_OUT);
      this.offset = offset;
    }

    public long getOffset() {
      return offset;
    }
  }

  /** Returns the result without I/O if the stored batch is in memory and has the same bytes. */
  public static @Nullable BatchComparison tryCompareBytes(
      PartitionReplica replica, long offset, RecordBatch batch) {
    Records cached = replica.getLog().readCached(offset, Long.MAX_VALUE, 1, true);
    RecordBatch stored = cached == null ? null : findCompleteBatch(cached.toBuffer(), offset);
    return stored != null && sliceClientBytes(stored).equals(sliceClientBytes(batch))
        ? new BatchComparison(offset, Match.EQUAL, stored.baseTimestamp(), false)
        : null;
  }

  /**
   * Compares {@code batch} with the batch at {@code offset}, or with its checksum. It may block.
   *
   * @param isValid false if {@code batch} has failed validation, and so may be malformed
   */
  public static BatchComparison compareRecords(
      PartitionReplica replica,
      long offset,
      RecordBatch batch,
      boolean isValid,
      ClientProfile client,
      RefusedRetries refusals)
      throws IOException {
    int recordCount = batch.lastOffsetDelta() + 1;
    RecordBatch stored =
        findCompleteBatch(replica.getLog().read(offset, Long.MAX_VALUE, 1, true), offset);
    if (stored != null) {
      int sharedCount = Math.min(stored.recordCount(), recordCount);
      long checksum = RecordChecksum.computeChecksum(stored, sharedCount);
      return new BatchComparison(
          offset,
          matchChecksum(checksum, batch, sharedCount, isValid, client),
          // A delete horizon replaces the base timestamp.
          stored.hasDeleteHorizon() ? stored.maxTimestamp() : stored.baseTimestamp(),
          false);
    }
    replica.getReplicaLog().getChecksummer().completeDeletions();
    ProducerEntry.BatchSummary summary;
    synchronized (replica) {
      ProducerEntry entry = replica.getReplicaLog().getProducers().findEntry(batch.producerId());
      summary = entry == null ? null : entry.findSummary(offset);
    }
    Match match =
        summary == null || summary.recordCount() > recordCount
            ? Match.UNKNOWN
            : matchChecksum(summary.checksum(), batch, summary.recordCount(), isValid, client);
    return new BatchComparison(
        offset,
        match,
        summary == null ? Long.MAX_VALUE : summary.maxTimestamp(),
        isValid && match != Match.EQUAL && refusals.supersedesRefusal(replica, offset, batch));
  }

  /**
   * Returns null unless {@code bytes} start with a batch at {@code offset} with all its records.
   */
  static @Nullable RecordBatch findCompleteBatch(ByteBuffer bytes, long offset) {
    RecordBatch stored = bytes.hasRemaining() ? RecordBatch.wrap(bytes) : null;
    return stored != null && stored.baseOffset() == offset && hasAllRecords(stored) ? stored : null;
  }

  private static Match matchChecksum(
      long expected, RecordBatch batch, int recordCount, boolean isValid, ClientProfile client) {
    try {
      long actual =
          RecordChecksum.computeChecksum(
              batch, recordCount, isValid ? Integer.MAX_VALUE : MAX_INVALID_BATCH_BYTES);
      return hasAllRecords(batch)
              && RecordChecksum.areEqual(
                  expected, actual, /* includesHeaders= */ !client.rewritesRetryHeaders())
          ? Match.EQUAL
          : Match.DIFFERENT;
    } catch (MalformedInputException _) {
      return Match.DIFFERENT;
    }
  }

  static boolean hasAllRecords(RecordBatch batch) {
    return batch.recordCount() == batch.lastOffsetDelta() + 1;
  }

  /** Omits the offset and the leader epoch, which the leader assigns. */
  private static ByteBuffer sliceClientBytes(RecordBatch batch) {
    return batch.toBuffer().position(RecordBatch.MAGIC_INDEX);
  }
}
