package io.towline.broker.partition.leader;

import io.towline.broker.latency.LatencyProbe;
import io.towline.broker.partition.LocalBroker;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.node.RackDiversity;
import io.towline.node.Responsiveness;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.storage.log.FollowerOffsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state for one leader epoch: its followers' progress, the in-sync replicas (ISR) and
 * the one proposal to change them. The replica's lock guards it.
 */
public final class Leadership {
  /** How long the high watermark waits for a follower that has caught up but is outside the ISR. */
  private static final long JOIN_WINDOW_MS = 1_000;

  /**
   * How long a member may take to learn of a new leader epoch before its wait counts as a stall.
   */
  private static final long FIRST_FETCH_TIMEOUT_MS = 5_000;

  private static final long MIN_PROPOSAL_BACKOFF_MS = 100;
  private static final long MAX_PROPOSAL_BACKOFF_MS = 1_000;

  private final LocalBroker broker;
  private final int epoch;
  private final long epochStartOffset;
  private final LatencyProbe localProbe;
  private FollowerProgress[] followers = {};

  /**
   * Only the metadata log changes it. The controller's answer to a proposal can overtake a change
   * of the minimum ISR, under which a removed member stays electable.
   */
  private int[] isr = BrokerIds.NONE;

  private int[] elr = BrokerIds.NONE;

  /**
   * The members of proposals with an unanswered request. The controller can apply such a request
   * until the partition epoch rises, even after it has refused a retry.
   */
  private int[] possibleMembers = BrokerIds.NONE;

  /** No record from this offset on was acknowledged with {@code acks=1}, in any epoch. */
  private long leaderAcknowledgedOffset;

  /** Whether the latest attempt to confirm this leadership has failed. */
  boolean isUnconfirmed;

  /** Whether that attempt was refuted, or lacked the support of a possible member of the ISR. */
  boolean isUnconfirmedByIsr;

  boolean hasServedConsumer;
  boolean hasServedProducer;
  private int partitionEpoch = -1;
  private @Nullable IsrProposal proposal;
  private long nextProposalMs = Long.MIN_VALUE;
  private long proposalBackoffMs;
  private @Nullable Partition reassigningState;

  Leadership(LocalBroker broker, int epoch, long epochStartOffset) {
    this.broker = broker;
    this.epoch = epoch;
    this.epochStartOffset = epochStartOffset;
    leaderAcknowledgedOffset = epochStartOffset;
    localProbe = broker.getLatencies().createProbe(broker.getId());
  }

  long getEpochStartOffset() {
    return epochStartOffset;
  }

  int getIsrSize() {
    return isr.length;
  }

  boolean isInIsr(int brokerId) {
    return BrokerIds.contains(isr, brokerId);
  }

  /** Whether the controller may have elected another leader, as far as this one can tell. */
  boolean mayBeReplaced(int minIsrSize) {
    // A suspicion moves no leadership below the minimum ISR, but a proposal may have committed.
    return (isr.length >= minIsrSize || proposal != null || possibleMembers.length > 0)
        && (isUnconfirmed || !broker.getLease().isValid(broker.getScheduler().getNowMs()));
  }

  void applyMetadata(Partition state) {
    followers =
        Arrays.stream(state.replicas())
            .filter(id -> id != broker.getId())
            .mapToObj(id ->
                Objects.requireNonNullElseGet(
                    findFollower(id),
                    () -> new FollowerProgress(id, broker.getLatencies().createProbe(id))))
            .toArray(FollowerProgress[]::new);
    reassigningState = state.isReassigning() ? state : null;
    commitIsr(state.isr(), state.partitionEpoch());
    elr = state.elr();
  }

  /**
   * Returns the followers that the controller can elect without a further proposal of this leader.
   */
  List<Integer> listPossibleSuccessors(boolean isAnyElectable) {
    return Arrays.stream(followers)
        .map(follower -> follower.brokerId)
        .filter(id -> isAnyElectable || mayBeInIsr(id) || BrokerIds.contains(elr, id))
        .toList();
  }

