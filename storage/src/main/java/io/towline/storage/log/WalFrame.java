package io.towline.storage.log;

import io.towline.protocol.WireWriter;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The entries of one commit on disk: CRC-32C of the rest, int32 size of the entries, int64 tag. */
final class WalFrame {
  static final int HEADER_BYTES = 16;
  private static final int SIZE_INDEX = 4;
  private static final int TAG_INDEX = 8;

  private WalFrame() {}

  /** Empties {@code writer} and reserves the header. */
  static void beginFrame(WireWriter writer) {
    writer.reset();
    writer.writeLong(0);
    writer.writeLong(0);
  }

  static ByteBuffer endFrame(WireWriter writer, long tag) {
    ByteBuffer frame = writer.toBuffer();
    frame.putInt(SIZE_INDEX, frame.limit() - HEADER_BYTES).putLong(TAG_INDEX, tag);
    return frame.putInt(0, computeChecksum(frame));
  }

  /** Returns the entries of the frame at {@code position}, if it is intact and has {@code tag}. */
  static @Nullable ByteBuffer read(DiskFile file, long fileBytes, long position, long tag)
      throws IOException {
    if (fileBytes - position < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = file.read(position, HEADER_BYTES);
    int size = header.getInt(SIZE_INDEX);
    if (header.getLong(TAG_INDEX) != tag
        || size < 0
        || size > fileBytes - position - HEADER_BYTES) {
      return null;
    }
    ByteBuffer frame = file.read(position, HEADER_BYTES + size);
    return frame.getInt(0) == computeChecksum(frame) ? frame.slice(HEADER_BYTES, size) : null;
  }

  /**
   * Returns whether {@code bytes} holds, anywhere, one of the {@code count} tags after {@code tag}.
   */
  static boolean containsLaterTag(ByteBuffer bytes, long tag, int count) {
    for (int index = 0; index <= bytes.limit() - Long.BYTES; index++) {
      if (Long.compareUnsigned(bytes.getLong(index) - tag - 1, count) < 0) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(ByteBuffer frame) {
    var checksum = new CRC32C();
    checksum.update(frame.slice(SIZE_INDEX, frame.limit() - SIZE_INDEX));
    return (int) checksum.getValue();
  }
}
