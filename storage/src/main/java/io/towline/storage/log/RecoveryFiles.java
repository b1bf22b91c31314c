package io.towline.storage.log;

import io.towline.storage.EpochCache;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentWriter;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one log saves the files that shorten its recovery: the segment indexes and the
 * {@link StateSnapshot}. Both describe synced bytes, so they follow the sync of a checkpoint.
 */
public final class RecoveryFiles {
  /** Between checkpoints, a bypassing log saves its index at this interval. */
  private static final int BYPASS_UNINDEXED_BYTES = 32 << 20;

  /** Replaying fewer bytes than this costs about as much as saving the state. */
  private static final int MIN_REPLAY_BYTES = 128 << 10;

  /** What {@link #beginCheckpoint} wrote; {@code changes} is null if the log is gone. */
  public record PendingCheckpoint(
      PartitionLog log,
      LogFlusher.@Nullable Changes changes,
      @Nullable StateSnapshot state,
      long removalVersion,
      boolean hasLoggedFile) {
    public boolean hasWrites() {
      return hasLoggedFile || (changes != null && !changes.writes().isEmpty());
    }
  }

  private final PartitionLog log;

  // Guarded by the log's monitor.
  private @Nullable StateSnapshot recoveredState;
  private long nextStateBytes = MIN_REPLAY_BYTES;
  private long checkpointVersion;

  /**
   * The start offset when the state was saved. A replay cannot restore what precedes a later one.
   */
  private long savedStartOffset;

  /** The end offset of the state in the file, or -1 if that has no valid state. */
  private long savedEndOffset = -1;

  private boolean mustDeleteState;

  // Guarded by the log's writeLock.
  private boolean isCheckpointing;

  RecoveryFiles(PartitionLog log) {
    this.log = log;
  }

  void dropRecoveredState() {
    synchronized (log) {
      recoveredState = null;
    }
  }

  Optional<StateSnapshot> getRecoveredState() {
    synchronized (log) {
      return Optional.ofNullable(recoveredState);
    }
  }

  void loadState(long maxEndOffset) throws IOException {
    Optional<StateSnapshot> state = StateFile.load(log, maxEndOffset);
    long endOffset = state.map(StateSnapshot::endOffset).orElse(-1L);
    if (state.isEmpty()) {
      state = log.getStartState().loadFile();
    }
    synchronized (log) {
      recoveredState = state.orElse(null);
      savedEndOffset = endOffset;
      savedStartOffset = log.getStartOffset();
      // Without this, a log that is restarted often would never reach the threshold.
      nextStateBytes = Math.max(1, MIN_REPLAY_BYTES - log.getSizeBytes());
    }
  }

  /** Makes the next checkpoint save the state, even if the log is idle. */
  public void markStateOutdated() {
    synchronized (log) {
      nextStateBytes = 0;
    }
  }

  /**
   * Invalidates a saved state that ends above {@code offset}. A less compacted replica can supply
   * more batches with the same epochs, which that state does not describe. Requires the monitor.
   */
  void invalidateState(long offset) {
    if (savedEndOffset > offset) {
      savedEndOffset = -1;
      mustDeleteState = true;
      markStateOutdated();
    }
  }

  /** Must precede each write, after which a recovery may no longer replay the removal. */
  void deleteInvalidState(WriteAheadLog wal) throws IOException {
    synchronized (log) {
      if (!mustDeleteState) {
        return;
      }
      mustDeleteState = false;
    }
    wal.commit();
    StateFile.deleteFile(log);
  }

  /** Returns whether the write that is being collected also saves the index of {@code segment}. */
  boolean isIndexDue(Segment segment, boolean syncs) {
    return (syncs || isCheckpointing)
        && segment.getSizeBytes() - segment.getIndexedBytes()
            >= (isCheckpointing ? IndexFile.MIN_UNINDEXED_BYTES : BYPASS_UNINDEXED_BYTES);
  }

  /** Writes the segments without a sync. The caller syncs the volume and completes the result. */
  public PendingCheckpoint beginCheckpoint() throws IOException {
    long removalVersion;
    boolean isStateDue;
    synchronized (log) {
      removalVersion = log.lastRemovalVersion;
      isStateDue = log.appendedBytes >= nextStateBytes || log.getStartOffset() != savedStartOffset;
      if (log.version == checkpointVersion) {
        log.evict(0);
      }
      checkpointVersion = log.version;
    }
    StateSnapshot state = isStateDue ? log.getStateProvider().createSnapshot() : null;
    log.writeLock.lock();
    try {
      isCheckpointing = true;
      LogFlusher.Changes changes = log.isDetached() ? null : log.flusher.write(false);
      if (changes != null && state != null) {
        // A log whose records were deleted before its first write has no directory yet.
        log.writer.prepareDirectory(false);
      }
      boolean hasStartState = changes != null && log.getStartState().writeFile();
      boolean hasPrefix = changes != null && log.getRemotePrefix().writeFile();
      return new PendingCheckpoint(log, changes, state, removalVersion, hasStartState || hasPrefix);
    } finally {
      isCheckpointing = false;
      log.writeLock.unlock();
    }
  }

  /**
   * Records that the writes of {@code checkpoint} are durable, and saves the indexes and the state.
   */
  public void completeCheckpoint(PendingCheckpoint checkpoint) throws IOException {
    LogFlusher.Changes changes = checkpoint.changes;
    log.writeLock.lock();
    try {
      if (changes == null || log.isDetached()) {
        return;
      }
      for (SegmentWriter.Write write : log.markSynced(changes)) {
        log.writer.markSynced(write);
      }
      saveIndexes();
      if (checkpoint.state != null) {
        saveState(checkpoint.state, checkpoint.removalVersion);
      }
    } finally {
      log.writeLock.unlock();
    }
  }

  /**
   * Saves the outdated index of each synced segment, and unloads what the files hold. Requires the
   * write lock.
   */
  private void saveIndexes() throws IOException {
    List<Segment> outdated;
    synchronized (log) {
      outdated = log.segments.copySegments().stream().filter(RecoveryFiles::needsIndex).toList();
    }
    for (Segment segment : outdated) {
      StoredIndexes.loadEntries(log, segment);
      byte[] content;
      synchronized (log) {
        // An incomplete index has lost its file, and the next start scans its segment.
        if (!needsIndex(segment)
            || !segment.getIndex().isComplete()
            || log.segments.find(segment.getBaseOffset()) != segment) {
          continue;
        }
        content = IndexFile.encode(segment, log.getEpochs());
        segment.markIndexed();
      }
      IndexFile.write(log.files.getDisk(), segment, content);
    }
    synchronized (log) {
      log.segments.copySegments().forEach(Segment::unloadIndex);
    }
  }

  private static boolean needsIndex(Segment segment) {
    return !segment.needsSync() && segment.isIndexOutdated();
  }

  /** Does nothing if a removal has invalidated {@code state}. */
  private void saveState(StateSnapshot state, long removalVersion) throws IOException {
    int epoch;
    synchronized (log) {
      epoch =
          state.endOffset() == log.getStartOffset()
              ? EpochCache.NO_EPOCH
              : log.getEpochs().getEpochAt(state.endOffset() - 1);
      if (log.lastRemovalVersion != removalVersion
          || (epoch == EpochCache.NO_EPOCH && state.endOffset() != log.getStartOffset())) {
        return;
      }
      savedStartOffset = log.getStartOffset();
      savedEndOffset = state.endOffset();
      nextStateBytes = log.appendedBytes + Math.max(MIN_REPLAY_BYTES, state.bytes().length);
    }
    StateFile.write(log.files.getDisk(), log.directory, state, epoch);
  }
}
