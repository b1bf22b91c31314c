package io.towline.broker.produce;

import io.towline.network.RequestMemory;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MemoryMeter;

/**
 * Bounds the work and the memory for validating the batches of one Produce request. Work is
 * measured in decompressed bytes. Not thread-safe.
 */
final class ValidationBudget implements MemoryMeter {
  /** A few milliseconds with gzip, and less with the other codecs. */
  private static final int MAX_INLINE_WORK_BYTES = 1 << 20;

  /** No further batch is started after this much work, plus the ratio times the received bytes. */
  private static final long BASE_WORK_BYTES = 128 << 20;

  private static final int MAX_SUSTAINED_RATIO = 32;
  private static final int TYPICAL_RATIO = 3;

  /** Setting up a decompressor takes as long as producing this many bytes. */
  private static final int BATCH_WORK_BYTES = 4096;

  /** Compression takes about this many times as long as decompression. */
  private static final int COMPRESSION_WORK_FACTOR = 8;

  /** Compaction holds a batch decompressed several times. */
  private static final int BATCH_SHARE_DIVISOR = 4;

  private static final int MIN_BATCH_LIMIT_BYTES = 16 << 20;
  private static final int MAX_RECORD_ERROR_COUNT = 1_000;

  /** The current batch must be validated again after {@link #allowBulkWork}. */
  static final class InlineLimitException extends RuntimeException {
    private InlineLimitException() {
      super(null, null, false, false);
    }
  }

  private final RequestMemory memory;
  private boolean isInline = true;
  private long workBytes;
  private long maxWorkBytes = BASE_WORK_BYTES;
  private long bufferBytes;
  private long recordErrorCount;

  ValidationBudget(RequestMemory memory) {
    this.memory = memory;
  }

  void allowBulkWork() {
    isInline = false;
  }

  /** Returns the size that a batch may have, compressed or not, given the limit of its topic. */
  int getBatchLimitBytes(int topicLimitBytes) {
    long shareBytes = Math.max(MIN_BATCH_LIMIT_BYTES, memory.getLimitBytes() / BATCH_SHARE_DIVISOR);
    return (int) Math.min(topicLimitBytes, shareBytes);
  }

  /** Returns the size at which the decompression of the next batch must stop, or throws. */
  int startDecompression(int compressedBytes, int batchLimitBytes) {
    requireBulkLoopIf(workBytes + (long) TYPICAL_RATIO * compressedBytes > MAX_INLINE_WORK_BYTES);
    if (workBytes > maxWorkBytes) {
      // The error is retriable: the first batch of a request is always started.
      throw new ApiException(
          ErrorCode.REQUEST_TIMED_OUT,
          "The batch was not appended: the request's earlier batches expanded to more than %d bytes"
              .formatted(maxWorkBytes));
    }
    maxWorkBytes += (long) MAX_SUSTAINED_RATIO * compressedBytes;
    return isInline
        ? (int) Math.min(batchLimitBytes, MAX_INLINE_WORK_BYTES - workBytes)
        : batchLimitBytes;
  }

  void recordDecompression(long decompressedBytes) {
    workBytes += BATCH_WORK_BYTES + decompressedBytes;
  }

  /** Accounts for changing the codec of a batch, which holds it whole, or throws. */
  void startRecompression(long decompressedBytes) {
    if (isInline) {
      workBytes += COMPRESSION_WORK_FACTOR * (BATCH_WORK_BYTES + decompressedBytes);
      requireBulkLoopIf(workBytes > MAX_INLINE_WORK_BYTES);
    }
    // The decompressed and the compressed array each grow by doubling.
    reserve(3 * decompressedBytes);
  }

  void requireBulkLoopIf(boolean condition) {
    if (condition && isInline) {
      throw new InlineLimitException();
    }
  }

  /** Returns whether the response has room to name one more invalid record. */
  boolean tryAddRecordError() {
    return ++recordErrorCount <= MAX_RECORD_ERROR_COUNT;
  }

  /** Reserves a buffer until {@link #releaseBuffers}. */
  @Override
  public void reserve(long sizeBytes) {
    memory.reserve(sizeBytes);
    bufferBytes += sizeBytes;
  }

  /** Releases the buffers of the current batch, except {@code retainedBytes} of them. */
  void releaseBuffers(long retainedBytes) {
    if (bufferBytes > retainedBytes) {
      memory.release(bufferBytes - retainedBytes);
    }
    bufferBytes = 0;
  }
}
