package io.towline.storage.stock;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.wal.CommitWitness;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides whether stock may start on a data directory. The caller holds the directory's lock. */
public final class DirectoryHandover {
  /**
   * An empty directory that exists while records may be only in the write-ahead log. Stock exits on
   * a directory whose name does not end in a partition number, and prints that name.
   */
  public static final String GUARD_NAME = "towline-wal-in-use.run-towline-checkpoint";

  private static final Pattern STOCK_DIRECTORY_NAME =
      Pattern.compile(".+-(\\d{1,10})(\\.[^.]+-(delete|future))?");
  private static final String STOCK_INDEX_CACHE_NAME = "remote-log-index-cache";

  private DirectoryHandover() {}

  /** Returns whether a stock broker was the last to open the logs in {@code directory}. */
  public static boolean isOwnedByStock(Disk disk, Path directory) throws IOException {
    if (disk.exists(directory.resolve(GUARD_NAME)) || !disk.isDirectory(directory)) {
      return false;
    }
    // An operator may have deleted a malformed checkpoint file. Towline writes none of these.
    return disk.exists(OffsetFile.RECOVERY_POINTS.getPath(directory))
        || disk.exists(OffsetFile.COMPACTED_OFFSETS.getPath(directory))
        || disk.exists(directory.resolve(StockDirectory.CLEAN_SHUTDOWN_FILE))
        || (!disk.exists(directory.resolve(Checkpoint.FILE_NAME))
            && hasStockPartition(disk, directory));
  }

  private static boolean hasStockPartition(Disk disk, Path directory) throws IOException {
    for (Path path : StoreRecovery.listLogDirectories(disk, directory)) {
      if (DirectoryNames.hasStockFiles(disk, path)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Converts the directory if stock owns it, and keeps stock from starting on it.
   *
   * @param logDirectories all of the broker's log directories
   */
  public static void acquireDirectory(
      Disk disk,
      WitnessLocation location,
      Uuid directoryId,
      Collection<Path> logDirectories,
      int threadCount,
      Supplier<ConvertedStartState.Builder> stateBuilders)
      throws IOException {
    Path directory = location.dataDirectory();
    if (isOwnedByStock(disk, directory)) {
      try (var witness = new CommitWitness(disk, location, directoryId);
          Volume volume = disk.openVolume(directory)) {
        new StockDirectory(disk, directory)
            .convertLogs(
                volume, witness.getInitialCount(), logDirectories, threadCount, stateBuilders);
      }
    }
    // After a kill, the end of a conversion may be visible but not durable.
    disk.syncDirectory(directory);
    disk.createDirectories(directory.resolve(GUARD_NAME));
    for (Path path : StoreRecovery.listLogDirectories(disk, directory)) {
      TieredHandover.deleteExportedFiles(new StockPartition(disk, path));
    }
    // Stock also creates these files in a start that the guard ends.
    for (OffsetFile file : OffsetFile.values()) {
      disk.delete(file.getPath(directory));
    }
    disk.delete(directory.resolve(StockDirectory.CLEAN_SHUTDOWN_FILE));
    disk.syncDirectory(directory);
  }

  /**
   * Lets stock start on the directory of a store that was shut down cleanly, unless it has {@link
   * #listIncompleteLogs}. Without a recovery point or a clean shutdown file, stock rebuilds its
   * indexes, epochs and producer state from the segments.
   */
  public static void releaseDirectory(Disk disk, Path directory, List<PartitionLog> logs)
      throws IOException {
    if (!listIncompleteLogs(logs).isEmpty()) {
      return;
    }
    for (PartitionLog log : logs) {
      if (log.getSizeBytes() == 0 && log.getEndOffset() > 0) {
        createEmptySegment(disk, log);
      }
      TieredHandover.exportPrefix(disk, log);
    }
    try (Volume volume = disk.openVolume(directory)) {
      volume.sync();
    }
    OffsetFile.START_OFFSETS.writeOffsets(disk, directory, logs, PartitionLog::getLogStartOffset);
    OffsetFile.HIGH_WATERMARKS.writeOffsets(disk, directory, logs, PartitionLog::getHighWatermark);
    disk.deleteDirectory(directory.resolve(GUARD_NAME));
  }

  /** Returns the directories of the logs whose missing segments stock would take for compacted. */
  public static List<Path> listIncompleteLogs(List<PartitionLog> logs) {
    return logs.stream()
        .filter(log -> log.getOrigin() == LogOrigin.MISSING_SEGMENTS)
        .map(PartitionLog::getDirectory)
        .toList();
  }

  /** Returns the subdirectories at whose names stock exits, except strays, which operators move. */
  public static List<Path> listUnparsableDirectories(Disk disk, Path directory) throws IOException {
    var paths = new ArrayList<Path>();
    for (Path path : disk.list(directory)) {
      Matcher name = STOCK_DIRECTORY_NAME.matcher(path.getFileName().toString());
      if (!(name.matches() && Long.parseLong(name.group(1)) <= Integer.MAX_VALUE)
          && !DirectoryNames.isStray(path)
          && !path.endsWith(STOCK_INDEX_CACHE_NAME)
          && disk.isDirectory(path)) {
        paths.add(path);
      }
    }
    return paths;
  }

  /** Stock would restart the offsets of a log without a directory at 0. */
  private static void createEmptySegment(Disk disk, PartitionLog log) throws IOException {
    if (PartitionMetadataFile.read(disk, log.getDirectory()).isEmpty()) {
      disk.createDirectories(log.getDirectory());
      PartitionMetadataFile.write(disk, log.getDirectory(), log.getTopicId());
    }
    disk.openForWrite(new Segment(log.getDirectory(), log.getEndOffset()).getPath()).close();
  }
}
