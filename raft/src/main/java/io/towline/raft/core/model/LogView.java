package io.towline.raft.core.model;

import io.towline.raft.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log at one instant, including batches that have not reached the disk.
 *
 * @param epochs ascending
 * @param snapshots ascending, without the bootstrap snapshot
 * @param tail holds at least every batch that is not yet durable
 */
public record LogView(
    long startOffset,
    LogPosition end,
    List<EpochStart> epochs,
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
    long endOffset = end.endOffset();
    for (int index = epochs.size() - 1; index >= 0; index--) {
      EpochStart start = epochs.get(index);
      if (start.epoch() <= epoch) {
        return new LogPosition(endOffset, start.epoch());
      }
      endOffset = start.startOffset();
    }
    boolean isSnapshotEnd =
        !snapshots.isEmpty() && snapshots.getFirst().id().endOffset() == endOffset;
    return isSnapshotEnd ? snapshots.getFirst().id() : new LogPosition(endOffset, epoch);
  }

  /** Returns the position of the log if it were cut at {@code endOffset}. */
  public LogPosition getPositionAt(long endOffset) {
    for (int index = epochs.size() - 1; index >= 0; index--) {
      if (epochs.get(index).startOffset() < endOffset) {
        return new LogPosition(endOffset, epochs.get(index).epoch());
      }
    }
    return new LogPosition(
        endOffset, endOffset == 0 || snapshots.isEmpty() ? 0 : snapshots.getFirst().id().epoch());
  }
}
