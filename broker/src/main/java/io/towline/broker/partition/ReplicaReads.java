package io.towline.broker.partition;

import static io.towline.broker.partition.PartitionReplica.ANY_EPOCH;
import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.follower.FollowerRole;
import io.towline.broker.partition.leader.LeaderRole;
import io.towline.metadata.Partition;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.storage.EpochCache;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.log.PartitionLog;
import java.util.Optional;

/**
 * Decides what followers and consumers may read from one {@link PartitionReplica}. Thread-safe, by
 * its lock.
 */
public final class ReplicaReads {
  private final PartitionReplica replica;
  private final ReplicaState state;
  private final LocalBroker broker;
  private final FollowerRole follower;

  ReplicaReads(
      PartitionReplica replica, ReplicaState state, LocalBroker broker, FollowerRole follower) {
    this.replica = replica;
    this.state = state;
    this.broker = broker;
    this.follower = follower;
  }

  /**
   * Confirms a read that ran outside the lock. Since {@code epoch} began, {@code source} may have
   * been truncated and rewritten, deleted, or replaced by a copy in another directory.
   *
   * @param epoch {@link PartitionReplica#ANY_EPOCH} if the reader verifies the epoch of each batch
   *     itself
   * @throws ApiException unless this replica still serves {@code epoch} from {@code source}
   */
  public void confirmRead(PartitionLog source, int epoch) {
    if ((epoch != ANY_EPOCH
            && (epoch != state.getLeaderEpoch() || replica.getCloseError() != ErrorCode.NONE))
        || !source.equals(replica.getLog())) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /** Returns the largest epoch up to {@code epoch} in the leader's log and its end, if defined. */
  public Optional<EpochCache.EpochEnd> findEpochEnd(int expectedEpoch, int epoch) {
    synchronized (replica) {
      replica.requireLeadership(expectedEpoch);
      return LogBounds.findEpochEnd(replica.getLog(), epoch, state.getLeaderEpoch());
    }
  }

  /** Records a fetch at {@code position} by broker {@code followerId}, and returns its bounds. */
  public ReadBounds startRead(int followerId, FetchRequest.Partition position) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      ErrorCode error = replica.checkLeadership(position.currentLeaderEpoch());
      return error == ErrorCode.NONE
          ? requireNonNull(leader).startRead(followerId, position)
          : ReadBounds.ofError(error);
    }
  }

  /**
   * Returns whether stock broker {@code followerId} must discard its log, because {@code records}
   * have a gap that {@link LogCopy} forbids. A Towline follower applies that rule itself.
   *
   * @throws ApiException if it must, or would miss a transaction marker, but may have records that
   *     this log has lost
   */
  public boolean requiresNewCopy(int followerId, int epoch, long fetchOffset, Records records) {
    synchronized (replica) {
      return replica
          .requireLeadership(epoch)
          .getStockFollowerCopies()
          .requiresNewCopy(followerId, fetchOffset, records);
    }
  }

  /**
   * Throws if {@code records} would make Towline broker {@code followerId} discard its log, until
   * this log has proved readable below {@code fetchOffset}. That follower may have the only valid
   * copy of a batch, and its new copy could not pass the damage.
   */
  public void requireReadableLog(int followerId, int epoch, long fetchOffset, Records records) {
    synchronized (replica) {
      replica
          .requireLeadership(epoch)
          .getStockFollowerCopies()
          .requireReadableLog(followerId, fetchOffset, records);
    }
  }

  /**
   * Returns whether broker {@code followerId} must discard its running copy, because a repair has
   * removed records that {@link LogCopy} expects this log to keep. No follower can see that itself.
   */
  public boolean isCopyOutdated(int followerId, int epoch, long fetchOffset) {
    if (replica.getLog().getSegments().getImportedCompactionCount() == 0) {
      return false;
    }
    synchronized (replica) {
      return replica
          .requireLeadership(epoch)
          .getStockFollowerCopies()
          .isCopyOutdated(followerId, fetchOffset);
    }
  }

  /** Whether broker {@code followerId} is neither electable nor making a copy from an empty log. */
  public boolean mayTruncateFollower(int followerId, int epoch, long fetchOffset) {
    synchronized (replica) {
      return replica
          .requireLeadership(epoch)
          .getStockFollowerCopies()
          .mayTruncateFollower(followerId, fetchOffset);
    }
  }

  /** Returns what a consumer may read at {@code position}. */
  public ReadBounds startConsumerRead(
      FetchRequest.Partition position, boolean readsCommitted, boolean acceptsFollower) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      int epoch = position.currentLeaderEpoch();
      if (acceptsFollower
          && replica.isFollowing(epoch == ANY_EPOCH ? state.getLeaderEpoch() : epoch)) {
        return follower.startConsumerRead(position).applyIsolation(readsCommitted);
      }
      ErrorCode error = replica.checkLeadership(epoch);
      return error == ErrorCode.NONE
          ? requireNonNull(leader).startConsumerRead(position, readsCommitted)
          : ReadBounds.ofError(error);
    }
  }

  /** Returns the follower to which this leader sends a consumer in {@code rack}, or -1. */
  public int findPreferredReplica(String rack, String listenerName, long fetchOffset) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader == null
          ? -1
          : leader.getLeadership().findPreferredReplica(rack, listenerName, fetchOffset);
    }
  }

  /**
   * Returns the bounds of the whole log, committed or not, in any role. If {@code position} has a
   * {@code lastFetchedEpoch}, the diverging epoch reports where that epoch ends in this log.
   */
  public ReadBounds getLogBounds(FetchRequest.Partition position) {
    synchronized (replica) {
      if (position.logStartOffset() == ReservedValues.PRODUCER_STATE_START_OFFSET) {
        return replica.getStateTransfer().computeBounds(position);
      }
      ErrorCode error = replica.checkLeadership(position.currentLeaderEpoch());
      boolean isFollower =
          replica.getCloseError() == ErrorCode.NONE && error == ErrorCode.NOT_LEADER_OR_FOLLOWER;
      return error == ErrorCode.NONE || isFollower
          ? LogBounds.computeWholeLogBounds(state.getReplicaLog(), position)
          : ReadBounds.ofError(error);
    }
  }

  /**
   * Takes a follower's fetch, on its arrival, as proof of what that follower has on disk.
   *
   * @param knownHighWatermark the last one in a response that the follower has processed
   * @return whether the follower is in the ISR
   */
  public boolean recordFollowerFetch(
      int followerId, long brokerEpoch, FetchRequest.Partition position, long knownHighWatermark) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      // After a divergence, fetchOffset does not show which of this log's records the follower has.
      return !startRead(followerId, position).isRefusal()
          && requireNonNull(leader)
              .recordFollowerFetch(followerId, brokerEpoch, position, knownHighWatermark);
    }
  }

  /**
   * Handles {@code corruption} at {@code offset}, which a fetch has requested. The store repairs
   * committed records from another replica, but no other may have an uncommitted one. The directory
   * then goes offline, so that an in-sync follower takes over without that record.
   */
  public void handleCorruption(long offset, UnreadableLogException corruption) {
    Partition partition =
        broker.getImage().getPartition(state.getId().topicId(), state.getId().index());
    if (replica.isLeader()
        && offset >= replica.getLog().getHighWatermark()
        && partition != null
        && partition.isr().length > 1) {
      replica.getStore().failForRepair(corruption);
    }
  }

  /**
   * Returns the records that accompany OFFSET_OUT_OF_RANGE for a follower below {@code
   * startOffset}.
   */
  public Records encodeDeletedProducers(long startOffset) {
    synchronized (replica) {
      return state.getReplicaLog().encodeDeletedProducers(startOffset);
    }
  }
}
