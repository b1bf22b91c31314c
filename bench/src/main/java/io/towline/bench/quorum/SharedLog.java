package io.towline.bench.quorum;

import java.nio.ByteBuffer;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one copy of the log that all observers compare their batch headers with. It passes each
 * committed batch to a consumer once, in offset order. Thread-safe.
 */
final class SharedLog {
  private record BatchKey(long baseOffset, int epoch) {}

  /** Size of the BaseOffset and BatchLength fields, which BatchLength excludes. */
  static final int LOG_OVERHEAD_BYTES = 12;

  static final int LENGTH_POSITION = 8;
  private static final int EPOCH_POSITION = 12;
  private static final int CRC_POSITION = 17;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;

  private final Checks checks;
  private final int observerLoopCount;
  private final Consumer<Batch> committedBatchConsumer;
  private final ConcurrentHashMap<BatchKey, Batch> receivedBatches = new ConcurrentHashMap<>();

  /** It is changed only under this object's lock. */
  private final ConcurrentSkipListMap<Long, Batch> committedBatches = new ConcurrentSkipListMap<>();

  private volatile long committedEndOffset;

  SharedLog(Checks checks, int observerLoopCount, Consumer<Batch> committedBatchConsumer) {
    this.checks = checks;
    this.observerLoopCount = observerLoopCount;
    this.committedBatchConsumer = committedBatchConsumer;
  }

  long getCommittedEndOffset() {
    return committedEndOffset;
  }

  /**
   * Returns the shared batch for the header at {@code position}; only the first caller copies it.
   * {@code previous} is the batch that the caller received before, or null.
   */
  Batch internBatch(ByteBuffer buffer, int position, int sizeBytes, @Nullable Batch previous) {
    long baseOffset = buffer.getLong(position);
    long endOffset = baseOffset + buffer.getInt(position + LAST_OFFSET_DELTA_POSITION) + 1;
    int epoch = buffer.getInt(position + EPOCH_POSITION);
    int crc = buffer.getInt(position + CRC_POSITION);
    Batch batch = previous == null ? null : previous.successorHint;
    if (batch == null || batch.baseOffset != baseOffset || batch.epoch != epoch) {
      batch =
          receivedBatches.computeIfAbsent(
              new BatchKey(baseOffset, epoch),
              _ -> {
                var bytes = new byte[sizeBytes];
                buffer.get(position, bytes);
                return new Batch(baseOffset, endOffset, epoch, crc, bytes, observerLoopCount);
              });
      if (previous != null) {
        previous.successorHint = batch;
      }
    }
    if (batch.crc != crc || batch.endOffset != endOffset) {
      checks.reportViolation(
          "Batch %s was also received with endOffset=%d crc=%08x".formatted(batch, endOffset, crc));
    }
    return batch;
  }

  void commitBatch(Batch batch) {
    if (batch.committed) {
      return;
    }
    synchronized (this) {
      if (batch.committed) {
        return;
      }
      var preceding = committedBatches.lowerEntry(batch.endOffset);
      if (preceding != null && preceding.getValue().endOffset > batch.baseOffset) {
        checks.reportViolation(
            "Committed batches overlap: %s and %s".formatted(preceding.getValue(), batch));
        return;
      }
      committedBatches.put(batch.baseOffset, batch);
      for (Batch next; (next = committedBatches.get(committedEndOffset)) != null; ) {
        committedBatchConsumer.accept(next);
        committedEndOffset = next.endOffset;
      }
      batch.committed = true;
    }
  }

  /** Lets the log start at a snapshot, if no observer has committed a batch before it. */
  synchronized void startAtSnapshotIfEmpty(long snapshotEndOffset) {
    if (committedBatches.isEmpty() && committedEndOffset == 0) {
      committedEndOffset = snapshotEndOffset;
    }
  }

  void markRangeVisible(long startOffset, long endOffset, int loopIndex, long nowNanos) {
    committedBatches
        .subMap(startOffset, endOffset)
        .values()
        .forEach(batch -> batch.markVisible(loopIndex, nowNanos));
  }

  synchronized void checkContiguous() {
    Long nextOffset = committedBatches.ceilingKey(committedEndOffset);
    if (nextOffset != null) {
      checks.reportViolation(
          "No observer received offsets %d..%d".formatted(committedEndOffset, nextOffset - 1));
    }
  }
}
