package io.towline.storage.cache;

import io.towline.protocol.Records;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The most recent batches of a segment in memory, which include all that are not yet written. Bytes
 * never change once appended, so a returned slice stays valid across truncation.
 */
public final class TailCache {
  /** Small appends are copied into blocks of up to this size; larger ones become a block. */
  private static final int MAX_BLOCK_BYTES = 16 << 10;

  /** The heap that a block takes beyond the bytes of its array. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  /**
   * An array is taken over without a copy if its other bytes are at most this part of the batches.
   */
  private static final int MAX_SLACK_DIVISOR = 8;

  /** Whole batches from index 0 to the limit of {@code bytes}. */
  private static final class Block {
    final Boundary start;
    final int heapBytes;
    ByteBuffer bytes;

    Block(Boundary start, ByteBuffer bytes, int arrayBytes) {
      this.start = start;
      this.bytes = bytes;
      heapBytes = arrayBytes + BLOCK_OVERHEAD_BYTES;
    }

    int getEndPosition() {
      return start.position() + bytes.limit();
    }
  }

  private final ArrayList<Block> blocks = new ArrayList<>();
  private long heapBytes;

  /** Where the latest append began: most reads start there. */
  private long lastAppendOffset = Long.MAX_VALUE;

  private int lastAppendIndex;

  public long getHeapBytes() {
    return heapBytes;
  }

  public boolean contains(long offset) {
    return !blocks.isEmpty() && blocks.getFirst().start.offset() <= offset;
  }

  /**
   * Adds {@code batches}, which follow the boundary at {@code offset} and {@code position}.
   *
   * @param isTransient whether the caller evicts them as soon as it has written them. They may then
   *     keep the rest of their array in memory, without being counted for it
   */
  @SuppressWarnings("ByteBufferBackingArray") // A slice retains the whole array.
  public void append(ByteBuffer batches, long offset, int position, boolean isTransient) {
    int size = batches.remaining();
    lastAppendOffset = offset;
    ByteBuffer last = blocks.isEmpty() ? Batches.NONE : blocks.getLast().bytes;
    if (last.capacity() - last.limit() < size) {
      if (size >= MAX_BLOCK_BYTES / 2) {
        ByteBuffer bytes = isTransient ? batches.slice() : takeOwnership(batches);
        addBlock(
            new Block(
                new Boundary(offset, position), bytes, isTransient ? size : bytes.array().length));
        lastAppendIndex = 0;
        return;
      }
      // Blocks grow geometrically, so a partition with little traffic holds little memory.
      last = ByteBuffer.allocate(Math.clamp(2L * last.capacity(), size, MAX_BLOCK_BYTES)).limit(0);
      addBlock(new Block(new Boundary(offset, position), last, last.capacity()));
    }
    lastAppendIndex = last.limit();
    last.limit(lastAppendIndex + size).put(lastAppendIndex, batches, batches.position(), size);
  }

  /** Reads as {@code Log.read} does, from an offset that is cached and below the segment's end. */
  public Records read(long offset, long maxOffset, int maxBytes, boolean minOneBatch) {
    int blockIndex = findBlock(offset);
    ByteBuffer bytes = blocks.get(blockIndex).bytes;
    int hint = offset >= lastAppendOffset ? lastAppendIndex : 0;
    int start = Batches.skipBatches(bytes, hint, offset, Integer.MAX_VALUE);
    int budget = minOneBatch ? Math.max(maxBytes, Batches.getSize(bytes, start)) : maxBytes;
    int end = Batches.skipBatches(bytes, start, maxOffset, budget);
    ByteBuffer first = bytes.slice(start, end - start);
    if (end < bytes.limit() || blockIndex == blocks.size() - 1) {
      return new Records.Memory(first);
    }
    var parts = new ArrayList<>(List.of(first));
    int size = first.remaining();
    while (end == bytes.limit() && ++blockIndex < blocks.size()) {
      bytes = blocks.get(blockIndex).bytes;
      end = Batches.skipBatches(bytes, 0, maxOffset, budget - size);
      if (end > 0) {
        parts.add(bytes.slice(0, end));
      }
      size += end;
    }
    return Records.concatenate(parts);
  }

  /** Returns the last boundary at or before {@code offset}, which must be cached. */
  public Boundary findBoundary(long offset) {
    Block block = blocks.get(findBlock(offset));
    long endOffset = block.start.offset();
    int index = 0;
    while (index < block.bytes.limit() && Batches.getEndOffset(block.bytes, index) <= offset) {
      endOffset = Batches.getEndOffset(block.bytes, index);
      index += Batches.getSize(block.bytes, index);
    }
    return new Boundary(endOffset, block.start.position() + index);
  }

  /** Returns the cached bytes from {@code position} on. */
  public List<ByteBuffer> sliceFrom(int position) {
    int first = blocks.size();
    while (first > 0 && blocks.get(first - 1).getEndPosition() > position) {
      first--;
    }
    var slices = new ArrayList<ByteBuffer>(blocks.size() - first);
    for (Block block : blocks.subList(first, blocks.size())) {
      int start = Math.max(0, position - block.start.position());
      slices.add(block.bytes.slice(start, block.bytes.limit() - start));
    }
    return slices;
  }

  public void truncate(int position) {
    lastAppendOffset = Long.MAX_VALUE;
    while (!blocks.isEmpty() && blocks.getLast().start.position() >= position) {
      heapBytes -= blocks.removeLast().heapBytes;
    }
    if (!blocks.isEmpty()) {
      // Readers may hold slices of the removed bytes, so the block gives up its spare capacity.
      Block block = blocks.getLast();
      block.bytes = block.bytes.slice(0, position - block.start.position());
    }
  }

  /** Drops the oldest blocks below {@code writtenBytes} until {@code retainedBytes} remain. */
  public void evict(int writtenBytes, long retainedBytes) {
    int count = 0;
    while (count < blocks.size()
        && heapBytes > retainedBytes
        && blocks.get(count).getEndPosition() <= writtenBytes) {
      heapBytes -= blocks.get(count++).heapBytes;
    }
    blocks.subList(0, count).clear();
  }

  /** A slice would keep the whole request in memory, with the batches of other partitions. */
  private static ByteBuffer takeOwnership(ByteBuffer batches) {
    int size = batches.remaining();
    if (!batches.hasArray()) {
      return ByteBuffer.allocate(size).put(0, batches, batches.position(), size);
    }
    int start = batches.arrayOffset() + batches.position();
    // copyOfRange skips the zeroing of the new array.
    return batches.array().length - size <= size / MAX_SLACK_DIVISOR
        ? batches.slice()
        : ByteBuffer.wrap(Arrays.copyOfRange(batches.array(), start, start + size));
  }

  private void addBlock(Block block) {
    blocks.add(block);
    heapBytes += block.heapBytes;
  }

  /** Returns the index of the last block that starts at or before {@code offset}. */
  private int findBlock(long offset) {
    int low = 0;
    int high = blocks.size() - 1;
    if (blocks.get(high).start.offset() <= offset) {
      return high;
    }
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (blocks.get(middle).start.offset() <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
