package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stock's file names under a metadata directory. */
public final class MetadataPaths {
  /** The id of the snapshot that formatting writes. It is never replicated. */
  public static final LogPosition BOOTSTRAP_ID = LogPosition.ORIGIN;

  private static final Pattern SNAPSHOT_NAME =
      Pattern.compile("(0\\d{19})-([01]\\d{9})\\.checkpoint");

  private MetadataPaths() {}

  public static Path getPartitionDirectory(Path metadataDirectory) {
    return metadataDirectory.resolve(Log.METADATA_DIRECTORY_NAME);
  }

  public static Path getSnapshotPath(Path partitionDirectory, LogPosition id) {
    return partitionDirectory.resolve(
        String.format(Locale.ROOT, "%020d-%010d.checkpoint", id.endOffset(), id.epoch()));
  }

  /** Returns the ids of the complete snapshots other than the bootstrap snapshot, ascending. */
  public static List<LogPosition> listSnapshots(Disk disk, Path partitionDirectory)
      throws IOException {
    return disk.list(partitionDirectory).stream()
        .map(path -> SNAPSHOT_NAME.matcher(String.valueOf(path.getFileName())))
        .filter(Matcher::matches)
        .map(
            name -> new LogPosition(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))))
        .filter(id -> !id.equals(BOOTSTRAP_ID))
        .toList();
  }
}
