package io.towline.storage.log;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentWriter;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Log} in a store, which makes it durable and applies its {@link LogPolicy}.
 *
 * <p>Small appends go to the store's write-ahead log and reach the segments later. Once enough
 * bytes await a sync, the log <em>bypasses</em> it: the store syncs the segment itself and records
 * only that fact, so large volumes are written once.
 */
public final class PartitionLog extends Log {
  private static final LogConfig NO_PREALLOCATION =
      new LogConfig(LogPolicy.RETAIN_ALL.segmentBytes(), Long.MAX_VALUE, 0, 0);

  final LogIdentity identity;
  final RecoveryFiles recoveryFiles = new RecoveryFiles(this);
  private final StartState startState = new StartState(this);
  private final MatchedEpochState matchedEpoch = new MatchedEpochState(this);
  private final LogDurability durability = new LogDurability(this);
  private final RewriteControl rewrites = new RewriteControl(this);
  private final DirectoryRemoval removal;
  private final RemotePrefixState remotePrefix = new RemotePrefixState(this);
  private volatile LogPolicy policy = LogPolicy.RETAIN_ALL;
  private volatile WriteMode writeMode = WriteMode.CACHED;
  private volatile long highWatermark;
  private volatile LogOrigin origin = LogOrigin.OWN;
  private volatile long recoveredEndOffset;
  private volatile boolean isCreationDurable;
  private volatile boolean isDeleted;
  private volatile boolean hasMissingRecords;
  private volatile LogStateProvider stateProvider = LogStateProvider.NONE;

  /** Null during recovery and after deletion, when changes are not recorded. */
  private volatile @Nullable LogOwner store;

  /** Stays set after deletion, which a flush that is still running must make durable first. */
  private volatile @Nullable WriteAheadLog wal;

  // Guarded by the monitor.
  CompactionProgress compaction = CompactionProgress.NONE;
  private Revision flushed = Revision.INITIAL;
  long lastRemovalVersion;
  long appendedBytes;

  /** The latest append that a flush must evict, or -1. */
  private long transientVersion = -1;

  private long reportedCachedBytes;

  public PartitionLog(
      FileCache files,
      Path directory,
      LogIdentity identity,
      LogLoader loaded,
      @Nullable PartitionLog predecessor) {
    super(files, directory, identity.topicId(), NO_PREALLOCATION, loaded);
    this.identity = identity;
    removal = new DirectoryRemoval(this, predecessor);
  }

  public LogIdentity getIdentity() {
    return identity;
  }

  public RecoveryFiles getRecoveryFiles() {
    return recoveryFiles;
  }

  public StartState getStartState() {
    return startState;
  }

  public MatchedEpochState getMatchedEpoch() {
    return matchedEpoch;
  }

  public RewriteControl getRewrites() {
    return rewrites;
  }

  public DirectoryRemoval getRemoval() {
    return removal;
  }

  public RemotePrefixState getRemotePrefix() {
    return remotePrefix;
  }

  /**
   * Returns the start offset that clients see. Only in a tiered log is it below {@link
   * #getStartOffset}.
   */
  public long getLogStartOffset() {
    return remotePrefix.getLogStartOffset();
  }

  /** Returns the leader epochs from {@link #getLogStartOffset} on. */
  public EpochCache getEpochHistory() {
    return remotePrefix.getEpochHistory();
  }

  public Uuid getTopicId() {
    return identity.topicId();
  }

  public String getTopic() {
    return identity.topic();
  }

  public int getPartition() {
    return identity.partition();
  }

  public LogOrigin getOrigin() {
    return origin;
  }

  public void setOrigin(LogOrigin newOrigin) {
    LogOwner owner = store;
    if (newOrigin != origin) {
      origin = newOrigin;
      if (owner != null) {
        owner.markCheckpointStale();
      }
    }
  }

  /** Notes that this start's recovery has found none of the records that the log had. */
  public void markRecordsMissing() {
    hasMissingRecords = true;
  }

  public boolean hasMissingRecords() {
    return hasMissingRecords;
  }

  public LogPolicy getPolicy() {
    return policy;
  }

  public void setPolicy(LogPolicy policy) {
    this.policy = policy;
  }

  /** Announces that appends of {@code sizeBytes} in all follow, and sets the mode from them on. */
  public synchronized void prepareAppends(WriteMode mode, long sizeBytes) {
    writeMode = mode;
    LogOwner owner = store;
    if (owner != null && sizeBytes > 0) {
      durability.updateBypassing(owner, sizeBytes);
    }
  }

