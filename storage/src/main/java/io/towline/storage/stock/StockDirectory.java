package io.towline.storage.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.recovery.Parallel;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.PartitionMetadataFile;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalPosition;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data directory as a stock broker left it. A conversion turns it into one that Towline has shut
 * down cleanly. Both kinds of broker can start after an interruption at any point.
 */
public final class StockDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(StockDirectory.class);

  static final String CLEAN_SHUTDOWN_FILE = ".kafka_cleanshutdown";
  private static final Pattern BROKER_EPOCH = Pattern.compile("\"brokerEpoch\":\\s*(\\d{1,18})");
  private static final Pattern FUTURE_NAME = Pattern.compile("((.+)\\.\\p{XDigit}{32})-future");

  private final Disk disk;
  private final Path directory;
  private final boolean wasShutDown;
  private final Map<String, Long> recoveryPoints;
  private final Map<String, Long> startOffsets;
  private final Map<String, Long> highWatermarks;
  private final Map<String, Long> compactedOffsets;
  private final LongAdder indexedBytes = new LongAdder();
  private final LongAdder snapshotCount = new LongAdder();

  /** Reads stock's checkpoint files, and changes nothing. */
  public StockDirectory(Disk disk, Path directory) throws IOException {
    this.disk = disk;
    this.directory = directory;
    wasShutDown = disk.exists(directory.resolve(CLEAN_SHUTDOWN_FILE));
    recoveryPoints = new TreeMap<>(OffsetFile.RECOVERY_POINTS.readOffsets(disk, directory));
    startOffsets = OffsetFile.START_OFFSETS.readOffsets(disk, directory);
    highWatermarks = new TreeMap<>(OffsetFile.HIGH_WATERMARKS.readOffsets(disk, directory));
    compactedOffsets = OffsetFile.COMPACTED_OFFSETS.readOffsets(disk, directory);
  }

  /**
   * Returns the size of all segments, and throws if a conversion is bound to fail. Stock may be
   * running.
   */
  public long inspectSegments(int threadCount) throws IOException {
    if (Checkpoint.read(disk, directory).filter(checkpoint -> !checkpoint.isClosed()).isPresent()) {
      throw new IOException(
          ("Stock Kafka was started on %s while Towline's write-ahead log held records."
                  + " Delete %s there to keep stock's logs, or create the directory %s there if stock has appended nothing")
              .formatted(directory, Checkpoint.FILE_NAME, DirectoryHandover.GUARD_NAME));
    }
    var sizeBytes = new LongAdder();
    Parallel.forEach(
        StoreRecovery.listLogDirectories(disk, directory),
        threadCount,
        path -> sizeBytes.add(new StockPartition(disk, path).inspectSegments()));
    return sizeBytes.sum();
  }

  /**
   * Describes each log that may have lost records before its end, and its remedy. Such a log must
   * not be converted. Stock may be running.
   *
   * @param isCompacted whether the {@code cleanup.policy} of a topic name includes {@code compact}
   * @param isTiered whether the logs of a topic name may start in the remote store
   */
  public List<String> findUnexplainedGaps(
      Predicate<String> isCompacted, Predicate<String> isTiered, int threadCount)
      throws IOException {
    var findings = new ConcurrentSkipListSet<String>();
    Parallel.forEach(
        StoreRecovery.listLogDirectories(disk, directory),
        threadCount,
        path -> {
          try {
            // A directory without a topic id becomes a stray.
            if (PartitionMetadataFile.read(disk, path).isPresent()) {
              findUnexplainedGap(path, isCompacted, isTiered).ifPresent(findings::add);
            }
          } catch (NoSuchFileException _) {
            // A running stock broker has deleted the file.
          } catch (IOException e) {
            findings.add(
                "%s cannot be read: %s. Repair it, or move it out of log.dirs".formatted(path, e));
          }
        });
    return List.copyOf(findings);
  }

  private Optional<String> findUnexplainedGap(
      Path path, Predicate<String> isCompacted, Predicate<String> isTiered) throws IOException {
    String name = path.getFileName().toString();
    var check =
        new GapCheck(
            new StockPartition(disk, path),
            isCompacted.test(parseTopic(path)),
            startOffsets.getOrDefault(name, 0L),
            compactedOffsets.getOrDefault(name, 0L),
            getRecoveryPoint(name));
    // A conversion clears both of these before it deletes the leader epochs.
    boolean hasEpochFile = wasShutDown || recoveryPoints.containsKey(name);
    return check.findGap(/* checksStart= */ hasEpochFile && !isTiered.test(parseTopic(path)));
  }

  /**
   * Saves where the tiered logs start, which must precede their conversion. Stock ignores the
   * files.
   */
  public void saveRemotePrefixes(Predicate<String> isTiered) throws IOException {
    for (Path path : StoreRecovery.listLogDirectories(disk, directory)) {
      if (isTiered.test(parseTopic(path))) {
        TieredHandover.importPrefix(
            new StockPartition(disk, path),
            startOffsets.getOrDefault(path.getFileName().toString(), 0L));
      } else {
        disk.delete(RemotePrefix.getPath(path));
      }
    }
  }

  private static String parseTopic(Path path) {
    String name = path.getFileName().toString();
    return name.substring(0, name.lastIndexOf('-'));
  }

  private long getRecoveryPoint(String name) {
    return wasShutDown ? Long.MAX_VALUE : recoveryPoints.getOrDefault(name, 0L);
  }

  /** Converts the directory. The write-ahead log continues at the witness's {@code commitCount}. */
  void convertLogs(
      Volume volume,
      long commitCount,
      Collection<Path> logDirectories,
      int threadCount,
      Supplier<ConvertedStartState.Builder> stateBuilders)
      throws IOException {
    LOG.info(
        "Converting the stock broker's directory {}, which has {} bytes of segments",
        directory,
        inspectSegments(threadCount));
    var partitions = new ArrayList<StockPartition>();
    var identities = new ArrayList<LogIdentity>();
    for (Path path : StoreRecovery.listLogDirectories(disk, directory)) {
      // The store's recovery turns a directory without a topic id into a stray.
      PartitionMetadataFile.read(disk, path)
          .ifPresent(topicId -> {
            partitions.add(new StockPartition(disk, path));
            identities.add(
                LogIdentity.parseDirectoryName(
                    identities.size(), topicId, path.getFileName().toString()));
          });
    }
    // Stock does not sync its appends, and an index file may describe only durable bytes.
    volume.sync();
    Parallel.forEach(partitions, threadCount, StockPartition::prepareScan);
    volume.sync();
    var entries = new ConcurrentSkipListMap<Long, LogCheckpoint>();
    Parallel.forEach(
        identities,
        threadCount,
        identity -> entries.put(identity.logId(), scanLog(identity, stateBuilders)));
    for (String name : renameFutureLogs()) {
      // Stock lists a future log in its checkpoint files under the name of the source.
      if (isInOtherDirectory(name, logDirectories)) {
        recoveryPoints.remove(name);
        highWatermarks.remove(name);
      }
    }

    // From here on stock would recover every segment, so it trusts none of the files deleted next.
    long brokerEpoch =
        hasAllRecords(entries.values()) ? readBrokerEpoch() : Checkpoint.NO_BROKER_EPOCH;
    disk.delete(directory.resolve(CLEAN_SHUTDOWN_FILE));
    OffsetFile.RECOVERY_POINTS.writeOffsets(disk, directory, List.of(), PartitionLog::getEndOffset);
    Parallel.forEach(partitions, threadCount, StockPartition::deleteDerivedFiles);
    for (int index = 0; index < WalPosition.FILE_COUNT; index++) {
      disk.delete(WalPosition.getPath(directory, index));
      disk.openForWrite(WalPosition.getPath(directory, index)).close();
    }
    volume.sync();

    var walStart = new WalPosition(0, commitCount, 0);
    new Checkpoint(
            brokerEpoch,
            Checkpoint.NO_BROKER_EPOCH,
            true,
            walStart,
            List.copyOf(entries.values()),
            List.of(),
            List.of())
        .write(disk, directory);
    for (StockPartition partition : partitions) {
      disk.delete(partition.directory().resolve(GapCheck.ACCEPTANCE_FILE_NAME));
    }
    disk.delete(OffsetFile.COMPACTED_OFFSETS.getPath(directory));
    disk.delete(OffsetFile.RECOVERY_POINTS.getPath(directory));
    LOG.info(
        "Converted {} logs in {}, after {} of stock Kafka, with {} of its snapshots and its indexes of {} bytes",
        entries.size(),
        directory,
        wasShutDown ? "a clean shutdown" : "a crash",
        snapshotCount.sum(),
        indexedBytes.sum());
  }

  private LogCheckpoint scanLog(
      LogIdentity identity, Supplier<ConvertedStartState.Builder> stateBuilders)
      throws IOException {
    String name = identity.getDirectoryName();
    var partition = new StockPartition(disk, directory.resolve(name));
    long startOffset = startOffsets.getOrDefault(name, 0L);
    boolean trustsDerivedFiles = wasShutDown && partition.hasAllIndexes();
    if (trustsDerivedFiles) {
      indexedBytes.add(partition.convertIndexes(startOffset));
    }
    Revision extent =
        partition.scanSegments(
            startOffset, getRecoveryPoint(name), highWatermarks.getOrDefault(name, 0L));
    if (trustsDerivedFiles && partition.convertProducers(extent)) {
      snapshotCount.increment();
    } else {
      partition.convertDeletedBatches(
          extent.startOffset(), compactedOffsets.getOrDefault(name, 0L), stateBuilders);
    }
    return new LogCheckpoint(
        identity,
        extent,
        highWatermarks.getOrDefault(name, 0L),
        CompactionProgress.NONE,
        LogOrigin.ADOPTED,
        EpochCache.EMPTY);
  }

  /** Returns whether {@code logs} reach every recovery point and high watermark of stock. */
  private boolean hasAllRecords(Collection<LogCheckpoint> logs) {
    var expectedEndOffsets = new TreeMap<>(recoveryPoints);
    highWatermarks.forEach((name, offset) -> expectedEndOffsets.merge(name, offset, Math::max));
    Map<String, Long> endOffsets =
        logs.stream()
            .collect(
                Collectors.toMap(
                    log -> log.identity().getDirectoryName(), log -> log.flushed().endOffset()));
    expectedEndOffsets
        .entrySet()
        .removeIf(entry -> entry.getValue() <= endOffsets.getOrDefault(entry.getKey(), 0L));
    expectedEndOffsets.forEach((name, offset) ->
        LOG.warn(
            "Records may be missing and must be fetched from other replicas: {} is absent or ends before offset={}",
            directory.resolve(name),
            offset));
    return expectedEndOffsets.isEmpty();
  }

  private boolean isInOtherDirectory(String name, Collection<Path> logDirectories) {
    for (Path other : logDirectories) {
      try {
        if (!other.equals(directory) && disk.isDirectory(other.resolve(name))) {
          return true;
        }
      } catch (IOException e) {
        LOG.warn("Cannot look for {} in {}: {}", name, other, e.toString());
      }
    }
    return false;
  }

  /**
   * Ends stock's moves between log directories, and returns the directory names of their sources,
   * which still have all records.
   */
  private List<String> renameFutureLogs() throws IOException {
    var sourceNames = new ArrayList<String>();
    for (Path path : disk.list(directory)) {
      Matcher name = FUTURE_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        Path stray = path.resolveSibling(name.group(1) + DirectoryNames.STRAY_SUFFIX);
        LOG.warn("Renaming {} to {}: it is the target of an unfinished move", path, stray);
        disk.rename(path, stray);
        sourceNames.add(name.group(2));
      }
    }
    return sourceNames;
  }

  private long readBrokerEpoch() throws IOException {
    Matcher epoch =
        BROKER_EPOCH.matcher(
            wasShutDown
                ? new String(disk.readAll(directory.resolve(CLEAN_SHUTDOWN_FILE)), UTF_8)
                : "");
    return epoch.find() ? Long.parseLong(epoch.group(1)) : Checkpoint.NO_BROKER_EPOCH;
  }
}
