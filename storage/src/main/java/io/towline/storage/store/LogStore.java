package io.towline.storage.store;

import io.towline.protocol.Uuid;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.cache.FileCache;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.recovery.IncompleteStrays;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.recovery.RepairQueue;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.StrayMarker;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.wal.CommitWitness;
import io.towline.storage.wal.WalPosition;
import io.towline.storage.wal.WriteAheadLog;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition logs of one data directory, with the write-ahead log that makes them durable.
 * Thread-safe. The caller holds the directory's lock.
 *
 * <p>After {@link #start}, threads do the background work. A simulation instead calls {@link
 * #commit}, {@link #writeBehind}, {@link #checkpoint}, {@link #removeDeletedFiles}, {@link
 * #applyRetention}, {@link #compact}, {@link #checkSpace}, {@link #writeStrayCopies} and {@link
 * #repairSegments}.
 */
public final class LogStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);

  private static final int WAL_FILL_STEP_COUNT = 256;

  /** Each file of the write-ahead log takes about this fraction of a small file system. */
  private static final int WAL_VOLUME_DIVISOR = 64;

  final StoreConfig config;

  /** The size of the write-ahead log at which a checkpoint is due. */
  final int checkpointBytes;

  final WriteAheadLog wal;
  final RepairQueue repairs;
  final Checkpointer checkpointer;
  final List<Uuid> directoryIds;
  final LogRegistry registry;
  final FreeSpace space;
  final FileRemover remover;
  final StoreWorkers workers;
  final StoreWrites writes;
  private final Path directory;
  private final FileCache files;
  private final Volume volume;
  private final CommitWitness witness;
  private final List<String> damage;
  private final long recoveredBrokerEpoch;
  private final StrayWriter strayWriter;
  private final IncompleteStrays incompleteStrays;
  private final LogCleaner cleaner;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();

  private LogStore(RecoveredStore recovered, StoreConfig config) throws IOException {
    this.config = config;
    files = recovered.files();
    volume = recovered.volume();
    directory = recovered.directory();
    witness = recovered.witness();
    remover = new FileRemover(files.getDisk());
    List<Path> paths = files.getDisk().list(directory);
    paths.stream().filter(DirectoryNames::isDeleted).forEach(remover::addPath);
    List<Path> strays = paths.stream().filter(DirectoryNames::isStray).toList();
    strays.forEach(stray -> new StrayMarker(files.getDisk(), stray).addIfAbsent());
    if (!strays.isEmpty()) {
      LOG.warn(
          "{} has {} directories named *-stray, whose data is not served. Restore or remove them; see docs/design/storage.md",
          directory,
          strays.size());
    }
    StoreRecovery recovery = recovered.recovery();
    directoryIds = recovery.getDirectoryIds();
    damage = List.copyOf(recovery.getDamage());
    recoveredBrokerEpoch = recovery.getBrokerEpoch();
    writes = new StoreWrites(this, config);
    workers = new StoreWorkers(this, config);
    space =
        new FreeSpace(
            files.getDisk(),
            directory,
            config.reserveBytes(),
            writes::countUnwrittenBytes,
            writes::countUnwrittenSegments,
            workers::signalSpaceCheck);
    long totalBytes = config.reserveBytes() == 0 ? 0 : files.getDisk().getTotalBytes(directory);
    checkpointBytes =
        totalBytes == 0
            ? config.checkpointBytes()
            : Math.clamp(totalBytes / WAL_VOLUME_DIVISOR, 1, config.checkpointBytes());
    repairs = new RepairQueue(files.getDisk(), workers::signalRepairer, workers::isStopping);
    var walStart = new WalPosition(new SecureRandom().nextLong(), recovery.getNextSequence(), 0);
    wal =
        new WriteAheadLog(
            files.getDisk(),
            directory,
            walStart,
            checkpointBytes / WAL_FILL_STEP_COUNT,
            witness,
            workers::signalCommitter);
    registry = new LogRegistry(files, directory, wal, recovery.getLogs().values());
    checkpointer = new Checkpointer(this, registry, files.getDisk(), volume, walStart);
    strayWriter = new StrayWriter(files.getDisk(), config, space, remover, workers);
    incompleteStrays =
        new IncompleteStrays(
            files.getDisk(),
            directory,
            registry::findLog,
            repairs::findCopies,
            workers::isStopping);
    cleaner = new LogCleaner(files.getDisk(), config, registry, checkpointer, workers);
    // This first checkpoint names the new write-ahead log.
    checkpointer.saveBrokerEpoch(recoveredBrokerEpoch, Checkpoint.NO_BROKER_EPOCH);
    wal.truncateFiles(checkpointBytes);
    witness.startCounting(walStart.sequence());
    recovery.deleteMarkers();
    space.measure();
  }

  /**
   * Recovers the data directory of {@code location}. Every record in the returned store is durable.
   */
  public static LogStore open(
      Disk disk, WitnessLocation location, Uuid directoryId, StoreConfig config)
      throws IOException {
    return open(
        RecoveredStore.recover(
            disk, location, directoryId, config, List.of(directoryId), List.of()),
        config);
  }

  static LogStore open(RecoveredStore recovered, StoreConfig config) throws IOException {
    try {
      var store = new LogStore(recovered, config);
      store.getLogs().forEach(log -> log.attach(store.writes));
      return store;
    } catch (IOException e) {
      recovered.close();
      throw e;
    }
  }

  public void start() {
    workers.start();
  }

  /**
   * Sets what runs at the first I/O error in the background, after which nothing becomes durable.
   */
  public void setFailureHandler(Consumer<IOException> handler) {
    var _ = failure.thenAccept(handler);
  }

  /** Sets where {@link #repairSegments} finds the other replicas of a log. */
  public void setCopyFinder(Function<PartitionLog, List<RemoteCopy>> finder) {
    repairs.setCopyFinder(finder);
  }

  /** Retention and compaction remove nothing before this call. */
  public void setCleanupGuard(CleanupGuard guard) {
    cleaner.setGuard(guard);
  }

  /** Returns how many threads may use the disk at once. */
  public int getThreadCount() {
    return config.threadCount();
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the reasons to believe that recovery lost durable records. */
  public List<String> getDamage() {
    return damage;
  }

  /**
   * Returns the broker epoch of the previous run, if this directory provably holds everything that
   * became durable under it. That is so after a clean shutdown, and after a crash if a trusted
   * witness agrees, unless there is {@link #getDamage}.
   */
  public OptionalLong getCleanShutdownEpoch() {
    return recoveredBrokerEpoch < 0 ? OptionalLong.empty() : OptionalLong.of(recoveredBrokerEpoch);
  }

  /** Durably records the epoch that {@link #getCleanShutdownEpoch} reports in the next run. */
  public void saveBrokerEpoch(long epoch) throws IOException {
    checkpointer.saveBrokerEpoch(epoch, Checkpoint.NO_BROKER_EPOCH);
  }

  /**
   * Records {@code epoch}, but keeps the recovered one valid, since the broker's other directories
   * may not get {@code epoch} before a crash. {@link #saveBrokerEpoch} must follow before any
   * append.
   */
  public void prepareBrokerEpoch(long epoch) throws IOException {
    checkpointer.saveBrokerEpoch(epoch, recoveredBrokerEpoch);
  }

  public List<PartitionLog> getLogs() {
    return List.copyOf(registry.getLogs());
  }

  /** Creates an empty log without I/O. Its files appear when it is first written. */
  public PartitionLog create(Uuid topicId, String topic, int partition) {
    return registry.create(writes, topicId, topic, partition);
  }

  /** Deletes a log without I/O. Its name may be used again at once. */
  public void delete(PartitionLog log) {
    registry.delete(log);
    workers.signalRemover();
  }

  /**
   * Removes a log from the store, but keeps its files under a name ending in -stray. An error also
   * fails the store.
   */
  public void renameToStray(PartitionLog log, String reason) throws IOException {
    try {
      log.getRemoval().renameToStray(reason);
    } catch (IOException e) {
      fail(e);
      throw e;
    }
    incompleteStrays.markListingOutdated();
    delete(log);
  }

  public StrayWriter getStrayWriter() {
    return strayWriter;
  }

  /**
   * Fails the store because a read found {@code corruption} that {@link #repairSegments} cannot
   * remove. The next recovery then scans that segment, reports the damage, and cuts the log there
   * so that the rest is fetched again.
   */
  public void failForRepair(UnreadableLogException corruption) {
    try {
      if (corruption.getIndexFile() != null) {
        IndexFile.requestScan(files.getDisk(), corruption.getIndexFile());
      }
    } catch (IOException e) {
      corruption.addSuppressed(e);
    }
    fail(corruption);
  }

  /** Returns whether the disk is so far behind that callers must delay further appends. */
  public boolean isOverloaded() {
    return writes.isOverloaded();
  }

  public FreeSpace getSpace() {
    return space;
  }

  /** Measures the free space. A full directory does not wait for the next interval of retention. */
  public void checkSpace() throws IOException {
    space.measure();
    space.adjustBallast(wal.getReplayBytes());
    if (space.getStatus().level() == SpaceStatus.Level.FULL) {
      workers.signalRetention();
    }
  }

  /** Returns whether logs in {@link WriteMode#CATCH_UP} must wait before further appends. */
  public boolean isCatchUpBacklogged() {
    return writes.isCatchUpBacklogged();
  }

  public boolean hasFailed() {
    return failure.isDone();
  }

  /** Makes all earlier changes of all logs durable. */
  public void commit() throws IOException {
    writes.prepareTruncations();
    writes.flushBypassingLogs();
    commitWriteAheadLog();
    checkpointer.saveIfRequested();
  }

  /** Reserves the space for a replay before the records are acknowledged. */
  void commitWriteAheadLog() throws IOException {
    space.reserveReplayBytes(wal.getReplayBytes() + wal.getPendingBytes());
    wal.commit();
  }

  /**
   * Returns a future that completes once the current high watermarks and start states are durable.
   * Neither raises a log's version. It never completes if the store fails.
   */
  public Future<Void> requestCheckpointSave() {
    Future<Void> save = checkpointer.requestSave();
    workers.signalCheckpointer();
    return save;
  }

  /**
   * Writes cached batches to their segments, without a sync, until two thirds of the cache are
   * free.
   */
  public void writeBehind() throws IOException {
    writes.writeBehind(volume);
  }

  /** Syncs all segments, so that the write-ahead log can start over. */
  public void checkpoint() throws IOException {
    checkpointer.checkpoint();
  }

  /** Removes the files of deleted logs and segments. */
  public void removeDeletedFiles() throws IOException {
    // Renames come first: a crash turns the directories that still await theirs into strays.
    do {
      registry.releaseDeletedLogs(remover);
    } while (!workers.isStopping() && remover.removeNext());
  }

  /** Deletes the segments that each log's time and size limits no longer cover. */
  public void applyRetention(long nowMs) throws IOException {
    cleaner.applyRetention(nowMs);
  }

  void compactWithPermit() throws IOException {
    cleaner.compactWithPermit();
  }

  /** See {@link LogCleaner#compact}. */
  public void compact(long nowMs) throws IOException {
    cleaner.compact(nowMs);
  }

  public StoreStatus getStatus() {
    return new StoreStatus(
        directory,
        wal.getSyncDurations().plus(writes.getBypassSyncDurations().getCounts()),
        cleaner.getLastCompaction(),
        cleaner.getCompactionCount(),
        space.getStatus());
  }

  /** Completes the work of the {@link StrayWriter}. */
  public void writeStrayCopies() throws IOException {
    strayWriter.writeCopies();
  }

  /**
   * Tries once to repair each segment in which a read has failed. A directory that is low on space
   * also frees a segment of its {@link IncompleteStrays}.
   */
  public void repairSegments() throws IOException {
    repairs.attemptRepairs();
    if (space.getStatus().level() != SpaceStatus.Level.NORMAL
        && incompleteStrays.deleteRedundantSegment()) {
      space.measure();
      workers.signalRepairer();
    }
  }

  /** Shuts down cleanly: syncs everything and records {@code lastBrokerEpoch}. */
  public void close(long lastBrokerEpoch) throws IOException {
    workers.stop();
    try {
      registry.releaseDeletedLogs(remover);
      checkpointer.saveShutdown(lastBrokerEpoch);

    } finally {
      close();
    }
  }

  /** Releases threads and files. What is not durable yet is lost, as in a crash. */
  @Override
  public void close() throws IOException {
    workers.stop();
    try (volume;
        witness;
        wal) {
      files.close();
    }
  }

  void fail(IOException error) {
    if (!failure.isDone()) {
      LOG.error("Data directory {} failed", directory, error);
      failure.complete(error);
    }
  }

  void ensureHealthy() throws IOException {
    if (failure.isDone()) {
      throw new IOException("%s has failed".formatted(directory), failure.join());
    }
  }
}
