package io.towline.broker.partition;

import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import io.towline.storage.wal.Revision;
import java.util.List;

/**
 * What a {@link PartitionReplica} does while it does not lead: it applies its leader's responses,
 * and serves committed records to the consumers in its rack. The replica's lock guards it.
 */
final class FollowerRole {
  private final PartitionReplica replica;
  private final LocalBroker broker;
  private int leaderId = -1;
  private int leaderEpoch = -1;

  /** Whether the leader's last response has shown this log to be a prefix of its own. */
  private boolean matchesLeader;

  private boolean hasServedConsumer;
  private volatile long lag;

  FollowerRole(PartitionReplica replica, LocalBroker broker) {
    this.replica = replica;
    this.broker = broker;
  }

  void startEpoch(Partition state) {
    // A stock leader need not list an idle partition again after a change of only its epoch.
    matchesLeader &= state.leader() == leaderId && state.leaderEpoch() == leaderEpoch + 1;
    leaderId = state.leader();
    lag = 0;
    leaderEpoch = state.leaderEpoch();
  }

  /** Needs no lock. */
  long getLag() {
    return lag;
  }

  /** See {@link PartitionReplica#applyFetch}. */
  boolean applyFetch(FetchResponse.Partition response, List<RecordBatch> batches) {
    PartitionLog log = replica.getLog();
    long highWatermark = log.getHighWatermark();
    boolean isUsable =
        replica.getReplicaLog().applyFetch(response, batches, leaderId, leaderEpoch, broker);
    matchesLeader =
        isUsable
            && response.errorCode() == ErrorCode.NONE.code()
            && response.divergingEpoch().endOffset() < 0;
    if (response.highWatermark() >= 0) {
      lag = Math.max(0, response.highWatermark() - log.getEndOffset());
    }
    broker.getTraffic().recordReplication(replica, batches);
    if (hasServedConsumer && log.getHighWatermark() != highWatermark) {
      replica.notifyWatchers(ReplicaWatcher.Change.COMMITTED);
    }
    return isUsable;
  }

  /**
   * Takes the next step to remove the records after an unsynced gap, whose offsets the leader may
   * have records for. The log has no such gap once that truncation is durable.
   */
  void truncateAtUnsyncedGap() {
    PartitionLog log = replica.getLog();
    Revision kept = log.getComparedExtent();
    if (kept.endOffset() < log.getEndOffset()) {
      applyFetch(
          new FetchResponseBuilder.Partition()
              .setHighWatermark(-1)
              .setDivergingEpoch(
                  new FetchResponse.DivergingEpoch(kept.lastEpoch(), kept.endOffset()))
              .build(),
          List.of());
    }
    if (kept.endOffset() >= log.getEndOffset()) {
      LogStore store = replica.getStore();
      broker.getDiskExecutor().execute(() -> store.forgetUnsyncedGap(log));
    }
  }

  /**
   * Only a leader may refuse a position, because a consumer then resets it or reports data loss.
   */
  ReadBounds startConsumerRead(FetchRequest.Partition position) {
    if (isCurrent()) {
      hasServedConsumer = true;
      ReadBounds bounds =
          LogBounds.computeReadBounds(
              replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ false);
      if (!bounds.isRefusal()) {
        return bounds;
      }
    }
    return ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  /** Ends the polls of the consumers if this replica may no longer receive new records. */
  void reviewConsumers() {
    if (hasServedConsumer && !isCurrent()) {
      hasServedConsumer = false;
      replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    }
  }

  private boolean isCurrent() {
    long nowMs = broker.getScheduler().getNowMs();
    // Without a lease, this broker and the leader may both be cut off from a successor.
    return matchesLeader
        && broker.isInIsr(replica.getId(), broker.getId())
        && broker.getLease().isValid(nowMs)
        && broker.getFollowerReads().hasContact(leaderId, nowMs);
  }
}
