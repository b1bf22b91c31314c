package io.towline.protocol;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * The bytes of record batches, in memory or in a file. Buffers are garbage collected; nothing is
 * reference counted.
 */
public sealed interface Records {
  Memory EMPTY = new Memory(ByteBuffer.allocate(0));

  int sizeBytes();

  /**
   * The remaining bytes of {@code buffer}. Readers must not change its position. Decoding yields
   * this kind.
   */
  record Memory(ByteBuffer buffer) implements Records {
    @Override
    public int sizeBytes() {
      return buffer.remaining();
    }
  }

  /** A file region, which the network layer sends without copying where it can. */
  record File(FileChannel channel, long position, int sizeBytes) implements Records {}
}
