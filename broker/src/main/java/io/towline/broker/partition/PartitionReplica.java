package io.towline.broker.partition;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.follower.FetchOutcome;
import io.towline.broker.partition.follower.FollowerRole;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.broker.partition.leader.LeaderRole;
import io.towline.broker.partition.leader.LeaderView;
import io.towline.broker.partition.leader.LeadershipClaim;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.broker.partition.leader.VerificationGuard;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.ProducerStates;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.log.FollowerOffsets;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.CorruptLogException;
import io.towline.storage.store.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * This broker's role for one partition, and the lock under which each operation checks that role
 * before it reaches the {@link ReplicaLog}, the {@link LeaderRole} or the {@link FollowerRole}. Any
 * thread may call it. The lock is held for memory operations only, and callbacks run outside of it.
 */
public final class PartitionReplica {
  /** The value of an expected leader epoch that skips the check. */
  public static final int ANY_EPOCH = -1;

  /** How long clients keep a former leader's address by default. */
  private static final long CLIENT_METADATA_AGE_MS = 300_000;

  private static final long START_OFFSET_POLL_INTERVAL_MS = 2;

  private final LocalBroker broker;
  private final BiConsumer<PartitionReplica, IsrProposal> proposalSender;
  private final PartitionId id;

  private final ReplicaWaiters waiters;
  private final FollowerRole follower;
  private final ProducerStateTransfer stateTransfer;
  private final List<ReplicaWatcher> watchers = new ArrayList<>(0);
  private final AtomicLongArray pendingTraffic = TrafficCounters.createPendingCounts();
  private volatile ReplicaLog log;
  private volatile TopicPolicy policy;
  private volatile int leaderEpoch = -1;
  private volatile boolean isAtMinIsr;
  private DurableStartOffset durableStart;

  /**
   * The end of this process's latest {@code acks=1} acknowledgement, in any leader epoch. It starts
   * at the end of the log, any of which an earlier process may have acknowledged.
   */
  private long backlogEndOffset;

  private int minIsrCap;
  private int[] previousIsr = BrokerIds.NONE;
  private boolean isLatencyReviewed;
  private volatile @Nullable LeaderRole leader;
  private volatile long resignationMs = Long.MIN_VALUE / 2;
  private volatile long electionTimeMs = Long.MIN_VALUE;

  /** NONE while the replica is open, and afterwards the answer to every request. */
  private volatile ErrorCode closeError = ErrorCode.NONE;

  public PartitionReplica(
      LocalBroker broker,
      ReplicaLog log,
      TopicPolicy policy,
      BiConsumer<PartitionReplica, IsrProposal> proposalSender) {
    this.broker = broker;
    this.log = log;
    this.policy = policy;
    this.proposalSender = proposalSender;
    waiters = new ReplicaWaiters(this, broker);
    follower = new FollowerRole(this, broker);
    stateTransfer = new ProducerStateTransfer(this, broker);
    id = new PartitionId(log.get().getTopicId(), log.get().getPartition());
    backlogEndOffset = log.get().getEndOffset();
    attachLog(getLog().getStartOffset());
  }

  public PartitionId getId() {
    return id;
  }

  public String getTopic() {
    return getLog().getTopic();
  }

  /** Returns the log for reading. Only this class changes it. */
  public PartitionLog getLog() {
    return log.get();
  }

  public ReplicaLog getReplicaLog() {
    return log;
  }

  public ProducerStateTransfer getStateTransfer() {
    return stateTransfer;
  }

  FollowerRole getFollower() {
    return follower;
  }

  public LogStore getStore() {
    return log.getStore();
  }

  public TopicPolicy getPolicy() {
    return policy;
  }

  /** Returns when this replica last became the leader of an epoch after the first. */
  public long getElectionTimeMs() {
    return electionTimeMs;
  }

  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  /** Whether acknowledgements wait until the followers have received the high watermark. */
  public boolean isAtMinIsr() {
    return isAtMinIsr;
  }

  /** Whether a new high watermark ends the followers' polls even without records. */
  public boolean isHighWatermarkUrgent() {
    return isAtMinIsr || broker.getFollowerReads().isEnabled();
  }

  /** Whether this replica leads with too few in-sync replicas to advance the high watermark. */
  public synchronized boolean isBelowMinIsr() {
    return leader != null && leader.isBelowMinIsr();
  }

  /** Whether this replica may have acknowledged {@code acks=1} records that are not committed. */
  synchronized boolean hasBacklog() {
    return getBacklogEndOffset() > getLog().getHighWatermark();
  }

