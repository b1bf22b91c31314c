package io.towline.broker.partition.leader;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.leader.SlowFollowerPolicy.Admission;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.storage.log.FollowerOffsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one leader epoch, which offsets its followers' progress makes safe and which changes
 * of the in-sync replicas (ISR) it calls for. The replica's lock guards it.
 */
public final class ReplicationTracker {
  private final LocalBroker broker;
  private final long epochStartOffset;
  private final Followers followers;
  private final IsrState isr;
  private final SlowFollowerPolicy slowFollowers;
  private int[] elr = BrokerIds.NONE;
  private boolean hasBacklogMark;

  /** The end of this epoch's last append that does not wait for the followers. */
  long leaderAppendEndOffset;

  /** No record from this offset on was acknowledged with {@code acks=1}, in any epoch. */
  private long leaderAcknowledgedOffset;

  /** Whether the latest attempt to confirm this leadership has failed. */
  boolean isUnconfirmed;

  /** Whether that attempt was refuted, or lacked the support of a possible member of the ISR. */
  boolean isUnconfirmedByIsr;

  boolean hasServedConsumer;
  boolean hasServedProducer;

  ReplicationTracker(LocalBroker broker, int epoch, long epochStartOffset) {
    this.broker = broker;
    this.epochStartOffset = epochStartOffset;
    leaderAcknowledgedOffset = epochStartOffset;
    followers = new Followers(broker);
    isr = new IsrState(epoch, followers::getBrokerEpoch);
    slowFollowers = new SlowFollowerPolicy(broker, followers, isr);
  }

  long getEpochStartOffset() {
    return epochStartOffset;
  }

  int getIsrSize() {
    return isr.size();
  }

  boolean isInIsr(int brokerId) {
    return isr.contains(brokerId);
  }

  /** Whether the controller may have elected another leader, as far as this one can tell. */
  boolean mayBeReplaced(int minIsrSize) {
    return mayHaveMinIsr(minIsrSize)
        && (isUnconfirmed || !broker.getLease().isValid(broker.getScheduler().getNowMs()));
  }

  /** No live leader is replaced below the minimum ISR, but a proposal may have committed. */
  private boolean mayHaveMinIsr(int minIsrSize) {
    return isr.size() >= minIsrSize || isr.mayHaveChanged();
  }

  void applyMetadata(Partition state) {
    followers.applyMetadata(state);
    if (isr.isOlderThan(state)) {
      commitIsr(state);
    }
    elr = state.elr();
    hasBacklogMark = state.leaderRecoveryState() == Partition.RECOVERING;
  }

  /**
   * Returns the followers that the controller can elect without a further proposal of this leader.
   */
  List<Integer> listPossibleSuccessors(boolean isAnyElectable) {
    return Arrays.stream(followers.getAll())
        .map(follower -> follower.brokerId)
        .filter(id -> isAnyElectable || mayBeInIsr(id) || BrokerIds.contains(elr, id))
        .toList();
  }

  public boolean isPending(IsrProposal candidate) {
    return isr.isPending(candidate);
  }

  public void recordUnansweredProposal() {
    isr.recordUnansweredProposal();
  }

  /** Applies the controller's answer to the pending proposal, and returns the next one or null. */
  @Nullable IsrProposal completeProposal(AlterPartitionResponse.Partition result) {
    return isr.completeProposal(result, broker.getScheduler().getNowMs());
  }

  public boolean hasUnansweredProposal() {
    return isr.hasUnansweredProposal();
  }

  /** See {@link IsrState#proposeEpochBump}. */
  @Nullable IsrProposal proposeEpochBump() {
    return isr.proposeEpochBump(broker.getScheduler().getNowMs());
  }

  @Nullable FollowerProgress findFollower(int brokerId) {
    return followers.find(brokerId);
  }

  /**
   * Starts the lag of the members that had the whole log before an append. A session omits idle
   * partitions, so no fetch has refreshed their caught-up time.
   */
  void recordAppend(long previousEndOffset, long nowMs) {
    for (FollowerProgress follower : followers.getAll()) {
      if (follower.endOffset == previousEndOffset && isInIsr(follower.brokerId)) {
        follower.caughtUpMs = nowMs;
      }
    }
    slowFollowers.recordAppend(previousEndOffset, nowMs);
  }

