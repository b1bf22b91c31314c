package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.protocol.record.RecordDigests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells a retry of a stored batch from other records with its sequence. kafkajs and kafka-python
 * give the sequence of a failed batch to the next one, even if the batch was stored. Sarama before
 * 1.61.1 can number two batches alike when its epoch changes.
 */
public final class ReusedSequences {
  /** The offset that stands for no batch. */
  public static final long NO_OFFSET = -1;

  /** The offset that stands for a batch that may be stored, but that this replica does not know. */
  static final long UNKNOWN_OFFSET = -2;

  /**
   * The latest Produce version for {@link #isRenewedRetry}. franz-go 1.17 to 1.20 sends later ones
   * without ApiVersions, so a custom client id can hide it.
   */
  private static final int MAX_RENEWED_RETRY_VERSION = 9;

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

  /**
   * Returns the offset of the cached batch that has the sequences of {@code batch}. For kafkajs,
   * the first sequence of its last batch suffices.
   */
  public static long findComparedOffset(
      PartitionReplica replica, RecordBatch batch, boolean isKafkajs) {
    return replica.accessProducers(producers -> producers.findComparedOffset(batch, isKafkajs));
  }

  /**
   * Whether {@code batch} is a later one than that at {@code offset}, and not its retry. It may
   * read the disk.
   *
   * @throws ApiException if a confirmation could lose its records, and an append duplicate them
   */
  public static boolean hasNewRecords(
      PartitionReplica replica,
      long offset,
      RecordBatch batch,
      RecordChecksum checksum,
      AppendRequest request,
      short produceVersion,
      AppendedChecksums appendedChecksums,
      RefusedRetries refusals)
      throws IOException {
    RecordBatch stored = offset == UNKNOWN_OFFSET ? null : readCompleteBatch(replica, offset);
    // For kafkajs a checksum decides nothing: a new send can equal the batch, or be its prefix.
    AppendedChecksums.Entry appended =
        stored == null && !request.isKafkajs()
            ? appendedChecksums.findEntry(replica, batch.producerId(), offset)
            : null;
    if (appended != null
        && !RecordChecksum.areEqual(
            appended.checksum(), checksum.getValue(), /* includesHeaders= */ !request.isSarama())) {
      return true;
    }
    if (stored == null && offset != UNKNOWN_OFFSET && !request.isKafkajs()) {
      if (request.isSarama()) {
        return false;
      }
      if (batch.baseTimestamp() > getMaxTimestamp(replica, batch)) {
        return request.isFranzGo()
            || produceVersion > MAX_RENEWED_RETRY_VERSION
            || !isRenewedRetry(replica, offset, batch, refusals);
      }
      if (!mayBeSequenceRestart(replica, batch, request)) {
        return false;
      }
    }
    if (stored == null) {
      if (refusals.supersedesRefusal(replica, offset, batch)) {
        return true;
      }
      throw offset == UNKNOWN_OFFSET
          ? createUnknownBatchRefusal(batch)
          : createRefusal(batch, offset, "has been deleted or compacted");
    }
    if (!request.isKafkajs()) {
      // Sarama runs its interceptors again for a retry, and those usually change headers.
      return !haveEqualPrefix(stored, batch, /* includesHeaders= */ !request.isSarama());
    }
    // A delete horizon replaces the base timestamp.
    boolean isLater = !stored.hasDeleteHorizon() && stored.baseTimestamp() <= batch.baseTimestamp();
    if (haveEqualPrefix(stored, batch, /* includesHeaders= */ true)) {
      return isLater && followsTransaction(replica, offset, stored.baseTimestamp(), batch);
    }
    if (!isLater) {
      // A delayed request has an earlier timestamp, but so can an application's new records.
      throw createRefusal(batch, offset, "has other records and may be later");
    }
    return true;
  }

  /**
   * Replaces {@link #hasNewRecords} for a {@code batch} that has failed validation, and so may be
   * malformed or of any decompressed size.
   */
  public static boolean differsFromStoredBatch(
      PartitionReplica replica, long offset, RecordBatch batch, AppendRequest request)
      throws IOException {
    RecordBatch stored = offset == UNKNOWN_OFFSET ? null : readCompleteBatch(replica, offset);
    return stored == null
        ? mayBeSequenceRestart(replica, batch, request)
        : !(BatchFingerprints.mayMatch(BatchFingerprints.computeFingerprint(stored), batch)
            && RecordDigests.haveEqualRecords(stored, batch));
  }

  static ApiException createUnknownBatchRefusal(RecordBatch batch) {
    return new ApiException(
        ErrorCode.UNKNOWN_SERVER_ERROR,
        "The batch may already be stored: it has producerId=%d and sequence=%d, and a stock leader expected a later sequence before this replica was copied"
            .formatted(batch.producerId(), batch.baseSequence()));
  }

