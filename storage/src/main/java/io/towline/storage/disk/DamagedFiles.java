package io.towline.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Copies a file that may be damaged. */
public final class DamagedFiles {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4 << 10;

  private DamagedFiles() {}

  /**
   * Durably copies at most {@code maxBytes} of {@code source} to {@code target}, with zeros for
   * unreadable blocks. Returns false if {@code source} is missing.
   */
  public static boolean copyReadableBlocks(Disk disk, Path source, Path target, int maxBytes)
      throws IOException {
    DiskFile input;
    try {
      input = disk.openForRead(source);
    } catch (NoSuchFileException _) {
      return false;
    }
    try (input;
        DiskFile output = disk.openForWrite(target)) {
      copyRange(input, output, 0, Math.min(maxBytes, input.getSize()), CHUNK_BYTES);
      output.sync();
    }
    return true;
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