  void recordDurableOffset(long durableEndOffset) {
    slowFollowers.recordDurableOffset(durableEndOffset, broker.getScheduler().getNowMs());
  }

  void timePendingRecords(long endOffset, long durableEndOffset) {
    slowFollowers.timePendingRecords(endOffset, durableEndOffset);
  }

  void checkLocalDisk(long nowMs) {
    slowFollowers.checkLocalDisk(nowMs);
  }

  /** Returns the offset below which every replica that may be elected has all records on disk. */
  long getReplicatedOffset(long leaderDurableOffset) {
    long offset = leaderDurableOffset;
    for (FollowerProgress follower : followers.getAll()) {
      if (follower.endOffset < offset && (mayBeInIsr(follower.brokerId) || isJoining(follower))) {
        offset = follower.endOffset;
      }
    }
    return offset;
  }

  /** Returns the offset up to which records with {@code acks=1} may be acknowledged. */
  long getLeaderAcknowledgeableOffset(
      long durableOffset, long highWatermark, int minIsrSize, boolean expectsElection) {
    if (mayBeReplaced(minIsrSize)
        || broker.isStopping()
        || needsBacklogMark(minIsrSize)
        || (expectsElection && mayHaveMinIsr(minIsrSize))) {
      // A successor would discard uncommitted records.
      return Math.min(durableOffset, highWatermark);
    }
    long offset = durableOffset;
    if (requiresAcknowledgedRecords(minIsrSize)) {
      long nowMs = broker.getScheduler().getNowMs();
      for (FollowerProgress follower : followers.getAll()) {
        boolean isAwaited =
            isInIsr(follower.brokerId)
                ? followers.isLeaderBeingRemoved()
                    || expectsElection
                    || (hasBacklogMark && !broker.getLease().isValid(nowMs))
                : isr.isProposed(follower.brokerId)
                    || (follower.hasCaughtUpRecently(nowMs) && isEligible(follower));
        if (isAwaited) {
          offset = Math.min(offset, follower.endOffset);
        }
      }
    }
    return offset;
  }

  /** Whether a follower that may be in the ISR is not known to have reached {@code endOffset}. */
  boolean hasIsrMemberBelow(long endOffset) {
    return Arrays.stream(followers.getAll())
        .anyMatch(follower -> follower.endOffset < endOffset && mayBeInIsr(follower.brokerId));
  }

  void recordLeaderAcknowledgement(long endOffset) {
    leaderAcknowledgedOffset = Math.max(leaderAcknowledgedOffset, endOffset);
  }

  /** Returns the high watermark that every member of the ISR is known to have. */
  long getConfirmedOffset(long highWatermark) {
    long offset = highWatermark;
    for (FollowerProgress follower : followers.getAll()) {
      if (isInIsr(follower.brokerId)) {
        offset = Math.min(offset, follower.highWatermark);
      }
    }
    return offset;
  }

  public FollowerOffsets getFollowerOffsets() {
    long replicatedOffset = Long.MAX_VALUE;
    long copiedOffset = Long.MAX_VALUE;
    for (FollowerProgress follower : followers.getAll()) {
      replicatedOffset = Math.min(replicatedOffset, follower.endOffset);
      if (follower.copy.isRunning()) {
        copiedOffset = Math.min(copiedOffset, follower.endOffset);
      }
    }
    return new FollowerOffsets(replicatedOffset, copiedOffset);
  }

  /**
   * Returns the lowest start offset among the replicas that are on live brokers or electable. Below
   * {@code minIsrSize}, the ELR or a log comparison can elect one outside the ISR.
   */
  public long getLowWatermark(long leaderStartOffset, int minIsrSize) {
    long offset = leaderStartOffset;
    for (FollowerProgress follower : followers.getAll()) {
      if (isUnfenced(follower) || mayBeElected(follower, minIsrSize)) {
        offset = Math.min(offset, follower.startOffset);
      }
    }
    return offset;
  }

  /** Whether every electable follower starts at or above {@code offset}. */
  boolean isStartOffsetReplicated(long offset, int minIsrSize) {
    return Arrays.stream(followers.getAll())
        .noneMatch(follower -> follower.startOffset < offset && mayBeElected(follower, minIsrSize));
  }

  private boolean mayBeElected(FollowerProgress follower, int minIsrSize) {
    return mayBeInIsr(follower.brokerId) || isr.size() < minIsrSize;
  }

