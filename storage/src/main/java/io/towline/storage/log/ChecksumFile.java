package io.towline.storage.log;

import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * What the owner of a log keeps of the records that compaction removes. No replay can restore that,
 * so unlike a {@link StateSnapshot} it is replaced atomically, and no truncation deletes it.
 */
public record ChecksumFile(PartitionLog log) {
  private static final String NAME = "towline-checksums";

  /** Durably replaces the values, unless they are unchanged or the log is deleted. */
  public void writeValues(long[] values) throws IOException {
    byte[] content = ChecksummedFile.encode(writer -> writer.writeLongs(values, true));
    log.writeLock.lock();
    try {
      if (!log.isDetached() && !Arrays.equals(values, readValues())) {
        log.beforeWrite(/* removes= */ false);
        log.writer.prepareDirectory(/* syncs= */ true);
        log.files.getDisk().replace(log.directory.resolve(NAME), content);
      }
    } finally {
      log.writeLock.unlock();
    }
  }

  /** Returns no values if the file is absent or damaged. */
  public long[] readValues() throws IOException {
    Disk disk = log.files.getDisk();
    Path path = log.directory.resolve(NAME);
    var reader = disk.exists(path) ? ChecksummedFile.read(disk, path).orElse(null) : null;
    return reader == null ? new long[0] : reader.readLongs(true);
  }
}
