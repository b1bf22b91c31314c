package io.towline.storage.recovery;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.wal.LogIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log whose directory an operator has moved between the data directories of a stopped broker. The
 * source still has its start offset and, after a crash, its latest records.
 *
 * @param logId the log's id in {@code source}
 */
public record MovedLog(Path source, long logId, Path target) {
  private static final Logger LOG = LoggerFactory.getLogger(MovedLog.class);

  /**
   * Finds the logs that one of {@code directories} lists, while only another has their files.
   *
   * @param failureHandler receives each directory that cannot be read
   */
  public static List<MovedLog> findAll(
      Disk disk, List<Path> directories, BiConsumer<Path, IOException> failureHandler) {
    if (directories.size() == 1) {
      return List.of();
    }
    var absentLogs = new LinkedHashMap<Path, LogIdentity>();
    var unlistedTopicIds = new HashMap<Path, Uuid>();
    for (Path directory : directories) {
      try {
        StoreHistory history = StoreHistory.read(disk, directory, _ -> false);
        var listedLogs = new LinkedHashMap<Path, LogIdentity>();
        for (LogReplay replay : history.replays.values()) {
          listedLogs.put(directory.resolve(replay.identity.getDirectoryName()), replay.identity);
        }
        // The source of a broker's own move is deleted, possibly before its target has any file.
        Set<Path> deletedPaths =
            history.deletedLogs.stream()
                .map(identity -> directory.resolve(identity.getDirectoryName()))
                .collect(Collectors.toSet());
        for (Path path : StoreRecovery.listLogDirectories(disk, directory)) {
          if (listedLogs.remove(path) == null && !deletedPaths.contains(path)) {
            PartitionMetadataFile.read(disk, path)
                .ifPresent(topicId -> unlistedTopicIds.put(path, topicId));
          }
        }
        absentLogs.putAll(listedLogs);
      } catch (IOException e) {
        failureHandler.accept(directory, e);
      }
    }
    var moves = new ArrayList<MovedLog>();
    absentLogs.forEach((path, identity) -> {
      for (Path target : directories) {
        if (unlistedTopicIds.remove(
            target.resolve(identity.getDirectoryName()), identity.topicId())) {
          LOG.info("{} was moved to {}", path, target);
          moves.add(new MovedLog(requireNonNull(path.getParent()), identity.logId(), target));
          break;
        }
      }
    });
    return moves;
  }
}
