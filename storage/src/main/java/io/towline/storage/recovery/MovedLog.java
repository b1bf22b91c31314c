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

  /** Finds the logs that one of {@code directories} lists, while only another has their files. */
  public static List<MovedLog> findAll(Disk disk, List<Path> directories) {
    if (directories.size() == 1) {
      return List.of();
    }
    var listedLogs = new LinkedHashMap<Path, LogIdentity>();
    var unlistedTopicIds = new HashMap<Path, Uuid>();
    for (Path directory : directories) {
      try {
        for (LogReplay replay : StoreHistory.read(disk, directory, _ -> false).replays.values()) {
          listedLogs.put(directory.resolve(replay.identity.getDirectoryName()), replay.identity);
        }
        for (Path path : disk.list(directory)) {
          if (!listedLogs.containsKey(path)) {
            PartitionMetadataFile.read(disk, path)
                .ifPresent(topicId -> unlistedTopicIds.put(path, topicId));
          }
        }
      } catch (IOException e) {
        LOG.warn("Cannot search {} for moved partitions: {}", directory, e.toString());
      }
    }
    var moves = new ArrayList<MovedLog>();
    listedLogs.forEach((path, identity) -> {
      for (Path target : directories) {
        if (!disk.exists(path)
            && unlistedTopicIds.remove(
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
