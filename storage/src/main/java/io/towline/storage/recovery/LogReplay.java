package io.towline.storage.recovery;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.batch.Batches;
import io.towline.storage.cache.FileCache;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RecoveryFiles;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.StrayMarker;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WalRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Rebuilds one log from its checkpoint entry, its segments and its write-ahead log entries. */
final class LogReplay {
  /**
   * The write-ahead logs may exceed the heap, so a replay holds only this much of their batches.
   */
  private static final int MAX_CACHED_BYTES = 1 << 20;

  private sealed interface Change {}

  private record Append(long version, WalRegion batches) implements Change {}

  private record Removal(Revision revision, boolean isRestart) implements Change {}

  LogIdentity identity;
  private long highWatermark;
  private final boolean wasClosed;
  private LogOrigin origin;
  private final List<Change> changes = new ArrayList<>();
  private final List<WalRegion> startStates = new ArrayList<>();
  private @Nullable WalRegion remotePrefix;
  private CompactionProgress compaction;

  /** The epochs at {@code savedVersion} or later, without those that a removal has outdated. */
  private EpochCache savedEpochs = EpochCache.EMPTY;

  private RemotePrefix savedPrefix = RemotePrefix.NONE;
  private long savedVersion;
  private long startStateOffset;
  private MatchedEpoch matchedEpoch = MatchedEpoch.UNKNOWN;
  private RecoveryFiles.@Nullable PendingCheckpoint checkpoint;

  /** Null if there is no checkpoint, and the segments are taken as they are. */
  private @Nullable Revision flushed;

  // The result of foldChanges(): the segments up to keptEndOffset, then the batches.
  private long startOffset;
  private long keptEndOffset;
  private int keptEpoch;
  private long maxStateOffset = Long.MAX_VALUE;
  private int deletedEpoch = EpochCache.NO_EPOCH;
  private final List<WalRegion> batches = new ArrayList<>();

  /** Why the log lacks durable records. */
  @Nullable String damage;

  /**
   * Creates the replay of a known log; {@code wasClosed} tells whether its store shut down cleanly.
   */
  LogReplay(LogCheckpoint entry, boolean wasClosed) {
    this.wasClosed = wasClosed;
    origin = entry.origin();
    identity = entry.identity();
    flushed = entry.flushed();
    highWatermark = entry.highWatermark();
    compaction = entry.compaction();
    savedEpochs = entry.epochs();
    savedPrefix = entry.remotePrefix();
    startStateOffset = entry.startStateOffset();
    matchedEpoch = entry.matchedEpoch();
    savedVersion = entry.flushed().version();
  }

  /** Creates the replay of a log of which only the directory is known. */
  LogReplay(LogIdentity identity) {
    this.identity = identity;
    wasClosed = false;
    origin = LogOrigin.ADOPTED;
    highWatermark = 0;
    compaction = CompactionProgress.NONE;
  }

  void addAppend(long version, WalRegion region) {
    if (version == WalEntry.START_STATE_VERSION) {
      startStates.add(region);
    } else if (version == WalEntry.REMOTE_PREFIX_VERSION) {
      remotePrefix = region;
    } else {
      changes.add(new Append(version, region));
    }
  }

  void setMatchedEpoch(MatchedEpoch epoch) {
    matchedEpoch = epoch;
  }

  void addRemoval(WalEntry.Remove removal) {
    if (removal.isRestart()) {
      matchedEpoch = MatchedEpoch.UNKNOWN;
    }
    changes.add(new Removal(removal.revision(), removal.isRestart()));
    long endOffset = removal.isRestart() ? 0 : removal.revision().endOffset();
    compaction = compaction.truncate(endOffset);
    if (removal.revision().version() > savedVersion) {
      savedEpochs = savedEpochs.truncateFromEnd(endOffset);
    }
  }

  void addFlush(Revision revision) {
    if (flushed == null || revision.version() > flushed.version()) {
      flushed = revision;
    }
  }

  /** Gives a log that has moved to another store its id there. */
  void setLogId(long logId) {
    identity = new LogIdentity(logId, identity.topicId(), identity.topic(), identity.partition());
  }

