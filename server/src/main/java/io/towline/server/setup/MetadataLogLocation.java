package io.towline.server.setup;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.protocol.Uuid;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.stock.DirectoryHandover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a metadata log outside the metadata directory, which is the first of {@code log.dirs} by
 * default and changes with that list.
 */
public final class MetadataLogLocation {
  private static final Disk DISK = LocalDisk.INSTANCE;

  private MetadataLogLocation() {}

  /**
   * Throws {@link ConfigException} if a controller would ignore its metadata log and start an empty
   * one.
   */
  public static void requireUnchanged(Config config) throws IOException {
    if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)) {
      return;
    }
    Path directory = NodeSettings.getMetadataDirectory(config);
    boolean hasLog = DISK.exists(directory.resolve(Log.METADATA_DIRECTORY_NAME));
    // A failed log directory must not stop a controller that has its log.
    List<Path> otherLogs =
        listOtherLogs(
            config,
            NodeSettings.getLogDirectories(config).stream()
                .filter(path -> !hasLog || Files.isReadable(path.resolve(MetaProperties.FILE_NAME)))
                .toList());
    if (!otherLogs.isEmpty()) {
      throw new ConfigException(
          ("The metadata directory is %s, but this node has a metadata log in %s. Set metadata.log.dir to the directory with the cluster's log,"
                  + " and move any other %s out of log.dirs.")
              .formatted(directory, otherLogs.getFirst(), Log.METADATA_DIRECTORY_NAME));
    }
    if (hasLog) {
      return;
    }
    if (!config.isSet(NodeSettings.METADATA_LOG_DIR) && mayHaveBeenLaterEntry(directory)) {
      throw new ConfigException(
          ("%s has been in use but has no %s, so the former first entry of log.dirs seems to be gone. Restore that entry."
                  + " If its disk is lost, put an empty directory first and run 'towline format --ignore-formatted'."
                  + " If you moved the log out of this directory to fetch it from the other controllers, set metadata.log.dir to this directory.")
              .formatted(directory, Log.METADATA_DIRECTORY_NAME));
    }
  }

  /** Stock and release 0.2.0 store no list of the directories. */
  private static boolean mayHaveBeenLaterEntry(Path directory) throws IOException {
    Uuid id = MetaProperties.read(DISK, directory).map(MetaProperties::directoryId).orElse(null);
    return id != null
        && (DirectoryHandover.isOwnedByStock(DISK, directory)
            || Checkpoint.read(DISK, directory)
                .filter(checkpoint -> checkpoint.directoryIds().indexOf(id) != 0)
                .isPresent());
  }

  /** Renames a broker's outdated copies of the metadata log, on which stock would exit. */
  static void renameOtherLogs(Config config, List<Path> directories) throws IOException {
    for (Path path : listOtherLogs(config, directories)) {
      DirectoryNames.renameToStray(DISK, path, "the metadata directory has changed");
    }
  }

  private static List<Path> listOtherLogs(Config config, List<Path> directories)
      throws IOException {
    var paths = new ArrayList<Path>();
    if (!config.isSet(NodeSettings.LOG_DIRS) && !config.isSet(NodeSettings.LOG_DIR)) {
      return paths;
    }
    Path metadataDirectory = NodeSettings.getMetadataDirectory(config);
    int nodeId = config.get(NodeSettings.NODE_ID);
    for (Path directory : directories) {
      Path path = directory.resolve(Log.METADATA_DIRECTORY_NAME);
      if (DISK.exists(path)
          && !(DISK.exists(metadataDirectory) && Files.isSameFile(directory, metadataDirectory))
          && MetaProperties.read(DISK, directory)
              .filter(identity -> identity.nodeId() == nodeId)
              .isPresent()) {
        paths.add(path);
      }
    }
    return paths;
  }
}
