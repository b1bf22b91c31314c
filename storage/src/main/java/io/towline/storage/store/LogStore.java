package io.towline.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.metrics.DurationRecorder;
import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.compaction.CompactionRound;
import io.towline.storage.compaction.Compactor;
import io.towline.storage.compaction.PolicyConfirmation;
import io.towline.storage.compaction.Retention;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.LogOwner;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.recovery.RepairQueue;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.storage.segment.CorruptLogException;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.Segment;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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

  /** Appends are delayed when a slow checkpoint lets the write-ahead log grow by this factor. */
  private static final int MAX_WAL_GROWTH = 4;

  /** The unwritten batches of logs that are catching up take at most this part of the cache. */
  private static final int CATCH_UP_CACHE_DIVISOR = 6;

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
  private final Path directory;
  private final FileCache files;
  private final Volume volume;
  private final CommitWitness witness;
  private final List<String> damage;
  private final long recoveredBrokerEpoch;
  private final LogRegistry registry;
  private final FreeSpace space;
  private final FileRemover remover;
  private final StoreWorkers workers;
  private final LogOwner owner = new Owner();
  private final FlushQueue flushes = new FlushQueue();

  /** Each log waits for its copy before it changes again. */
  private final Queue<StrayCopy> strayCopies = new ConcurrentLinkedQueue<>();

  private final Queue<StrayCopy> redundantStrays = new ConcurrentLinkedQueue<>();

  /** At most one for each temporary stray. */
  private final Queue<StrayComparison> strayComparisons = new ConcurrentLinkedQueue<>();

  private final AtomicLong temporaryStrayBytes = new AtomicLong();

  @GuardedBy("itself")
  private final SequencedMap<PartitionLog, Long> truncationReads = new LinkedHashMap<>();

  /** The heap that the logs' cached batches take. */
  private final AtomicLong cachedBytes = new AtomicLong();

  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final DurationRecorder bypassSyncDurations = new DurationRecorder();
  private final AtomicLong compactionCount = new AtomicLong();
  private volatile CleanupGuard cleanupGuard = CleanupGuard.DENY_ALL;

  /**
   * The confirmation for which the last round deferred a pass. It belongs to the caller of {@link
   * #compact}.
   */
  private @Nullable PolicyConfirmation pendingConfirmation;

  private volatile CompactionRound lastCompaction =
      new CompactionRound(System.currentTimeMillis(), 0, 0);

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
    workers = new StoreWorkers(this, config);
    space =
        new FreeSpace(
            files.getDisk(),
            directory,
            config.reserveBytes(),
            this::countUnwrittenBytes,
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
      store.getLogs().forEach(log -> log.attach(store.owner));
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
    cleanupGuard = guard;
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
    return registry.create(owner, topicId, topic, partition);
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
      log.renameToStray(reason);
    } catch (IOException e) {
      fail(e);
      throw e;
    }
    delete(log);
  }

  /**
   * Starts to copy the records of {@code log} from {@code offset} on to a stray directory, in the
   * background.
   */
  public StrayCopy copyToStray(PartitionLog log, long offset, String reason) {
    return scheduleCopy(new StrayCopy(log, offset, reason));
  }

  /** Starts to copy all of {@code log} to a stray that {@link #removeStray} later removes. */
  public StrayCopy copyToTemporaryStray(PartitionLog log) {
    return scheduleCopy(new StrayCopy(log, log.getStartOffset(), null));
  }

  /** Removes the directory of a temporary {@code copy}, in the background. */
  public void removeStray(StrayCopy copy) {
    var _ = copy.cancel();
    redundantStrays.add(copy);
    workers.signalStrayWriter();
  }

  /**
   * Leaves a durable, temporary {@code copy} to the operator, and ends its reservation of space.
   */
  public void keepStray(StrayCopy copy) {
    LOG.error(
        "Keeping {}: the leader of its partition may lack some of its committed records",
        copy.getDirectory());
    temporaryStrayBytes.addAndGet(-copy.getSizeBytes());
  }

  /** Removes or keeps a temporary stray as {@code comparison} decides, in the background. */
  public void compareStray(StrayComparison comparison) {
    strayComparisons.add(comparison);
    workers.signalStrayWriter();
  }

  private StrayCopy scheduleCopy(StrayCopy copy) {
    strayCopies.add(copy);
    workers.signalStrayWriter();
    return copy;
  }

  /**
   * Fails the store because a read found {@code corruption} that {@link #repairSegments} cannot
   * remove. The next recovery then scans that segment, reports the damage, and cuts the log there
   * so that the rest is fetched again.
   */
  public void failForRepair(CorruptLogException corruption) {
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
    return cachedBytes.get() > config.cacheBytes()
        || wal.getPendingBytes() > config.cacheBytes() / MAX_WAL_GROWTH
        || wal.getReplayBytes() > (long) checkpointBytes * MAX_WAL_GROWTH;
  }

  public FreeSpace getSpace() {
    return space;
  }

  /** Measures the free space. A full directory does not wait for the next interval of retention. */
  public void checkSpace() throws IOException {
    space.measure();
    space.adjustBallast();
    if (space.getStatus().level() == SpaceStatus.Level.FULL) {
      workers.signalRetention();
    }
  }

  /** Returns whether logs in {@link WriteMode#CATCH_UP} must wait before further appends. */
  public boolean isCatchUpBacklogged() {
    return flushes.getCatchUpBytes() > config.cacheBytes() / CATCH_UP_CACHE_DIVISOR
        || isOverloaded();
  }

  public boolean hasFailed() {
    return failure.isDone();
  }

  /** Makes all earlier changes of all logs durable. */
  public void commit() throws IOException {
    prepareTruncations();
    flushBypassingLogs();
    wal.commit();
    checkpointer.saveIfRequested();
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
    long budgetBytes = config.cacheBytes() / 3;
    List<PartitionLog> cachedLogs =
        registry.getLogs().stream().filter(log -> log.evict(budgetBytes) > 0).toList();
    var writes = new BatchedWrites(volume);
    for (PartitionLog log : cachedLogs) {
      if (log.shrinkCache(budgetBytes / cachedLogs.size())) {
        writes.countWrite();
      }
    }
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
    for (PartitionLog log : registry.getLogs()) {
      if (Retention.apply(log, cleanupGuard.getExpiryTimeMs(nowMs), cleanupGuard)) {
        log.flushSegments();
      }
    }
  }

  /**
   * Runs one compaction pass on each log that is due for one. A pass that has to wait for {@link
   * CleanupGuard#confirmPolicies} is left to the next call.
   */
  public void compact(long nowMs) throws IOException {
    if (!config.isCompactionEnabled()) {
      return;
    }
    double maxDirtyRatio = 0;
    int uncleanableCount = 0;
    List<PartitionLog> logs =
        registry.getLogs().stream().filter(log -> log.getPolicy().compacts()).toList();
    PolicyConfirmation confirmation =
        pendingConfirmation != null
            ? pendingConfirmation
            : new PolicyConfirmation(logs, cleanupGuard, workers::signalCompactor);
    for (PartitionLog log : logs) {
      if (!log.getPolicy().compacts()
          || log.isCompactionPaused()
          || !cleanupGuard.allowsCleanup(log)) {
        continue;
      }
      try {
        var compactor =
            new Compactor(
                log,
                files.getDisk(),
                nowMs,
                cleanupGuard.getExpiryTimeMs(nowMs),
                config.compactionBufferBytes(),
                () -> workers.isStopping() || log.isCompactionPaused());
        if (compactor.compact(confirmation)) {
          checkpointer.markStale();
          compactionCount.incrementAndGet();
        }
        maxDirtyRatio = Math.max(maxDirtyRatio, compactor.getDirtyRatio());
        uncleanableCount += compactor.hasMalformedBatch() ? 1 : 0;
      } catch (CorruptLogException e) {
        // The failed read has queued a repair, after which a later pass continues.
        LOG.error("Cannot compact {}: {}", log.getDirectory(), e.getMessage());
        uncleanableCount++;
      }
    }
    pendingConfirmation = confirmation.endRound() ? confirmation : null;
    lastCompaction = new CompactionRound(nowMs, maxDirtyRatio, uncleanableCount);
  }

  public StoreStatus getStatus() {
    return new StoreStatus(
        directory,
        wal.getSyncDurations().plus(bypassSyncDurations.getCounts()),
        lastCompaction,
        compactionCount.get(),
        space.getStatus());
  }

  /** Completes the copies that {@link #copyToStray} has started, and resolves temporary ones. */
  public void writeStrayCopies() throws IOException {
    for (StrayCopy copy = strayCopies.poll();
        copy != null && !workers.isStopping();
        copy = strayCopies.poll()) {
      copy.writeFiles(files.getDisk(), space, temporaryStrayBytes.get(), workers::isStopping);
      temporaryStrayBytes.addAndGet(
          copy.isTemporary() && copy.isDurable() ? copy.getSizeBytes() : 0);
    }
    // One at a time, because followers wait for the copies.
    StrayComparison comparison = strayComparisons.poll();
    if (comparison != null) {
      if (comparison.isRedundant(
          files.getDisk(), config.compactionBufferBytes(), workers::isStopping)) {
        removeStray(comparison.getStray());
      } else {
        keepStray(comparison.getStray());
      }
      workers.signalStrayWriter();
    }
    for (StrayCopy copy = redundantStrays.poll(); copy != null; copy = redundantStrays.poll()) {
      temporaryStrayBytes.addAndGet(copy.isDurable() ? -copy.getSizeBytes() : 0);
      Path stray = copy.getDirectory();
      // An operator may have moved it.
      if (stray != null && files.getDisk().exists(stray)) {
        remover.addPath(DirectoryNames.renameToDeleted(files.getDisk(), stray));
        workers.signalRemover();
      }
    }
  }

  /** Tries once to repair each segment in which a read has failed. */
  public void repairSegments() throws IOException {
    repairs.attemptRepairs();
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

  void flushBypassingLogs() throws IOException {
    for (FlushQueue.Flush flush = flushes.takeFlush(); flush != null; flush = flushes.takeFlush()) {
      long startNanos = System.nanoTime();
      try {
        flush.log().flushSegments();
      } finally {
        flushes.finishFlush(flush);
      }
      if (flush.catchUpBytes() == 0) {
        bypassSyncDurations.recordNanos(System.nanoTime() - startNanos);
      }
    }
  }

  void prepareTruncations() {
    while (true) {
      Map.Entry<PartitionLog, Long> read;
      synchronized (truncationReads) {
        read = truncationReads.pollFirstEntry();
      }
      if (read == null) {
        return;
      }
      try {
        read.getKey().prepareTruncation(read.getValue());
      } catch (IOException e) {
        // The failed read has queued a repair, and the follower keeps retrying.
        LOG.warn("Cannot truncate {}: {}", read.getKey().getDirectory(), e.getMessage());
      }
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

  private long countUnwrittenBytes() {
    return cachedBytes.get() == 0
        ? 0
        : registry.getLogs().stream().mapToLong(PartitionLog::getUnwrittenBytes).sum();
  }

  boolean isWriteBehindDue() {
    return cachedBytes.get() > config.cacheBytes() * 2L / 3;
  }

  private final class Owner implements LogOwner {
    @Override
    public WriteAheadLog getWriteAheadLog() {
      return wal;
    }

    @Override
    public FreeSpace getSpace() {
      return space;
    }

    @Override
    public int getBypassBytes() {
      return config.bypassBytes();
    }

    @Override
    public void markCheckpointStale() {
      checkpointer.markStale();
    }

    @Override
    public void countCachedBytes(long deltaBytes) {
      cachedBytes.addAndGet(deltaBytes);
      if (deltaBytes > 0) {
        config.cachePool().forceReserve(deltaBytes);
        if (isWriteBehindDue()) {
          workers.signalCacheWriter();
        }
      } else {
        config.cachePool().release(-deltaBytes);
      }
    }

    @Override
    public void scheduleTruncationRead(PartitionLog log, long offset) {
      synchronized (truncationReads) {
        truncationReads.put(log, offset);
      }
      workers.signalTruncationReader();
    }

    @Override
    public void scheduleFlush(PartitionLog log) {
      if (flushes.addLog(log)) {
        workers.signalFlusher();
      }
    }

    @Override
    public void scheduleCatchUpFlush(PartitionLog log, int sizeBytes) {
      if (flushes.addCatchUpLog(log, sizeBytes)) {
        workers.signalFlusher();
      }
    }

    @Override
    public void scheduleRemoval(Path path) {
      remover.addPath(path);
      workers.signalRemover();
    }

    @Override
    public void scheduleRepair(
        PartitionLog log, Segment segment, long offset, IOException failure) {
      repairs.addSegment(log, segment, offset, failure);
    }
  }
}
