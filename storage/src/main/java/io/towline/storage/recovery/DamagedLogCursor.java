package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the batches of a log that has unreadable ranges, at ascending offsets. */
final class DamagedLogCursor {
  private final PartitionLog log;
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();
  private long unreadableEndOffset;

  DamagedLogCursor(PartitionLog log) {
    this.log = log;
  }

  /**
   * Returns the batch that holds {@code offset} or the first after it, or null if the offsets from
   * there to {@link #getUnreadableEndOffset} are damaged or no longer in the log.
   */
  @Nullable RecordBatch findBatch(long offset) {
    while (!batches.isEmpty() && batches.getFirst().endOffset() <= offset) {
      batches.removeFirst();
    }
    if (batches.isEmpty() && offset >= unreadableEndOffset) {
      batches.addAll(readBatches(offset, Log.SCAN_BYTES));
      if (batches.isEmpty()) {
        unreadableEndOffset = findReadableOffset(offset);
      }
    }
    return batches.peekFirst();
  }

  long getUnreadableEndOffset() {
    return unreadableEndOffset;
  }

  /** Returns whether this log shows that compaction has removed records of {@code copied}. */
  boolean hasCompacted(RecordBatch copied) {
    RecordBatch batch = findBatch(copied.baseOffset());
    return batch != null && FillerBatches.hasCompactionGap(copied.baseOffset(), batch);
  }

  /** Returns the end of the last readable gap of compaction after {@code offset}, or else 0. */
  long findCompactedEndOffset(long offset, BooleanSupplier isCanceled)
      throws UnusableCopyException {
    long compactedEndOffset = 0;
    for (long endOffset = log.getEndOffset(); offset < endOffset; ) {
      if (isCanceled.getAsBoolean()) {
        throw new UnusableCopyException("the repair was canceled");
      }
      RecordBatch batch = findBatch(offset);
      if (batch != null && FillerBatches.hasCompactionGap(offset, batch)) {
        compactedEndOffset = batch.endOffset();
      }
      offset = batch == null ? unreadableEndOffset : batch.endOffset();
    }
    return compactedEndOffset;
  }

  /** Searches the segment of {@code damagedOffset} in doubling steps, and then by bisection. */
  private long findReadableOffset(long damagedOffset) {
    long high;
    synchronized (log) {
      if (damagedOffset < log.getStartOffset()) {
        return log.getStartOffset();
      }
      if (damagedOffset >= log.getEndOffset()) {
        return Long.MAX_VALUE;
      }
      high = log.getSegments().find(damagedOffset).getEndOffset();
    }
    long low = damagedOffset;
    while (high - low > 1) {
      long offset = low + Math.clamp(low - damagedOffset, 1, (high - low) / 2);
      if (readBatches(offset, 0).isEmpty()) {
        low = offset;
      } else {
        high = offset;
      }
    }
    return high;
  }

  private List<RecordBatch> readBatches(long offset, int maxBytes) {
    try {
      return RecordBatch.split(log.read(offset, Long.MAX_VALUE, maxBytes, true));
    } catch (IOException _) {
      return List.of();
    }
  }
}
