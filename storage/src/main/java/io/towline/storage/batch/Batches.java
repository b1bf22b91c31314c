package io.towline.storage.batch;

import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.List;

/** Walks a buffer of consecutive record batches by byte index, without allocation. */
public final class Batches {
  public static final long NO_TIMESTAMP = -1;
  public static final int HEADER_BYTES = RecordBatch.HEADER_BYTES;
  public static final ByteBuffer NONE = ByteBuffer.allocate(0);

  private Batches() {}

  /** Returns the buffers of {@code records} without copying them. Each holds whole batches. */
  public static List<ByteBuffer> listBuffers(Records records) {
    return records instanceof Records.Composite composite
        ? composite.buffers()
        : List.of(records.toBuffer());
  }

  /**
   * Returns the first batch of {@code records}, and those after it that end within {@code
   * maxOffsetCount} of its base offset.
   */
  public static Records limitOffsetCount(Records records, long maxOffsetCount) {
    ByteBuffer bytes = records.toBuffer().slice();
    if (!bytes.hasRemaining()) {
      return records;
    }
    long maxOffset = getBaseOffset(bytes, 0) + maxOffsetCount;
    int end = skipBatches(bytes, getSize(bytes, 0), maxOffset, Integer.MAX_VALUE);
    return end == bytes.limit() ? records : new Records.Memory(bytes.slice(0, end));
  }

  public static long getBaseOffset(ByteBuffer bytes, int index) {
    return bytes.getLong(index);
  }

  public static long getEndOffset(ByteBuffer bytes, int index) {
    return getBaseOffset(bytes, index)
        + bytes.getInt(index + RecordBatch.LAST_OFFSET_DELTA_INDEX)
        + 1;
  }

  public static int getSize(ByteBuffer bytes, int index) {
    return bytes.getInt(index + RecordBatch.LENGTH_INDEX) + RecordBatch.PREFIX_BYTES;
  }

  public static int getEpoch(ByteBuffer bytes, int index) {
    return bytes.getInt(index + RecordBatch.LEADER_EPOCH_INDEX);
  }

  public static long getMaxTimestamp(ByteBuffer bytes, int index) {
    return bytes.getLong(index + RecordBatch.MAX_TIMESTAMP_INDEX);
  }

  /** Returns whether a header is at {@code index} whose batch fits in {@code availableBytes}. */
  public static boolean hasHeader(ByteBuffer bytes, int index, long availableBytes) {
    return bytes.limit() - index >= HEADER_BYTES
        && bytes.get(index + RecordBatch.MAGIC_INDEX) == RecordBatch.MAGIC
        && getSize(bytes, index) >= HEADER_BYTES
        && getSize(bytes, index) <= availableBytes
        && getEndOffset(bytes, index) > getBaseOffset(bytes, index);
  }

  /** Returns whether {@code bytes} holds the whole batch at {@code index}. */
  public static boolean isComplete(ByteBuffer bytes, int index) {
    return hasHeader(bytes, index, bytes.limit() - index);
  }

  public static boolean hasValidChecksum(ByteBuffer bytes, int index) {
    return RecordBatch.wrap(bytes, index).isValid();
  }

  /**
   * Returns the index after the complete batches from {@code index} that end at or before {@code
   * maxOffset} and fit in {@code maxBytes}.
   */
  public static int skipBatches(ByteBuffer bytes, int index, long maxOffset, int maxBytes) {
    int end = index;
    while (isComplete(bytes, end)
        && getEndOffset(bytes, end) <= maxOffset
        && end - index + getSize(bytes, end) <= maxBytes) {
      end += getSize(bytes, end);
    }
    return end;
  }
}
