package io.towline.broker.partition;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.follower.FollowerRole;
import io.towline.broker.partition.leader.LeaderRole;
import io.towline.broker.partition.leader.LeaderView;
import io.towline.broker.partition.leader.VerificationGuard;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.ProducerStates;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.FollowerOffsets;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * This broker's role for one partition, and the lock under which each operation checks that role
 * before it reaches the {@link ReplicaLog}, the {@link LeaderRole} or the {@link FollowerRole}. Its
 * {@link ReplicaReads}, {@link ReplicaFetches} and {@link ReplicaLeadership} take that lock too.
 * Any thread may call them. The lock is held for memory operations only, and callbacks run outside
 * of it.
 */
public final class PartitionReplica {
  /** The value of an expected leader epoch that skips the check. */
  public static final int ANY_EPOCH = -1;

  /** How long clients keep a former leader's address by default. */
  private static final long CLIENT_METADATA_AGE_MS = 300_000;

  private final LocalBroker broker;
  private final ReplicaState state;
  private final ReplicaWaiters waiters;
  private final FollowerRole follower;
  private final ReplicaReads reads;
  private final ReplicaFetches fetches;
  private final ReplicaLeadership leadership;
  private final ProducerStateTransfer stateTransfer;
  private final RecordDeleter deleter;
  private final AtomicLongArray pendingTraffic = TrafficCounters.createPendingCounts();
  private int[] previousIsr = BrokerIds.NONE;
  private volatile @Nullable LeaderRole leader;
  private volatile long resignationMs = Long.MIN_VALUE / 2;
  private volatile long electionTimeMs = Long.MIN_VALUE;

  /** NONE while the replica is open, and afterwards the answer to every request. */
  private volatile ErrorCode closeError = ErrorCode.NONE;

  public PartitionReplica(
      LocalBroker broker, ReplicaLog log, TopicPolicy policy, IsrProposalSender proposalSender) {
    this.broker = broker;
    state = new ReplicaState(broker, log, policy);
    waiters = new ReplicaWaiters(this, broker);
    follower = new FollowerRole(state, broker);
    reads = new ReplicaReads(this, state, broker, follower);
    fetches = new ReplicaFetches(this, state, broker, follower, waiters);
    leadership = new ReplicaLeadership(this, state, broker, follower, proposalSender);
    stateTransfer = new ProducerStateTransfer(this, broker);
    deleter = new RecordDeleter(this, state, broker);
    attachLog();
  }

  public PartitionId getId() {
    return state.getId();
  }

  public String getTopic() {
    return getLog().getTopic();
  }

  /** Returns the log for reading. Only this class changes it. */
  public PartitionLog getLog() {
    return state.getLog();
  }

  public ReplicaLog getReplicaLog() {
    return state.getReplicaLog();
  }

  public ProducerStateTransfer getStateTransfer() {
    return stateTransfer;
  }

  public ReplicaReads getReads() {
    return reads;
  }

  public ReplicaFetches getFetches() {
    return fetches;
  }

  public ReplicaLeadership getLeadership() {
    return leadership;
  }

  RecordDeleter getDeleter() {
    return deleter;
  }

  @Nullable LeaderRole getLeaderRole() {
    return leader;
  }

  ErrorCode getCloseError() {
    return closeError;
  }

  public LogStore getStore() {
    return getReplicaLog().getStore();
  }

  /** Returns the size above which every append is refused, whatever the topic allows. */
  public long getMaxBatchBytes() {
    return broker.getMaxBatchBytes();
  }

  public TopicPolicy getPolicy() {
    return state.getPolicy();
  }

  /** Returns when this replica last became the leader of an epoch after the first. */
  public long getElectionTimeMs() {
    return electionTimeMs;
  }

  public int getLeaderEpoch() {
    return state.getLeaderEpoch();
  }

  /** Whether a new high watermark ends the followers' polls even without records. */
  public boolean isHighWatermarkUrgent() {
    return state.isHighWatermarkUrgent();
  }

  /** Whether this replica leads with too few in-sync replicas to advance the high watermark. */
  public synchronized boolean isBelowMinIsr() {
    return leader != null && leader.isBelowMinIsr();
  }

  public boolean isLeader() {
    return leader != null;
  }

  AtomicLongArray getPendingTraffic() {
    return pendingTraffic;
  }

  public boolean isLeaderIn(int epoch) {
    return isLeader() && getLeaderEpoch() == epoch;
  }

