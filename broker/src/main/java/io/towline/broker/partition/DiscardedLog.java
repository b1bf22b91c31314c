package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StrayCopy;
import io.towline.storage.wal.Revision;

/**
 * The stray of a log that a follower has discarded because of its leader's compaction. It is
 * redundant once the new copy has shown that the leader has the same records, compacted.
 *
 * @param store holds the stray, also after the log has moved
 * @param leaderEpoch the epoch in which the discarded log was a prefix of the leader's
 * @param needsComparison whether the new copy has a gap that may hide a segment which stock has
 *     lost
 */
record DiscardedLog(
    LogStore store,
    StrayCopy stray,
    Revision end,
    EpochCache epochs,
    AbortedTransactions aborted,
    int leaderEpoch,
    boolean needsComparison) {
  /** Returns whether the leader may have lost records of this log, which {@code batch} replaces. */
  boolean mayHaveOnlyCopy(RecordBatch batch, long previousEndOffset) {
    return previousEndOffset < end.endOffset() && FillerSegments.replacesLostRecords(batch);
  }

  /** Returns the state once the new copy has {@code batch}. */
  DiscardedLog recordBatch(RecordBatch batch, long previousEndOffset, boolean isLeaderStock) {
    boolean isStockGap =
        FillerSegments.isFiller(batch) || (isLeaderStock && batch.baseOffset() > previousEndOffset);
    return isStockGap && previousEndOffset < end.endOffset()
        ? new DiscardedLog(
            store, stray, end, epochs, aborted, leaderEpoch, /* needsComparison= */ true)
        : this;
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
  boolean isRedundant(PartitionLog copy, int currentEpoch) {
    return currentEpoch == leaderEpoch
        || copy.getEpochs().getEpochAt(end.endOffset() - 1) == end.lastEpoch();
  }
}
