package io.towline.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Saves what remains of a file in which a read has failed. */
public final class DamagedFiles {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4 << 10;

  private DamagedFiles() {}

  /**
   * Durably copies {@code source} to {@code target}, with zeros for its unreadable blocks. It does
   * nothing if {@code source} is missing.
   */
  public static void copyReadableBlocks(Disk disk, Path source, Path target) throws IOException {
    DiskFile input;
    try {
      input = disk.openForRead(source);
    } catch (NoSuchFileException _) {
      return;
    }
    try (input;
        DiskFile output = disk.openForWrite(target)) {
      copyRange(input, output, 0, input.getSize(), CHUNK_BYTES);
      output.sync();
    }
  }

  private static void copyRange(
      DiskFile input, DiskFile output, long startPosition, long endPosition, int stepBytes)
      throws IOException {
    for (long position = startPosition; position < endPosition; position += stepBytes) {
      int sizeBytes = (int) Math.min(stepBytes, endPosition - position);
      ByteBuffer bytes;
      try {
        bytes = input.read(position, sizeBytes);
      } catch (IOException _) {
        if (stepBytes > BLOCK_BYTES) {
          copyRange(input, output, position, position + sizeBytes, BLOCK_BYTES);
          continue;
        }
        bytes = ByteBuffer.allocate(sizeBytes);
      }
      output.write(bytes, position);
    }
  }
}
