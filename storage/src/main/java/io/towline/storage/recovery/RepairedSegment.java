package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The batches that replace a segment: its valid ones, and another replica's for the rest. */
final class RepairedSegment {
  /** A damaged range is filtered in parts, which end at either limit. */
  private static final int MAX_RANGE_BYTES = 8 << 20;

  private static final int MAX_RANGE_RECORD_COUNT = 200_000;

  /** How the batches of the two replicas are combined. */
  enum Mode {
    /** The copy's batches are taken as they are. The caller proves that they are the lost ones. */
    EXACT,

    /** The copy must not have compacted a damaged offset. {@link CopiedRangeFilter} applies. */
    FILTERED,

    /** {@link CopiedRangeFilter} applies, and the caller has found the {@link RemovedRecords}. */
    COMPACTED
  }

  private final PartitionLog log;
  private final RemoteCopy copy;
  private final Mode mode;
  private final long endOffset;
  private final BooleanSupplier isCanceled;
  private final DamagedLogCursor stored;
  private final CopyCursor copied;
  private final ArrayDeque<RecordBatch> output = new ArrayDeque<>();

  private @Nullable RemovedRecords removed;
  private boolean isOutputCopied;
  private long readOffset;
  private long outputEndOffset;
  private long compactedEndOffset = -1;
  private boolean hasCopiedBatch;
  private boolean hasCopiedFiller;
  private boolean isCopyCompacted;

  RepairedSegment(
      PartitionLog log,
      RemoteCopy copy,
      Mode mode,
      long baseOffset,
      long endOffset,
      BooleanSupplier isCanceled) {
    this.log = log;
    this.copy = copy;
    this.mode = mode;
    this.endOffset = endOffset;
    this.isCanceled = isCanceled;
    stored = new DamagedLogCursor(log);
    copied = new CopyCursor(log, copy);
    readOffset = baseOffset;
    outputEndOffset = baseOffset;
  }

  void setRemovedRecords(RemovedRecords removed) {
    this.removed = removed;
  }

  /** Whether the batch that was read last is not one of the segment's valid ones. */
  boolean isOutputCopied() {
    return isOutputCopied;
  }

  boolean hasCopiedBatch() {
    return hasCopiedBatch;
  }

  /** Whether the copy has supplied the filler of records that it has lost too. */
  boolean hasCopiedFiller() {
    return hasCopiedFiller;
  }

  /** Whether a read has failed because only {@link Mode#COMPACTED} can use the copy. */
  boolean isCopyCompacted() {
    return isCopyCompacted;
  }

  /** Returns null after the last batch. */
  @Nullable ByteBuffer readNextBatch() throws UnusableCopyException {
    while (output.isEmpty() && outputEndOffset < endOffset) {
      if (isCanceled.getAsBoolean()) {
        throw new UnusableCopyException("the repair was canceled");
      }
      readOffset = Math.max(readOffset, log.getStartOffset());
      RecordBatch batch = readOffset < endOffset ? stored.findBatch(readOffset) : null;
      isOutputCopied = batch == null;
      if (batch != null) {
        addBatch(removed == null ? batch : removed.filterBatch(batch));
        readOffset = batch.endOffset();
      } else if (readOffset < endOffset) {
        copyRange(Math.min(stored.getUnreadableEndOffset(), endOffset));
      } else {
        // A segment must end where the next begins.
        addBatch(createCompactedFiller(endOffset - 1));
      }
    }
    return output.isEmpty() ? null : output.removeFirst().toBuffer();
  }

  /** Adds the copy's batches from {@code readOffset} on, at most up to {@code rangeEndOffset}. */
  private void copyRange(long rangeEndOffset) throws UnusableCopyException {
    hasCopiedBatch = true;
    long startOffset = readOffset;
    var range = new ArrayList<RecordBatch>();
    long hash = 0;
    long sizeBytes = 0;
    long recordCount = 0;
    while (readOffset < rangeEndOffset
        && sizeBytes < MAX_RANGE_BYTES
        && recordCount < MAX_RANGE_RECORD_COUNT) {
      RecordBatch batch = copied.findBatch(readOffset, rangeEndOffset);
      checkGap(batch);
      hash = CopyCursor.addToHash(hash, batch);
      sizeBytes += batch.sizeBytes();
      recordCount += batch.recordCount();
      range.add(batch);
      readOffset = batch.endOffset();
    }
    List<RecordBatch> kept = range;
    if (mode != Mode.EXACT) {
      if (compactedEndOffset < 0) {
        compactedEndOffset =
            new DamagedLogCursor(log).findCompactedEndOffset(startOffset, isCanceled);
      }
      kept =
          new CopiedRangeFilter(log, copy, range)
              .filterBatches(compactedEndOffset).stream()
                  // Only an epoch's start and the segment's end need such a filler, and get a new
                  // one.
                  .filter(batch ->
                      !FillerBatches.isFiller(batch) || FillerBatches.replacesLostRecords(batch))
                  .toList();
      // While the copy has the range unchanged, it has every successor and marker that it needs.
      new CopyCursor(log, copy).requireHash(startOffset, readOffset, hash);
    }
    kept.forEach(this::addBatch);
  }

  private void checkGap(RecordBatch batch) throws UnusableCopyException {
    boolean isLost = FillerBatches.replacesLostRecords(batch);
    hasCopiedFiller |= isLost;
    isCopyCompacted = mode == Mode.FILTERED && FillerBatches.hasCompactionGap(readOffset, batch);
    if (isCopyCompacted || (isLost && mode == Mode.EXACT)) {
      throw new UnusableCopyException("it lacks records after offset=" + readOffset);
    }
  }

  /** A filler of one replica can end inside a batch of the other, whose records are gone then. */
  private void addBatch(@Nullable RecordBatch batch) {
    if (batch == null || batch.baseOffset() < outputEndOffset) {
      return;
    }
    if (batch.baseOffset() > outputEndOffset && !FillerBatches.replacesLostRecords(batch)) {
      // As after a compaction, each leader epoch starts with a batch.
      for (EpochCache.Entry entry : log.getEpochs().entries()) {
        if (entry.startOffset() >= outputEndOffset && entry.startOffset() < batch.baseOffset()) {
          appendOutput(createCompactedFiller(entry.startOffset()));
        }
      }
    }
    appendOutput(batch);
  }

  private void appendOutput(RecordBatch batch) {
    output.add(batch);
    outputEndOffset = batch.endOffset();
  }

  private RecordBatch createCompactedFiller(long offset) {
    return RecordBatch.wrap(
        FillerBatches.createCompactedBatch(offset, log.getEpochs().getEpochAt(offset)));
  }
}
