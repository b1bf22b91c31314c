package io.towline.network.transport;

import io.netty.buffer.ByteBuf;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into size-prefixed frames, each in a heap array of its own. The declared
 * size allocates nothing: an incomplete frame holds a bounded multiple of the bytes received.
 */
final class FrameReader {
  private static final int GROWTH_FACTOR = 4;

  /** A frame's buffer object, array header and queue slot. */
  private static final int FRAME_OVERHEAD_BYTES = 96;

  /** Counts the arrays. A complete frame stays reserved, with {@link #getHeldBytes}. */
  interface Memory extends MemoryMeter {
    Memory UNCOUNTED =
        new Memory() {
          @Override
          public void reserve(long sizeBytes) {}

          @Override
          public void release(long sizeBytes) {}
        };

    void release(long sizeBytes);
  }

  private final Memory memory;
  private int prefixByteCount;
  private int frameSize;
  private byte[] frame = EmptyArrays.BYTES;
  private int receivedBytes;
  private long reservedBytes;

  FrameReader(Memory memory) {
    this.memory = memory;
  }

  static long getHeldBytes(int frameSize) {
    return (long) FRAME_OVERHEAD_BYTES + frameSize;
  }

  /** Returns the declared size of the incomplete frame, or 0 if there is none. */
  int getIncompleteFrameSize() {
    return prefixByteCount == Integer.BYTES ? frameSize : 0;
  }

  /**
   * Consumes {@code input} up to the end of the next frame.
   *
   * @return the frame without its prefix, or null if {@code input} ended first
   * @throws MalformedInputException if the frame exceeds {@code maxSizeBytes}
   */
  @Nullable ByteBuffer readFrame(ByteBuf input, int maxSizeBytes) {
    if (!readPrefix(input)) {
      return null;
    }
    if (frameSize < 0 || frameSize > maxSizeBytes) {
      throw new MalformedInputException(
          "frame size=%d is outside 0 to %d".formatted(frameSize, maxSizeBytes));
    }
    int length = Math.min(input.readableBytes(), frameSize - receivedBytes);
    if (receivedBytes + length > frame.length || frameSize == 0) {
      growFrame(receivedBytes + length);
    }
    input.readBytes(frame, receivedBytes, length);
    receivedBytes += length;
    if (receivedBytes < frameSize) {
      return null;
    }
    ByteBuffer complete = ByteBuffer.wrap(frame);
    reservedBytes = 0;
    reset();
    return complete;
  }

  /** Discards any incomplete frame. */
  void reset() {
    if (reservedBytes > 0) {
      memory.release(reservedBytes);
      reservedBytes = 0;
    }
    frame = EmptyArrays.BYTES;
    prefixByteCount = 0;
    frameSize = 0;
    receivedBytes = 0;
  }

  private boolean readPrefix(ByteBuf input) {
    if (prefixByteCount == 0 && input.readableBytes() >= Integer.BYTES) {
      frameSize = input.readInt();
      prefixByteCount = Integer.BYTES;
    }
    for (; prefixByteCount < Integer.BYTES && input.isReadable(); prefixByteCount++) {
      frameSize = frameSize << Byte.SIZE | input.readUnsignedByte();
    }
    return prefixByteCount == Integer.BYTES;
  }

  private void growFrame(int requiredBytes) {
    // Counting down from the final size keeps all copies together below a third of it.
    int capacity = frameSize;
    while (capacity > (long) GROWTH_FACTOR * requiredBytes) {
      capacity = Math.ceilDiv(capacity, GROWTH_FACTOR);
    }
    memory.reserve(getHeldBytes(capacity) - reservedBytes);
    reservedBytes = getHeldBytes(capacity);
    frame = Arrays.copyOf(frame, capacity);
  }
}