  /** Whether a fenced replica keeps {@link #getLowWatermark} below {@code offset}. */
  public boolean isDeletionBlocked(long offset, int minIsrSize) {
    return isr.size() < minIsrSize
        && Arrays.stream(followers.getAll())
            .anyMatch(follower -> follower.startOffset < offset && !isUnfenced(follower));
  }

  /**
   * Returns an in-sync follower in {@code rack} that has {@code offset}, or -1 if none has or this
   * leader is in that rack.
   */
  public int findPreferredReplica(String rack, String listenerName, long offset) {
    // Followers without a lease refuse consumers, and all leases end if the controllers are down.
    if (isReachableIn(rack, listenerName, broker.getId())
        || !broker.getLease().isValid(broker.getScheduler().getNowMs())) {
      return -1;
    }
    for (FollowerProgress follower : followers.getAll()) {
      if (isInIsr(follower.brokerId)
          && follower.startOffset <= offset
          && offset <= follower.endOffset
          && isReachableIn(rack, listenerName, follower.brokerId)) {
        return follower.brokerId;
      }
    }
    return -1;
  }

  /**
   * Returns a proposal to add {@code follower}, or null if it may not join now. It also updates
   * {@link FollowerProgress#isRejoinQueued}.
   */
  @Nullable IsrProposal proposeExpansion(
      FollowerProgress follower,
      long startOffset,
      long highWatermark,
      int minIsrSize,
      boolean hasRejoinCapacity) {
    long nowMs = broker.getScheduler().getNowMs();
    follower.isRejoinQueued = false;
    // A new leader's high watermark may be behind its predecessor's, but not its epoch's start.
    if (!isr.canPropose(nowMs)
        || isr.isBackingOff(follower.brokerId, nowMs)
        || follower.endOffset < Math.max(highWatermark, epochStartOffset)
        || (follower.startOffset != FollowerProgress.UNKNOWN && follower.startOffset < startOffset)
        || (requiresAcknowledgedRecords(minIsrSize) && lacksAcknowledgedRecords(follower))
        || !isEligible(follower)) {
      return null;
    }
    Admission admission =
        slowFollowers.decideAdmission(follower, minIsrSize, hasRejoinCapacity, nowMs);
    if (admission != Admission.GRANTED) {
      // Without its epoch, nothing would show that the follower has since lost its disk.
      follower.isRejoinQueued =
          admission == Admission.AWAITS_CAPACITY
              && follower.brokerEpoch != FollowerProgress.UNKNOWN;
      return null;
    }
    int[] memberIds = Arrays.copyOf(isr.getMembers(), isr.size() + 1);
    memberIds[isr.size()] = follower.brokerId;
    return isr.propose(memberIds, /* isUrgent= */ isr.size() < minIsrSize);
  }

  List<FollowerProgress> listQueuedRejoins() {
    return Arrays.stream(followers.getAll()).filter(follower -> follower.isRejoinQueued).toList();
  }

  int getRefusalCount() {
    return isr.getRefusalCount();
  }

  /**
   * Returns a proposal of the unchanged ISR if a reassignment waits only for this leader's removal,
   * and every member has the records that {@code acks=1} has acknowledged. Otherwise returns null.
   */
  @Nullable IsrProposal proposeHandover() {
    return followers.isLeaderBeingRemoved()
            && followers.isTargetInSync(isr.getMembers())
            && !lacksAcknowledgedRecords(null)
            && isr.canPropose(broker.getScheduler().getNowMs())
        ? isr.propose(isr.getMembers(), /* isUrgent= */ true)
        : null;
  }

  /** Returns a proposal of the backlog mark if {@code acks=1} records depend on it, or null. */
  @Nullable IsrProposal proposeBacklogMark(long highWatermark, int minIsrSize) {
    return leaderAppendEndOffset > highWatermark
            && needsBacklogMark(minIsrSize)
            && isr.canPropose(broker.getScheduler().getNowMs())
        ? isr.proposeBacklogMark()
        : null;
  }

  /**
   * Whether a controller would elect an eligible replica if this ISR stopped while the quorum is
   * down, when no shutdown can report a backlog.
   */
  private boolean needsBacklogMark(int minIsrSize) {
    return elr.length > 0
        && isr.size() < minIsrSize
        && !hasBacklogMark
        && PeerCapabilities.hasOnlyHandoverControllers(broker.getImage().cluster());
  }

