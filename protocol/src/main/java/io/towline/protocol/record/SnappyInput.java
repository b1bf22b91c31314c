package io.towline.protocol.record;

import io.towline.protocol.MemoryMeter;
import io.towline.protocol.WireReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Decompresses Snappy data in the Java client's block framing, or librdkafka's single raw block.
 */
final class SnappyInput extends BlockInput {
  private static final ByteBuffer MAGIC = ByteBuffer.wrap(SnappyCodec.getMagicHeader());

  private final WireReader source;
  private final boolean isFramed;
  private final int maxBytes;

  /** {@code data} is a heap buffer at position 0. */
  SnappyInput(ByteBuffer data, int maxBytes, MemoryMeter meter) {
    super(meter);
    this.maxBytes = maxBytes;
    source = new WireReader(data);
    isFramed =
        data.limit() >= SnappyCodec.HEADER_SIZE && data.slice(0, MAGIC.limit()).equals(MAGIC);
    source.skipBytes(isFramed ? SnappyCodec.HEADER_SIZE : 0);
  }

  @Override
  int readBlock() throws IOException {
    if (source.remaining() == 0) {
      return -1;
    }
    ByteBuffer block = source.readSlice(isFramed ? source.readInt() : source.remaining());
    // Validation proves the declared size before any memory is allocated for it.
    if (!Snappy.isValidCompressedBuffer(block.array(), block.arrayOffset(), block.limit())) {
      throw new IOException("corrupt block");
    }
    long sizeBytes = Integer.toUnsignedLong(new WireReader(block).readUnsignedVarint());
    if (sizeBytes > maxBytes) {
      throw new DecompressionLimitException(maxBytes);
    }
    return Snappy.uncompress(
        block.array(), block.arrayOffset(), block.limit(), ensureBlockCapacity((int) sizeBytes), 0);
  }
}
