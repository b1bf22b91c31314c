package io.towline.storage.compaction;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys for one compaction pass. Keys that exceed the heap buffer go to a {@link
 * KeySpill}, so that one pass covers them. Without disk space for that, the pass ends early.
 *
 * @param dirtyOffset the end of the records that an earlier pass has compacted
 */
record KeyScan(
    PartitionLog log,
    Disk disk,
    AbortedTransactions aborted,
    long dirtyOffset,
    long endOffset,
    long bufferBytes,
    BooleanSupplier isCanceled) {
  /** A table of this many keys is near the greatest length of an array. */
  private static final int MAX_TABLE_KEY_COUNT = 1 << 28;

  /** A spill takes at most this fraction of the free space. */
  private static final int FREE_SPACE_DIVISOR = 4;

  /** What the records below {@code endOffset} supersede. */
  record Result(SupersededRecords superseded, long endOffset) {}

  Result readKeys() throws IOException {
    var superseded = new SupersededRecords(aborted, getMaxKeyCount());
    long offset = fillTable(superseded);
    if (offset >= endOffset || !superseded.isTableFull() || isCanceled.getAsBoolean()) {
      return new Result(superseded, offset);
    }
    Result result = spillKeys(superseded, offset);
    if (result != null) {
      return result;
    }
    superseded = new SupersededRecords(aborted, getMaxKeyCount());
    return new Result(superseded, fillTable(superseded));
  }

  private int getMaxKeyCount() {
    return (int) Math.min(bufferBytes / KeyTable.BYTES_PER_KEY, MAX_TABLE_KEY_COUNT);
  }

  /** Returns the offset that it reached. A record's mark takes a bit. */
  private long fillTable(SupersededRecords superseded) throws IOException {
    var batches = new BatchCursor(log, dirtyOffset, endOffset);
    long recordCount = 0;
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      superseded.addBatch(batch);
      recordCount += batch.recordCount();
      if (superseded.isTableFull()
          || recordCount / Byte.SIZE >= bufferBytes
          || isCanceled.getAsBoolean()) {
        return batch.endOffset();
      }
    }
    return endOffset;
  }

  /** Returns null if it is canceled, or exceeds the space for the spill or for the marks. */
  private @Nullable Result spillKeys(SupersededRecords superseded, long startOffset)
      throws IOException {
    Path dataDirectory = Disk.getParent(log.getDirectory());
    long maxEntryCount =
        disk.getUsableBytes(dataDirectory) / FREE_SPACE_DIVISOR / KeySpill.ENTRY_BYTES;
    long maxDirtyCount =
        Math.min(maxEntryCount / 2, (long) getMaxKeyCount() * KeySpill.BUCKET_COUNT * 3 / 4);
    if (maxDirtyCount <= getMaxKeyCount()) {
      return null;
    }
    try (var spill = new KeySpill(disk, dataDirectory)) {
      superseded.startSpill(spill);
      long reachedOffset = spillRange(superseded, spill, startOffset, endOffset, maxDirtyCount);
      if (spillRange(superseded, spill, 0, dirtyOffset, maxEntryCount) < dirtyOffset) {
        return null;
      }
      for (int index = 0; index < KeySpill.BUCKET_COUNT; index++) {
        superseded.markBucket(spill, index, dirtyOffset);
        if (superseded.getMarkBytes() > bufferBytes || isCanceled.getAsBoolean()) {
          return null;
        }
      }
      return new Result(superseded, reachedOffset);
    }
  }

  /** Returns the offset that it reached. */
  private long spillRange(
      SupersededRecords superseded, KeySpill spill, long start, long end, long maxEntryCount)
      throws IOException {
    var batches = new BatchCursor(log, start, end);
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      superseded.spillBatch(batch, spill);
      if (spill.getEntryCount() >= maxEntryCount || isCanceled.getAsBoolean()) {
        return batch.endOffset();
      }
    }
    return end;
  }
}
