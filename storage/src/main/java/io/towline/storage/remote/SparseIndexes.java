package io.towline.storage.remote;

import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Writes and searches stock's offset index and time index of one segment. */
public final class SparseIndexes {
  /** Stock's default {@code index.interval.bytes}. */
  private static final int INTERVAL_BYTES = 4096;

  /** An int32 relative offset, then the int32 position of a batch at or before that offset. */
  private static final int OFFSET_ENTRY_BYTES = 8;

  /** An int64 timestamp, then the int32 relative offset up to which it is the greatest. */
  private static final int TIME_ENTRY_BYTES = 12;

  /** The batch that has {@code relativeOffset} is the first with {@code timestamp}. */
  public record TimeEntry(long timestamp, int relativeOffset) {}

  private final long baseOffset;
  private final WireWriter offsetEntries = new WireWriter();
  private final WireWriter timeEntries = new WireWriter();
  private int sizeBytes;
  private int indexedPosition;
  private long maxTimestamp = Batches.NO_TIMESTAMP;
  private long maxTimestampOffset;
  private long indexedTimestamp = Batches.NO_TIMESTAMP;

  public SparseIndexes(long baseOffset) {
    this.baseOffset = baseOffset;
  }

  public void addBatch(RecordBatch batch) {
    if (batch.maxTimestamp() > maxTimestamp) {
      maxTimestamp = batch.maxTimestamp();
      maxTimestampOffset = batch.lastOffset();
    }
    if (sizeBytes - indexedPosition > INTERVAL_BYTES) {
      offsetEntries.writeInt(Math.toIntExact(batch.lastOffset() - baseOffset));
      offsetEntries.writeInt(sizeBytes);
      indexedPosition = sizeBytes;
      addTimeEntry();
    }
    sizeBytes += batch.sizeBytes();
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public byte[] encodeOffsetIndex() {
    return copyBytes(offsetEntries);
  }

  /** The last entry has the segment's greatest timestamp. */
  public byte[] encodeTimeIndex() {
    addTimeEntry();
    return copyBytes(timeEntries);
  }

  /** Returns the position of a batch that starts below {@code relativeOffset}, or 0. */
  public static int findPositionBefore(byte[] offsetIndex, long relativeOffset) {
    var entries = ByteBuffer.wrap(offsetIndex);
    int index =
        findLastBelow(
            offsetIndex.length / OFFSET_ENTRY_BYTES,
            entry -> entries.getInt(entry * OFFSET_ENTRY_BYTES),
            relativeOffset);
    return index < 0 ? 0 : entries.getInt(index * OFFSET_ENTRY_BYTES + Integer.BYTES);
  }

  /**
   * Returns an entry up to which every timestamp is less than {@code timestamp}. Its successor says
   * the same of a later offset, so that damage to one of the two cannot skip a record.
   */
  public static Optional<TimeEntry> findEntryBefore(byte[] timeIndex, long timestamp) {
    var entries = ByteBuffer.wrap(timeIndex);
    IntFunction<TimeEntry> reader =
        index ->
            new TimeEntry(
                entries.getLong(index * TIME_ENTRY_BYTES),
                entries.getInt(index * TIME_ENTRY_BYTES + Long.BYTES));
    int index =
        findLastBelow(
            timeIndex.length / TIME_ENTRY_BYTES, entry -> reader.apply(entry).timestamp, timestamp);
    return index < 1
        ? Optional.empty()
        : Optional.of(reader.apply(index - 1))
            .filter(entry ->
                entry.timestamp < timestamp
                    && entry.relativeOffset < reader.apply(index).relativeOffset);
  }

  private static int findLastBelow(int entryCount, IntToLongFunction keys, long key) {
    int low = 0;
    for (int high = entryCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys.applyAsLong(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  private void addTimeEntry() {
    if (maxTimestamp > indexedTimestamp) {
      timeEntries.writeLong(maxTimestamp);
      timeEntries.writeInt(Math.toIntExact(maxTimestampOffset - baseOffset));
      indexedTimestamp = maxTimestamp;
    }
  }

  private static byte[] copyBytes(WireWriter writer) {
    var bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }
}
