package io.towline.storage.recovery;

import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.segment.StrayMarker;
import io.towline.storage.wal.CommitWitness;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a data directory. The checkpoint and the write-ahead log decide which logs exist and
 * where each ends; segment bytes beyond that were never acknowledged and are dropped. Whatever they
 * do not explain is adopted as a log or kept in a stray directory.
 */
public final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);
  private static final Pattern LOG_DIRECTORY_NAME = Pattern.compile(".+-(0|[1-9]\\d{0,8})");

  /** The recovered logs by id. All their records are durable. */
  final Map<Long, PartitionLog> logs = new ConcurrentSkipListMap<>();

  /** The reasons to believe that durable records are missing. */
  final List<String> damage = new ArrayList<>();

  long brokerEpoch = Checkpoint.NO_BROKER_EPOCH;
  private long previousBrokerEpoch = Checkpoint.NO_BROKER_EPOCH;
  long nextSequence;

  private final FileCache files;
  private final Disk disk;
  private final Path directory;
  private final List<Uuid> directoryIds;
  private final NavigableMap<Long, LogReplay> replays = new TreeMap<>();

  /** Creates the recovery of one of the directories {@code directoryIds} of a broker. */
  public StoreRecovery(FileCache files, Path directory, List<Uuid> directoryIds) {
    this.directoryIds = directoryIds;
    this.files = files;
    this.directory = directory;
    disk = files.getDisk();
  }

  public List<Uuid> getDirectoryIds() {
    return directoryIds;
  }

  public long getBrokerEpoch() {
    return brokerEpoch;
  }

  /**
   * Returns to the previous epoch if that is still valid and another directory has it, as {@code
   * otherEpoch}.
   */
  public void revertBrokerEpoch(long otherEpoch) {
    if (brokerEpoch >= 0 && otherEpoch >= 0 && otherEpoch == previousBrokerEpoch) {
      brokerEpoch = otherEpoch;
    }
  }

  public List<String> getDamage() {
    return damage;
  }

  public Map<Long, PartitionLog> getLogs() {
    return logs;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public void recover(Volume volume, CommitWitness witness, int threadCount, List<MovedLog> moves)
      throws IOException {
    // After a kill, new log directories may be visible but not durable.
    volume.sync();
    StoreHistory history = StoreHistory.read(disk, directory, _ -> true);
    replays.putAll(history.replays);
    nextSequence = history.nextSequence;
    Checkpoint checkpoint = history.checkpoint;
    if (checkpoint == null || history.isWalDamaged) {
      reportUnreadableHistory(history);
    }
    if (checkpoint != null) {
      // A closed checkpoint ends its broker epoch, so the controller detects an old copy of it by
      // that epoch. An open one may be a volume snapshot from the middle of the epoch.
      if (checkpoint.isClosed() || witness.isTrusted()) {
        brokerEpoch = checkpoint.brokerEpoch();
        previousBrokerEpoch = checkpoint.previousBrokerEpoch();
      }
      // The broker epoch covers the logs of all directories.
      checkpoint.directoryIds().stream()
          .filter(id -> !directoryIds.contains(id))
          .forEach(id -> damage.add("directory.id=%s is no longer in log.dirs".formatted(id)));
    }
    if (witness.getInitialCount() > nextSequence) {
      damage.add(
          "%s has %d commits, but its witness counts %d"
              .formatted(directory, nextSequence, witness.getInitialCount()));
      nextSequence = witness.getInitialCount();
    }
    boolean isHistoryComplete = damage.isEmpty();
    Set<LogReplay> moved = applyMoves(moves);
    classifyDirectories(history.deletedLogs);
    Parallel.forEach(
        List.copyOf(replays.values()),
        threadCount,
        replay ->
            logs.put(
                replay.identity.logId(),
                replay.recover(files, directory, isHistoryComplete && !moved.contains(replay))));
    volume.sync();
    Parallel.forEach(List.copyOf(replays.values()), threadCount, LogReplay::finishReplay);
    // This closes the write-ahead logs that the replays have read.
    files.close();
    replays.values().stream()
        .map(replay -> replay.damage)
        .filter(Objects::nonNull)
        .forEach(damage::add);
    replays.clear();
    for (String reason : damage) {
      LOG.warn("Records may be missing and must be fetched from other replicas: {}", reason);
      brokerEpoch = Checkpoint.NO_BROKER_EPOCH;
    }
  }

  /** Call it once a checkpoint holds the origins of the logs. */
  public void deleteMarkers() throws IOException {
    for (PartitionLog log : logs.values()) {
      if (log.getOrigin() != LogOrigin.OWN) {
        new MissingSegments(disk, log.getDirectory()).deleteMarker();
        new StrayMarker(disk, log.getDirectory()).deleteFile();
      }
    }
  }

  /** Also saves the write-ahead log, which the store is about to overwrite. */
  private void reportUnreadableHistory(StoreHistory history) throws IOException {
    if (history.isWalDamaged) {
      damage.add(
          "The write-ahead log in %s is invalid at sequence=%d".formatted(directory, nextSequence));
    } else if (disk.exists(directory.resolve(Checkpoint.FILE_NAME))
        || !listLogDirectories(disk, directory).isEmpty()) {
      damage.add("%s has no valid %s".formatted(directory, Checkpoint.FILE_NAME));
    }
    var quarantine = new QuarantineWriter(disk, directory.resolve("towline-wal"));
    for (int index = 0; index < WalPosition.FILE_COUNT; index++) {
      Path path = WalPosition.getPath(directory, index);
      if (disk.exists(path)) {
        quarantine.copyFile(path, 0, path.getFileName().toString());
      }
    }
  }

  /** Drops the replays of the logs that were moved away, and adds and returns those moved here. */
  private Set<LogReplay> applyMoves(List<MovedLog> moves) throws IOException {
    moves.stream()
        .filter(move -> move.source().equals(directory))
        .forEach(move -> replays.remove(move.logId()));
    var logIdsBySource = new TreeMap<Path, Set<Long>>();
    moves.stream()
        .filter(move -> move.target().equals(directory))
        .forEach(move ->
            logIdsBySource.computeIfAbsent(move.source(), _ -> new TreeSet<>()).add(move.logId()));
    var moved = new HashSet<LogReplay>();
    for (var entry : logIdsBySource.entrySet()) {
      StoreHistory source = StoreHistory.read(disk, entry.getKey(), entry.getValue()::contains);
      for (long logId : entry.getValue()) {
        LogReplay replay = Objects.requireNonNull(source.replays.get(logId));
        replay.setLogId(getUnusedLogId());
        replays.put(replay.identity.logId(), replay);
        moved.add(replay);
      }
    }
    return moved;
  }

  /** Adopts or renames each directory that belongs to no known log. It deletes none. */
  private void classifyDirectories(List<LogIdentity> deletedLogs) throws IOException {
    var topicIds = new HashMap<String, Uuid>();
    replays
        .values()
        .forEach(
            replay -> topicIds.put(replay.identity.getDirectoryName(), replay.identity.topicId()));
    Set<String> deletedNames =
        deletedLogs.stream().map(LogIdentity::getDirectoryName).collect(Collectors.toSet());
    for (Path path : listLogDirectories(disk, directory)) {
      String name = path.getFileName().toString();
      Uuid expectedId = topicIds.get(name);
      Uuid topicId = PartitionMetadataFile.read(disk, path).orElse(expectedId);
      if (topicId == null) {
        DirectoryNames.renameToStray(disk, path, "it has no valid partition.metadata");
      } else if (DirectoryNames.hasStockFiles(disk, path)) {
        DirectoryNames.renameToStray(
            disk, path, "it comes from a stock broker's log directory, which has its start offset");
      } else if (expectedId == null && deletedNames.contains(name)) {
        // An operator may have replaced the directory since the crash.
        DirectoryNames.renameToStray(
            disk, path, "a log of this name was deleted shortly before a crash");
      } else if (expectedId == null) {
        var identity = LogIdentity.parseDirectoryName(getUnusedLogId(), topicId, name);
        replays.put(identity.logId(), new LogReplay(identity));
      } else if (!topicId.equals(expectedId)) {
        DirectoryNames.renameToStray(
            disk, path, "it has topic_id=%s, expected %s".formatted(topicId, expectedId));
      }
    }
  }

  private long getUnusedLogId() {
    return replays.isEmpty() ? 0 : replays.lastKey() + 1;
  }

  /** Returns the directories that are named like a log's, except that of the metadata log. */
  public static List<Path> listLogDirectories(Disk disk, Path directory) throws IOException {
    var paths = new ArrayList<Path>();
    for (Path path : disk.list(directory)) {
      if (LOG_DIRECTORY_NAME.matcher(path.getFileName().toString()).matches()
          && !path.endsWith(Log.METADATA_DIRECTORY_NAME)
          && disk.isDirectory(path)) {
        paths.add(path);
      }
    }
    return paths;
  }
}