  public boolean isPending(IsrProposal candidate) {
    return candidate.equals(proposal);
  }

  public void recordUnansweredProposal() {
    possibleMembers =
        Arrays.stream(followers)
            .mapToInt(follower -> follower.brokerId)
            .filter(id -> mayBeInIsr(id) && !isInIsr(id))
            .toArray();
  }

  /** Applies the controller's answer to the pending proposal, and returns the next one or null. */
  @Nullable IsrProposal completeProposal(AlterPartitionResponse.Partition result) {
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    boolean isUnchanged =
        error == ErrorCode.INELIGIBLE_REPLICA
            || error == ErrorCode.OPERATION_NOT_ATTEMPTED
            || (error == ErrorCode.NONE && result.partitionEpoch() == partitionEpoch);
    if (!isUnchanged) {
      // The proposal stays pending until the newer state arrives through the metadata log.
      return null;
    }
    boolean wasExpansion = Objects.requireNonNull(proposal).members().size() > isr.length;
    proposal = null;
    proposalBackoffMs =
        Math.clamp(2 * proposalBackoffMs, MIN_PROPOSAL_BACKOFF_MS, MAX_PROPOSAL_BACKOFF_MS);
    nextProposalMs = broker.getScheduler().getNowMs() + proposalBackoffMs;
    return wasExpansion && possibleMembers.length > 0 ? createEpochBump() : null;
  }

  public boolean hasUnansweredProposal() {
    return possibleMembers.length > 0;
  }

  /** Returns a proposal that invalidates the unanswered ones, or null if there is none to make. */
  @Nullable IsrProposal proposeEpochBump() {
    return possibleMembers.length > 0
            && isr.length > 1
            && canPropose(broker.getScheduler().getNowMs())
        ? createEpochBump()
        : null;
  }

  @Nullable FollowerProgress findFollower(int brokerId) {
    for (FollowerProgress follower : followers) {
      if (follower.brokerId == brokerId) {
        return follower;
      }
    }
    return null;
  }

  /**
   * Starts the lag of the members that had the whole log before an append. A session omits idle
   * partitions, so no fetch has refreshed their caught-up time.
   */
  void recordAppend(long previousEndOffset, long nowMs) {
    for (FollowerProgress follower : followers) {
      if (follower.endOffset == previousEndOffset && isInIsr(follower.brokerId)) {
        follower.caughtUpMs = nowMs;
      }
      if (isReplicatingTail(follower, previousEndOffset, nowMs)) {
        follower.probe.recordAppend(previousEndOffset, nowMs);
      }
    }
    localProbe.recordAppend(previousEndOffset, nowMs);
  }

  void recordDurableOffset(long durableEndOffset) {
    localProbe.recordProgress(durableEndOffset, broker.getScheduler().getNowMs());
  }

  /** Compares the wait for this broker's own sync with that for the fastest follower. */
  void checkLocalDisk(long nowMs) {
    localProbe.checkLocalDisk(getFastestLatencyMs(nowMs), nowMs);
  }

  /** Returns the offset below which every replica that may be elected has all records on disk. */
  long getReplicatedOffset(long leaderDurableOffset) {
    long offset = leaderDurableOffset;
    for (FollowerProgress follower : followers) {
      if (follower.endOffset < offset && (mayBeInIsr(follower.brokerId) || isJoining(follower))) {
        offset = follower.endOffset;
      }
    }
    return offset;
  }

  /** Returns the offset up to which records with {@code acks=1} may be acknowledged. */
  long getLeaderAcknowledgeableOffset(long durableOffset, long highWatermark, int minIsrSize) {
    if (mayBeReplaced(minIsrSize) || broker.isStopping()) {
      // A successor would discard uncommitted records.
      return Math.min(durableOffset, highWatermark);
    }
    long offset = durableOffset;
    if (requiresAcknowledgedRecords(minIsrSize)) {
      long nowMs = broker.getScheduler().getNowMs();
      for (FollowerProgress follower : followers) {
        boolean isAwaited =
            isInIsr(follower.brokerId)
                ? isBeingRemoved()
                : (proposal != null && proposal.contains(follower.brokerId))
                    || (nowMs - follower.caughtUpMs <= JOIN_WINDOW_MS && isEligible(follower));
        if (isAwaited) {
          offset = Math.min(offset, follower.endOffset);
        }
      }
    }
    return offset;
  }

