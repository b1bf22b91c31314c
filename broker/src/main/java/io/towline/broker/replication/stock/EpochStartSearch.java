package io.towline.broker.replication.stock;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.EmptyBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Completes a stock leader's batches with an empty batch for each epoch that starts in a compaction
 * gap. Otherwise the copy would take the gap for a part of the previous epoch, and as leader it
 * would miss a replica that diverged there.
 */
final class EpochStartSearch {
  /**
   * A gap whose epochs are unknown.
   *
   * @param previousEpoch the epoch before {@code startOffset}
   * @param nextEpoch an epoch that starts at or before {@code endOffset}
   * @param reportedOffset the leader's previous answer for this gap, or the greatest offset
   */
  private record Gap(
      long startOffset,
      long endOffset,
      int previousEpoch,
      int nextEpoch,
      long nextTimestamp,
      long reportedOffset) {}

  private final List<RecordBatch> receivedBatches;
  private final List<RecordBatch> addedBatches = new ArrayList<>(0);
  private final List<Gap> gaps = new ArrayList<>(0);

  EpochStartSearch(FetchRequest.Partition position, List<RecordBatch> batches) {
    receivedBatches = batches;
    long offset = position.fetchOffset();
    int epoch = position.lastFetchedEpoch();
    for (RecordBatch batch : batches) {
      addGap(
          offset,
          batch.baseOffset(),
          epoch,
          batch.leaderEpoch(),
          batch.maxTimestamp(),
          Long.MAX_VALUE);
      offset = batch.endOffset();
      epoch = batch.leaderEpoch();
    }
  }

  boolean isComplete() {
    return gaps.isEmpty();
  }

  /** Returns the epoch whose end the leader must report next. */
  int getRequestedEpoch() {
    return gaps.getLast().nextEpoch - 1;
  }

  /** Applies the leader's answer for {@link #getRequestedEpoch}, which is -1 if it has none. */
  void applyEpochEnd(EpochCache.EpochEnd end) {
    Gap gap = gaps.removeLast();
    // Stock repeats any epoch below its first one, with the same offset.
    if (end.endOffset() < 0
        || end.endOffset() >= gap.reportedOffset
        || end.epoch() >= gap.nextEpoch) {
      return;
    }
    long offset = Math.clamp(end.endOffset(), gap.startOffset, gap.endOffset);
    if (offset < gap.endOffset) {
      ByteBuffer header = EmptyBatches.create(offset, gap.nextEpoch);
      // Without a timestamp, followers would take it for the filler of a lost segment. With the
      // greatest one, stock would find no record for ListOffsets after a rollback.
      RecordBatch.wrap(header).setMaxTimestamp(Math.max(-1, gap.nextTimestamp - 1), false);
      addedBatches.add(RecordBatch.wrap(header));
    }
    addGap(
        gap.startOffset,
        offset,
        gap.previousEpoch,
        end.epoch(),
        gap.nextTimestamp,
        end.endOffset());
  }

  List<RecordBatch> getBatches() {
    var batches = new ArrayList<>(receivedBatches);
    batches.addAll(addedBatches);
    batches.sort(Comparator.comparingLong(RecordBatch::baseOffset));
    return batches;
  }

  private void addGap(
      long startOffset,
      long endOffset,
      int previousEpoch,
      int nextEpoch,
      long nextTimestamp,
      long reportedOffset) {
    // No epoch precedes epoch 0.
    if (startOffset < endOffset && nextEpoch > Math.max(previousEpoch, 0)) {
      gaps.add(
          new Gap(startOffset, endOffset, previousEpoch, nextEpoch, nextTimestamp, reportedOffset));
    }
  }
}
