package io.towline.broker.partition.leader;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.ReplicaReads;
import io.towline.broker.partition.ReplicaState;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for one leader epoch whether a stock follower must discard its log and copy it again,
 * because compaction, a deletion or a lost segment has removed records that it needs. After a
 * repair, it decides that for any follower. The replica's lock guards it.
 */
public record StockFollowerCopies(
    ReplicaState replica, LocalBroker broker, ReplicationTracker leadership, int leaderEpoch) {
  private static final Logger LOG = LoggerFactory.getLogger(StockFollowerCopies.class);

  /**
   * Returns whether a follower ends at the start offset with records that this log cannot verify,
   * because their epoch is deleted. Stock would keep the producer state of a diverged batch among
   * them, and confirm its retry. An electable replica has not diverged below the high watermark.
   */
  boolean hasUnverifiableEnd(int followerId, FetchRequest.Partition position) {
    long offset = position.fetchOffset();
    int lastEpoch = position.lastFetchedEpoch();
    if (offset != getLog().getLogStartOffset()
        || offset <= position.logStartOffset()
        || lastEpoch < 0
        || lastEpoch == leaderEpoch
        || lastEpoch == getLog().getEpochHistory().getEpochAt(offset)
        || !broker.isStockBroker(followerId)
        || findUnelectableFollower(followerId) == null) {
      return false;
    }
    LOG.info(
        "Stock broker {} must copy {} again: it ends at start offset {} in the deleted epoch {}",
        followerId,
        replica,
        offset,
        lastEpoch);
    return true;
  }

  /** See {@link ReplicaReads#requiresNewCopy}. */
  public boolean requiresNewCopy(int followerId, long fetchOffset, Records records) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    // Stock keeps an open transaction when its start offset advances, but not when it truncates.
    if (follower != null
        && fetchOffset == getLog().getStartOffset()
        && !follower.copy.hasStartedIn(leaderEpoch)
        && mayStartWithLostMarkers(records)) {
      LOG.info(
          "Stock broker {} must copy {} again: it ends at start offset {}, and may have missed a lost transaction marker",
          followerId,
          replica,
          fetchOffset);
      return true;
    }
    requireNoLostMarkers(followerId, fetchOffset, records);
    if (follower == null || !hasForbiddenGap(follower, fetchOffset, records)) {
      return false;
    }
    requireNoLostRecords(follower, getLog().getStartOffset(), fetchOffset);
    LOG.info(
        "Stock broker {} must copy {} again: records after offset {} are compacted, and may have included tombstones",
        followerId,
        replica,
        fetchOffset);
    return true;
  }

  /** See {@link ReplicaReads#requireReadableLog}. */
  public void requireReadableLog(int followerId, long fetchOffset, Records records) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    if (follower != null && hasForbiddenGap(follower, fetchOffset, records)) {
      requireNoLostRecords(follower, getLog().getStartOffset(), fetchOffset);
    }
  }

  private boolean hasForbiddenGap(FollowerProgress follower, long offset, Records records) {
    for (ByteBuffer bytes : Batches.listBuffers(records)) {
      for (RecordBatch batch : RecordBatch.split(bytes)) {
        // Without compaction, the tombstones in a filler's gap have no effect.
        if (FillerBatches.hasGap(offset, batch)
            && (getLog().getPolicy().compacts() || !FillerBatches.isFiller(batch))
            && !follower.copy.allowsGap(offset, leaderEpoch, getLog().getHighWatermark())) {
          return true;
        }
        offset = batch.endOffset();
      }
    }
    return false;
  }

  /** See {@link ReplicaReads#isCopyOutdated}. */
  public boolean isCopyOutdated(int followerId, long fetchOffset) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    if (follower == null
        || follower.copyImportCount == getLog().getSegments().getImportedCompactionCount()
        || !follower.copy.isRunning()) {
      return false;
    }
    if (getLog().getRewrites().isImportingCompaction()) {
      // Each further segment would restart the copy again, and leave another stray.
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    if (broker.isStockBroker(followerId)) {
      requireNoLostRecords(follower, getLog().getStartOffset(), fetchOffset);
    }
    LOG.info(
        "Broker {} must copy {} again: a repair may have removed tombstones or markers after offset {}",
        followerId,
        replica,
        fetchOffset);
    return true;
  }

  /** See {@link ReplicaReads#mayTruncateFollower}. */
  public boolean mayTruncateFollower(int followerId, long fetchOffset) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    return follower != null
        && !follower.copy.allowsGap(fetchOffset, leaderEpoch, getLog().getHighWatermark());
  }

  /** An electable replica has every record that compaction can remove, and must keep them. */
  private @Nullable FollowerProgress findUnelectableFollower(int followerId) {
    return leadership.isInIsr(followerId)
            || leadership.listPossibleSuccessors(/* isAnyElectable= */ false).contains(followerId)
        ? null
        : leadership.findFollower(followerId);
  }

  /**
   * Throws if a stock follower may end inside a lost segment with transaction markers. It would
   * miss some of them if it continued, and a truncation may delete the only copy of its records.
   */
  private void requireNoLostMarkers(int followerId, long fetchOffset, Records records) {
    FollowerProgress follower = leadership.findFollower(followerId);
    if (follower == null || fetchOffset >= follower.firstSentOffset) {
      return;
    }
    if (fetchOffset > getLog().getStartOffset() && mayStartWithLostMarkers(records)) {
      requireNoLostRecords(follower, fetchOffset - 1, fetchOffset);
    }
    follower.firstSentOffset = fetchOffset;
  }

  private boolean mayStartWithLostMarkers(Records records) {
    return FillerBatches.replacesLostRecords(
            RecordBatch.wrap(Batches.listBuffers(records).getFirst()))
        && broker.getImage().getTopic(TopicNames.TRANSACTION_STATE) != null;
  }

  /**
   * Throws unless {@code follower} is known to have no record from {@code startOffset} on that this
   * log has lost.
   */
  private void requireNoLostRecords(FollowerProgress follower, long startOffset, long fetchOffset) {
    LostRecordScan scan = follower.lostRecordScan;
    if (scan == null || !scan.isValidFor(getLog(), startOffset, fetchOffset)) {
      scan =
          new LostRecordScan(
              getLog(),
              follower.brokerId,
              broker.isStockBroker(follower.brokerId),
              startOffset,
              fetchOffset,
              broker.getDiskExecutor().getExecutor(replica.getReplicaLog().getStore()));
      follower.lostRecordScan = scan;
      scan.start();
    }
    if (!scan.permitsNewCopy()) {
      // Stock repeats its fetch after replica.fetch.backoff.ms.
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private PartitionLog getLog() {
    return replica.getLog();
  }
}
