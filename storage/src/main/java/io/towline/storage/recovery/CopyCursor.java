package io.towline.storage.recovery;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;

/** Reads those batches of another replica that belong to the local log, at ascending offsets. */
final class CopyCursor {
  private final PartitionLog log;
  private final RemoteCopy copy;
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();

  CopyCursor(PartitionLog log, RemoteCopy copy) {
    this.log = log;
    this.copy = copy;
  }

  /** Returns the batch that holds {@code offset}, or the first after it. */
  RecordBatch findBatch(long offset) throws UnusableCopyException {
    while (!batches.isEmpty() && batches.getFirst().endOffset() <= offset) {
      batches.removeFirst();
    }
    if (batches.isEmpty()) {
      readBatches(offset);
    }
    return batches.getFirst();
  }

  /** The same, but a filler ends the range if the batch extends beyond {@code endOffset}. */
  RecordBatch findBatch(long offset, long endOffset) throws UnusableCopyException {
    RecordBatch batch = findBatch(offset);
    if (batch.endOffset() <= endOffset) {
      return batch;
    }
    int epoch = log.getEpochs().getEpochAt(endOffset - 1);
    return RecordBatch.wrap(
        FillerBatches.replacesLostRecords(batch)
            ? FillerBatches.createMissingBatch(
                endOffset - 1, epoch, /* mayHaveMarkers= */ !FillerBatches.replacesNoMarkers(batch))
            : FillerBatches.createCompactedBatch(endOffset - 1, epoch));
  }

  /**
   * Returns a hash of the batches from {@code offset} to {@code endOffset}. Compaction only
   * removes, so a range with the same hash at two times was the same in between.
   */
  private long hashRange(long offset, long endOffset) throws UnusableCopyException {
    long hash = 0;
    while (offset < endOffset) {
      RecordBatch batch = findBatch(offset, endOffset);
      hash = addToHash(hash, batch);
      offset = batch.endOffset();
    }
    return hash;
  }

  /** Throws unless {@link #hashRange} returns {@code expectedHash}. */
  void requireHash(long offset, long endOffset, long expectedHash) throws UnusableCopyException {
    if (hashRange(offset, endOffset) != expectedHash) {
      throw new UnusableCopyException(
          "it has compacted offsets %d to %d during the repair".formatted(offset, endOffset - 1));
    }
  }

  static long addToHash(long hash, RecordBatch batch) {
    return HashCommon.murmurHash3(hash + batch.baseOffset())
        + batch.toBuffer().getInt(RecordBatch.CHECKSUM_INDEX);
  }

  static List<RecordBatch> readUnverified(RemoteCopy copy, long offset)
      throws UnusableCopyException {
    try {
      return RecordBatch.split(copy.read(offset));
    } catch (IOException | MalformedInputException e) {
      throw new UnusableCopyException(
          "the read at offset=%d failed: %s".formatted(offset, e.getMessage()));
    }
  }

  private void readBatches(long offset) throws UnusableCopyException {
    readUnverified(copy, offset).stream()
        .takeWhile(batch -> batch.endOffset() > offset && isInLog(batch))
        .forEach(batches::add);
    if (batches.isEmpty()) {
      throw new UnusableCopyException("it has no matching batch at offset=" + offset);
    }
  }

  /** Two logs that have the same leader epoch at {@code lastOffset} are equal up to that offset. */
  private boolean isInLog(RecordBatch batch) {
    return batch.isValid()
        && batch.endOffset() <= log.getEndOffset()
        && batch.leaderEpoch() == log.getEpochs().getEpochAt(batch.lastOffset());
  }
}
