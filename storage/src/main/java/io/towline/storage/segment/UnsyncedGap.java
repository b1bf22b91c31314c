package io.towline.storage.segment;

import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The first gap above a crashed stock broker's recovery point, whose cause is either compaction or
 * a power loss. Until the partition has a leader, the log counts only up to {@code startOffset} in
 * a log comparison. A leader then keeps the later records, and a follower truncates them.
 *
 * <p>Its file has the name of the empty marker of missing segments. Release 0.2.0 takes it for that
 * marker and deletes it, so it neither follows with the gap nor leaves an outdated file.
 *
 * @param logEndOffset the log's end at its conversion. A longer log has had a leader under a stock
 *     broker
 */
public record UnsyncedGap(long startOffset, long logEndOffset) {
  public static final String FILE_NAME = "towline-gap";

  /** Returns the gap of a log that ends at {@code endOffset}, and deletes an outdated file. */
  public static @Nullable UnsyncedGap loadFile(Disk disk, Path directory, long endOffset)
      throws IOException {
    if (!hasFile(disk, directory)) {
      return null;
    }
    UnsyncedGap gap =
        ChecksummedFile.read(disk, directory.resolve(FILE_NAME))
            .map(reader -> new UnsyncedGap(reader.readLong(), reader.readLong()))
            .orElse(new UnsyncedGap(0, Long.MAX_VALUE));
    if (gap.startOffset < endOffset && endOffset <= gap.logEndOffset) {
      return gap;
    }
    deleteFile(disk, directory);
    return null;
  }

  public static boolean hasFile(Disk disk, Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    return disk.exists(path) && disk.readAll(path).length > 0;
  }

  public static void deleteFile(Disk disk, Path directory) throws IOException {
    if (hasFile(disk, directory)) {
      disk.delete(directory.resolve(FILE_NAME));
      disk.syncDirectory(directory);
    }
  }

  public void writeFile(Disk disk, Path directory) throws IOException {
    disk.replace(
        directory.resolve(FILE_NAME),
        ChecksummedFile.encode(writer -> {
          writer.writeLong(startOffset);
          writer.writeLong(logEndOffset);
        }));
  }
}