  /** Whether this replica leads with a backlog that its ISR can commit, or that a member lacks. */
  synchronized boolean isReplicatingBacklog() {
    return leader != null
        && hasBacklog()
        && (!leader.isBelowMinIsr() || leader.hasIsrMemberBelow(getBacklogEndOffset()));
  }

  private long getBacklogEndOffset() {
    return Math.min(backlogEndOffset, getLog().getEndOffset());
  }

  public void recordBacklogEnd(long endOffset) {
    backlogEndOffset = endOffset;
  }

  public boolean isLeader() {
    return leader != null;
  }

  /** Returns the committed offsets that this follower lacked after its leader's last response. */
  public long getFollowerLag() {
    return follower.getLag();
  }

  /** Whether the leader's last response has shown this log to be a prefix of its own. */
  public boolean matchesLeader() {
    return follower.matchesLeader();
  }

  /** Whether this log {@link #matchesLeader}, and ends below the leader's high watermark. */
  public boolean isBehindLeader() {
    return follower.isBehindLeader();
  }

  AtomicLongArray getPendingTraffic() {
    return pendingTraffic;
  }

  public boolean isLeaderIn(int epoch) {
    return isLeader() && leaderEpoch == epoch;
  }

  /**
   * Whether a client that takes this follower for the leader is more likely ahead of this broker's
   * metadata than behind it.
   */
  public boolean mayBeElected() {
    if (isLeader()) {
      return false;
    }
    Partition latest = broker.getImage().getPartition(id.topicId(), id.index());
    return latest != null
        && (latest.leader() == broker.getId()
            || (latest.isInIsr(broker.getId())
                && broker.getScheduler().getNowMs() - resignationMs > CLIENT_METADATA_AGE_MS));
  }

