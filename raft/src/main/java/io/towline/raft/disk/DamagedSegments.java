package io.towline.raft.disk;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps copies of the segments that a repair or a leader's other history is about to remove. */
final class DamagedSegments {
  private static final Pattern SEGMENT_NAME = Pattern.compile("(0\\d{19})\\.log");
  private static final int CHUNK_BYTES = 1 << 20;

  private DamagedSegments() {}

  /**
   * Copies each segment with records from {@code cutOffset} on to {@code NAME.cutOffset.damaged}.
   */
  static void copySegments(Disk disk, Path partitionDirectory, long cutOffset) throws IOException {
    copySegments(disk, partitionDirectory, cutOffset, "." + cutOffset + ".damaged");
  }

  /** Copies each segment with records from {@code cutOffset} on to its name with {@code suffix}. */
  static void copySegments(Disk disk, Path partitionDirectory, long cutOffset, String suffix)
      throws IOException {
    for (Path path : disk.list(partitionDirectory).reversed()) {
      Matcher name = SEGMENT_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        copyFile(disk, path, suffix);
        if (Long.parseLong(name.group(1)) <= cutOffset) {
          break;
        }
      }
    }
    disk.syncDirectory(partitionDirectory);
  }

  /** Copies {@code source} to its name with {@code suffix}. The caller syncs the directory. */
  static void copyFile(Disk disk, Path source, String suffix) throws IOException {
    Path target = source.resolveSibling(source.getFileName() + suffix);
    // After an interrupted repair, the existing copy has more records than the source.
    if (disk.exists(target)) {
      return;
    }
    Path temporary = target.resolveSibling(target.getFileName() + Disk.TEMPORARY_SUFFIX);
    disk.delete(temporary);
    try (DiskFile input = disk.openForRead(source);
        DiskFile output = disk.openForWrite(temporary)) {
      long sizeBytes = input.getSize();
      for (long position = 0; position < sizeBytes; position += CHUNK_BYTES) {
        output.write(
            input.read(position, (int) Math.min(CHUNK_BYTES, sizeBytes - position)), position);
      }
      output.sync();
    }
    disk.rename(temporary, target);
  }
}
