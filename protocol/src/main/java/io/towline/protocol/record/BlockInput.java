package io.towline.protocol.record;

import io.towline.protocol.MemoryMeter;
import java.io.IOException;
import java.io.InputStream;

/**
 * The content of independently compressed blocks, one block at a time. The codec libraries' own
 * streams are not used, because they allocate whatever size the data declares. A thread reads at
 * most one such stream at a time.
 */
abstract class BlockInput extends InputStream {
  /** Holds a block of the size that Kafka's clients write. */
  private static final ThreadLocal<byte[]> SHARED_BLOCK =
      ThreadLocal.withInitial(() -> new byte[64 << 10]);

  private final MemoryMeter meter;
  private byte[] block = SHARED_BLOCK.get();
  private int position;
  private int limit;

  BlockInput(MemoryMeter meter) {
    this.meter = meter;
  }

  /**
   * Decompresses the next block into {@link #ensureBlockCapacity}, and returns its size, or -1 at
   * the end.
   */
  abstract int readBlock() throws IOException;

  /** Returns the array for the next block, which has at least {@code minBytes}. */
  final byte[] ensureBlockCapacity(int minBytes) {
    if (block.length < minBytes) {
      meter.reserve(minBytes);
      block = new byte[minBytes];
    }
    return block;
  }

  @Override
  public final int read() throws IOException {
    return fillBlock() ? Byte.toUnsignedInt(block[position++]) : -1;
  }

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    if (!fillBlock()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(block, position, target, offset, count);
    position += count;
    return count;
  }

  private boolean fillBlock() throws IOException {
    while (position == limit) {
      position = 0;
      limit = readBlock();
    }
    return limit >= 0;
  }
}
