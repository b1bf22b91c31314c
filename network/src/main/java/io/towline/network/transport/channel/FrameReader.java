package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import io.towline.protocol.MalformedInputException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into size-prefixed frames, each in a heap array of its own. */
public final class FrameReader {
  private final FrameBuffer buffer;
  private int prefixByteCount;
  private int frameSize;

  public FrameReader(FrameBuffer buffer) {
    this.buffer = buffer;
  }

  /** Returns the declared size of the incomplete frame, or 0 if there is none. */
  public int getIncompleteFrameSize() {
    return prefixByteCount == Integer.BYTES ? frameSize : 0;
  }

  /**
   * Consumes {@code input} up to the end of the next frame.
   *
   * @return the frame without its prefix, or null if {@code input} ended first
   * @throws MalformedInputException if the frame exceeds {@code maxSizeBytes}
   */
  public @Nullable ByteBuffer readFrame(ByteBuf input, int maxSizeBytes) {
    if (!readPrefix(input)) {
      return null;
    }
    if (frameSize < 0 || frameSize > maxSizeBytes) {
      throw new MalformedInputException(
          "frame size=%d is outside 0 to %d".formatted(frameSize, maxSizeBytes));
    }
    byte[] frame = buffer.appendBytes(input, frameSize);
    if (frame == null) {
      return null;
    }
    prefixByteCount = 0;
    return ByteBuffer.wrap(frame);
  }

  /** Discards any incomplete frame. */
  public void reset() {
    buffer.clear();
    prefixByteCount = 0;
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
}
