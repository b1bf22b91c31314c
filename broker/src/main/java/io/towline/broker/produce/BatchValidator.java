package io.towline.broker.produce;

import io.towline.broker.partition.TopicPolicy;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.DecompressionLimitException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a client's batch against the protocol and its topic's policy, and applies that policy. */
final class BatchValidator {
  private static final int FIRST_ZSTD_VERSION = 7;
  private static final long NO_TIMESTAMP = -1;

  /** A refusal that names the records at fault. */
  static final class InvalidRecordsException extends ApiException {
    final transient List<ProduceResponse.RecordError> recordErrors;
    private final long decompressedBytes;

    InvalidRecordsException(
        ErrorCode error, List<ProduceResponse.RecordError> recordErrors, long decompressedBytes) {
      super(error, "The batch was refused. " + recordErrors.getFirst().batchIndexErrorMessage());
      this.recordErrors = recordErrors;
      this.decompressedBytes = decompressedBytes;
    }
  }

  private record ScanResult(long maxTimestamp, long decompressedBytes) {}

  private BatchValidator() {}

  /** Returns the one batch in {@code records}, or throws {@link ApiException}. */
  static RecordBatch parse(@Nullable Records records, short version) {
    if (records == null || records.sizeBytes() < RecordBatch.HEADER_BYTES) {
      throw createInvalidRecord("Expected one record batch for the partition");
    }
    try {
      ByteBuffer bytes = records.toBuffer();
      if (bytes.get(bytes.position() + RecordBatch.MAGIC_INDEX) != RecordBatch.MAGIC) {
        throw createInvalidRecord("Expected a record batch with magic " + RecordBatch.MAGIC);
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (batch.sizeBytes() != records.sizeBytes()) {
        throw createInvalidRecord(
            "Expected exactly one record batch, but the first has %d of %d bytes"
                .formatted(batch.sizeBytes(), records.sizeBytes()));
      }
      if (batch.compression() == Compression.ZSTD && version < FIRST_ZSTD_VERSION) {
        throw new ApiException(ErrorCode.UNSUPPORTED_COMPRESSION_TYPE);
      }
      return batch;
    } catch (MalformedInputException e) {
      throw new ApiException(ErrorCode.CORRUPT_MESSAGE, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns the batch as the log is to store it, or throws {@link ApiException}. If {@code budget}
   * throws {@link ValidationBudget.InlineLimitException}, {@code batch} is unchanged.
   */
  static RecordBatch validate(
      RecordBatch batch, TopicPolicy policy, long wallClockMs, ValidationBudget budget) {
    checkSize(batch, policy, budget);
    if (!batch.isValid()) {
      throw new ApiException(
          ErrorCode.CORRUPT_MESSAGE, "The record batch does not match its checksum");
    }
    checkHeader(batch);
    try {
      ScanResult scan = scanBatch(batch, policy, wallClockMs, budget);
      long maxTimestamp = scan.maxTimestamp();
      RecordBatch stored = batch;
      if (policy.compression() != null && policy.compression() != batch.compression()) {
        budget.startRecompression(scan.decompressedBytes());
        stored = batch.recompress(policy.compression(), policy.maxDecompressedBytes());
        budget.releaseBuffers(stored.sizeBytes());
        checkSize(stored, policy, budget);
      }
      if (policy.usesLogAppendTime()) {
        stored.setMaxTimestamp(wallClockMs, true);
      } else if (maxTimestamp != stored.maxTimestamp()) {
        stored.setMaxTimestamp(maxTimestamp, false);
      }
      return stored;
    } catch (DecompressionLimitException e) {
      throw new ApiException(ErrorCode.MESSAGE_TOO_LARGE, String.valueOf(e.getMessage()));
    } catch (MalformedInputException e) {
      throw createInvalidRecord(String.valueOf(e.getMessage()));
    } catch (MemoryLimitException e) {
      throw new ApiException(
          ErrorCode.REQUEST_TIMED_OUT, "The batch was not appended: " + e.getMessage());
    } finally {
      budget.releaseBuffers(0);
    }
  }

  private static ScanResult scanBatch(
      RecordBatch batch, TopicPolicy policy, long wallClockMs, ValidationBudget budget) {
    if (batch.compression() == Compression.NONE) {
      return checkRecords(batch.openCursor(), policy, wallClockMs, budget);
    }
    int batchLimitBytes = budget.getBatchLimitBytes(policy.maxDecompressedBytes());
    int scanLimitBytes = budget.startDecompression(batch.sizeBytes(), batchLimitBytes);
    // A scan that fails is charged as if it had reached the limit.
    long decompressedBytes = scanLimitBytes;
    try {
      ScanResult scan =
          batch.scanRecords(
              scanLimitBytes, budget, cursor -> checkRecords(cursor, policy, wallClockMs, budget));
      decompressedBytes = scan.decompressedBytes();
      return scan;
    } catch (InvalidRecordsException e) {
      decompressedBytes = e.decompressedBytes;
      throw e;
    } catch (DecompressionLimitException e) {
      budget.requireBulkLoopIf(scanLimitBytes < batchLimitBytes);
      throw e;
    } finally {
      budget.recordDecompression(decompressedBytes);
    }
  }

  private static void checkSize(RecordBatch batch, TopicPolicy policy, ValidationBudget budget) {
    if (batch.sizeBytes() > policy.maxBatchBytes()) {
      throw new ApiException(
          ErrorCode.MESSAGE_TOO_LARGE,
          "The record batch has %d bytes, above max.message.bytes=%d"
              .formatted(batch.sizeBytes(), policy.maxBatchBytes()));
    }
    int limitBytes = budget.getBatchLimitBytes(policy.maxBatchBytes());
    if (batch.sizeBytes() > limitBytes) {
      throw new ApiException(
          ErrorCode.MESSAGE_TOO_LARGE,
          "The record batch has %d bytes, above the %d that this broker's heap allows"
              .formatted(batch.sizeBytes(), limitBytes));
    }
    if (batch.sizeBytes() > policy.segmentBytes()) {
      throw new ApiException(
          ErrorCode.RECORD_LIST_TOO_LARGE,
          "The record batch has %d bytes, above segment.bytes=%d"
              .formatted(batch.sizeBytes(), policy.segmentBytes()));
    }
  }

  private static void checkHeader(RecordBatch batch) {
    if (batch.baseOffset() != 0) {
      throw createInvalidRecord("Expected base offset 0, found " + batch.baseOffset());
    }
    if (batch.recordCount() <= 0 || batch.recordCount() - 1 != batch.lastOffsetDelta()) {
      throw createInvalidRecord(
          "The record count %d does not match the last offset delta %d"
              .formatted(batch.recordCount(), batch.lastOffsetDelta()));
    }
    if (batch.isControl()) {
      throw createInvalidRecord("Clients may not write control batches");
    }
    if (batch.producerId() >= 0 && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
      throw createInvalidRecord(
          "Producer %d has a negative sequence %d or epoch %d"
              .formatted(batch.producerId(), batch.baseSequence(), batch.producerEpoch()));
    }
    if (batch.isTransactional() && batch.producerId() < 0) {
      throw createInvalidRecord(
          "A transactional batch needs a producer id, found " + batch.producerId());
    }
    if (batch.isLogAppendTime()) {
      throw new ApiException(
          ErrorCode.INVALID_TIMESTAMP, "Clients may not set the timestamp type LogAppendTime");
    }
  }

  private static ScanResult checkRecords(
      RecordCursor cursor, TopicPolicy policy, long wallClockMs, ValidationBudget budget) {

    long maxTimestamp = NO_TIMESTAMP;
    List<ProduceResponse.RecordError> recordErrors = new ArrayList<>(0);
    ErrorCode error = ErrorCode.INVALID_RECORD;
    for (int index = 0; cursor.next(); index++) {
      boolean hasWrongDelta = cursor.offsetDelta() != index;
      boolean lacksKey = cursor.keySize() < 0 && policy.logPolicy().compacts();
      if (hasWrongDelta
          || lacksKey
          || !isTimestampAllowed(cursor.timestamp(), policy, wallClockMs)) {
        error = hasWrongDelta || lacksKey ? error : ErrorCode.INVALID_TIMESTAMP;
        if (budget.tryAddRecordError() || recordErrors.isEmpty()) {
          recordErrors.add(
              new ProduceResponse.RecordError(
                  index, describeProblem(cursor, index, lacksKey, wallClockMs)));
        }
      }
      maxTimestamp = Math.max(maxTimestamp, cursor.timestamp());
    }
    if (!recordErrors.isEmpty()) {
      throw new InvalidRecordsException(error, recordErrors, cursor.getPosition());
    }
    return new ScanResult(maxTimestamp, cursor.getPosition());
  }

  private static String describeProblem(
      RecordCursor cursor, int index, boolean lacksKey, long wallClockMs) {
    if (cursor.offsetDelta() != index) {
      return "Record %d has offset delta %d".formatted(index, cursor.offsetDelta());
    }
    return lacksKey
        ? "Record %d has no key, which a compacted topic requires".formatted(index)
        : "Record %d has timestamp %d, too far from the broker's time %d"
            .formatted(index, cursor.timestamp(), wallClockMs);
  }

  private static boolean isTimestampAllowed(long timestamp, TopicPolicy policy, long wallClockMs) {
    return policy.usesLogAppendTime()
        || timestamp == NO_TIMESTAMP
        || (timestamp > wallClockMs
            ? timestamp - wallClockMs <= policy.timestampAfterMaxMs()
            : timestamp >= wallClockMs - policy.timestampBeforeMaxMs());
  }

  private static ApiException createInvalidRecord(String message) {
    return new ApiException(ErrorCode.INVALID_RECORD, message);
  }
}
