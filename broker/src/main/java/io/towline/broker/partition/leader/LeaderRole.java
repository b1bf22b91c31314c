package io.towline.broker.partition.leader;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.LogBounds;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.ReplicaReads;
import io.towline.broker.partition.ReplicaState;
import io.towline.broker.partition.ReplicaWaiters;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.broker.partition.leader.LeadershipClaim.CheckResult;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.ProducerStates;
import io.towline.metadata.Partition;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link PartitionReplica} does during one epoch as the leader: it admits writes, records
 * its followers' progress, advances the high watermark and acknowledges. The replica's lock guards
 * it.
 */
public final class LeaderRole {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRole.class);

  private final ReplicaState replica;
  private final LocalBroker broker;
  private final LeaderEffects effects;
  private final ReplicaWaiters waiters;
  private final int leaderEpoch;

  private final ReplicationTracker leadership;
  private final LeaderAppender appender;
  private MatchedEpoch matchedEpoch;

  /** Whether the controller or another broker has reported the end of this leadership. */
  private boolean isDeposed;

  public LeaderRole(
      ReplicaState replica, LocalBroker broker, ReplicaWaiters waiters, LeaderEffects effects) {
    this.replica = replica;
    this.broker = broker;
    this.effects = effects;
    this.waiters = waiters;
    leaderEpoch = replica.getLeaderEpoch();
    leadership = new ReplicationTracker(broker, leaderEpoch, getLog().getEndOffset());
    appender = new LeaderAppender(replica, broker, leadership, effects);
    getLog().prepareAppends(WriteMode.CACHED, 0);
    matchedEpoch = new MatchedEpoch(leaderEpoch, /* isLeader= */ true, effects.lacksFirstFetch());
    getLog().getMatchedEpoch().saveValue(matchedEpoch);
  }

  public ReplicationTracker getLeadership() {
    return leadership;
  }

  public boolean isUnconfirmed() {
    return leadership.isUnconfirmed;
  }

  public boolean isBelowMinIsr() {
    return leadership.getIsrSize() < replica.getMinIsrSize();
  }

  public void applyMetadata(Partition state) {
    leadership.applyMetadata(state);
    effects.sendProposal(leadership.proposeHandover());
    replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    advanceHighWatermark();
    if (getLog().getHighWatermark() < getLog().getEndOffset()
        && leadership.getIsrSize() > replica.getMinIsrSize()) {
      // No append may follow the records that this leader has inherited.
      effects.scheduleLatencyCheck();
    }
  }

  public LeaderView getView() {
    long highWatermark = getLog().getHighWatermark();
    long startOffset = getLog().getLogStartOffset();
    return new LeaderView(
        getLog(),
        leaderEpoch,
        highWatermark,
        replica.getReplicaLog().getLastStableOffset(),
        isHighWatermarkCurrent(),
        getProducers().getTransactions().advanceFirstUnstableOffset(highWatermark) >= startOffset
            || (replica.getDurableStartOffset() >= startOffset
                && leadership.isStartOffsetReplicated(startOffset, replica.getMinIsrSize())));
  }

  /** See {@link PartitionReplica#startVerification}. */
  public @Nullable VerificationGuard startVerification(
      long producerId, short producerEpoch, boolean addsPartition) {
    requireClusterContact(/* waitsForReplicas= */ true);
    return appender.startVerification(producerId, producerEpoch, addsPartition);
  }

  /** See {@link PartitionReplica#append}. */
  public AppendResult append(
      RecordBatch batch, AppendRequest request, @Nullable VerificationGuard guard) {
    if (request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH) {
      requireClusterContact(request.waitsForReplicas());
    }
    requireMinIsr(request);
    long nowMs = broker.getScheduler().getNowMs();
    AppendResult result = appender.appendBatch(batch, request, guard, nowMs);
    // A retry waits for the log end too, which keeps the waiters in order of offset.
    acknowledgeAtLogEnd(request, nowMs);
    return result;
  }

  /** See {@link PartitionReplica#confirmRetry}. */
  public @Nullable AppendResult confirmRetry(RecordBatch received, AppendRequest request) {
    AppendResult stored = appender.findStoredBatch(received, request);
    if (stored != null) {
      requireMinIsr(request);
      acknowledgeAtLogEnd(request, broker.getScheduler().getNowMs());
    }
    return stored;
  }

  /** See {@link PartitionReplica#appendMarker}. */
  public AppendResult appendMarker(WriteTxnMarkersRequest.Marker marker, AppendRequest request) {
    requireMinIsr(request);
    long nowMs = broker.getScheduler().getNowMs();
    AppendResult result = appender.appendMarker(marker, nowMs);
    acknowledgeAtLogEnd(request, nowMs);
    return result;
  }

  /** See {@link ReplicaReads#startRead}. */
  public ReadBounds startRead(int followerId, FetchRequest.Partition position) {
    FollowerProgress follower = leadership.findFollower(followerId);
    if (follower == null) {
      // The follower has seen a reassignment that this broker has not.
      return ReadBounds.ofError(ErrorCode.UNKNOWN_LEADER_EPOCH);
    }
    follower.recordRead(position, leaderEpoch, getLog());
    ReadBounds bounds =
        LogBounds.computeReadBounds(
            replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ true);
    return !bounds.isRefusal() && getStockFollowerCopies().hasUnverifiableEnd(followerId, position)
        ? bounds.withDivergence(position.lastFetchedEpoch(), 0)
        : bounds;
  }

  public StockFollowerCopies getStockFollowerCopies() {
    return new StockFollowerCopies(replica, broker, leadership, leaderEpoch);
  }

  /** See {@link ReplicaReads#startConsumerRead}. */
  public ReadBounds startConsumerRead(FetchRequest.Partition position, boolean readsCommitted) {
    leadership.hasServedConsumer = true;
    if (leadership.isUnconfirmed && !effects.hasReadLease(leaderEpoch)) {
      // A successor may have deleted these records.
      return ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    ReadBounds bounds =
        LogBounds.computeReadBounds(
                replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ false)
            .applyIsolation(readsCommitted);
    if (position.fetchOffset() < bounds.maxOffset()) {
      return bounds;
    }
    if (leadership.isUnconfirmed) {
      // A successor may have further records.
      return ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    // A predecessor may have acknowledged records above the high watermark.
    return bounds.isRefusal() || isHighWatermarkCurrent()
        ? bounds
        : ReadBounds.ofError(ErrorCode.OFFSET_NOT_AVAILABLE);
  }

  /**
   * Records a fetch for which {@link #startRead} gives no refusal, and returns whether later ones
   * need not repeat its position.
   */
  public boolean recordFollowerFetch(
      int followerId, long brokerEpoch, FetchRequest.Partition position, long knownHighWatermark) {
    FollowerProgress follower = requireNonNull(leadership.findFollower(followerId));
    if ((brokerEpoch != FollowerProgress.UNKNOWN && brokerEpoch < follower.brokerEpoch)
        || broker.isReplacedEpoch(followerId, brokerEpoch)) {
      // A request of an earlier incarnation says nothing about the current one's disk.
      return false;
    }
    long nowMs = broker.getScheduler().getNowMs();
    if (follower.endOffset == FollowerProgress.UNKNOWN) {
      effects.recordFirstFetch();
      matchedEpoch = new MatchedEpoch(leaderEpoch, /* isLeader= */ true);
    }
    follower.setBrokerEpoch(brokerEpoch);
    follower.startOffset = position.logStartOffset();
    follower.highWatermark = knownHighWatermark;
    follower.recordFetch(position.fetchOffset(), getLog().getEndOffset(), nowMs);
    boolean isInIsr = leadership.isInIsr(followerId);
    if (!isInIsr) {
      follower.probe.recordFetchOutsideIsr(nowMs);
      effects.sendProposal(proposeExpansion(follower, effects.hasRejoinCapacity()));
      if (follower.isRejoinQueued) {
        effects.queueRejoin(leadership.getRefusalCount());
      }
    }
    effects.sendProposal(leadership.proposeHandover());
    advanceHighWatermark();
    return isInIsr || follower.isRejoinQueued;
  }

  /** Proposes the followers that have waited only for the capacity that this call has. */
  public void proposeQueuedRejoins() {
    for (FollowerProgress follower : leadership.listQueuedRejoins()) {
      IsrProposal proposal = proposeExpansion(follower, /* hasRejoinCapacity= */ true);
      effects.sendProposal(proposal);
      if (proposal == null) {
        requestFollowerPositions();
      }
    }
  }

  private @Nullable IsrProposal proposeExpansion(
      FollowerProgress follower, boolean hasRejoinCapacity) {
    return leadership.proposeExpansion(
        follower,
        getLog().getLogStartOffset(),
        getLog().getHighWatermark(),
        replica.getMinIsrSize(),
        hasRejoinCapacity);
  }

  /** Makes the sessions of followers outside the ISR report their positions again. */
  private void requestFollowerPositions() {
    replica.notifyWatchers(ReplicaWatcher.Change.STATE);
  }

  public void checkIsrMembership() {
    IsrProposal proposal =
        leadership.proposeShrink(getLog().getEndOffset(), broker.getScheduler().getNowMs());
    if (proposal != null) {
      LOG.info(
          "Shrinking the ISR of {} to {}: the others lag by over {} ms",
          replica,
          proposal.members(),
          broker.getMaxLagMs());
    }
    effects.sendProposal(proposal);
    effects.sendProposal(leadership.proposeHandover());
    effects.sendProposal(leadership.proposeEpochBump());
    advanceHighWatermark();
  }

  /** Proposes to remove slow followers. */
  public void checkFollowerLatency() {
    long nowMs = broker.getScheduler().getNowMs();
    leadership.timePendingRecords(getLog().getEndOffset(), getLog().getDurableEndOffset());
    leadership.checkLocalDisk(nowMs);
    effects.sendProposal(leadership.proposeExclusion(replica.getMinIsrSize(), nowMs));
    advanceHighWatermark();
  }

  public void completeProposal(AlterPartitionResponse.Partition result) {
    int previousRefusalCount = leadership.getRefusalCount();
    effects.sendProposal(leadership.completeProposal(result));
    if (leadership.getRefusalCount() > previousRefusalCount) {
      requestFollowerPositions();
    }
    advanceHighWatermark();
  }

  /** See {@link PartitionReplica#deleteRecords}. */
  public long deleteRecords(long offset) {
    LeaderView view = getView();
    long highWatermark = view.highWatermark();
    long startOffset = offset == -1 ? highWatermark : offset;
    if (!replica.getPolicy().logPolicy().deletes()) {
      throw new ApiException(ErrorCode.POLICY_VIOLATION);
    }
    if ((offset == -1 || offset > highWatermark) && !view.isHighWatermarkCurrent()) {
      throw new ApiException(ErrorCode.LEADER_NOT_AVAILABLE);
    }
    if (startOffset < 0 || startOffset > highWatermark) {
      throw new ApiException(ErrorCode.OFFSET_OUT_OF_RANGE);
    }
    replica.getReplicaLog().advanceStartOffset(startOffset);
    return startOffset;
  }

  public List<Integer> listPossibleSuccessors() {
    // Below the minimum ISR, a log comparison can elect a replica that is not listed as eligible.
    boolean isAnyElectable = replica.getPolicy().allowsUncleanElection() || isBelowMinIsr();
    return leadership.listPossibleSuccessors(isAnyElectable);
  }

  public void recordConfirmation(CheckResult result, Set<Integer> missingFollowerIds) {
    boolean isConfirmed = result == CheckResult.SUPPORTED;
    leadership.isUnconfirmedByIsr =
        result == CheckResult.REFUTED
            || (!isConfirmed && missingFollowerIds.stream().anyMatch(leadership::mayBeInIsr));
    if (leadership.isUnconfirmed == isConfirmed) {
      leadership.isUnconfirmed = !isConfirmed;
      replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    }
    if (isDeposed || result == CheckResult.REFUTED) {
      recordDeposition();
    }
  }

  /** Notes that this leadership has ended, although the broker's metadata still has it. */
  public void recordDeposition() {
    isDeposed = true;
    redirectPendingAppends(/* waitsForReplicas= */ true);
    redirectPendingAppends(/* waitsForReplicas= */ false);
  }

  /** A waiting append gets the error that a new one would, in place of its timeout. */
  private void redirectPendingAppends(boolean waitsForReplicas) {
    if (redirectsAppends(waitsForReplicas)) {
      waiters.redirectAppends(waitsForReplicas);
    }
  }

  public void handleDurableOffset() {
    leadership.recordDurableOffset(getLog().getDurableEndOffset());
    completeDurableWaiters();
    advanceHighWatermark();
  }

  public void advanceHighWatermark() {
    replica.setAtMinIsr(leadership.getIsrSize() <= replica.getMinIsrSize());
    long offset = leadership.getReplicatedOffset(getLog().getDurableEndOffset());
    // A move to another directory replaces the log with one that lacks the value.
    getLog().getMatchedEpoch().saveValue(matchedEpoch);
    // Below the minimum the controller keeps former members electable, which is safe only if they
    // still have everything below the high watermark.
    if (!isBelowMinIsr()
        && offset > getLog().getHighWatermark()
        && getLog().getMatchedEpoch().isDurable()) {
      getLog().setHighWatermark(offset);
      replica.notifyWatchers(
          replica.isHighWatermarkUrgent()
              ? ReplicaWatcher.Change.COMMITTED_URGENTLY
              : ReplicaWatcher.Change.COMMITTED);
    }
    waiters.completeCommitted(getAcknowledgeableOffset());
    completeDurableWaiters();
  }

  /** Whether clients depend on a periodic confirmation to leave this leader once it is deposed. */
  public boolean needsConfirmation() {
    return leadership.hasServedConsumer
        || leadership.isUnconfirmed
        || (leadership.hasServedProducer && !hasLease());
  }

  private void requireClusterContact(boolean waitsForReplicas) {
    leadership.hasServedProducer = true;
    if (redirectsAppends(waitsForReplicas)) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /**
   * Isolation alone fails no append: it may still commit, and a client's retry can lose or
   * duplicate records.
   */
  private boolean redirectsAppends(boolean waitsForReplicas) {
    return isDeposed && isIsolated(waitsForReplicas);
  }

  /**
   * Whether a successor may exist. A silent replica outside the ISR does not count for a write that
   * can otherwise succeed, and an exempt broker has no successor before its fence.
   */
  public boolean isIsolated(boolean waitsForReplicas) {
    boolean isRefused =
        (waitsForReplicas && isBelowMinIsr())
            ? leadership.isUnconfirmed
            : leadership.isUnconfirmedByIsr;
    return isRefused
        && !hasLease()
        && !broker.getLease().isExemptWithinSession(broker.getScheduler().getNowMs());
  }

  private boolean hasLease() {
    return broker.getLease().isValid(broker.getScheduler().getNowMs());
  }

  private boolean isHighWatermarkCurrent() {
    return getLog().getHighWatermark() >= leadership.getEpochStartOffset();
  }

  private void requireMinIsr(AppendRequest request) {
    if (request.waitsForReplicas() && isBelowMinIsr()) {
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "%s has %d in-sync replicas, fewer than min.insync.replicas=%d"
              .formatted(replica, leadership.getIsrSize(), replica.getMinIsrSize()));
    }
  }

  private void acknowledgeAtLogEnd(AppendRequest request, long nowMs) {
    waiters.addAppend(request, getLog().getEndOffset(), broker.getScheduler(), nowMs);
    if (request.waitsForReplicas()) {
      waiters.completeCommitted(getAcknowledgeableOffset());
    } else {
      leadership.leaderAppendEndOffset = getLog().getEndOffset();
      completeDurableWaiters();
    }
  }

  public boolean hasIsrMemberBelow(long endOffset) {
    return leadership.hasIsrMemberBelow(endOffset);
  }

  private ProducerStates getProducers() {
    return replica.getReplicaLog().getProducers();
  }

  private void completeDurableWaiters() {
    effects.sendProposal(
        leadership.proposeBacklogMark(getLog().getHighWatermark(), replica.getMinIsrSize()));
    long durableOffset = getLog().getDurableEndOffset();
    long offset =
        leadership.getLeaderAcknowledgeableOffset(
            durableOffset,
            getLog().getHighWatermark(),
            replica.getMinIsrSize(),
            broker.expectsElection(replica.getId(), replica.getReplicaLog().getStore()));
    // An acks=0 append has no timeout, and retains its request's memory. Its wait slows its
    // producer
    // during a handover, but without a lease no ISR change may end that wait.
    waiters.completeOneWay(offset < durableOffset && !hasLease() ? durableOffset : offset);
    if (waiters.completeDurable(offset)) {
      leadership.recordLeaderAcknowledgement(offset);
      replica.recordBacklogEnd(offset);
    }
  }

  /**
   * If this leader fails at the minimum ISR size, its successor cannot advance the high watermark.
   * A record stays fetchable then only if the followers knew that it was committed.
   */
  private long getAcknowledgeableOffset() {
    long highWatermark = getLog().getHighWatermark();
    return replica.isAtMinIsr() ? leadership.getConfirmedOffset(highWatermark) : highWatermark;
  }

  /** A move to another directory replaces the log within an epoch. */
  private PartitionLog getLog() {
    return replica.getLog();
  }
}
