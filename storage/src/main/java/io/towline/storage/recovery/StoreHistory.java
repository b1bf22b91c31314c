package io.towline.storage.recovery;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WalReader;
import io.towline.storage.wal.WalRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What the checkpoint and the write-ahead log of one data directory say about its logs. */
final class StoreHistory {
  /** Null if the file is absent or damaged; nothing is known then. */
  final @Nullable Checkpoint checkpoint;

  /** The live logs by id. */
  final NavigableMap<Long, LogReplay> replays = new TreeMap<>();

  /** Deleted logs whose directories may remain. */
  final List<LogIdentity> deletedLogs = new ArrayList<>();

  long nextSequence;
  boolean isWalDamaged;

  private final LongPredicate needsRecords;

  private StoreHistory(@Nullable Checkpoint checkpoint, LongPredicate needsRecords) {
    this.checkpoint = checkpoint;
    this.needsRecords = needsRecords;
  }

  /** Reads the files, and keeps the appended batches of the log ids in {@code needsRecords}. */
  static StoreHistory read(Disk disk, Path directory, LongPredicate needsRecords)
      throws IOException {
    // After a kill, the checkpoint's rename may be visible but not durable.
    disk.syncDirectory(directory);
    Checkpoint checkpoint = Checkpoint.read(disk, directory).orElse(null);
    var history = new StoreHistory(checkpoint, needsRecords);
    if (checkpoint != null) {
      history.deletedLogs.addAll(checkpoint.deletedLogs());
      for (LogCheckpoint entry : checkpoint.entries()) {
        history.replays.put(entry.identity().logId(), new LogReplay(entry, checkpoint.isClosed()));
      }
      WalReader reader = WalReader.read(disk, directory, checkpoint.walStart(), history::addEntry);
      history.nextSequence = reader.getNextSequence();
      history.isWalDamaged = reader.isDamaged();
    }
    return history;
  }

  private void addEntry(WalEntry entry, Path path, long endPosition) {
    switch (entry) {
      case WalEntry.Create(LogIdentity identity) ->
          replays.putIfAbsent(
              identity.logId(),
              new LogReplay(
                  new LogCheckpoint(
                      identity,
                      Revision.INITIAL,
                      0,
                      CompactionProgress.NONE,
                      LogOrigin.OWN,
                      EpochCache.EMPTY),
                  false));
      case WalEntry.Delete(long logId) ->
          Optional.ofNullable(replays.remove(logId))
              .ifPresent(replay -> deletedLogs.add(replay.identity));
      case WalEntry.Append(long logId, long version, ByteBuffer content)
          when version == WalEntry.MATCHED_EPOCH_VERSION ->
          findReplay(logId)
              .ifPresent(replay ->
                  replay.setMatchedEpoch(
                      MatchedEpoch.decodeStoredValue(content.getLong(content.position()))));
      case WalEntry.Append append -> {
        int sizeBytes = append.batches().remaining();
        findReplay(append.logId())
            .filter(_ -> needsRecords.test(append.logId()))
            .ifPresent(replay ->
                replay.addAppend(
                    append.version(), new WalRegion(path, endPosition - sizeBytes, sizeBytes)));
      }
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
}
