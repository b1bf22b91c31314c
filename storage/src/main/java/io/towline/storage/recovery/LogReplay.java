package io.towline.storage.recovery;

import io.towline.storage.batch.Batches;
import io.towline.storage.cache.FileCache;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RecoveryFiles;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.Revision;
import io.towline.storage.wal.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds one log from its checkpoint entry, its segments and its write-ahead log entries. */
final class LogReplay {
  final LogIdentity identity;
  private final long highWatermark;
  private final List<WalEntry> changes = new ArrayList<>();
  private CompactionProgress compaction;
  private RecoveryFiles.@Nullable PendingCheckpoint checkpoint;

  /** Null if there is no checkpoint, and the segments are taken as they are. */
  private @Nullable Revision flushed;

  // The result of foldChanges(): the segments up to keptEndOffset, then the batches.
  private long startOffset;
  private long keptEndOffset;
  private int keptEpoch;
  private final List<ByteBuffer> batches = new ArrayList<>();

  /** Why the log lacks durable records. */
  @Nullable String damage;

  LogReplay(LogCheckpoint entry) {
    identity = entry.identity();
    flushed = entry.flushed();
    highWatermark = entry.highWatermark();
    compaction = entry.compaction();
  }

  /** Creates the replay of a log of which only the directory is known. */
  LogReplay(LogIdentity identity) {
    this.identity = identity;
    highWatermark = 0;
    compaction = CompactionProgress.NONE;
  }

  void addAppend(WalEntry.Append append) {
    changes.add(append);
  }

  void addRemoval(WalEntry.Remove removal) {
    changes.add(removal);
    compaction = compaction.truncate(removal.isRestart() ? 0 : removal.revision().endOffset());
  }

  void addFlush(Revision revision) {
    if (flushed == null || revision.version() > flushed.version()) {
      flushed = revision;
    }
  }

  PartitionLog recover(FileCache files, Path storeDirectory) throws IOException {
    Path directory = storeDirectory.resolve(identity.getDirectoryName());
    var loader = new LogLoader(files.getDisk(), directory, true, 0);
    if (files.getDisk().exists(directory)) {
      loader.load();
    }
    var log = new PartitionLog(files, directory, identity, loader, null);
    log.truncate(loader.getSuspectOffset());
    if (flushed != null) {
      boolean hasOnlyAppends = changes.stream().allMatch(WalEntry.Append.class::isInstance);
      foldChanges(flushed);
      applyChanges(log);
      log.setRewriting(hasOnlyAppends && damage == null);
    } else {
      log.markUnsynced();
    }
    changes.clear();
    batches.clear();
    checkpoint = log.getRecoveryFiles().beginCheckpoint();
    log.setRewriting(false);
    return log;
  }

  /** Completes the log that {@link #recover} returned, once the volume is synced. */
  void finishReplay() throws IOException {
    PartitionLog log = Objects.requireNonNull(checkpoint).log();
    log.getRecoveryFiles().completeCheckpoint(checkpoint);
    log.finishRecovery(highWatermark, compaction);
  }

  private void foldChanges(Revision base) {
    startOffset = base.startOffset();
    keptEndOffset = base.endOffset();
    keptEpoch = base.lastEpoch();
    // Appends that bypassed the write-ahead log leave a gap in the versions. None of those after
    // the gap was acknowledged, but a removal may have reached the files, so removals still apply.
    long version = base.version();
    for (WalEntry change : changes) {
      if (change instanceof WalEntry.Append append && append.version() == version + 1) {
        version++;
        batches.add(append.batches());
      } else if (change instanceof WalEntry.Remove removal
          && removal.revision().version() > base.version()) {
        version += removal.revision().version() == version + 1 ? 1 : 0;
        foldRemoval(removal.revision(), removal.isRestart());
      }
    }
  }

  private void foldRemoval(Revision result, boolean isRestart) {
    startOffset = result.startOffset();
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
      ByteBuffer last = batches.removeLast();
      int keptBytes = Batches.skipBatches(last, 0, result.endOffset(), Integer.MAX_VALUE);
      if (keptBytes > 0) {
        batches.add(last.slice(0, keptBytes));
        return;
      }
    }
  }

  private void applyChanges(PartitionLog log) throws IOException {
    if (keptEndOffset == startOffset && log.getStartOffset() == startOffset) {
      // Emptying the first segment takes no sync, unlike replacing it.
      log.truncate(keptEndOffset);
    } else if (keptEndOffset <= startOffset) {
      log.restartAt(keptEndOffset);
    } else {
      log.truncate(keptEndOffset);
      verifySegments(log);
    }
    batches.forEach(log::append);
    if (log.getEndOffset() < startOffset) {
      log.restartAt(startOffset);
    }
    log.deletePrefix(startOffset);
  }

  /** Compares the segments with the recovery point, and discards what a mismatch puts in doubt. */
  private void verifySegments(PartitionLog log) throws IOException {
    if (log.getStartOffset() <= startOffset
        && log.getEndOffset() == keptEndOffset
        && log.getEpochs().getLastEpoch() == keptEpoch) {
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
    batches.clear();
    if (log.getStartOffset() > startOffset) {
      // A replica only fetches at its end, so it must start over to get the missing beginning.
      log.restartAt(startOffset);
    } else if (log.getEndOffset() > log.getStartOffset()) {
      // Neither a checksum nor a later batch confirms the last batch's offset and epoch.
      log.truncate(log.getEndOffset() - 1);
    }
  }
}