  /** Returns whether the log, with all changes up to {@code revision}, survives a power loss. */
  public synchronized boolean isDurable(Revision revision) {
    return isCreationDurable && durability.getDurableVersion() >= revision.version();
  }

  /** Returns the last value set, or after a restart a value that was set a few seconds before. */
  public long getHighWatermark() {
    return highWatermark;
  }

  /** Sets the offset below which retention and compaction may remove records. */
  public void setHighWatermark(long offset) {
    if (origin == LogOrigin.ADOPTED && offset >= Math.min(recoveredEndOffset, getEndOffset())) {
      setOrigin(LogOrigin.OWN);
    }
    LogOwner owner = store;
    if (offset != highWatermark) {
      highWatermark = offset;
      if (owner != null) {
        owner.markCheckpointStale();
      }
    }
  }

  /** Sets the owner of the state that follows from the records, and drops the recovered state. */
  public void setStateProvider(LogStateProvider provider) {
    stateProvider = provider;
    recoveryFiles.dropRecoveredState();
  }

  public LogStateProvider getStateProvider() {
    return stateProvider;
  }

  /** Returns the saved snapshot that matches the recovered log, until a provider is set. */
  public Optional<StateSnapshot> getRecoveredState() {
    return recoveryFiles.getRecoveredState();
  }

  public synchronized CompactionProgress getCompaction() {
    return compaction;
  }

  public synchronized void setCompaction(CompactionProgress progress) {
    compaction = progress;
  }

  /** See {@link SegmentWriter#setRewriting}. */
  public void setRewriting(boolean isRewriting) {
    writer.setRewriting(isRewriting);
  }

  /**
   * Restores what the checkpoint holds about the replayed log, whose segments are now durable.
   *
   * @param maxStateOffset a saved state that ends above it may describe removed batches
   */
  public void finishRecovery(
      long savedHighWatermark, CompactionProgress savedCompaction, long maxStateOffset)
      throws IOException {
    isCreationDurable = true;
    recoveryFiles.loadState(maxStateOffset);
    recoveredEndOffset = getEndOffset();
    highWatermark = Math.clamp(savedHighWatermark, getStartOffset(), getEndOffset());
    synchronized (this) {
      segments.evict(0);
      compaction = savedCompaction.truncate(getEndOffset());
      durableEndOffset = getEndOffset();
      durability.markRecovered();
    }
  }

  /** Starts recording changes in the write-ahead log of {@code owner}. */
  public void attach(LogOwner owner) {
    wal = owner.getWriteAheadLog();
    store = owner;
  }

  /** Records that the write-ahead log durably holds this log's Create entry. */
  public void markCreationDurable() {
    isCreationDurable = true;
  }

  /**
   * Empties the log and stops all writes. The files stay until {@link
   * DirectoryRemoval#releaseDirectory}.
   */
  public synchronized void detach() {
    isDeleted = true;
    reportCachedBytes(0);
    store = null;
    restartAt(getEndOffset());
  }

  void addWalEntry(WalEntry entry, @Nullable Runnable completion) {
    LogOwner owner = store;
    if (owner != null) {
      owner.getWriteAheadLog().add(entry, completion);
    }
  }

  /**
   * Overwrites a file, without a sync, whose content the write-ahead log holds. Requires the write
   * lock.
   */
  void writeLoggedFile(Path path, byte[] content) throws IOException {
    // A crash can tear the file, so the write-ahead log must durably hold the content first.
    beforeWrite(/* removes= */ true);
    writer.prepareDirectory(false);
    ChecksummedFile.writeUnsynced(files.getDisk(), path, content);
  }

  boolean isDetached() {
    return isDeleted;
  }

