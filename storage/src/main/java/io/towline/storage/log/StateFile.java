package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A log's latest {@link StateSnapshot}. A checkpoint does not sync it, since the log can replace
 * it.
 */
public final class StateFile {
  private static final String NAME = "towline-state";

  private StateFile() {}

  /** Writes {@code snapshot}, whose last record has {@code epoch}. */
  public static void write(Disk disk, Path directory, StateSnapshot snapshot, int epoch)
      throws IOException {
    ChecksummedFile.writeUnsynced(
        disk,
        directory.resolve(NAME),
        ChecksummedFile.encode(writer -> {
          writer.writeLong(snapshot.endOffset());
          writer.writeInt(epoch);
          writer.writeBytes(snapshot.bytes(), false);
        }));
  }

  /**
   * Returns the snapshot if it describes a prefix of {@code log} up to {@code maxEndOffset}, and
   * deletes it otherwise.
   */
  static Optional<StateSnapshot> load(Log log, long maxEndOffset) throws IOException {
    Disk disk = log.files.getDisk();
    Path path = log.directory.resolve(NAME);
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    WireReader reader = ChecksummedFile.read(disk, path).orElse(null);
    if (reader != null) {
      long endOffset = reader.readLong();
      int epoch = reader.readInt();
      // Two logs with one epoch at one offset are equal up to there, except for compaction. A
      // snapshot without an epoch describes only deleted records, which were committed.
      boolean isPrefix =
          epoch == EpochCache.NO_EPOCH
              ? endOffset == log.getStartOffset()
              : endOffset >= log.getStartOffset()
                  && endOffset <= log.getEndOffset()
                  && log.getEpochs().getEpochAt(endOffset - 1) == epoch;
      if (isPrefix && endOffset <= maxEndOffset) {
        return Optional.of(new StateSnapshot(endOffset, reader.readBytes(false)));
      }
    }
    deleteFile(log);
    return Optional.empty();
  }

  static void deleteFile(Log log) throws IOException {
    Disk disk = log.files.getDisk();
    Path path = log.directory.resolve(NAME);
    if (disk.exists(path)) {
      disk.delete(path);
      disk.syncDirectory(log.directory);
    }
  }
}