  /**
   * Rewrites the log's segments without a sync.
   *
   * @param isHistoryComplete whether no commit is missing, so that bytes beyond the replayed end
   *     were never acknowledged
   */
  PartitionLog recover(FileCache files, Path storeDirectory, boolean isHistoryComplete)
      throws IOException {
    Path directory = storeDirectory.resolve(identity.getDirectoryName());
    if (flushed != null) {
      foldChanges(files, flushed);
    }
    OptionalLong strayStartOffset = new StrayMarker(files.getDisk(), directory).readStartOffset();
    if (strayStartOffset.isPresent()) {
      // The checkpoint and the write-ahead log describe the log that this directory has replaced.
      flushed = null;
      savedEpochs = EpochCache.EMPTY;
      startOffset = strayStartOffset.getAsLong();
      startStates.clear();
      remotePrefix = null;
      savedPrefix = RemotePrefix.NONE;
    }
    var missingSegments = new MissingSegments(files.getDisk(), directory);
    LogLoader loader = loadSegments(missingSegments);
    if (lacksFirstSegment(loader)) {
      fillStart(missingSegments, loader);
      loader = loadSegments(missingSegments);
    }
    var log = new PartitionLog(files, directory, identity, loader, null);
    log.truncate(loader.getSuspectOffset());
    var quarantine = new QuarantineWriter(files.getDisk(), directory);
    if (flushed == null || (isUnchangedSinceClose() && log.getEndOffset() > keptEndOffset)) {
      adoptSegments(log);
      quarantine.saveRemovedBytes(log, loader.getSegmentFiles());
      quarantine.saveBatches(files, batches);
    } else {
      boolean isForeign = hasForeignRecords(files, log);
      truncateSegments(log);
      if (damage != null || isForeign || !isHistoryComplete) {
        quarantine.saveRemovedBytes(log, loader.getSegmentFiles());
      }
      log.setRewriting(hasOnlyAppends() && damage == null && !isForeign);
      if (log.getEndOffset() == keptEndOffset) {
        appendBatches(files, log);
      } else {
        quarantine.saveBatches(files, batches);
      }
    }
    if (missingSegments.hasMarker()) {
      damage = "%s has a gap between its segments".formatted(directory);
      origin = LogOrigin.MISSING_SEGMENTS;
    }
    if (log.getEndOffset() < startOffset) {
      log.restartAt(startOffset);
    }
    log.deletePrefix(startOffset);
    synchronized (log) {
      boolean isKnown = flushed != null && log.getStartOffset() == startOffset;
      log.getSegments().setDeletedEpoch(isKnown ? deletedEpoch : EpochCache.NO_EPOCH);
    }
    for (WalRegion region : startStates) {
      log.getStartState().restoreContent(region.readBytes(files));
    }
    if (remotePrefix != null) {
      log.getRemotePrefix().restoreContent(remotePrefix.readBytes(files));
    } else {
      log.getRemotePrefix().loadFile(savedPrefix);
    }
    // The pending checkpoint would retain the batches that it writes.
    log.shrinkCache(0);
    startStates.clear();
    changes.clear();
    batches.clear();
    checkpoint = log.getRecoveryFiles().beginCheckpoint();
    log.setRewriting(false);
    return log;
  }

  private LogLoader loadSegments(MissingSegments missingSegments) throws IOException {
    var loader = new LogLoader(missingSegments.disk(), missingSegments.directory(), true, 0);
    loader.enableIndexUnloading();
    // Beyond the recovery point, a power loss can leave a gap between unsynced segments.
    loader.setGapFiller((previous, endOffset) ->
        flushed == null
                || isUnchangedSinceClose()
                || (endOffset > startOffset && endOffset < keptEndOffset)
            ? missingSegments.fillGap(previous, endOffset, loader.getEpochs(), savedEpochs)
            : null);
    if (missingSegments.disk().isDirectory(missingSegments.directory())) {
      loader.load(startOffset);
    }
    return loader;
  }

  private boolean lacksFirstSegment(LogLoader loader) {
    if (flushed == null || loader.getSegments().isEmpty()) {
      return false;
    }
    long baseOffset = loader.getSegments().getFirst().getBaseOffset();
    // Segments that have grown since a clean shutdown are an operator's copy.
    boolean isCopy =
        isUnchangedSinceClose() && loader.getSegments().getLast().getEndOffset() > keptEndOffset;
    return startOffset < Math.min(baseOffset, keptEndOffset)
        && (baseOffset < keptEndOffset || !isCopy);
  }

  /** The write-ahead log has what follows {@code keptEndOffset}. */
  private void fillStart(MissingSegments missingSegments, LogLoader loader) throws IOException {
    Segment first = loader.getSegments().getFirst();
    long endOffset = Math.min(first.getBaseOffset(), keptEndOffset);
    List<EpochCache.Entry> loaded = loader.getEpochs().entries();
    int maxEpoch =
        endOffset == keptEndOffset || loaded.isEmpty() ? keptEpoch : loaded.getFirst().epoch();
    missingSegments.fillStart(startOffset, endOffset, first, maxEpoch, savedEpochs);
  }

  /** Completes the log that {@link #recover} returned, once the volume is synced. */
  void finishReplay() throws IOException {
    PartitionLog log = Objects.requireNonNull(checkpoint).log();
    log.getRecoveryFiles().completeCheckpoint(checkpoint);
    log.setOrigin(origin);
    // Segments that differ from the checkpoint may be another log's, and not compacted.
    log.finishRecovery(
        highWatermark, damage == null ? compaction : CompactionProgress.NONE, maxStateOffset);
    if (damage == null && !log.getStartState().verifyRecovery(startStateOffset)) {
      // As the only replica, it would store a retry of a deleted batch again.
      damage =
          "%s lacks towline-start-state, the producer state of the records below offset=%d"
              .formatted(log.getDirectory(), log.getStartOffset());
      log.setOrigin(LogOrigin.MISSING_SEGMENTS);
    }
    // A damaged or adopted log is not the one that has matched.
    log.getMatchedEpoch().restoreValue(damage == null ? matchedEpoch : MatchedEpoch.UNKNOWN);
  }

