package io.towline.protocol.record;

import io.towline.protocol.WireReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Decompresses Snappy data in the Java client's block framing, or librdkafka's single raw block.
 * The library's own input stream is not used, because it allocates whatever size a block declares.
 */
final class SnappyBlocks {
  private static final ByteBuffer MAGIC = ByteBuffer.wrap(SnappyCodec.getMagicHeader());

  private SnappyBlocks() {}

  /** Returns the content of {@code source}, which is a heap buffer at position 0. */
  static InputStream decompress(ByteBuffer source, int maxBytes) throws IOException {
    List<ByteBuffer> blocks = splitBlocks(source);
    long sizeBytes = 0;
    for (ByteBuffer block : blocks) {
      // Validation proves the declared size before any memory is allocated for it.
      if (!Snappy.isValidCompressedBuffer(block.array(), block.arrayOffset(), block.limit())) {
        throw new IOException("corrupt block");
      }
      sizeBytes += Integer.toUnsignedLong(new WireReader(block).readUnsignedVarint());
      if (sizeBytes > maxBytes) {
        throw new DecompressionLimitException(maxBytes);
      }
    }
    byte[] bytes = new byte[(int) sizeBytes];
    int index = 0;
    for (ByteBuffer block : blocks) {
      index += Snappy.uncompress(block.array(), block.arrayOffset(), block.limit(), bytes, index);
    }
    return new ByteArrayInputStream(bytes);
  }

  private static List<ByteBuffer> splitBlocks(ByteBuffer source) {
    if (source.limit() < SnappyCodec.HEADER_SIZE || !source.slice(0, MAGIC.limit()).equals(MAGIC)) {
      return List.of(source);
    }
    var blocks = new ArrayList<ByteBuffer>();
    var reader = new WireReader(source);
    reader.skipBytes(SnappyCodec.HEADER_SIZE);
    while (reader.remaining() > 0) {
      blocks.add(reader.readSlice(reader.readInt()));
    }
    return blocks;
  }
}
