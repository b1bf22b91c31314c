package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaReads;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Finds the followers whose logs differ from a compacted log, although their leader epochs match.
 *
 * @param senderId the fetcher's broker id, which is negative for a consumer
 */
record DivergenceChecks(int senderId, boolean isStockFollower) {
  /**
   * Whether a follower may end with uncommitted records, exactly where its last epoch ends in this
   * log. If that is the end of a gap, the next epoch may have started inside it: stock and earlier
   * releases keep no batch at an epoch's start.
   */
  boolean mustVerifyLastRecord(ReadPlan plan) {
    FetchRequest.Partition position = plan.position();
    long offset = position.fetchOffset();
    if (senderId < 0
        || plan.bounds().isRefusal()
        || plan.bounds().maxOffset() <= offset
        || !(isStockFollower || position.highWatermark() < offset)) {
      return false;
    }
    PartitionReplica replica = requireNonNull(plan.replica());
    PartitionLog log = replica.getLog();
    return log.getPolicy().compacts()
        && offset > log.getStartOffset()
        && position.lastFetchedEpoch() >= 0
        && log.getEpochs().getEpochAt(offset) > position.lastFetchedEpoch()
        && replica.getReads().mayTruncateFollower(senderId, plan.bounds().leaderEpoch(), offset);
  }

  static boolean isLastRecordCompacted(ReadPlan plan) throws IOException {
    PartitionReplica replica = requireNonNull(plan.replica());
    PartitionLog log = replica.getLog();
    long offset = plan.position().fetchOffset();
    ByteBuffer bytes = log.read(offset - 1, Long.MAX_VALUE, 1, true);
    replica.getReads().confirmRead(log, plan.bounds().leaderEpoch());
    return bytes.hasRemaining()
        && RecordBatch.wrap(bytes).baseOffset() >= offset
        && !FillerBatches.replacesLostRecords(RecordBatch.wrap(bytes));
  }

  boolean requiresNewCopy(ReadPlan plan, Records records) {
    if (senderId < 0 || records.sizeBytes() == 0) {
      return false;
    }
    ReplicaReads reads = requireNonNull(plan.replica()).getReads();
    int epoch = plan.bounds().leaderEpoch();
    long offset = plan.position().fetchOffset();
    if (reads.isCopyOutdated(senderId, epoch, offset)) {
      return true;
    }
    if (!isStockFollower && requireNonNull(plan.replica()).getLog().getPolicy().compacts()) {
      reads.requireReadableLog(senderId, epoch, offset, records);
    }
    return isStockFollower && reads.requiresNewCopy(senderId, epoch, offset, records);
  }
}