  /**
   * Confirms a read that ran outside the lock. Since {@code epoch} began, {@code source} may have
   * been truncated and rewritten, deleted, or replaced by a copy in another directory.
   *
   * @param epoch {@link #ANY_EPOCH} if the reader verifies the epoch of each batch itself
   * @throws ApiException unless this replica still serves {@code epoch} from {@code source}
   */
  public void confirmRead(PartitionLog source, int epoch) {
    if ((epoch != ANY_EPOCH && (epoch != leaderEpoch || closeError != ErrorCode.NONE))
        || !source.equals(getLog())) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /** Applies {@code newPolicy} from an image in which the partition's state is unchanged. */
  public synchronized void setPolicy(TopicPolicy newPolicy) {
    policy = newPolicy;
    getLog().setPolicy(newPolicy.logPolicy());
    if (leader != null) {
      leader.advanceHighWatermark();
    }
  }

  /** Takes the role that {@code state} gives this broker. Both arguments are from one image. */
  public synchronized void applyMetadata(Partition state, TopicPolicy newPolicy) {
    if (closeError != ErrorCode.NONE) {
      return;
    }
    policy = newPolicy;
    getLog().setPolicy(newPolicy.logPolicy());
    minIsrCap = state.getLeaderMinIsr(Integer.MAX_VALUE);
    boolean wasLeader = leader != null;
    if (state.leaderEpoch() != leaderEpoch) {
      leaderEpoch = state.leaderEpoch();
      follower.startEpoch(state);
      if (state.leader() == broker.getId()) {
        // Produce requests keep waiting across an epoch change that keeps this leader.
        leader = new LeaderRole(this, broker, waiters);
        broker.recordElection();
        if (leaderEpoch > 0) {
          electionTimeMs = broker.getScheduler().getNowMs();
        }
      } else {
        resignLeadership(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }
    }
    if (leader != null) {
      stateTransfer.updateAwaitedSources(state.isr(), wasLeader);
      leader.applyMetadata(state);
      if (previousIsr.length > 0) {
        broker.getTraffic().recordIsrChange(previousIsr, state);
      }
    }
    previousIsr = state.isr();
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
    if (closeError != ErrorCode.NONE || !copy.completeFrom(log)) {
      return false;
    }
    log = copy;
    attachLog(durableStart.getOffset());
    handleDurableOffset();
    return true;
  }

  public synchronized void addWatcher(ReplicaWatcher watcher) {
    watchers.add(watcher);
  }

  public synchronized void removeWatcher(ReplicaWatcher watcher) {
    watchers.remove(watcher);
  }

  /**
   * Returns the leader's offsets.
   *
   * @throws ApiException unless this replica leads in {@code expectedEpoch}
   */
  public synchronized LeaderView getLeaderView(int expectedEpoch) {
    return requireLeadership(expectedEpoch).getView();
  }

  /** Returns the largest epoch up to {@code epoch} in the leader's log and its end, if defined. */
  public synchronized Optional<EpochCache.EpochEnd> findEpochEnd(int expectedEpoch, int epoch) {
    requireLeadership(expectedEpoch);
    return LogBounds.findEpochEnd(getLog(), epoch, leaderEpoch);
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
    return requireLeadership(request.expectedLeaderEpoch()).append(batch, request, guard);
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
    return log.getProducers().lacksPredecessor(batch);
  }

  /** Appends {@code marker} as {@code append} does a batch, whichever partitions it lists. */
  public synchronized AppendResult appendMarker(
      WriteTxnMarkersRequest.Marker marker, AppendRequest request) {
    return requireLeadership(request.expectedLeaderEpoch()).appendMarker(marker, request);
  }

  /** Records a fetch at {@code position} by broker {@code followerId}, and returns its bounds. */
  public synchronized ReadBounds startRead(int followerId, FetchRequest.Partition position) {
    ErrorCode error = checkLeadership(position.currentLeaderEpoch());
    return error == ErrorCode.NONE
        ? requireNonNull(leader).startRead(followerId, position)
        : ReadBounds.ofError(error);
  }

  /**
   * Returns whether stock broker {@code followerId} must discard its log, because {@code records}
   * have a gap that {@link LogCopy} forbids. A Towline follower applies that rule itself.
   *
   * @throws ApiException if it must, or would miss a transaction marker, but may have records that
   *     this log has lost
   */
  public synchronized boolean requiresNewCopy(
      int followerId, int epoch, long fetchOffset, Records records) {
    return requireLeadership(epoch)
        .getStockFollowerCopies()
        .requiresNewCopy(followerId, fetchOffset, records);
  }

  /** Whether broker {@code followerId} is neither electable nor making a copy from an empty log. */
  public synchronized boolean mayTruncateFollower(int followerId, int epoch, long fetchOffset) {
    return requireLeadership(epoch)
        .getStockFollowerCopies()
        .mayTruncateFollower(followerId, fetchOffset);
  }

  /** Returns what a consumer may read at {@code position}. */
  public synchronized ReadBounds startConsumerRead(
      FetchRequest.Partition position, boolean readsCommitted, boolean acceptsFollower) {
    int epoch = position.currentLeaderEpoch();
    if (acceptsFollower && isFollowing(epoch == ANY_EPOCH ? leaderEpoch : epoch)) {
      return follower.startConsumerRead(position).applyIsolation(readsCommitted);
    }
    ErrorCode error = checkLeadership(epoch);
    return error == ErrorCode.NONE
        ? requireNonNull(leader).startConsumerRead(position, readsCommitted)
        : ReadBounds.ofError(error);
  }

  /** Returns the follower to which this leader sends a consumer in {@code rack}, or -1. */
  public synchronized int findPreferredReplica(String rack, String listenerName, long fetchOffset) {
    return leader == null
        ? -1
        : leader.getLeadership().findPreferredReplica(rack, listenerName, fetchOffset);
  }

  /**
   * Returns the bounds of the whole log, committed or not, in any role. If {@code position} has a
   * {@code lastFetchedEpoch}, the diverging epoch reports where that epoch ends in this log.
   */
  public synchronized ReadBounds getLogBounds(FetchRequest.Partition position) {
    if (position.logStartOffset() == ReservedValues.PRODUCER_STATE_START_OFFSET) {
      return stateTransfer.computeBounds(position);
    }
    ErrorCode error = checkLeadership(position.currentLeaderEpoch());
    boolean isFollower = closeError == ErrorCode.NONE && error == ErrorCode.NOT_LEADER_OR_FOLLOWER;
    return error == ErrorCode.NONE || isFollower
        ? LogBounds.computeWholeLogBounds(log, position)
        : ReadBounds.ofError(error);
  }

  /**
   * Takes a follower's fetch, on its arrival, as proof of what that follower has on disk.
   *
   * @param knownHighWatermark the last one in a response that the follower has processed
   * @return whether the follower is in the ISR
   */
  public synchronized boolean recordFollowerFetch(
      int followerId, long brokerEpoch, FetchRequest.Partition position, long knownHighWatermark) {
    // After a divergence, fetchOffset does not show which of this log's records the follower has.
    return !startRead(followerId, position).isRefusal()
        && requireNonNull(leader)
            .recordFollowerFetch(followerId, brokerEpoch, position, knownHighWatermark);
  }

  /**
   * Proposes to remove lagging followers, and stops waiting for those that did not join. A follower
   * that is out of sync sends its consumers to the leader.
   */
  public synchronized void reviewIsr() {
    if (leader != null) {
      leader.reviewIsr();
    } else {
      follower.reviewConsumers();
    }
  }

  public synchronized boolean isPending(IsrProposal proposal) {
    return leader != null && leader.getLeadership().isPending(proposal);
  }

  /** Notes that the controller may yet receive a request with {@code proposal}. */
  public synchronized void recordUnansweredProposal(IsrProposal proposal) {
    if (isPending(proposal)) {
      requireNonNull(leader).getLeadership().recordUnansweredProposal();
    }
  }

  /** Whether the controller may yet apply an earlier proposal of this leader. */
  public synchronized boolean hasUnansweredProposal() {
    return leader != null && leader.getLeadership().hasUnansweredProposal();
  }

  /** Applies the controller's answer to {@code proposal}. */
  public synchronized void completeProposal(
      IsrProposal proposal, AlterPartitionResponse.Partition result) {
    if (isPending(proposal)) {
      requireNonNull(leader).completeProposal(result);
    }
  }

  /** Deletes the records before {@code offset}, or before the high watermark if it is -1. */
  public synchronized long deleteRecords(long offset) {
    return requireLeadership(ANY_EPOCH).deleteRecords(offset);
  }

  /** Returns the lowest durable start offset among the live and the electable replicas. */
  public synchronized long getLowWatermark() {
    return requireLeadership(ANY_EPOCH)
        .getLeadership()
        .getLowWatermark(durableStart.getOffset(), getMinIsrSize());
  }

  public synchronized long getDurableStartOffset() {
    return durableStart.getOffset();
  }

  /** Whether the low watermark cannot reach {@code offset} until a fenced broker returns. */
  public synchronized boolean isDeletionBlocked(long offset) {
    return leader != null && leader.getLeadership().isDeletionBlocked(offset, getMinIsrSize());
  }

  /**
   * Returns a follower's next fetch position, or null if the log is not yet durable up to it; then
   * {@code retry} runs on {@code executor} once it is, or once the role has changed.
   *
   * @param isPipelined whether a position below the leader's high watermark need not be durable
   */
  public synchronized FetchRequest.@Nullable Partition getFetchPosition(
      int epoch, int maxBytes, boolean isPipelined, Executor executor, Runnable retry) {
    PartitionLog current = getLog();
    if (isFollowing(epoch)
        && current.getDurableEndOffset() < current.getEndOffset()
        && !(isPipelined && follower.isBehindLeader())) {
      waiters.addFetchRetry(current.getEndOffset(), executor, retry);
      return null;
    }
    if (isFollowing(epoch) && durableStart.getOffset() < current.getStartOffset()) {
      // The leader acknowledges DeleteRecords once the position has the new start offset.
      broker.getScheduler().schedule(() -> executor.execute(retry), START_OFFSET_POLL_INTERVAL_MS);
      return null;
    }
    // After a role change the position is only a placeholder, which no leader counts as progress.
    return isFollowing(epoch)
        ? follower.choosePosition(log.getReplicator().getFetchPosition(epoch, maxBytes))
        : log.getReplicator().getFetchPosition(Integer.MAX_VALUE, maxBytes);
  }

  /**
   * Applies the leader's answer to a fetch at {@code position}, unless the role has changed since.
   *
   * @param batches the complete batches of {@code response}, with verified checksums
   */
  public synchronized FetchOutcome applyFetch(
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches) {
    if (!isFollowing(position.currentLeaderEpoch())) {
      return new FetchOutcome.Unapplied("the leader epoch has changed since the request");
    }
    if (follower.isCheckingLastRecord()) {
      return FetchOutcome.of(
          follower.applyLastRecordCheck(position, response, batches),
          "the check of the last record is incomplete after error "
              + ErrorCode.forCode(response.errorCode()));
    }
    return position.fetchOffset() == getLog().getEndOffset()
        ? follower.applyFetch(response, batches)
        : new FetchOutcome.Unapplied("the log has changed since the request");
  }

  /**
   * Handles {@code corruption} at {@code offset}, which a fetch has requested. The store repairs
   * committed records from another replica, but no other may have an uncommitted one. The directory
   * then goes offline, so that an in-sync follower takes over without that record.
   */
  public void handleCorruption(long offset, CorruptLogException corruption) {
    Partition state = broker.getImage().getPartition(id.topicId(), id.index());
    if (isLeader()
        && offset >= getLog().getHighWatermark()
        && state != null
        && state.isr().length > 1) {
      getStore().failForRepair(corruption);
    }
  }

  public synchronized List<DescribeProducersResponse.Producer> describeProducers() {
    return log.getProducers().describe();
  }

  /**
   * Returns the records that accompany OFFSET_OUT_OF_RANGE for a follower below {@code
   * startOffset}.
   */
  public synchronized Records encodeDeletedProducers(long startOffset) {
    return log.encodeDeletedProducers(startOffset);
  }

  public synchronized void expireProducers(long beforeWallClockMs) {
    log.getProducers().expireBefore(beforeWallClockMs);
  }

  /** Applies {@code action} to the producer state under this replica's lock. */
  public synchronized long accessProducers(ToLongFunction<ProducerStates> action) {
    return action.applyAsLong(log.getProducers());
  }

  @Override
  public String toString() {
    return log.toString();
  }

  synchronized FollowerOffsets getFollowerOffsets() {
    return leader == null ? FollowerOffsets.NONE : leader.getLeadership().getFollowerOffsets();
  }

  /**
   * Returns what {@link LeadershipConfirmer} has to prove, or null if this replica does not lead.
   */
  public synchronized @Nullable LeadershipClaim createClaim() {
    return leader == null ? null : leader.createClaim();
  }

  public synchronized void recordConfirmation(
      int epoch, LeadershipClaim.Verdict verdict, Set<Integer> missingFollowerIds) {
    if (leader != null && epoch == leaderEpoch) {
      leader.recordConfirmation(verdict, missingFollowerIds);
    }
  }

  /** Whether this leader has no lease and failed its last confirmation. */
  public synchronized boolean isIsolatedLeader() {
    return leader != null && leader.isIsolated(/* waitsForReplicas= */ true);
  }

  synchronized boolean isUnconfirmedLeader() {
    return leader != null && leader.isUnconfirmed();
  }

  synchronized boolean needsConfirmation() {
    return leader != null && leader.needsConfirmation();
  }

  public int getMinIsrSize() {
    return Math.min(policy.minInSyncReplicas(), minIsrCap);
  }

  public void sendProposal(@Nullable IsrProposal proposal) {
    if (proposal != null) {
      proposalSender.accept(this, proposal);
    }
  }

  public void notifyWatchers(ReplicaWatcher.Change change) {
    for (ReplicaWatcher watcher : watchers) {
      watcher.handleChange(change);
    }
  }

  public void setAtMinIsr(boolean value) {
    isAtMinIsr = value;
  }

  public void scheduleLatencyReview() {
    if (!isLatencyReviewed && broker.getLatencies().isEnabled()) {
      isLatencyReviewed = true;
      broker.getLatencies().addReview(this::reviewLatency);
    }
  }

  private void attachLog(long durableStartOffset) {
    durableStart = new DurableStartOffset(getLog(), durableStartOffset);
    log.attach(this);
    getLog().setPolicy(policy.logPolicy());
  }

  public synchronized boolean isFollowing(int epoch) {
    return closeError == ErrorCode.NONE && leader == null && epoch == leaderEpoch;
  }

  private ErrorCode checkLeadership(int expectedEpoch) {
    if (closeError != ErrorCode.NONE) {
      return closeError;
    }
    if (expectedEpoch != ANY_EPOCH && expectedEpoch != leaderEpoch) {
      return expectedEpoch < leaderEpoch
          ? ErrorCode.FENCED_LEADER_EPOCH
          : ErrorCode.UNKNOWN_LEADER_EPOCH;
    }
    return leader == null ? ErrorCode.NOT_LEADER_OR_FOLLOWER : ErrorCode.NONE;
  }

  private LeaderRole requireLeadership(int expectedEpoch) {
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
    notifyWatchers(ReplicaWatcher.Change.STATE);
  }

  /** Proposes to remove slow followers, and returns whether records still wait for any replica. */
  private synchronized boolean reviewLatency() {
    isLatencyReviewed = leader != null && getLog().getHighWatermark() < getLog().getEndOffset();
    if (isLatencyReviewed) {
      requireNonNull(leader).reviewLatency();
    }
    return isLatencyReviewed;
  }

  synchronized void handleDurableOffset() {
    if (leader != null) {
      leader.handleDurableOffset();
    } else {
      waiters.completeDurable(getLog().getDurableEndOffset());
    }
  }
}
