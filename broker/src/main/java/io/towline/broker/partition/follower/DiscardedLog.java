package io.towline.broker.partition.follower;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StrayComparison;
import io.towline.storage.store.StrayCopy;
import java.util.Map;

/**
 * The stray of a log that a follower has discarded because of its leader's compaction. It is
 * redundant once the new copy has shown that the leader has the same records, compacted.
 *
 * @param store holds the stray, also after the log has moved
 * @param leaderEpoch the epoch in which the discarded log was a prefix of the leader's
 * @param openOffsets the first offset of each open transaction, by producer id
 */
record DiscardedLog(
    LogStore store,
    StrayCopy stray,
    Revision end,
    EpochCache epochs,
    AbortedTransactions aborted,
    Map<Long, Long> openOffsets,
    int leaderEpoch) {
  /** Returns whether the leader may have lost records of this log, which {@code batch} replaces. */
  boolean mayHaveOnlyCopy(RecordBatch batch, long previousEndOffset) {
    return previousEndOffset < end.endOffset() && FillerBatches.replacesLostRecords(batch);
  }

  /** Requires that {@code copy} has reached its leader's high watermark. */
  void startComparison(PartitionLog copy) {
    store
        .getStrayWriter()
        .compareStray(new StrayComparison(stray, end.endOffset(), aborted, openOffsets, copy));
  }

  /** Returns whether the unfinished {@code copy} needs no stray of its own. */
  boolean includesCopy(PartitionLog copy, int currentEpoch) {
    if (copy.getEndOffset() > end.endOffset()) {
      // The rest came from a leader that has not restarted since.
      return currentEpoch == leaderEpoch;
    }
    return copy.getStartOffset() == copy.getEndOffset()
        || epochs.getEpochAt(copy.getEndOffset() - 1) == copy.getEpochs().getLastEpoch();
  }

  /** Requires that {@code copy} has reached the end offset. */
  boolean matchesHistory(PartitionLog copy, int currentEpoch) {
    return currentEpoch == leaderEpoch
        || copy.getEpochs().getEpochAt(end.endOffset() - 1) == end.lastEpoch();
  }
}