  private void appendBatches(FileCache files, PartitionLog log) throws IOException {
    for (WalRegion region : batches) {
      log.append(region.readBytes(files));
      if (log.getSegments().getCachedBytes() >= MAX_CACHED_BYTES) {
        log.shrinkCache(0);
      }
    }
  }

  private void foldChanges(FileCache files, Revision base) throws IOException {
    foldStart(base);
    keptEndOffset = base.endOffset();
    keptEpoch = base.lastEpoch();
    // Appends that bypassed the write-ahead log leave a gap in the versions. None of those after
    // the gap was acknowledged, but a removal may have reached the files, so removals still apply.
    long version = base.version();
    for (Change change : changes) {
      if (change instanceof Append append && append.version() == version + 1) {
        version++;
        batches.add(append.batches());
      } else if (change instanceof Removal removal
          && removal.revision().version() > base.version()) {
        version += removal.revision().version() == version + 1 ? 1 : 0;
        foldRemoval(files, removal.revision(), removal.isRestart());
      }
    }
  }

  private void foldStart(Revision revision) {
    startOffset = revision.startOffset();
    deletedEpoch = startOffset == revision.endOffset() ? revision.lastEpoch() : EpochCache.NO_EPOCH;
  }

  private void foldRemoval(FileCache files, Revision result, boolean isRestart) throws IOException {
    if (isRestart || result.startOffset() == startOffset) {
      maxStateOffset = Math.min(maxStateOffset, isRestart ? -1 : result.endOffset());
    }
    foldStart(result);
    if (isRestart) {
      keptEndOffset = startOffset;
      batches.clear();
      return;
    }
    if (result.endOffset() < keptEndOffset) {
      keptEndOffset = result.endOffset();
      keptEpoch = result.lastEpoch();
    }
    while (!batches.isEmpty()) {
      WalRegion last = batches.removeLast();
      int keptBytes =
          Batches.skipBatches(last.readBytes(files), 0, result.endOffset(), Integer.MAX_VALUE);
      if (keptBytes > 0) {
        batches.add(new WalRegion(last.path(), last.position(), keptBytes));
        return;
      }
    }
  }

  private boolean isUnchangedSinceClose() {
    return wasClosed && changes.isEmpty();
  }

  private boolean hasOnlyAppends() {
    return changes.stream().allMatch(Append.class::isInstance);
  }

  private void adoptSegments(PartitionLog log) {
    damage =
        "%s has records that no checkpoint describes, and is taken as it is"
            .formatted(log.getDirectory());
    origin = LogOrigin.ADOPTED;
    highWatermark = 0;
    compaction = CompactionProgress.NONE;
    // An index file has no epochs below the former start offset, and a read verifies them.
    if (!log.getEpochs().entries().isEmpty()) {
      startOffset = Math.max(startOffset, log.getEpochs().entries().getFirst().startOffset());
    }
    log.markUnsynced();
  }

  /**
   * Returns whether a log that was empty at its recovery point has segments that {@code changes} do
   * not explain.
   */
  private boolean hasForeignRecords(FileCache files, PartitionLog log) throws IOException {
    if (keptEndOffset > startOffset || log.getEndOffset() <= keptEndOffset || !hasOnlyAppends()) {
      return false;
    }
    if (batches.isEmpty()) {
      return true;
    }
    ByteBuffer first = batches.getFirst().readBytes(files);
    return Batches.getEpoch(first, 0)
        != log.getEpochs().getEpochAt(Batches.getBaseOffset(first, 0));
  }

  private void truncateSegments(PartitionLog log) throws IOException {
    if (keptEndOffset == startOffset && log.getStartOffset() == startOffset) {
      // Emptying the first segment takes no sync, unlike replacing it.
      log.truncate(keptEndOffset);
    } else if (keptEndOffset <= startOffset) {
      log.restartAt(keptEndOffset);
    } else {
      log.truncate(keptEndOffset);
      verifySegments(log);
    }
  }

  /** Compares the segments with the recovery point, and discards what a mismatch puts in doubt. */
  private void verifySegments(PartitionLog log) throws IOException {
    boolean hasExpectedEnd =
        log.getEndOffset() == keptEndOffset && log.getEpochs().getLastEpoch() == keptEpoch;
    if (log.getStartOffset() <= startOffset && hasExpectedEnd) {
      return;
    }
    damage =
        "%s holds offsets %d to %d, ending in epoch %d; expected %d to %d, ending in epoch %d"
            .formatted(
                log.getDirectory(),
                log.getStartOffset(),
                log.getEndOffset(),
                log.getEpochs().getLastEpoch(),
                startOffset,
                keptEndOffset,
                keptEpoch);
    if (log.getSizeBytes() == 0 && keptEndOffset > startOffset) {
      log.markRecordsMissing();
    }
    if (log.getStartOffset() > startOffset) {
      origin = LogOrigin.MISSING_SEGMENTS;
    }
    if (!hasExpectedEnd && log.getEndOffset() > log.getStartOffset()) {
      // Neither a checksum nor a later batch confirms the last batch's offset and epoch.
      log.truncate(log.getEndOffset() - 1);
    }
  }
}
