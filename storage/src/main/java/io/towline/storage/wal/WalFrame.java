package io.towline.storage.wal;

import io.towline.protocol.WireWriter;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.segment.TornTailDetector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The entries of one commit on disk: CRC-32C of the rest, int32 size of the entries, int64 tag. */
final class WalFrame {
  static final int HEADER_BYTES = 16;
  private static final int SIZE_INDEX = 4;
  private static final int TAG_INDEX = 8;

  /** How far past an invalid frame to look for proof that it was once valid. */
  private static final int SEARCH_BYTES = 4 << 20;

  private static final int SEARCH_TAG_COUNT = 1 << 24;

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

  /** Returns whether a frame with a tag after {@code tag} was written beyond {@code position}. */
  static boolean hasLaterFrame(DiskFile file, long position, long tag) throws IOException {
    long fileBytes = file.getSize();
    ByteBuffer bytes = file.read(position, (int) Math.min(fileBytes - position, SEARCH_BYTES));
    for (int index = TAG_INDEX; index <= bytes.limit() - Long.BYTES; index++) {
      long found = bytes.getLong(index);
      if (Long.compareUnsigned(found - tag - 1, SEARCH_TAG_COUNT) < 0) {
        // A torn write can join the high bytes of one tag to any low bytes in the next sector.
        long tagPosition = position + index;
        boolean isInOneSector =
            tagPosition % TornTailDetector.SECTOR_BYTES + Long.BYTES
                <= TornTailDetector.SECTOR_BYTES;
        if (isInOneSector || read(file, fileBytes, tagPosition - TAG_INDEX, found) != null) {
          return true;
        }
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