  public synchronized LogCheckpoint getCheckpointEntry() {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        getEpochs(),
        remotePrefix.getPrefix(),
        startState.getSavedOffset(),
        matchedEpoch.getValue());
  }

  /**
   * Truncates as {@link #truncate} does, but without I/O. If that is impossible it returns false,
   * and the store reads what a later call needs.
   */
  public synchronized boolean tryTruncate(long offset) {
    boolean isTruncated = truncateIfLocated(offset);
    LogOwner owner = store;
    if (!isTruncated && owner != null) {
      owner.scheduleTruncationRead(this, offset);
    }
    return isTruncated;
  }

  /**
   * Returns when the file of {@code segment} was last written, or nothing if it left the log or has
   * no file. A removed file is damage, which a read reports.
   */
  public OptionalLong readModifiedTimeMs(Segment segment) throws IOException {
    writeLock.lock();
    try {
      writeUnlessDeleted(false);
      synchronized (this) {
        if (segments.find(segment.getBaseOffset()) != segment || segment.getFileBytes() < 0) {
          return OptionalLong.empty();
        }
      }
      try {
        return OptionalLong.of(files.getDisk().getModifiedTimeMs(segment.getPath()));
      } catch (NoSuchFileException e) {
        if (!files.getDisk().exists(directory)) {
          throw e;
        }
        return OptionalLong.empty();
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Returns the size of the appended batches that no segment file has yet. */
  public synchronized long getUnwrittenBytes() {
    return segments.getUnsynced().stream()
        .mapToLong(segment -> segment.getSizeBytes() - segment.getWrittenBytes())
        .sum();
  }

  /** Returns the number of segments that have batches, but no file yet. */
  public synchronized long countUnwrittenSegments() {
    return segments.getUnsynced().stream()
        .filter(segment -> segment.getSizeBytes() > 0 && segment.getFileBytes() < 0)
        .count();
  }

  /** Returns null during recovery and after deletion. */
  public @Nullable FreeSpace getSpace() {
    LogOwner owner = store;
    return owner == null ? null : owner.getSpace();
  }

  /** Syncs the segments. */
  public void flushSegments() throws IOException {
    writeUnlessDeleted(true);
  }

  /**
   * Shrinks the cache to {@code retainedBytes}, and returns whether that took an unsynced write.
   */
  public boolean shrinkCache(long retainedBytes) throws IOException {
    boolean needsWrite = evict(retainedBytes) > retainedBytes;
    if (needsWrite) {
      writeUnlessDeleted(false);
      evict(retainedBytes);
    }
    return needsWrite;
  }

  /** Drops written batches down to {@code retainedBytes} and returns the bytes still cached. */
  public synchronized long evict(long retainedBytes) {
    long cachedBytes = segments.evict(retainedBytes);
    reportCachedBytes(cachedBytes);
    return cachedBytes;
  }

  @Override
  int getSegmentBytes() {
    return policy.segmentBytes();
  }

  @Override
  boolean usesPageCache() {
    return writeMode == WriteMode.CACHED;
  }

  @Override
  boolean areAppendsTransient() {
    // A move to another directory, which pauses the compaction, ends with batches from the cache.
    return durability.isBypassing()
        && writeMode != WriteMode.CACHED
        && !rewrites.isCompactionPaused();
  }

  @Override
  long getSegmentMs() {
    return policy.segmentMs();
  }

  @Override
  void onAppend(ByteBuffer batches) {
    LogOwner owner = store;
    if (owner != null) {
      appendedBytes += batches.remaining();
      owner.getSpace().countAppend(batches.remaining());
      if (segments.getLast().getSizeBytes() <= batches.remaining()) {
        owner.getSpace().countSegment();
      }
      if (areAppendsTransient()) {
        transientVersion = version;
      }
      durability.updateBypassing(owner, 0);
      if (durability.isBypassing() && wasEmptyAtFlush() && version == flushed.version() + 1) {
        // This entry removes nothing. It tells a recovery that the segment may hold any bytes.
        addWalEntry(new WalEntry.Remove(identity.logId(), flushed, false), null);
      }
      if (durability.isBypassing() && writeMode == WriteMode.CATCH_UP) {
        owner.scheduleCatchUpFlush(this, batches.remaining());
      } else if (durability.isBypassing()) {
        owner.scheduleFlush(this);
      } else {
        owner
            .getWriteAheadLog()
            .add(
                new WalEntry.Append(identity.logId(), version, batches),
                durability.createCompletion());
      }
      reportCachedBytes(segments.getCachedBytes());
    }
  }

  @Override
  void onRemoval(boolean isRestart) {
    lastRemovalVersion = version;
    if (isRestart) {
      // A recovery derives the same from the Remove entry.
      matchedEpoch.restoreValue(MatchedEpoch.UNKNOWN);
    }
    recoveryFiles.invalidateState(isRestart ? -1 : getEndOffset());
    reportCachedBytes(segments.getCachedBytes());
    compaction = isRestart ? CompactionProgress.NONE : compaction.truncate(getEndOffset());
    LogOwner owner = store;
    if (owner != null) {
      // Recorded even when bypassing: recovery must know that the segments may have shrunk.
      owner
          .getWriteAheadLog()
          .add(
              new WalEntry.Remove(identity.logId(), getRevision(), isRestart),
              durability.isBypassing() ? null : durability.createCompletion());
      // A restart deletes every segment, which would otherwise be the work of the next checkpoint.
      // A full directory cannot wait for that either.
      if (durability.isBypassing()
          || (isRestart && flushed.endOffset() > flushed.startOffset())
          || !owner.getSpace().allowsWrite(SpaceUse.PRODUCE)) {
        owner.scheduleFlush(this);
      }
    }
  }

  @Override
  SegmentWriter.@Nullable Write collectWrite(Segment segment, boolean syncs) {
    if (segment.getSizeBytes() == 0 && segment.getFileBytes() < 0) {
      return null;
    }
    boolean savesIndex =
        recoveryFiles.isIndexDue(segment, syncs) && segment.getIndex().isComplete();
    return segments.collectWrite(
        segment, savesIndex ? IndexFile.encode(segment, getEpochs()) : null);
  }

  @Override
  void prepareIndexes(boolean syncs) {
    List<Segment> due;
    synchronized (this) {
      due =
          segments.getUnsynced().stream()
              .filter(segment -> recoveryFiles.isIndexDue(segment, syncs))
              .toList();
    }
    due.forEach(segment -> StoredIndexes.loadEntries(this, segment));
  }

  @Override
  void onReadFailure(Segment segment, long offset, IOException failure) {
    LogOwner owner = store;
    if (owner != null) {
      owner.scheduleRepair(this, segment, offset, failure);
    }
  }

  @Override
  void beforeWrite(boolean removes) throws IOException {
    WriteAheadLog log = wal;
    // Recovery takes a directory without a durable Create entry for an operator's copy, and
    // likewise the records of an empty log without any entry.
    if (log != null && (removes || !isCreationDurable || lacksFirstEntry())) {
      log.commit();
    }
    if (log != null) {
      recoveryFiles.deleteInvalidState(log);
    }
    removal.releasePredecessor();
  }

  @Override
  void removeExpiredFile(Path path) throws IOException {
    LogOwner owner = store;
    if (owner == null) {
      files.getDisk().delete(path);
    } else {
      owner.scheduleRemoval(path);
    }
  }

  @Override
  void onFlush(Revision revision) {
    flushed = revision;
    if (transientVersion >= 0) {
      evict(0);
      transientVersion = revision.version() < transientVersion ? transientVersion : -1;
    }
    LogOwner owner = store;
    if (owner != null) {
      owner
          .getWriteAheadLog()
          .add(new WalEntry.Flush(identity.logId(), revision), durability.recordFlush(revision));
    }
  }

  /** Returns the writes of {@code changes} that still describe a prefix of their segments. */
  synchronized List<SegmentWriter.Write> markSynced(LogFlusher.Changes changes) {
    if (changes.revision().version() >= flushed.version()) {
      flushed = changes.revision();
    }
    if (lastRemovalVersion > changes.revision().version()) {
      return List.of();
    }
    List<Segment> current = segments.copySegments();
    List<SegmentWriter.Write> intact =
        changes.writes().stream().filter(write -> current.contains(write.segment())).toList();
    for (SegmentWriter.Write write : intact) {
      // Only the last of them can have grown, so the unsynced segments remain a suffix of the log.
      write.segment().markSyncedUpTo(write.endPosition());
    }
    return intact;
  }

  private boolean wasEmptyAtFlush() {
    return flushed.startOffset() == flushed.endOffset();
  }

  /** Whether the log has changed since it was empty, and no entry about that is durable yet. */
  private synchronized boolean lacksFirstEntry() {
    return wasEmptyAtFlush()
        && version > flushed.version()
        && durability.getDurableVersion() <= flushed.version();
  }

  private void reportCachedBytes(long cachedBytes) {
    LogOwner owner = store;
    if (owner != null && cachedBytes != reportedCachedBytes) {
      owner.countCachedBytes(cachedBytes - reportedCachedBytes);
      reportedCachedBytes = cachedBytes;
    }
  }

  private void writeUnlessDeleted(boolean syncs) throws IOException {
    writeLock.lock();
    try {
      if (!isDeleted) {
        flusher.write(syncs);
      }
    } finally {
      writeLock.unlock();
    }
  }
}
