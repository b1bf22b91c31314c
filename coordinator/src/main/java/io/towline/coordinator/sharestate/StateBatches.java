package io.towline.coordinator.sharestate;

import io.towline.coordinator.record.ShareSnapshotValue;
import io.towline.coordinator.record.ShareUpdateValue;
import io.towline.protocol.message.share.StateBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges the stored states of offsets. The higher delivery count wins, and then the later state, so
 * the result does not depend on the order or the repetition of writes.
 */
public final class StateBatches {
  private static final Comparator<StateBatch> PRECEDENCE =
      Comparator.comparingInt(StateBatch::deliveryCount)
          .thenComparingInt(StateBatch::deliveryState);

  private StateBatches() {}

  /**
   * Returns sorted, disjoint and maximal batches, without the offsets below {@code startOffset}.
   */
  public static List<StateBatch> mergeBatches(
      List<StateBatch> stored, List<StateBatch> added, long startOffset) {
    var waiting = new ArrayList<>(stored);
    waiting.addAll(added);
    waiting.sort(Comparator.comparingLong(StateBatch::firstOffset));
    var started = new PriorityQueue<StateBatch>(PRECEDENCE.reversed());
    var merged = new ArrayList<StateBatch>();
    long offset = startOffset;
    int nextIndex = 0;
    while (nextIndex < waiting.size() || !started.isEmpty()) {
      while (nextIndex < waiting.size() && waiting.get(nextIndex).firstOffset() <= offset) {
        started.add(waiting.get(nextIndex++));
      }
      long nextFirstOffset =
          nextIndex < waiting.size() ? waiting.get(nextIndex).firstOffset() : Long.MAX_VALUE;
      StateBatch winner = started.peek();
      if (winner == null) {
        offset = nextFirstOffset;
      } else if (winner.lastOffset() < offset || offset == Long.MAX_VALUE) {
        started.remove();
      } else {
        long lastOffset = Math.min(winner.lastOffset(), nextFirstOffset - 1);
        appendRange(merged, offset, lastOffset, winner);
        offset = lastOffset + 1;
      }
    }
    return merged;
  }

  private static void appendRange(
      List<StateBatch> merged, long firstOffset, long lastOffset, StateBatch state) {
    boolean extendsLast =
        !merged.isEmpty()
            && merged.getLast().lastOffset() + 1 == firstOffset
            && PRECEDENCE.compare(merged.getLast(), state) == 0;
    long mergedFirstOffset = extendsLast ? merged.removeLast().firstOffset() : firstOffset;
    merged.add(
        new StateBatch(
            mergedFirstOffset, lastOffset, state.deliveryState(), state.deliveryCount()));
  }

  /** Returns the offset after the last one that the state describes. */
  public static long getEndOffset(long startOffset, List<StateBatch> batches) {
    return batches.isEmpty() ? startOffset : batches.getLast().lastOffset() + 1;
  }

  /** Returns the parts of {@code batches} below {@code endOffset}. */
  public static List<StateBatch> truncateBatches(List<StateBatch> batches, long endOffset) {
    var truncated = new ArrayList<StateBatch>();
    for (StateBatch batch : batches) {
      if (batch.firstOffset() < endOffset) {
        appendRange(
            truncated, batch.firstOffset(), Math.min(batch.lastOffset(), endOffset - 1), batch);
      }
    }
    return truncated;
  }

  static ShareSnapshotValue applyUpdate(ShareSnapshotValue state, ShareUpdateValue update) {
    long startOffset = update.startOffset() == -1 ? state.startOffset() : update.startOffset();
    return new ShareSnapshotValue(
        state.snapshotEpoch(),
        state.stateEpoch(),
        update.leaderEpoch() == -1 ? state.leaderEpoch() : update.leaderEpoch(),
        startOffset,
        update.deliveryCompleteCount(),
        state.createTimestamp(),
        state.writeTimestamp(),
        mergeBatches(state.stateBatches(), update.stateBatches(), startOffset));
  }
}
