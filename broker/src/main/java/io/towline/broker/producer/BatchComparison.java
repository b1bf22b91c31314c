package io.towline.broker.producer;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * How the records of a received batch relate to those that were stored at {@code offset}, apart
 * from their timestamps and their compression.
 *
 * @param isReadable false once the stored batch is deleted or compacted
 * @param storedTimestamp the base timestamp of a readable batch. Otherwise its maximum, or that of
 *     the first refused batch with its sequence if that is later
 * @param supersedesRefusal see {@code RefusedRetries.FirstAttempt}
 * @param original for {@link #UNKNOWN_OFFSET}, the batch with the same sequences and records that a
 *     search of the log has found
 */
public record BatchComparison(
    long offset,
    Match match,
    boolean isReadable,
    long storedTimestamp,
    boolean supersedesRefusal,
    @Nullable AppendResult original) {
  /** The offset that stands for no batch. */
  static final long NO_OFFSET = -1;

  /** The offset that stands for a batch that may be stored, but that this replica does not know. */
  public static final long UNKNOWN_OFFSET = -2;

  public static final BatchComparison NONE =
      new BatchComparison(NO_OFFSET, Match.UNKNOWN, false, -1, false);

  public enum Match {
    /** The records of one batch are those of the other, or a prefix of them. */
    EQUAL,
    DIFFERENT,
    /** The stored batch is deleted or compacted, and no checksum decides. */
    UNKNOWN,
    /** A search shows that the log has never had the batch. */
    ABSENT
  }

  public BatchComparison(
      long offset,
      Match match,
      boolean isReadable,
      long storedTimestamp,
      boolean supersedesRefusal) {
    this(offset, match, isReadable, storedTimestamp, supersedesRefusal, null);
  }

  /** The append must be repeated with the comparison for {@link #getOffset}. */
  public static final class RequiredException extends ApiException {
    private static final long serialVersionUID = 1;

    private final long offset;

    public RequiredException(long offset) {
      super(ErrorCode.REQUEST_TIMED_OUT);
      this.offset = offset;
    }

    public long getOffset() {
      return offset;
    }
  }

  public static boolean hasAllRecords(RecordBatch batch) {
    return batch.recordCount() == batch.lastOffsetDelta() + 1;
  }
}
