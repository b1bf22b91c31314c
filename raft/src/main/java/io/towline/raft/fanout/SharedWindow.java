package io.towline.raft.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.core.model.LogTail;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap copy of the latest committed batches, from which every observer's reply is a slice.
 *
 * <p>The first reader of a batch copies it in, so followers and the Raft thread pay nothing.
 * Committed bytes never change. When the buffer is full a new one takes over, and the old one is
 * freed after its last write to a socket.
 */
final class SharedWindow {
  private static final int CAPACITY_BYTES = 8 << 20;

  /** A new buffer repeats this much of the old one, for observers that are slightly behind. */
  private static final int OVERLAP_BYTES = 2 << 20;

  private static final int INITIAL_BATCH_CAPACITY = 1024;

  /** Whole batches. The holder must release {@code owner}. */
  record Slice(ByteBuffer batches, ByteBuf owner) {}

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /**
   * Entry i is the offset and buffer index at which batch i begins; entry batchCount is the end.
   */
  private long[] offsets = new long[INITIAL_BATCH_CAPACITY];

  private int[] positions = new int[INITIAL_BATCH_CAPACITY];
  private int batchCount;

  /**
   * Returns the batches from {@code fromOffset}, which {@code tail} contains, up to the committed
   * {@code toOffset}: at least one, and more while they fit {@code maxBytes}. Returns null if they
   * are too old, too large or not aligned to {@code fromOffset}.
   */
  synchronized @Nullable Slice read(LogTail tail, long fromOffset, long toOffset, int maxBytes) {
    long endOffset = offsets[batchCount];
    boolean hasGap =
        endOffset < fromOffset
            && (!tail.contains(endOffset)
                || tail.getSizeBytes(endOffset, fromOffset) > OVERLAP_BYTES);
    if (batchCount == 0 || hasGap) {
      restartAt(fromOffset);
    }
    // Copying further ahead could push out what the other observers have yet to read.
    while (offsets[batchCount] < toOffset
        && tail.getSizeBytes(fromOffset, offsets[batchCount]) <= maxBytes) {
      append(RecordBatch.wrap(tail.read(offsets[batchCount], toOffset, 0)));
    }
    int first = Arrays.binarySearch(offsets, 0, batchCount, fromOffset);
    if (first < 0) {
      return null;
    }
    int end =
        Math.max(
            first + 1,
            Math.min(
                toFloorIndex(Arrays.binarySearch(offsets, first, batchCount + 1, toOffset)),
                toFloorIndex(
                    Arrays.binarySearch(
                        positions,
                        first,
                        batchCount + 1,
                        Math.clamp((long) positions[first] + maxBytes, 0, Integer.MAX_VALUE)))));
    return new Slice(
        buffer.nioBuffer(positions[first], positions[end] - positions[first]), buffer.retain());
  }

  /** Frees the buffer once no reply uses it. A later read allocates another. */
  synchronized void clear() {
    restartAt(0);
  }

  private void restartAt(long offset) {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    batchCount = 0;
    offsets[0] = offset;
  }

  private void append(RecordBatch batch) {
    if (batch.sizeBytes() > buffer.writableBytes()) {
      slideWindow(batch.sizeBytes());
    }
    if (batchCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      positions = Arrays.copyOf(positions, offsets.length);
    }
    offsets[batchCount++] = batch.baseOffset();
    buffer.writeBytes(batch.toBuffer());
    offsets[batchCount] = batch.endOffset();
    positions[batchCount] = buffer.writerIndex();
  }

  /** Moves the latest batches to a new buffer that has at least {@code freeBytes} after them. */
  private void slideWindow(int freeBytes) {
    int first = batchCount;
    while (first > 0 && positions[batchCount] - positions[first - 1] <= OVERLAP_BYTES) {
      first--;
    }
    int shiftBytes = positions[first];
    int capacityBytes = Math.max(CAPACITY_BYTES, OVERLAP_BYTES + freeBytes);
    ByteBuf previous = buffer;
    buffer = ByteBufAllocator.DEFAULT.directBuffer(capacityBytes, capacityBytes);
    buffer.writeBytes(previous, shiftBytes, positions[batchCount] - shiftBytes);
    previous.release();
    batchCount -= first;
    for (int index = 0; index <= batchCount; index++) {
      offsets[index] = offsets[first + index];
      positions[index] = positions[first + index] - shiftBytes;
    }
  }

  /** Converts the result of a binary search to the index of the last element not above the key. */
  private static int toFloorIndex(int searchResult) {
    return searchResult >= 0 ? searchResult : -searchResult - 2;
  }
}
