package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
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
 */
record DiscardedLog(
    LogStore store, StrayCopy stray, Revision end, EpochCache epochs, int leaderEpoch) {
  /** Returns whether the leader may have lost records of this log, which {@code batch} replaces. */
  boolean mayHaveOnlyCopy(RecordBatch batch, long previousEndOffset) {
    return previousEndOffset < end.endOffset() && FillerSegments.isFiller(batch);
  }

  /** Returns false if {@code copy}, which is shorter, has records of another history. */
  boolean includesCopy(PartitionLog copy) {
    return copy.getStartOffset() == copy.getEndOffset()
        || epochs.getEpochAt(copy.getEndOffset() - 1) == copy.getEpochs().getLastEpoch();
  }

  /** Requires that {@code copy} has reached the end offset. */
  boolean isRedundant(PartitionLog copy, int currentEpoch) {
    return currentEpoch == leaderEpoch
        || copy.getEpochs().getEpochAt(end.endOffset() - 1) == end.lastEpoch();
  }
}
