package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Collects the bytes of one frame at a time. The declared size allocates nothing. */
public interface FrameBuffer {
  /** Consumes {@code input} up to the frame's end, and returns the frame if it is complete. */
  byte @Nullable [] appendBytes(ByteBuf input, int frameSize);

  /** Discards any incomplete frame. */
  void clear();
}