  /** Returns a proposal to remove the members that lag, or null if there is none to make. */
  @Nullable IsrProposal proposeShrink(long leaderEndOffset, long nowMs) {
    for (int member : isr.getMembers()) {
      if (isLagging(member, leaderEndOffset, nowMs) && isr.canPropose(nowMs)) {
        return proposeRemoval(id -> isLagging(id, leaderEndOffset, nowMs));
      }
    }
    return null;
  }

  /** Returns a proposal to remove stalled or slow members that the ISR does not need, or null. */
  @Nullable IsrProposal proposeExclusion(int minIsrSize, long nowMs) {
    slowFollowers.checkFirstFetches(nowMs);
    for (int member : isr.getMembers()) {
      if (slowFollowers.isExcluded(member, minIsrSize, nowMs) && isr.canPropose(nowMs)) {
        return proposeRemoval(
            id -> id == member || slowFollowers.isExcluded(id, minIsrSize, nowMs));
      }
    }
    return null;
  }

  boolean mayBeInIsr(int brokerId) {
    return isr.mayContain(brokerId);
  }

  /**
   * Whether a follower joins only with every record that {@code acks=1} has acknowledged. Below the
   * minimum ISR the high watermark stands still, and a reassignment that removes this leader elects
   * another as soon as the follower has joined.
   */
  private boolean requiresAcknowledgedRecords(int minIsrSize) {
    return isr.size() < minIsrSize || followers.isLeaderBeingRemoved();
  }

  /**
   * Whether {@code joining}, or a member that may replace this leader, lacks an {@code acks=1}
   * record.
   */
  private boolean lacksAcknowledgedRecords(@Nullable FollowerProgress joining) {
    for (FollowerProgress follower : followers.getAll()) {
      if (Math.max(0, follower.endOffset) < leaderAcknowledgedOffset
          && (follower.equals(joining)
              || (isInIsr(follower.brokerId) && followers.isLeaderBeingRemoved()))) {
        return true;
      }
    }
    return false;
  }

  private void commitIsr(Partition state) {
    long nowMs = broker.getScheduler().getNowMs();
    for (FollowerProgress follower : followers.getAll()) {
      // A reassignment may have deleted and added the replica since its last fetch.
      follower.isRejoinQueued = false;
      boolean isMember = state.isInIsr(follower.brokerId);
      if (isMember && !isInIsr(follower.brokerId)) {
        follower.caughtUpMs = nowMs;
      } else if (!isMember && isInIsr(follower.brokerId)) {
        follower.resetCaughtUpTime();
      }
      if (!isMember && !state.isReassigning()) {
        follower.probe.recordRemoval(nowMs);
      }
    }
    isr.commit(state);
  }

  private IsrProposal proposeRemoval(IntPredicate isRemoved) {
    return isr.propose(
        Arrays.stream(isr.getMembers()).filter(isRemoved.negate()).toArray(), /* isUrgent= */ true);
  }

  private boolean isLagging(int brokerId, long leaderEndOffset, long nowMs) {
    FollowerProgress follower = findFollower(brokerId);
    return follower != null
        && follower.endOffset != leaderEndOffset
        && nowMs - follower.caughtUpMs > broker.getMaxLagMs();
  }

  /** Without this wait, a follower that is always one round trip behind would never join. */
  private boolean isJoining(FollowerProgress follower) {
    long nowMs = broker.getScheduler().getNowMs();
    return follower.hasCaughtUpRecently(nowMs)
        && !isr.isBackingOff(follower.brokerId, nowMs)
        && isEligible(follower)
        && slowFollowers.mayDelayCommits(follower, nowMs);
  }

  private boolean isUnfenced(FollowerProgress follower) {
    Broker registration = broker.getImage().getBroker(follower.brokerId);
    return registration != null && !registration.isFenced();
  }

  private boolean isEligible(FollowerProgress follower) {
    Broker registration = broker.getImage().getBroker(follower.brokerId);
    return registration != null
        && registration.isActive()
        && (follower.brokerEpoch == FollowerProgress.UNKNOWN
            || follower.brokerEpoch == registration.epoch());
  }

  private boolean isReachableIn(String rack, String listenerName, int brokerId) {
    Broker registration = broker.getImage().getBroker(brokerId);
    return registration != null
        && registration.isActive()
        && rack.equals(registration.rack())
        && registration.getEndpoint(listenerName) != null;
  }
}
