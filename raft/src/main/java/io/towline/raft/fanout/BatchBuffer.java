package io.towline.raft.fanout;

import io.netty.buffer.ByteBuf;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Consecutive committed batches in one off-heap buffer, with an index by offset. The buffer is not
 * pooled, so the release of its last slice returns the memory. Not thread-safe.
 */
final class BatchBuffer {
  private static final int INITIAL_BATCH_CAPACITY = 64;

  /** Whole batches. The holder must release {@code owner}. */
  record Slice(ByteBuffer batches, ByteBuf owner) {}

  private final ByteBuf buffer;

  /**
   * Entry i is the offset and buffer index at which batch i begins; entry batchCount is the end.
   */
  private long[] offsets = new long[INITIAL_BATCH_CAPACITY];

  private int[] positions = new int[INITIAL_BATCH_CAPACITY];
  private int batchCount;

  BatchBuffer(ByteBuf buffer) {
    this.buffer = buffer;
  }

  static BatchBuffer copyOf(ByteBuffer batches, IntFunction<ByteBuf> bufferFactory) {
    var copy = new BatchBuffer(bufferFactory.apply(batches.remaining()));
    copy.append(batches);
    return copy;
  }

  long getStartOffset() {
    return offsets[0];
  }

  long getEndOffset() {
    return offsets[batchCount];
  }

  int getSizeBytes() {
    return positions[batchCount];
  }

  int getFreeBytes() {
    return buffer.writableBytes();
  }

  boolean contains(long offset) {
    return offset >= getStartOffset() && offset < getEndOffset();
  }

  /** Appends whole batches that continue the previous ones and fit the free bytes. */
  void append(ByteBuffer batches) {
    buffer.writeBytes(batches.duplicate());
    for (int index = batches.position(); index < batches.limit(); ) {
      RecordBatch batch = RecordBatch.wrap(batches, index);
      if (batchCount + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        positions = Arrays.copyOf(positions, offsets.length);
      }
      offsets[batchCount] = batch.baseOffset();
      offsets[batchCount + 1] = batch.endOffset();
      positions[batchCount + 1] = positions[batchCount] + batch.sizeBytes();
      batchCount++;
      index += batch.sizeBytes();
    }
  }

  /**
   * Returns the batches from the one that contains {@code fromOffset} up to {@code toOffset}: at
   * least one, and more while they fit {@code maxBytes}.
   */
  Slice slice(long fromOffset, long toOffset, int maxBytes) {
    int first = findByOffset(fromOffset);
    int lastFitting = findByPosition((long) positions[first] + maxBytes);
    int end = Math.max(first + 1, Math.min(findByOffset(toOffset), lastFitting));
    return new Slice(
        buffer.nioBuffer(positions[first], positions[end] - positions[first]), buffer.retain());
  }

  /** Returns the last batches that fit {@code maxBytes}. They are valid until {@link #release}. */
  ByteBuffer getLastBatches(int maxBytes) {
    int position = positions[findByPosition((long) getSizeBytes() - maxBytes - 1) + 1];
    return buffer.nioBuffer(position, getSizeBytes() - position);
  }

  /** Frees the buffer once no slice uses it. */
  void release() {
    buffer.release();
  }

  private int findByOffset(long offset) {
    return toFloorIndex(Arrays.binarySearch(offsets, 0, batchCount + 1, offset));
  }

  private int findByPosition(long position) {
    int key = Math.clamp(position, -1, Integer.MAX_VALUE);
    return toFloorIndex(Arrays.binarySearch(positions, 0, batchCount + 1, key));
  }

  /** Converts the result of a binary search to the index of the last element not above the key. */
  private static int toFloorIndex(int searchResult) {
    return searchResult >= 0 ? searchResult : -searchResult - 2;
  }
}
