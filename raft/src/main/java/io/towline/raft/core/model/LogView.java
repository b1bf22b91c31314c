package io.towline.raft.core.model;

import io.towline.raft.LogPosition;
import io.towline.storage.EpochCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log at one instant, including batches that have not reached the disk.
 *
 * @param snapshots ascending, without the bootstrap snapshot
 * @param tail holds at least every batch that is not yet durable
 */
public record LogView(
    long startOffset,
    LogPosition end,
    EpochCache epochs,
    List<SnapshotFile> snapshots,
    LogTail tail) {

  public long endOffset() {
    return end.endOffset();
  }

  public @Nullable SnapshotFile findLatestSnapshot() {
    return snapshots.isEmpty() ? null : snapshots.getLast();
  }

  public @Nullable SnapshotFile findSnapshot(LogPosition id) {
    for (SnapshotFile snapshot : snapshots) {
      if (snapshot.id().equals(id)) {
        return snapshot;
      }
    }
    return null;
  }

  /** Returns the greatest epoch that is at most {@code epoch}, and the offset at which it ends. */
  public LogPosition findEpochEnd(int epoch) {
    if (epoch >= end.epoch()) {
      return end;
    }
    EpochCache.EpochEnd found =
        epochs.findEnd(epoch, endOffset()).orElse(new EpochCache.EpochEnd(epoch, endOffset()));
    boolean isSnapshotEnd =
        !snapshots.isEmpty() && snapshots.getFirst().id().endOffset() == found.endOffset();
    return isSnapshotEnd
        ? snapshots.getFirst().id()
        : new LogPosition(found.endOffset(), found.epoch());
  }

  /** Returns whether this log holds the last record of a log that ends at {@code position}. */
  public boolean hasRecordBefore(LogPosition position) {
    return position.endOffset() > startOffset
        && position.endOffset() <= endOffset()
        && getPositionAt(position.endOffset()).equals(position);
  }

  /** Returns the position of the log if it were cut at {@code endOffset}. */
  public LogPosition getPositionAt(long endOffset) {
    if (endOffset > startOffset) {
      return new LogPosition(endOffset, epochs.getEpochAt(endOffset - 1));
    }
    return endOffset == 0 ? LogPosition.ORIGIN : snapshots.getFirst().id();
  }
}
