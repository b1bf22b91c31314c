package io.towline.storage.recovery;

import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.wal.CommitWitness;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.Revision;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WalReader;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a data directory. The checkpoint and the write-ahead log decide which logs exist and
 * where each ends; segment bytes beyond that were never acknowledged and are dropped.
 */
public final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);
  private static final Pattern LOG_DIRECTORY_NAME = Pattern.compile("(.+)-(\\d{1,9})");
  private static final Pattern LOG_FILE_NAME =
      Pattern.compile(
          "\\d{20}\\.(log(\\.cleaned)?|towline-index)|towline-state|partition\\.metadata(\\.tmp)?");
  private static final String STRAY_SUFFIX = "-stray";

  /** The recovered logs by id. All their records are durable. */
  final Map<Long, PartitionLog> logs = new ConcurrentSkipListMap<>();

  /** The reasons to believe that durable records are missing. */
  final List<String> damage = new ArrayList<>();

  long brokerEpoch = Checkpoint.NO_BROKER_EPOCH;
  long nextSequence;

  private final FileCache files;
  private final Disk disk;
  private final Path directory;
  private final Map<Long, LogReplay> replays = new TreeMap<>();

  public StoreRecovery(FileCache files, Path directory) {
    this.files = files;
    this.directory = directory;
    disk = files.getDisk();
  }

  public long getBrokerEpoch() {
    return brokerEpoch;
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

  /** Returns an unused path in {@code directory} that no recovery takes for a log. */
  public static Path createStrayPath(Path directory) {
    return directory.resolve(Uuid.generate(new SecureRandom()) + STRAY_SUFFIX);
  }

  public void recover(Volume volume, CommitWitness witness, int threadCount) throws IOException {
    // After a kill, the checkpoint's rename and new log directories may be visible but not durable.
    volume.sync();
    Checkpoint checkpoint = Checkpoint.read(disk, directory).orElse(null);
    if (checkpoint == null) {
      adoptDirectories();
    } else {
      readWriteAheadLog(checkpoint);
      // A closed checkpoint ends its broker epoch, so the controller detects an old copy of it by
      // that epoch. An open one may be a volume snapshot from the middle of the epoch.
      if (checkpoint.isClosed() || witness.isTrusted()) {
        brokerEpoch = checkpoint.brokerEpoch();
      }
    }
    if (witness.getInitialCount() > nextSequence) {
      damage.add(
          "%s has %d commits, but its witness counts %d"
              .formatted(directory, nextSequence, witness.getInitialCount()));
      nextSequence = witness.getInitialCount();
    }
    removeUnknownDirectories(checkpoint != null);
    Parallel.forEach(
        List.copyOf(replays.values()),
        threadCount,
        replay -> logs.put(replay.identity.logId(), replay.recover(files, directory)));
    volume.sync();
    Parallel.forEach(List.copyOf(replays.values()), threadCount, LogReplay::finishReplay);
    replays.values().stream()
        .map(replay -> replay.damage)
        .filter(Objects::nonNull)
        .forEach(damage::add);
    for (String reason : damage) {
      LOG.warn("Records may be missing and must be fetched from other replicas: {}", reason);
      brokerEpoch = Checkpoint.NO_BROKER_EPOCH;
    }
  }

  private void readWriteAheadLog(Checkpoint checkpoint) throws IOException {
    for (LogCheckpoint entry : checkpoint.entries()) {
      replays.put(entry.identity().logId(), new LogReplay(entry));
    }
    WalReader reader = WalReader.read(disk, directory, checkpoint.walStart(), this::replayEntry);
    nextSequence = reader.getNextSequence();
    if (reader.isDamaged()) {
      damage.add(
          "The write-ahead log in %s is invalid at sequence=%d".formatted(directory, nextSequence));
    }
  }

  private void replayEntry(WalEntry entry) {
    switch (entry) {
      case WalEntry.Create(LogIdentity identity) ->
          replays.putIfAbsent(
              identity.logId(),
              new LogReplay(
                  new LogCheckpoint(identity, Revision.INITIAL, 0, CompactionProgress.NONE)));
      case WalEntry.Delete(long logId) -> replays.remove(logId);
      case WalEntry.Append append ->
          findReplay(append.logId()).ifPresent(replay -> replay.addAppend(append));
      case WalEntry.Remove removal ->
          findReplay(removal.logId()).ifPresent(replay -> replay.addRemoval(removal));
      case WalEntry.Flush(long logId, Revision revision) ->
          findReplay(logId).ifPresent(replay -> replay.addFlush(revision));
    }
  }

  /** Finds nothing for a log that the checkpoint omits because a later entry deletes it. */
  private Optional<LogReplay> findReplay(long logId) {
    return Optional.ofNullable(replays.get(logId));
  }

  /** Takes every log directory as it is, since there is no checkpoint. */
  private void adoptDirectories() throws IOException {
    for (Path path : listLogDirectories()) {
      Matcher name = LOG_DIRECTORY_NAME.matcher(path.getFileName().toString());
      Optional<Uuid> topicId = PartitionMetadataFile.read(disk, path);
      if (name.matches() && topicId.isPresent()) {
        var identity =
            new LogIdentity(
                replays.size(), topicId.get(), name.group(1), Integer.parseInt(name.group(2)));
        replays.put(identity.logId(), new LogReplay(identity));
      }
    }
    if (!replays.isEmpty() || disk.exists(directory.resolve(Checkpoint.FILE_NAME))) {
      damage.add("%s has no valid %s".formatted(directory, Checkpoint.FILE_NAME));
    }
  }

  /**
   * Removes what remains of deleted logs. A directory that may be anything else is renamed: after
   * damage, before the first checkpoint, or if it has a file that no log writes.
   */
  private void removeUnknownDirectories(boolean hasCheckpoint) throws IOException {
    var topicIds = new HashMap<String, Uuid>();
    replays
        .values()
        .forEach(
            replay -> topicIds.put(replay.identity.getDirectoryName(), replay.identity.topicId()));
    for (Path path : listLogDirectories()) {
      Uuid topicId = topicIds.get(path.getFileName().toString());
      if (topicId != null
          && PartitionMetadataFile.read(disk, path).orElse(topicId).equals(topicId)) {
        continue;
      }
      if (hasCheckpoint && damage.isEmpty() && hasOnlyLogFiles(path)) {
        disk.deleteDirectory(path);
      } else {
        Path stray = createStrayPath(directory);
        LOG.warn("Renaming {} to {}: no record of this log was recovered", path, stray);
        disk.rename(path, stray);
        disk.syncDirectory(directory);
      }
    }
  }

  private boolean hasOnlyLogFiles(Path path) throws IOException {
    return disk.list(path).stream()
        .allMatch(file -> LOG_FILE_NAME.matcher(file.getFileName().toString()).matches());
  }

  /** Returns the directories that are named like a log's, except that of the metadata log. */
  private List<Path> listLogDirectories() throws IOException {
    return disk.list(directory).stream()
        .filter(path -> LOG_DIRECTORY_NAME.matcher(path.getFileName().toString()).matches())
        .filter(path -> !path.endsWith(Log.METADATA_DIRECTORY_NAME) && disk.isDirectory(path))
        .toList();
  }
}
