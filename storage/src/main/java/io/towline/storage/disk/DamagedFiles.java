package io.towline.storage.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Copies a file that may be damaged. */
public final class DamagedFiles {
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
      new ZeroFillingFile(input).copyTo(0, Math.min(maxBytes, input.getSize()), output, 0);
      output.sync();
    }
    return true;
  }
}
