package io.towline.controller.engine;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Instants;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.raft.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted writes of one leader epoch. It packs operations' records into batches, appends
 * them, and runs each operation's completion when its last batch has committed.
 */
final class WritePipeline {
  /**
   * Stock peers refuse batches above 8 MiB. The rest is for the framing of each record, and for the
   * records that precede a large one in a split operation.
   */
  private static final int MAX_ATOMIC_BYTES = (8 << 20) - (512 << 10);

  /** The size at which a batch takes no further operation. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  /** An operation that waits for a batch; with {@code error} if it is to be refused. */
  record Waiter(Operation operation, @Nullable ApiException error) {
    void handleCommit(int epoch, long endOffset) {
      operation.recordCommit(endOffset);
      if (error == null) {
        operation.complete(epoch);
      } else {
        operation.fail(error.error(), error.getMessage());
      }
    }
  }

  private record Batch(
      int sizeBytes, long expectedEndOffset, @Nullable MetadataImage image, List<Waiter> waiters) {}

  private final int epoch;
  private final ReplicatedLog log;
  private final PendingImageListener pendingImages;
  private final CompressionPolicy compression;
  private final BatchEncoder encoder = new BatchEncoder();
  private final ArrayDeque<Batch> uncommittedBatches = new ArrayDeque<>();
  private List<Waiter> openWaiters = new ArrayList<>();
  private MetadataImage committedImage;
  private MetadataImage pendingImage;
  private long appendedEndOffset;
  private long appendedBatchCount;
  private long writtenBytes;
  private long uncommittedBytes;
  private long lastAppendMs;

  /** The offsets taken by control batches that the uncommitted batches did not expect. */
  private long offsetCorrection;

  WritePipeline(
      int epoch,
      ReplicatedLog log,
      PendingImageListener pendingImages,
      MetadataImage image,
      CompressionPolicy compression,
      long nowMs) {
    this.epoch = epoch;
    this.log = log;
    this.pendingImages = pendingImages;
    this.compression = compression;
    committedImage = image.getStableImage();
    pendingImage = image;
    appendedEndOffset = image.endOffset();
    lastAppendMs = nowMs;
  }

  int getEpoch() {
    return epoch;
  }

  long getUncommittedBytes() {
    return uncommittedBytes + encoder.getBatchBytes();
  }

  /** Returns the size of this epoch's batches before compression, the open one included. */
  long getWrittenBytes() {
    return writtenBytes + encoder.getBatchBytes();
  }

  long getPendingEndOffset() {
    return pendingImage.endOffset();
  }

  int getBrokerCount() {
    return pendingImage.cluster().brokers().size();
  }

  boolean isTowlineBroker(int brokerId) {
    Broker broker = pendingImage.getBroker(brokerId);
    return broker != null && IncarnationIds.isFromTowline(broker.incarnationId());
  }

  long getAppendedBatchCount() {
    return appendedBatchCount;
  }

  long getCommittedBatchCount() {
    return appendedBatchCount - uncommittedBatches.size();
  }

  long getLastAppendMs() {
    return lastAppendMs;
  }

  boolean shouldCompress() {
    return compression.shouldCompress(pendingImage.cluster());
  }

  ChangeSet beginChanges(Instants time, RandomGenerator random) {
    return new ChangeSet(pendingImage, committedImage, time, random);
  }

  /**
   * Adds the records of {@code changes} to the open batch, or to several if they may be split.
   *
   * @return the index of the batch that has the first record
   * @throws ApiException if one cannot be encoded, or if what must be atomic does not fit one
   *     batch; nothing is written then
   */
  long write(ChangeSet changes, Instants time) {
    int recordCount = changes.getRecordCount();
    if (changes.isAtomic() && recordCount > ChangeSet.MAX_ATOMIC_RECORD_COUNT) {
      throw createSizeError(recordCount + " records", ChangeSet.MAX_ATOMIC_RECORD_COUNT);
    }
    int sizeBytes =
        encoder.stageRecords(changes.getRecords(), changes.getImage().metadataVersion());
    int atomicBytes = changes.isAtomic() ? sizeBytes : encoder.getLongestStagedBytes();
    if (atomicBytes > MAX_ATOMIC_BYTES) {
      throw createSizeError(atomicBytes + " bytes", MAX_ATOMIC_BYTES);
    }
    if (encoder.getBatchRecordCount() > 0 && isBatchFull(recordCount, sizeBytes)) {
      appendBatch(pendingImage, time);
    }
    long firstBatchIndex = appendedBatchCount;
    for (int index = 0; index < recordCount; index++) {
      if (!changes.isAtomic() && index > 0 && isBatchFull(1, 0)) {
        appendBatch(null, time);
      }
      encoder.addStagedRecord(index, time.wallClockMs());
    }
    pendingImage = changes.buildImage();
    return firstBatchIndex;
  }

  /** Makes {@code waiter} wait for the open batch, which is appended after its request arrived. */
  void addWaiter(Waiter waiter) {
    openWaiters.add(waiter);
  }

  /**
   * Returns whether operations wait for a confirmation of leadership that no record provides. One
   * such NoOp is in flight at most, so reads cannot flood the log.
   */
  boolean needsNoOp() {
    return !openWaiters.isEmpty()
        && encoder.getBatchRecordCount() == 0
        && uncommittedBatches.isEmpty();
  }

  /** Appends the open batch if it has records. */
  void flush(Instants time) {
    if (encoder.getBatchRecordCount() > 0) {
      appendBatch(pendingImage, time);
    }
  }

  /** Handles the commit of the oldest uncommitted batch. */
  void handleBatchCommit(long endOffset) {
    Batch batch = uncommittedBatches.removeFirst();
    uncommittedBytes -= batch.sizeBytes();
    long drift = endOffset - batch.expectedEndOffset() - offsetCorrection;
    offsetCorrection += drift;
    pendingImage = pendingImage.withEndOffset(pendingImage.endOffset() + drift);
    if (batch.image() != null) {
      committedImage = batch.image().withEndOffset(endOffset);
    }
    batch.waiters().forEach(waiter -> waiter.handleCommit(epoch, endOffset));
  }

  /** Returns the waiters of each uncommitted batch in order, and last those of the open batch. */
  List<List<Waiter>> getWaiters() {
    return Stream.concat(uncommittedBatches.stream().map(Batch::waiters), Stream.of(openWaiters))
        .toList();
  }

  private boolean isBatchFull(int addedRecordCount, int addedBytes) {
    return encoder.getBatchRecordCount() + addedRecordCount > ChangeSet.MAX_ATOMIC_RECORD_COUNT
        || encoder.getBatchBytes() + addedBytes > TARGET_BATCH_BYTES;
  }

  /** Appends the open batch; {@code image} is null if the batch ends inside an operation. */
  private void appendBatch(@Nullable MetadataImage image, Instants time) {
    appendedBatchCount++;
    appendedEndOffset += encoder.getBatchRecordCount();
    writtenBytes += encoder.getBatchBytes();
    ByteBuffer bytes = encoder.finishBatch(shouldCompress());
    uncommittedBatches.add(new Batch(bytes.remaining(), appendedEndOffset, image, openWaiters));
    openWaiters = new ArrayList<>();

    uncommittedBytes += bytes.remaining();
    lastAppendMs = time.monotonicMs();
    pendingImages.addPendingImage(epoch, image);
    log.append(epoch, bytes);
  }

  private static ApiException createSizeError(String size, int limit) {
    return new ApiException(
        ErrorCode.POLICY_VIOLATION,
        "The request needs %s in one atomic batch, but the limit is %d. Split it."
            .formatted(size, limit));
  }
}