  /** Returns null if records of the batch at {@code offset} have been deleted or compacted. */
  private static @Nullable RecordBatch readCompleteBatch(PartitionReplica replica, long offset)
      throws IOException {
    ByteBuffer bytes = replica.getLog().read(offset, Long.MAX_VALUE, 1, true);
    RecordBatch stored = bytes.hasRemaining() ? RecordBatch.wrap(bytes) : null;
    return stored != null
            && stored.baseOffset() == offset
            && stored.recordCount() == stored.lastOffsetDelta() + 1
        ? stored
        : null;
  }

  /**
   * Whether the client of {@code batch} has shown that it renews the timestamps of a retry, so that
   * a later one is no sign of other records. An application that resends a failed batch looks the
   * same, so this excludes the sequences that clients usually reuse: 0 and that of the last batch.
   *
   * @throws ApiException a retriable one for the first attempt
   */
  private static boolean isRenewedRetry(
      PartitionReplica replica, long offset, RecordBatch batch, RefusedRetries refusals) {
    if (batch.baseSequence() == 0 || offset == findLastBatchOffset(replica, batch)) {
      return false;
    }
    RefusedRetries.Attempt attempt = refusals.classifyAttempt(replica, offset, batch);
    if (attempt == RefusedRetries.Attempt.FIRST) {
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "Retry the batch with producerId=%d and sequence=%d: the batch with that sequence at offset=%d has been deleted or compacted"
              .formatted(batch.producerId(), batch.baseSequence(), offset));
    }
    return attempt == RefusedRetries.Attempt.RENEWED_RETRY;
  }

  /**
   * Whether {@code batch} is franz-go's at sequence 0, and its producer's entry has no fingerprint
   * for that. Other clients are excluded: after a refused retry, Java before 2.4 lowers the
   * sequences of its later batches, which then match stored ones.
   */
  private static boolean mayBeSequenceRestart(
      PartitionReplica replica, RecordBatch batch, AppendRequest request) {
    if (!request.isFranzGo() || batch.baseSequence() != 0) {
      return false;
    }
    long fingerprint =
        replica.accessProducers(producers -> {
          ProducerEntry entry = producers.findEntry(batch.producerId());
          return entry == null ? BatchFingerprints.UNKNOWN : entry.getFirstBatchFingerprint();
        });
    return fingerprint == BatchFingerprints.UNKNOWN;
  }

  private static long findLastBatchOffset(PartitionReplica replica, RecordBatch batch) {
    return replica.accessProducers(producers -> {
      ProducerEntry entry = producers.findEntry(batch.producerId());
      return entry == null ? NO_OFFSET : entry.findLastBatchOffset(batch);
    });
  }

  /** Returns the largest timestamp that the producer of {@code batch} has written. */
  private static long getMaxTimestamp(PartitionReplica replica, RecordBatch batch) {
    return replica.accessProducers(producers -> {
      ProducerEntry entry = producers.findEntry(batch.producerId());
      return entry == null ? Long.MAX_VALUE : entry.getMaxTimestamp();
    });
  }

  private static ApiException createRefusal(RecordBatch batch, long offset, String reason) {
    return new ApiException(
        ErrorCode.UNKNOWN_SERVER_ERROR,
        "The batch may already be stored: producer %d has written sequence %d at offset %d, and that batch %s"
            .formatted(batch.producerId(), batch.baseSequence(), offset, reason));
  }

  /**
   * Whether {@code batch} was created after the marker that ended the transaction of the batch at
   * {@code storedOffset}, unlike a delayed retry.
   */
  private static boolean followsTransaction(
      PartitionReplica replica, long storedOffset, long storedTimestamp, RecordBatch batch) {
    long endTimeMs =
        replica.accessProducers(producers -> {
          ProducerEntry entry = producers.findEntry(batch.producerId());
          return entry != null && entry.getTransactionEndOffset() > storedOffset
              ? entry.getUpdateTimeMs()
              : Long.MAX_VALUE;
        });
    return Math.max(endTimeMs, storedTimestamp) < batch.baseTimestamp();
  }

  /**
   * Ignores the timestamps, which kafkajs renews in a retry, and the end of the longer batch:
   * Sarama retries with more or fewer records.
   */
  private static boolean haveEqualPrefix(
      RecordBatch first, RecordBatch second, boolean includesHeaders) {
    int recordCount = Math.min(first.recordCount(), second.recordCount());
    return Arrays.equals(
        RecordDigests.computeDigest(first, recordCount, includesHeaders),
        RecordDigests.computeDigest(second, recordCount, includesHeaders));
  }
}
