package io.towline.protocol.record;

import io.towline.protocol.MemoryMeter;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import net.jpountz.xxhash.StreamingXXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/** Decompresses LZ4 frames, at a cost that does not depend on the block size that they declare. */
final class Lz4Input extends BlockInput {
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();
  private static final XXHashFactory HASHES = XXHashFactory.safeInstance();

  private static final int FRAME_MAGIC = 0x184d2204;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184d2a50;

  /** Version 1, independent blocks, no dictionary. */
  private static final int REQUIRED_FLAGS = 0x60;

  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int CONTENT_CHECKSUM_FLAG = 0x04;
  private static final int OPTIONAL_FLAGS =
      BLOCK_CHECKSUM_FLAG | CONTENT_SIZE_FLAG | CONTENT_CHECKSUM_FLAG;
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_RATIO = 255;

  private final ByteBuffer source;
  private boolean isInFrame;
  private int flags;
  private int maxBlockBytes;
  private long remainingContentBytes;
  private @Nullable StreamingXXHash32 contentHash;

  /** {@code data} is a heap buffer. */
  Lz4Input(ByteBuffer data, MemoryMeter meter) {
    super(meter);
    source = data.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  int readBlock() throws IOException {
    try {
      return readNextPart();
    } catch (BufferUnderflowException e) {
      throw new IOException("the frame is truncated", e);
    } catch (LZ4Exception e) {
      throw new IOException("corrupt block", e);
    }
  }

  /** Reads a block, or a frame's header or trailer, which have no content. */
  private int readNextPart() throws IOException {
    if (!isInFrame) {
      if (!source.hasRemaining()) {
        return -1;
      }
      readFrameHeader();
      return 0;
    }
    int blockHeader = source.getInt();
    int length = blockHeader & Integer.MAX_VALUE;
    if (length == 0) {
      readFrameTrailer();
      return 0;
    }
    requireValid(length <= Math.min(maxBlockBytes, source.remaining()), "block size");
    int start = source.position();
    source.position(start + length);
    if ((flags & BLOCK_CHECKSUM_FLAG) != 0) {
      requireValid(source.getInt() == computeHash(start, length), "block checksum");
    }
    int sizeBytes = length;
    if (blockHeader < 0) {
      // The highest bit marks a stored block.
      source.get(start, ensureBlockCapacity(length), 0, length);
    } else {
      sizeBytes = decompressBlock(start, length);
    }
    requireValid(sizeBytes <= maxBlockBytes, "decompressed block size");
    remainingContentBytes -= sizeBytes;
    if (contentHash != null) {
      contentHash.update(ensureBlockCapacity(0), 0, sizeBytes);
    }
    return sizeBytes;
  }

  /** A block does not declare its decompressed size, so a failure is retried with more space. */
  private int decompressBlock(int start, int length) {
    for (byte[] target = ensureBlockCapacity(length); ; ) {
      try {
        return DECOMPRESSOR.decompress(
            source.array(), source.arrayOffset() + start, length, target, 0);
      } catch (LZ4Exception e) {
        if (target.length >= Math.min(maxBlockBytes, MAX_RATIO * length)) {
          throw e;
        }
        target = ensureBlockCapacity(Math.min(maxBlockBytes, GROWTH_FACTOR * target.length));
      }
    }
  }

  private void readFrameHeader() throws IOException {
    int magic = source.getInt();
    if ((magic & ~0xf) == SKIPPABLE_FRAME_MAGIC) {
      int length = source.getInt();
      requireValid(length >= 0 && length <= source.remaining(), "skippable frame size");
      source.position(source.position() + length);
      return;
    }
    requireValid(magic == FRAME_MAGIC, "magic number");
    int start = source.position();
    flags = Byte.toUnsignedInt(source.get());
    requireValid((flags & ~OPTIONAL_FLAGS) == REQUIRED_FLAGS, "frame flags");
    int sizeCode = source.get();
    requireValid((sizeCode & ~0x30) == 0x40, "maximum block size");
    maxBlockBytes = 1 << (8 + 2 * (sizeCode >> 4));
    remainingContentBytes = (flags & CONTENT_SIZE_FLAG) == 0 ? 0 : source.getLong();
    int headerHash = computeHash(start, source.position() - start);
    requireValid(source.get() == (byte) (headerHash >> Byte.SIZE), "header checksum");
    contentHash = (flags & CONTENT_CHECKSUM_FLAG) == 0 ? null : HASHES.newStreamingHash32(0);
    isInFrame = true;
  }

  private void readFrameTrailer() throws IOException {
    requireValid(
        contentHash == null || contentHash.getValue() == source.getInt(), "content checksum");
    requireValid((flags & CONTENT_SIZE_FLAG) == 0 || remainingContentBytes == 0, "content size");
    isInFrame = false;
  }

  private int computeHash(int start, int length) {
    return HASHES.hash32().hash(source.array(), source.arrayOffset() + start, length, 0);
  }

  private static void requireValid(boolean isValid, String fieldName) throws IOException {
    if (!isValid) {
      throw new IOException("unsupported or corrupt " + fieldName);
    }
  }
}