  /**
   * Whether a client that takes this follower for the leader is more likely ahead of this broker's
   * metadata than behind it.
   */
  public boolean mayBeElected() {
    if (isLeader()) {
      return false;
    }
    Partition latest = broker.getImage().getPartition(getId().topicId(), getId().index());
    return latest != null
        && (latest.leader() == broker.getId()
            || (latest.isInIsr(broker.getId())
                && broker.getScheduler().getNowMs() - resignationMs > CLIENT_METADATA_AGE_MS));
  }

  /** Applies {@code newPolicy} from an image in which the partition's state is unchanged. */
  public synchronized void setPolicy(TopicPolicy newPolicy) {
    int previousMinIsrSize = state.getMinIsrSize();
    state.setPolicy(newPolicy);
    if (leader != null) {
      if (state.getMinIsrSize() > previousMinIsrSize) {
        // A follower with a queued rejoin must report its position again to bypass the queue.
        state.notifyWatchers(ReplicaWatcher.Change.STATE);
      }
      leader.advanceHighWatermark();
    }
  }

  /** Takes the role that {@code partition} gives this broker. Both arguments are from one image. */
  public synchronized void applyMetadata(Partition partition, TopicPolicy newPolicy) {
    if (closeError != ErrorCode.NONE) {
      return;
    }
    state.setPolicy(newPolicy);
    boolean isNewEpoch = partition.leaderEpoch() != getLeaderEpoch();
    state.applyMetadata(partition);
    leadership.getReadLease().applyMetadata(partition);
    boolean wasLeader = leader != null;
    if (isNewEpoch) {
      follower.startEpoch(partition);
      if (partition.leader() == broker.getId()) {
        // Produce requests keep waiting across an epoch change that keeps this leader.
        leader = new LeaderRole(state, broker, waiters, leadership);
        broker.recordElection();
        if (getLeaderEpoch() > 0) {
          electionTimeMs = broker.getScheduler().getNowMs();
        }
      } else {
        resignLeadership(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }
    }
    if (leader != null) {
      stateTransfer.updateAwaitedSources(partition.isr(), wasLeader);
      leader.applyMetadata(partition);
      if (previousIsr.length > 0) {
        broker.getTraffic().recordIsrChange(previousIsr, partition);
      }
    }
    previousIsr = partition.isr();
  }

  /** Stops using the log, and answers every waiting and later request with {@code error}. */
  public synchronized void close(ErrorCode error) {
    closeError = error;
    broker.getTraffic().recordClose(this);
    resignLeadership(error);
  }

  /**
   * Continues on {@code copy}, a prefix of the log in another directory, if all that it lacks is in
   * memory. Returns whether it did.
   */
  public synchronized boolean switchLog(ReplicaLog copy) {
    if (closeError != ErrorCode.NONE || !copy.completeFrom(getReplicaLog())) {
      return false;
    }
    state.setReplicaLog(copy);
    attachLog();
    handleDurableOffset();
    return true;
  }

  public synchronized void addWatcher(ReplicaWatcher watcher) {
    state.addWatcher(watcher);
  }

  public synchronized void removeWatcher(ReplicaWatcher watcher) {
    state.removeWatcher(watcher);
  }

  /**
   * Returns the leader's offsets.
   *
   * @throws ApiException unless this replica leads in {@code expectedEpoch}
   */
  public synchronized LeaderView getLeaderView(int expectedEpoch) {
    return requireLeadership(expectedEpoch).getView();
  }

  /**
   * Appends a validated batch as the leader, unless it is a producer's retry.
   *
   * @return where the batch is; {@code request}'s callback later says whether it is acknowledged
   * @throws ApiException if the batch is refused, in which case the callback is not called
   */
  public AppendResult append(RecordBatch batch, AppendRequest request) {
    return append(batch, request, null);
  }

  /**
   * Appends a transactional batch. It throws CONCURRENT_TRANSACTIONS if the verification that
   * {@code guard} started must be repeated.
   */
  public synchronized AppendResult append(
      RecordBatch batch, AppendRequest request, @Nullable VerificationGuard guard) {
    int sizeBytes = batch.sizeBytes();
    AppendResult result =
        requireLeadership(request.expectedLeaderEpoch()).append(batch, request, guard);
    broker.recordAppend(getId(), sizeBytes);
    return result;
  }

  /** Times out {@code request} now if it still waits. Its batch stays in the log. */
  public synchronized void cancelAppend(AppendRequest request) {
    waiters.cancelAppend(request);
  }

  /**
   * Acknowledges {@code received} if it is a retry. Otherwise returns null, and appends nothing.
   */
  public synchronized @Nullable AppendResult confirmRetry(
      RecordBatch received, AppendRequest request) {
    return requireLeadership(request.expectedLeaderEpoch()).confirmRetry(received, request);
  }

  /**
   * Returns null if the producer's current transaction is known to be open in this partition.
   * Otherwise the caller verifies it with the coordinator, and passes the result to {@code append}.
   *
   * @throws ApiException if this replica does not lead, or {@code producerEpoch} is fenced
   */
  public synchronized @Nullable VerificationGuard startVerification(
      long producerId, short producerEpoch, boolean addsPartition) {
    return requireLeadership(ANY_EPOCH).startVerification(producerId, producerEpoch, addsPartition);
  }

  /**
   * Whether {@code batch} continues the sequence of a producer that this partition does not know.
   */
  public synchronized boolean lacksPredecessor(RecordBatch batch) {
    return getReplicaLog().getProducers().lacksPredecessor(batch);
  }

  /** Appends {@code marker} as {@code append} does a batch, whichever partitions it lists. */
  public synchronized AppendResult appendMarker(
      WriteTxnMarkersRequest.Marker marker, AppendRequest request) {
    return requireLeadership(request.expectedLeaderEpoch()).appendMarker(marker, request);
  }

  /**
   * Starts to delete the records before {@code offset}, or before the high watermark if it is -1.
   */
  public synchronized long deleteRecords(long offset) {
    return requireLeadership(ANY_EPOCH).deleteRecords(offset);
  }

  /** Deletes the committed records before {@code offset}, whatever {@code cleanup.policy} is. */
  synchronized void expireRecords(long offset) {
    deleter.advanceStartOffset(offset);
  }

  /** Returns the lowest durable start offset among the live and the electable replicas. */
  public synchronized long getLowWatermark() {
    return requireLeadership(ANY_EPOCH)
        .getLeadership()
        .getLowWatermark(state.getDurableStartOffset(), state.getMinIsrSize());
  }

  public synchronized long getDurableStartOffset() {
    return state.getDurableStartOffset();
  }

  public synchronized long getDurableLocalStartOffset() {
    return state.getDurableLocalStartOffset();
  }

  /** Whether a deletion below {@code offset} cannot complete until a fenced broker returns. */
  public synchronized boolean isDeletionBlocked(long offset) {
    return leader != null
        && (leader.getLeadership().isDeletionBlocked(offset, state.getMinIsrSize())
            || leadership.getReadLease().mayHaveRenewingHolder());
  }

  public synchronized List<DescribeProducersResponse.Producer> describeProducers() {
    return getReplicaLog().getProducers().describe();
  }

  public synchronized void expireProducers(long beforeWallClockMs) {
    getReplicaLog().getProducers().expireBefore(beforeWallClockMs);
  }

  /** Applies {@code action} to the producer state under this replica's lock. */
  public synchronized long accessProducers(ToLongFunction<ProducerStates> action) {
    return action.applyAsLong(getReplicaLog().getProducers());
  }

  @Override
  public String toString() {
    return state.toString();
  }

  synchronized FollowerOffsets getFollowerOffsets() {
    return leader == null ? FollowerOffsets.NONE : leader.getLeadership().getFollowerOffsets();
  }

  private void attachLog() {
    getReplicaLog().attach(this);
    getLog().setPolicy(getPolicy().logPolicy());
  }

  public synchronized boolean isFollowing(int epoch) {
    return closeError == ErrorCode.NONE && leader == null && epoch == getLeaderEpoch();
  }

  ErrorCode checkLeadership(int expectedEpoch) {
    if (closeError != ErrorCode.NONE) {
      return closeError;
    }
    if (expectedEpoch != ANY_EPOCH && expectedEpoch != getLeaderEpoch()) {
      return expectedEpoch < getLeaderEpoch()
          ? ErrorCode.FENCED_LEADER_EPOCH
          : ErrorCode.UNKNOWN_LEADER_EPOCH;
    }
    return leader == null ? ErrorCode.NOT_LEADER_OR_FOLLOWER : ErrorCode.NONE;
  }

  LeaderRole requireLeadership(int expectedEpoch) {
    ErrorCode error = checkLeadership(expectedEpoch);
    if (error != ErrorCode.NONE) {
      throw new ApiException(error);
    }
    return requireNonNull(leader);
  }

  private void resignLeadership(ErrorCode error) {
    if (leader != null) {
      resignationMs = broker.getScheduler().getNowMs();
    }
    leader = null;
    waiters.failAll(error);
    state.notifyWatchers(ReplicaWatcher.Change.STATE);
  }

  synchronized void handleDurableOffset() {
    if (leader != null) {
      leader.handleDurableOffset();
    } else {
      waiters.completeDurable(getLog().getDurableEndOffset());
    }
  }
}