  /** Whether a follower that may be in the ISR is not known to have reached {@code endOffset}. */
  boolean hasIsrMemberBelow(long endOffset) {
    return Arrays.stream(followers)
        .anyMatch(follower -> follower.endOffset < endOffset && mayBeInIsr(follower.brokerId));
  }

  void recordLeaderAcknowledgement(long endOffset) {
    leaderAcknowledgedOffset = Math.max(leaderAcknowledgedOffset, endOffset);
  }

  /** Returns the high watermark that every member of the ISR is known to have. */
  long getConfirmedOffset(long highWatermark) {
    long offset = highWatermark;
    for (FollowerProgress follower : followers) {
      if (isInIsr(follower.brokerId)) {
        offset = Math.min(offset, follower.highWatermark);
      }
    }
    return offset;
  }

  public FollowerOffsets getFollowerOffsets() {
    long replicatedOffset = Long.MAX_VALUE;
    long copiedOffset = Long.MAX_VALUE;
    for (FollowerProgress follower : followers) {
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
    for (FollowerProgress follower : followers) {
      if (isUnfenced(follower) || mayBeElected(follower, minIsrSize)) {
        offset = Math.min(offset, follower.startOffset);
      }
    }
    return offset;
  }

  /** Whether every electable follower starts at or above {@code offset}. */
  boolean isStartOffsetReplicated(long offset, int minIsrSize) {
    return Arrays.stream(followers)
        .noneMatch(follower -> follower.startOffset < offset && mayBeElected(follower, minIsrSize));
  }

  private boolean mayBeElected(FollowerProgress follower, int minIsrSize) {
    return mayBeInIsr(follower.brokerId) || isr.length < minIsrSize;
  }

  /** Whether a fenced replica keeps {@link #getLowWatermark} below {@code offset}. */
  public boolean isDeletionBlocked(long offset, int minIsrSize) {
    return isr.length < minIsrSize
        && Arrays.stream(followers)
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
    for (FollowerProgress follower : followers) {
      if (isInIsr(follower.brokerId)
          && follower.startOffset <= offset
          && offset <= follower.endOffset
          && isReachableIn(rack, listenerName, follower.brokerId)) {
        return follower.brokerId;
      }
    }
    return -1;
  }

  /** Returns a proposal to add {@code follower}, or null if it may not join now. */
  @Nullable IsrProposal proposeExpansion(
      FollowerProgress follower, long startOffset, long highWatermark, int minIsrSize, long nowMs) {
    follower.probe.recordFetchOutsideIsr(nowMs);
    // A new leader's high watermark may be behind its predecessor's, but not its epoch's start.
    if (!canPropose(nowMs)
        || follower.endOffset < Math.max(highWatermark, epochStartOffset)
        || (follower.startOffset != FollowerProgress.UNKNOWN && follower.startOffset < startOffset)
        || (requiresAcknowledgedRecords(minIsrSize) && lacksAcknowledgedRecords(follower))
        || !isEligible(follower)
        || isExcluded(follower.brokerId, minIsrSize, nowMs)
        || (follower.probe.isReturning()
            && isExcludedAs(Responsiveness.SLOW, follower.brokerId, minIsrSize, nowMs)
            && !follower.probe.tryAcquireRejoin(nowMs))) {
      return null;
    }
    return createProposal(
        IntStream.concat(Arrays.stream(isr), IntStream.of(follower.brokerId)),
        isr.length < minIsrSize);
  }

  /**
   * Returns a proposal of the unchanged ISR if a reassignment waits only for this leader's removal,
   * and every member has the records that {@code acks=1} has acknowledged. Otherwise returns null.
   */
  @Nullable IsrProposal proposeHandover() {
    return reassigningState != null
            && isBeingRemoved()
            && Partition.isTargetInSync(
                reassigningState.replicas(), reassigningState.removingReplicas(), isr)
            && !lacksAcknowledgedRecords(null)
            && canPropose(broker.getScheduler().getNowMs())
        ? createProposal(Arrays.stream(isr))
        : null;
  }

  /** Returns a proposal to remove the members that lag, or null if there is none to make. */
  @Nullable IsrProposal proposeShrink(long leaderEndOffset, long nowMs) {
    for (int member : isr) {
      if (isLagging(member, leaderEndOffset, nowMs) && canPropose(nowMs)) {
        return createProposal(
            Arrays.stream(isr).filter(id -> !isLagging(id, leaderEndOffset, nowMs)));
      }
    }
    return null;
  }

  /** Returns a proposal to remove stalled or slow members that the ISR does not need, or null. */
  @Nullable IsrProposal proposeExclusion(int minIsrSize, long nowMs) {
    for (FollowerProgress follower : followers) {
      if (follower.endOffset == FollowerProgress.UNKNOWN
          && isInIsr(follower.brokerId)
          && nowMs - follower.caughtUpMs > FIRST_FETCH_TIMEOUT_MS) {
        follower.probe.awaitFirstFetch(nowMs);
      }
    }
    for (int member : isr) {
      if (isExcluded(member, minIsrSize, nowMs) && canPropose(nowMs)) {
        return createProposal(
            Arrays.stream(isr).filter(id -> id != member && !isExcluded(id, minIsrSize, nowMs)));
      }
    }
    return null;
  }

  /** A proposed member counts at once, and a member counts until its removal has committed. */
  boolean mayBeInIsr(int brokerId) {
    return isInIsr(brokerId)
        || (proposal != null && proposal.contains(brokerId))
        || BrokerIds.contains(possibleMembers, brokerId);
  }

  /**
   * Whether a follower joins only with every record that {@code acks=1} has acknowledged. Below the
   * minimum ISR the high watermark stands still, and a reassignment that removes this leader elects
   * another as soon as the follower has joined.
   */
  private boolean requiresAcknowledgedRecords(int minIsrSize) {
    return isr.length < minIsrSize || isBeingRemoved();
  }

  private boolean isBeingRemoved() {
    return reassigningState != null
        && BrokerIds.contains(reassigningState.removingReplicas(), broker.getId());
  }

  /**
   * Whether {@code joining}, or a member that may replace this leader, lacks an {@code acks=1}
   * record.
   */
  private boolean lacksAcknowledgedRecords(@Nullable FollowerProgress joining) {
    for (FollowerProgress follower : followers) {
      if (Math.max(0, follower.endOffset) < leaderAcknowledgedOffset
          && (follower.equals(joining) || (isInIsr(follower.brokerId) && isBeingRemoved()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isExcluded(int brokerId, int minIsrSize, long nowMs) {
    return isExcludedAs(getResponsiveness(brokerId, nowMs), brokerId, minIsrSize, nowMs);
  }

  private boolean isExcludedAs(Responsiveness state, int brokerId, int minIsrSize, long nowMs) {
    return state.isExcludedFrom(
        broker.getImage(),
        brokerId,
        isr,
        minIsrSize,
        member ->
            canReplace(member, brokerId, nowMs)
                ? getResponsiveness(member, nowMs)
                : Responsiveness.SILENT);
  }

  /** Returns false if {@code memberId} may be silent, although its stall is not yet detected. */
  private boolean canReplace(int memberId, int replacedId, long nowMs) {
    FollowerProgress member = findFollower(memberId);
    FollowerProgress replaced = findFollower(replacedId);
    return member == null
        || replaced == null
        || (member.endOffset != FollowerProgress.UNKNOWN
            && member.probe.canReplace(replaced.probe, nowMs));
  }

  private Responsiveness getResponsiveness(int brokerId, long nowMs) {
    FollowerProgress follower = findFollower(brokerId);
    if (follower == null) {
      return Responsiveness.NORMAL;
    }
    Responsiveness state = follower.probe.getResponsiveness(getFastestLatencyMs(nowMs), nowMs);
    return state == Responsiveness.SLOW && delaysReassignment(brokerId)
        ? Responsiveness.NORMAL
        : state;
  }

  /** A rebalance itself slows brokers down, and a move ends only once its replicas are in sync. */
  private boolean delaysReassignment(int brokerId) {
    return reassigningState != null && reassigningState.isAwaitedByReassignment(brokerId);
  }

  private long getFastestLatencyMs(long nowMs) {
    long latencyMs = Long.MAX_VALUE;
    for (FollowerProgress follower : followers) {
      if (follower.endOffset != FollowerProgress.UNKNOWN
          && (isInIsr(follower.brokerId) || nowMs - follower.caughtUpMs <= JOIN_WINDOW_MS)) {
        latencyMs = Math.min(latencyMs, follower.probe.getLatencyMs(nowMs));
      }
    }
    return latencyMs;
  }

  /** A follower that is starting, catching up or throttled is late without being slow. */
  private boolean isReplicatingTail(FollowerProgress follower, long leaderEndOffset, long nowMs) {
    return isInIsr(follower.brokerId)
        ? follower.endOffset != FollowerProgress.UNKNOWN
        : reassigningState == null
            && (follower.endOffset == leaderEndOffset
                || nowMs - follower.caughtUpMs <= JOIN_WINDOW_MS);
  }

  private void commitIsr(int[] committedIsr, int committedPartitionEpoch) {
    if (committedPartitionEpoch <= partitionEpoch) {
      return;
    }
    long nowMs = broker.getScheduler().getNowMs();
    for (FollowerProgress follower : followers) {
      boolean isMember = BrokerIds.contains(committedIsr, follower.brokerId);
      if (isMember && !isInIsr(follower.brokerId)) {
        follower.caughtUpMs = nowMs;
      } else if (!isMember && isInIsr(follower.brokerId)) {
        follower.resetCaughtUpTime();
      }
      if (!isMember && reassigningState == null) {
        follower.probe.recordRemoval();
      }
    }
    isr = committedIsr;
    partitionEpoch = committedPartitionEpoch;
    proposalBackoffMs = 0;
    nextProposalMs = Long.MIN_VALUE;
    // A proposal is valid for one partition epoch: it is part of this state, or it can never be.
    proposal = null;
    possibleMembers = BrokerIds.NONE;
  }

  /**
   * Proposes the same members in another order, for which any controller raises the partition
   * epoch. With a single member, only a Towline controller does.
   */
  private IsrProposal createEpochBump() {
    return createProposal(
        IntStream.range(0, isr.length).map(index -> isr[(index + 1) % isr.length]));
  }

  private boolean canPropose(long nowMs) {
    return proposal == null && nowMs >= nextProposalMs;
  }

  private IsrProposal createProposal(IntStream members) {
    return createProposal(members, /* isUrgent= */ true);
  }

  private IsrProposal createProposal(IntStream members, boolean isUrgent) {
    proposal =
        new IsrProposal(
            epoch,
            partitionEpoch,
            members
                .mapToObj(id -> new AlterPartitionRequest.BrokerState(id, getBrokerEpoch(id)))
                .toList(),
            isUrgent);
    return proposal;
  }

  private long getBrokerEpoch(int brokerId) {
    FollowerProgress follower = findFollower(brokerId);
    return follower == null ? broker.getEpoch() : follower.brokerEpoch;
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
    return nowMs - follower.caughtUpMs <= JOIN_WINDOW_MS
        && nowMs >= nextProposalMs
        && isEligible(follower)
        && (RackDiversity.addsSecondRack(broker.getImage(), follower.brokerId, isr)
            || (!follower.probe.isReturning()
                && getResponsiveness(follower.brokerId, nowMs) == Responsiveness.NORMAL));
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
