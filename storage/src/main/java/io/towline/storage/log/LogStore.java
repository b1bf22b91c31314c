package io.towline.storage.log;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition logs of one data directory, with the write-ahead log that makes them durable.
 * Thread-safe. The caller holds the directory's lock.
 *
 * <p>After {@link #start}, threads do the background work. A simulation instead calls {@link
 * #commit}, {@link #writeBehind}, {@link #checkpoint}, {@link #applyRetention}, {@link #compact}
 * and {@link #repairSegments}.
 */
public final class LogStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final long MAINTENANCE_INTERVAL_MS = 1000;
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Appends are delayed when a slow checkpoint lets the write-ahead log grow by this factor. */
  private static final int MAX_WAL_GROWTH = 4;

  private static final int WAL_FILL_STEP_COUNT = 256;

  final StoreConfig config;
  final WriteAheadLog wal;
  final RepairQueue repairs = new RepairQueue(this::signalRepairer);
  private final Path directory;
  private final FileCache files;
  private final Volume volume;
  private final CommitWitness witness;
  private final List<String> damage;
  private final long recoveredBrokerEpoch;

  // Changed inside the monitor, together with the entry in the write-ahead log.
  private final Map<Path, PartitionLog> logs = new ConcurrentSkipListMap<>();
  private final Map<Path, PartitionLog> deletedLogs = new ConcurrentSkipListMap<>();
  private long nextLogId;

  private final Queue<PartitionLog> bypassingLogs = new ConcurrentLinkedQueue<>();

  /** The bytes appended since the last completed write-behind pass began. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  // Guarded by checkpointLock.
  private final Object checkpointLock = new Object();
  private WalPosition walStart;
  private long brokerEpoch;
  private long checkpointNanos = System.nanoTime();
  private long saveNanos = checkpointNanos;
  private volatile boolean isCheckpointStale;

  private final Worker committer =
      createWorker("commit", Worker.NO_INTERVAL, this::commitWriteAheadLog);
  private final Worker cacheWriter = createWorker("write", Worker.NO_INTERVAL, this::writeBehind);
  private final Worker maintainer =
      createWorker("checkpoint", MAINTENANCE_INTERVAL_MS, this::runMaintenance);
  private final Worker repairer =
      createWorker("repair", MAINTENANCE_INTERVAL_MS, this::repairSegments);
  private final List<Worker> flushers = new ArrayList<>();
  private final List<Worker> workers =
      new ArrayList<>(List.of(committer, cacheWriter, maintainer, repairer));

  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private volatile boolean isClosing;

  /** When the committer began its last commit. */
  private long commitNanos = System.nanoTime();

  private LogStore(
      FileCache files, Volume volume, Path directory, CommitWitness witness, StoreConfig config)
      throws IOException {
    this.files = files;
    this.volume = volume;
    this.directory = directory;
    this.witness = witness;
    this.config = config;
    var recovery = new StoreRecovery(files, directory);
    recovery.recover(volume, witness.getInitialCount(), config.threadCount());
    damage = List.copyOf(recovery.damage);
    recoveredBrokerEpoch = recovery.brokerEpoch;
    brokerEpoch = recovery.brokerEpoch;
    walStart = new WalPosition(new SecureRandom().nextLong(), recovery.nextSequence, 0);
    wal =
        new WriteAheadLog(
            files.disk,
            directory,
            walStart,
            config.checkpointBytes() / WAL_FILL_STEP_COUNT,
            witness,
            committer::signal);
    for (PartitionLog log : recovery.logs.values()) {
      logs.put(log.directory, log);
      nextLogId = log.identity.logId() + 1;
    }
    for (int index = 0; index < config.threadCount(); index++) {
      flushers.add(createWorker("flush-" + index, Worker.NO_INTERVAL, this::flushBypassingLogs));
    }
    workers.addAll(flushers);
    workers.add(createWorker("witness", MAINTENANCE_INTERVAL_MS, witness::sync));
    workers.add(
        createWorker(
            "retention",
            config.retentionIntervalMs(),
            () -> applyRetention(System.currentTimeMillis())));
    workers.add(
        createWorker(
            "compaction",
            config.compactionIntervalMs(),
            () -> compact(System.currentTimeMillis())));
  }

  /**
   * Recovers {@code directory}. Every record in the returned store is durable.
   *
   * @param witnessFile a file for this directory alone, outside it and outside its backups
   */
  public static LogStore open(Disk disk, Path directory, Path witnessFile, StoreConfig config)
      throws IOException {
    var files = new FileCache(disk, config.maxOpenFileCount());
    var witness = new CommitWitness(disk, witnessFile);
    Volume volume = disk.openVolume(directory);
    try {
      var store = new LogStore(files, volume, directory, witness, config);
      store.saveCheckpoint(false);
      witness.recordCommitCount(store.walStart.sequence());
      witness.sync();
      store.getLogs().forEach(log -> log.attach(store));
      return store;
    } catch (IOException e) {
      files.close();
      witness.close();
      volume.close();
      throw e;
    }
  }

  public void start() {
    workers.forEach(Worker::start);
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

  public Path getDirectory() {
    return directory;
  }

  /** Returns the reasons to believe that recovery lost durable records. */
  public List<String> getDamage() {
    return damage;
  }

  /**
   * Returns the broker epoch of the previous run, if this directory provably holds everything that
   * became durable under it. That is so after a clean shutdown, and after a crash if the witness
   * agrees, unless there is {@link #getDamage}.
   */
  public OptionalLong getCleanShutdownEpoch() {
    return recoveredBrokerEpoch < 0 ? OptionalLong.empty() : OptionalLong.of(recoveredBrokerEpoch);
  }

  /** Durably records the epoch that {@link #getCleanShutdownEpoch} reports in the next run. */
  public void saveBrokerEpoch(long epoch) throws IOException {
    synchronized (checkpointLock) {
      brokerEpoch = epoch;
      saveCheckpoint(false);
    }
  }

  public List<PartitionLog> getLogs() {
    return List.copyOf(logs.values());
  }

  /** Creates an empty log without I/O. Its files appear when it is first written. */
  public synchronized PartitionLog create(Uuid topicId, String topic, int partition) {
    var identity = new LogIdentity(nextLogId++, topicId, topic, partition);
    Path path = directory.resolve(identity.getDirectoryName());
    if (logs.containsKey(path)
        || !directory.equals(path.getParent())
        || path.endsWith(Log.METADATA_DIRECTORY_NAME)) {
      throw new IllegalArgumentException(
          "Cannot create topic=%s, partition=%d in %s: the name is in use or invalid"
              .formatted(topic, partition, directory));
    }
    var log =
        new PartitionLog(
            files, path, identity, new LogLoader(files.disk, path, true, 0), deletedLogs.get(path));
    log.attach(this);
    logs.put(path, log);
    wal.add(new WalEntry.Create(identity), null);
    return log;
  }

  /** Deletes a log without I/O. Its name may be used again at once. */
  public synchronized void delete(PartitionLog log) {
    if (logs.remove(log.directory, log)) {
      // The entry comes first, because a running flush may remove files once the log is detached.
      wal.add(new WalEntry.Delete(log.identity.logId()), null);
      log.detach();
      deletedLogs.put(log.directory, log);
      maintainer.signal();
    }
  }

  /** Removes a recovered log from the store, but keeps its files under a name ending in -stray. */
  public Path renameToStray(PartitionLog log) throws IOException {
    Path stray = StoreRecovery.createStrayPath(directory);
    log.flushSegments();
    if (files.disk.exists(log.directory)) {
      files.disk.rename(log.directory, stray);
      // The deletion below expects a directory to remove.
      files.disk.createDirectory(log.directory);
      files.disk.syncDirectory(directory);
    }
    delete(log);
    return stray;
  }

  /**
   * Fails the store because a read found {@code corruption} that {@link #repairSegments} cannot
   * remove. The next recovery then scans that segment, reports the damage, and cuts the log there
   * so that the rest is fetched again.
   */
  public void failForRepair(CorruptLogException corruption) {
    try {
      if (corruption.indexFile != null) {
        files.disk.delete(corruption.indexFile);
        files.disk.syncDirectory(Disk.getParent(corruption.indexFile));
      }
    } catch (IOException e) {
      corruption.addSuppressed(e);
    }
    fail(corruption);
  }

  /** Returns whether the disk is so far behind that callers must delay further appends. */
  public boolean isOverloaded() {
    return unwrittenBytes.get() > config.cacheBytes()
        || wal.getPendingBytes() > config.cacheBytes() / MAX_WAL_GROWTH
        || wal.getSizeBytes() > (long) config.checkpointBytes() * MAX_WAL_GROWTH;
  }

  /** Makes all earlier changes of all logs durable. */
  public void commit() throws IOException {
    flushBypassingLogs();
    wal.commit();
  }

  /** Writes cached batches to their segments, without a sync, until half of the cache is free. */
  public void writeBehind() throws IOException {
    long passBytes = unwrittenBytes.get();
    long budgetBytes = config.cacheBytes() / 2;
    List<PartitionLog> cachedLogs =
        logs.values().stream().filter(log -> log.evict(budgetBytes) > 0).toList();
    var writes = new BatchedWrites(volume);
    for (PartitionLog log : cachedLogs) {
      if (log.shrinkCache(budgetBytes / cachedLogs.size())) {
        writes.countWrite();
      }
    }
    if (unwrittenBytes.addAndGet(-passBytes) > budgetBytes) {
      cacheWriter.signal();
    }
  }

  /** Syncs all segments, so that the write-ahead log can start over, and removes deleted logs. */
  public void checkpoint() throws IOException {
    synchronized (checkpointLock) {
      ensureHealthy();
      try {
        WalPosition nextStart = wal.rotate();
        purgeDeletedLogs();
        BatchedWrites.checkpoint(getLogs(), volume);
        walStart = nextStart;
        saveCheckpoint(false);
        checkpointNanos = saveNanos;
      } catch (IOException e) {
        // Another rotation would overwrite the file that the last checkpoint still needs.
        fail(e);
        throw e;
      }
    }
  }

  /** Deletes the segments that each log's time and size limits no longer cover. */
  public void applyRetention(long nowMs) throws IOException {
    for (PartitionLog log : logs.values()) {
      if (Retention.apply(log, nowMs)) {
        log.flushSegments();
      }
    }
  }

  /** Runs one compaction pass on each log that is due for one. */
  public void compact(long nowMs) throws IOException {
    for (PartitionLog log : logs.values()) {
      try {
        if (log.getPolicy().compacts()
            && new Compactor(log, nowMs, config.compactionBufferBytes(), () -> isClosing)
                .compact()) {
          markCheckpointStale();
        }
      } catch (CorruptLogException e) {
        // The failed read has queued a repair, after which a later pass continues.
        LOG.error("Cannot compact {}: {}", log.directory, e.getMessage());
      }
    }
  }

  /** Tries once to repair each segment in which a read has failed. */
  public void repairSegments() throws IOException {
    repairs.attemptRepairs(() -> isClosing);
  }

  /** Shuts down cleanly: syncs everything and records {@code lastBrokerEpoch}. */
  public void close(long lastBrokerEpoch) throws IOException {
    stopWorkers();
    try {
      synchronized (checkpointLock) {
        commit();
        checkpoint();
        brokerEpoch = lastBrokerEpoch;
        saveCheckpoint(true);
        witness.sync();
      }
    } finally {
      close();
    }
  }

  /** Releases threads and files. What is not durable yet is lost, as in a crash. */
  @Override
  public void close() throws IOException {
    stopWorkers();
    try (volume;
        witness;
        wal) {
      files.close();
    }
  }

  void countAppendedBytes(int sizeBytes) {
    if (unwrittenBytes.addAndGet(sizeBytes) > config.cacheBytes() / 2) {
      cacheWriter.signal();
    }
  }

  void scheduleFlush(PartitionLog log) {
    bypassingLogs.add(log);
    // A busy flusher also takes the log from the queue, but only after its own sync.
    for (Worker flusher : flushers) {
      if (flusher.isIdle()) {
        flusher.signal();
        return;
      }
    }
    flushers.getFirst().signal();
  }

  void markCheckpointStale() {
    // Reading first keeps the cache line shared between the threads that call this per append.
    if (!isCheckpointStale) {
      isCheckpointStale = true;
    }
  }

  private void signalRepairer() {
    repairer.signal();
  }

  private void commitWriteAheadLog() throws IOException {
    long startNanos = commitNanos + config.commitIntervalNanos();
    for (commitNanos = System.nanoTime();
        commitNanos - startNanos < 0;
        commitNanos = System.nanoTime()) {
      LockSupport.parkNanos(startNanos - commitNanos);
    }
    ensureHealthy();
    wal.commit();
    if (wal.getSizeBytes() >= config.checkpointBytes()) {
      maintainer.signal();
    }
  }

  private void flushBypassingLogs() throws IOException {
    for (PartitionLog log = bypassingLogs.poll(); log != null; log = bypassingLogs.poll()) {
      log.flushSegments();
    }
  }

  private void runMaintenance() throws IOException {
    synchronized (checkpointLock) {
      long nowNanos = System.nanoTime();
      purgeDeletedLogs();
      if (wal.getSizeBytes() >= config.checkpointBytes()
          || (wal.getSizeBytes() > 0 && nowNanos - checkpointNanos >= CHECKPOINT_INTERVAL_NANOS)) {
        checkpoint();
      } else if (isCheckpointStale && nowNanos - saveNanos >= SAVE_INTERVAL_NANOS) {
        saveCheckpoint(false);
      }
    }
  }

  private void purgeDeletedLogs() throws IOException {
    for (PartitionLog log : List.copyOf(deletedLogs.values())) {
      wal.commit();
      log.purge();
      deletedLogs.remove(log.directory, log);
    }
  }

  private void saveCheckpoint(boolean isClosed) throws IOException {
    isCheckpointStale = false;
    List<PartitionLog> current;
    synchronized (this) {
      current = getLogs();
    }
    List<Checkpoint.Entry> entries =
        current.stream().map(PartitionLog::getCheckpointEntry).toList();
    // A log that the checkpoint omits must not come back through an earlier Create entry.
    wal.commit();
    new Checkpoint(brokerEpoch, isClosed, walStart, entries).write(files.disk, directory);
    saveNanos = System.nanoTime();
  }

  private void stopWorkers() {
    isClosing = true;
    workers.forEach(Worker::stop);
  }

  private Worker createWorker(String name, long intervalMs, Worker.Task task) {
    return new Worker("store-" + name, intervalMs, task, this::fail);
  }

  private void fail(IOException error) {
    if (!failure.isDone()) {
      LOG.error("Data directory {} failed", directory, error);
      failure.complete(error);
    }
  }

  private void ensureHealthy() throws IOException {
    if (failure.isDone()) {
      throw new IOException("%s has failed".formatted(directory), failure.join());
    }
  }
}
