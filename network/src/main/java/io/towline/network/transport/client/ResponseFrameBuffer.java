package io.towline.network.transport.client;

import io.netty.buffer.ByteBuf;
import io.towline.network.transport.channel.FrameBuffer;
import io.towline.protocol.EmptyArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects another node's response in an array of at most four times the bytes received. */
public final class ResponseFrameBuffer implements FrameBuffer {
  private static final int GROWTH_FACTOR = 4;

  private byte[] frame = EmptyArrays.BYTES;
  private int receivedBytes;

  @Override
  public byte @Nullable [] appendBytes(ByteBuf input, int frameSize) {
    int length = Math.min(input.readableBytes(), frameSize - receivedBytes);
    if (receivedBytes + length > frame.length) {
      // Counting down from the final size keeps all copies together below a third of it.
      int capacity = frameSize;
      while (capacity > (long) GROWTH_FACTOR * (receivedBytes + length)) {
        capacity = Math.ceilDiv(capacity, GROWTH_FACTOR);
      }
      frame = Arrays.copyOf(frame, capacity);
    }
    input.readBytes(frame, receivedBytes, length);
    receivedBytes += length;
    if (receivedBytes < frameSize) {
      return null;
    }
    byte[] completeFrame = frame;
    clear();
    return completeFrame;
  }

  @Override
  public void clear() {
    frame = EmptyArrays.BYTES;
    receivedBytes = 0;
  }
}
