package io.towline.controller.election;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.raft.core.log.ForcedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the PartitionChangeRecord that follows from an event: it completes a reassignment,
 * maintains the eligible leader replicas (ELR), and elects. It changes nothing, so a planner can
 * evaluate a move. An instance holds the variables of one computation.
 */
public final class PartitionTransition {
  /** Where the leader of a {@link Result} comes from. */
  public enum LeaderSource {
    /** The ISR, or there is no leader. */
    ISR,
    ELR,
    /** A replica that may lack acknowledged records. */
    UNCLEAN
  }

  /**
   * The outcome of an event.
   *
   * @param record null if nothing differs
   * @param deferredIds the candidates that were skipped because of {@link
   *     ElectionInputs#mayUseEarlierMinIsr}, whose next heartbeat must repeat the election
   */
  public record Result(
      @Nullable PartitionChangeRecord record,
      LeaderSource leaderSource,
      UnlistedReplicas unlistedReplicas,
      int[] deferredIds) {}

  private static final int NO_BROKER = -1;

  private final ElectionInputs inputs;
  private final MetadataView image;
  private final PartitionEntry entry;
  private final Topic topic;
  private final UnlistedReplicas unlisted;
  private final Partition current;
  private final boolean isElrEnabled;
  private int[] replicas;
  private int[] adding;
  private int[] removing;
  private int[] isr;
  private int[] elr = BrokerIds.NONE;
  private byte recoveryState;
  private int[] departingBrokerIds = BrokerIds.NONE;
  private int preferredLeaderId = NO_BROKER;
  private int untrustedBrokerId = NO_BROKER;
  private boolean isLogLost;
  private boolean isIsrUnverified;
  private boolean bumpsPartitionEpoch;
  private LeaderSource leaderSource = LeaderSource.ISR;
  private int[] deferredIds = BrokerIds.NONE;
  private boolean hasBacklog;
  private boolean isApprovedByLeader;
  private int movedBrokerId = NO_BROKER;
  private Uuid movedDirectoryId = DirectoryIds.UNASSIGNED;

  private PartitionTransition(ElectionInputs inputs, MetadataView image, PartitionEntry entry) {
    this.inputs = inputs;
    this.image = image;
    this.entry = entry;
    topic = entry.topic();
    current = entry.partition();
    unlisted = inputs.getUnlistedReplicas(entry);
    isElrEnabled = image.features().isElrEnabled();
    replicas = current.replicas();
    adding = current.addingReplicas();
    removing = current.removingReplicas();
    isr = current.isr();
    recoveryState = current.leaderRecoveryState();
    isIsrUnverified = hasUnverifiedIsr(current);
  }

  /** Returns the outcome of {@code event} for {@code entry}, a partition of {@code image}. */
  public static Result computeNext(
      ElectionInputs inputs, MetadataView image, PartitionEntry entry, PartitionEvent event) {
    var transition = new PartitionTransition(inputs, image, entry);
    return transition.computeResult(transition.setTargets(event));
  }

  /** Returns the election that {@code event} requires. */
  private Election setTargets(PartitionEvent event) {
    return switch (event) {
      case PartitionEvent.Elect elect -> elect.election();
      case PartitionEvent.ElectCompared compared -> {
        isIsrUnverified = false;
        recoveryState = Partition.RECOVERED;
        isr = new int[] {compared.brokerId()};
        yield Election.CLEAN;
      }
      case PartitionEvent.MoveLeader move -> {
        isr = move.isr();
        preferredLeaderId = move.leaderId();
        yield Election.PREFERRED;
      }
      case PartitionEvent.ShrinkIsr shrink -> {
        isr = shrink.isr();
        departingBrokerIds = shrink.departingIds();
        hasBacklog = shrink.hasBacklog();
        yield Election.CONFIGURED;
      }
      case PartitionEvent.DistrustReplica distrust -> {
        removeBroker(distrust.brokerId());
        untrustedBrokerId = distrust.brokerId();
        isLogLost = distrust.isLogLost() && !allowsLastLeader();
        yield Election.CONFIGURED;
      }
      case PartitionEvent.AlterIsr proposal -> {
        isr = proposal.isr();
        recoveryState = proposal.recoveryState();
        bumpsPartitionEpoch = proposal.bumpsPartitionEpoch();
        isApprovedByLeader = BrokerIds.containsAll(isr, current.isr());
        yield Election.CONFIGURED;
      }
      case PartitionEvent.BumpPartitionEpoch _ -> {
        bumpsPartitionEpoch = true;
        yield Election.CLEAN;
      }
      case PartitionEvent.Assign assign -> {
        setAssignment(assign.replicas(), assign.adding(), assign.removing());
        isr = assign.isr();
        yield assign.election();
      }
      case PartitionEvent.AssignDirectory move -> {
        movedBrokerId = move.brokerId();
        movedDirectoryId = move.directoryId();
        if (!requireNonNull(image.getBroker(movedBrokerId)).isDirectoryOnline(movedDirectoryId)) {
          removeBroker(movedBrokerId);
        }
        yield Election.CONFIGURED;
      }
    };
  }

  private void setAssignment(int[] targetReplicas, int[] targetAdding, int[] targetRemoving) {
    replicas = targetReplicas;
    adding = targetAdding;
    removing = targetRemoving;
  }

  private void removeBroker(int brokerId) {
    isr = ReplicaLists.remove(isr, brokerId);
    departingBrokerIds = new int[] {brokerId};
  }

  private Result computeResult(Election election) {
    if (isIsrUnverified && !allowsLastLeader()) {
      isr = BrokerIds.NONE;
    }
    boolean isComplete = canCompleteReassignment();
    boolean awaitsLeader = isComplete && needsLeaderApproval();
    Election effectiveElection = awaitsLeader ? Election.CLEAN : election;
    if (isComplete
        && !awaitsLeader
        && BalanceStore.isHandover(image, topic.id(), entry.index(), replicas, adding, removing)) {
      setAssignment(replicas, BrokerIds.NONE, BrokerIds.NONE);
      effectiveElection = isApprovedByLeader ? Election.PREFERRED : election;
    } else if (isComplete && !awaitsLeader) {
      isr = ReplicaLists.subtract(isr, removing);
      setAssignment(ReplicaLists.subtract(replicas, removing), BrokerIds.NONE, BrokerIds.NONE);
    }
    updateElr();
    int backlogBrokerId = findBacklogBroker();
    int leader = electLeader(effectiveElection, hasLeaderFailed() ? NO_BROKER : backlogBrokerId);
    updateBacklogMark(backlogBrokerId, leader);
    boolean isCommitBlocked = isCommitBlocked(leader);
    int[] eligibleIds = isCommitBlocked ? elr : BrokerIds.NONE;
    // With a minimum of 1, a stock controller keeps the other members after it has elected one.
    elr =
        eligibleIds.length > 1 && inputs.getMinIsr(image, topic) == 1
            ? new int[] {eligibleIds[0]}
            : eligibleIds;
    if (isr.length == 0 && !isElrEnabled && !isLogLost) {
      // Without an ELR, only the last ISR remembers who has every acknowledged record.
      isr = current.isr();
      isIsrUnverified |= BrokerIds.contains(isr, untrustedBrokerId);
    }
    if (leader == Partition.NO_LEADER && isr.length > 0 && !allowsLastLeader()) {
      recoveryState = isIsrUnverified ? Partition.RECOVERING : Partition.RECOVERED;
    }
    boolean bumpsLeaderEpoch =
        leader != current.leader()
            || !BrokerIds.containsAll(replicas, current.replicas())
            || (image.metadataVersion().bumpsLeaderEpochOnIsrShrink()
                && !BrokerIds.containsAll(isr, current.isr()));
    // Two in-sync copies survive another lost disk, unless an earlier loss counts as a third.
    boolean hasTwoCopies = leader != Partition.NO_LEADER && isr.length > 1;
    int[] unverifiedIds =
        isCommitBlocked && !hasTwoCopies ? listUnverifiedReplicas() : BrokerIds.NONE;
    var record =
        new PartitionChangeRecord(
            entry.index(),
            topic.id(),
            bumpsPartitionEpoch ? isr : getIfChanged(isr, current.isr()),
            bumpsLeaderEpoch ? leader : PartitionChangeRecord.NO_LEADER_CHANGE,
            getIfChanged(replicas, current.replicas()),
            getIfChanged(removing, current.removingReplicas()),
            getIfChanged(adding, current.addingReplicas()),
            recoveryState == current.leaderRecoveryState()
                ? PartitionChangeRecord.NO_RECOVERY_STATE_CHANGE
                : recoveryState,
            getIfChanged(elr, current.elr()),
            getIfChanged(getLastKnownElr(leader, unverifiedIds), current.lastKnownElr()),
            getChangedDirectories());
    return new Result(
        isEmpty(record) ? null : record,
        leaderSource,
        unverifiedIds.length == 0
            ? UnlistedReplicas.NONE
            : new UnlistedReplicas(unverifiedIds, ReplicaLists.subtract(eligibleIds, elr)),
        deferredIds);
  }

  /**
   * Returns whether {@code leader} cannot commit after this change. Only then may a replica outside
   * the ISR stay electable, through the ELR or a log comparison.
   */
  private boolean isCommitBlocked(int leader) {
    if (leader == Partition.NO_LEADER) {
      return true;
    }
    // Without the ELR feature, the brokers' files may have a lower minimum ISR than this node's.
    if (!isElrEnabled || !isBelowMinIsr()) {
      return false;
    }
    return appliesCurrentMinIsr(leader);
  }

  private boolean appliesCurrentMinIsr(int leader) {
    // A change of the minimum clears both lists, so a member shows that its leader is blocked.
    return !inputs.mayUseEarlierMinIsr(image, topic, leader)
        || (leader == current.leader()
            && (getPreviousMembers().length > current.isr().length
                || unlisted.brokerIds().length > 0));
  }

  /**
   * Returns whether the last ISR member of a leaderless partition may have lost records. Without
   * the ELR feature it stays in the ISR, because a stock controller never elects for an empty one,
   * and the recovery state marks it.
   */
  private static boolean hasUnverifiedIsr(Partition partition) {
    return !partition.hasLeader()
        && partition.isr().length > 0
        && partition.leaderRecoveryState() == Partition.RECOVERING;
  }

  private int[] listUnverifiedReplicas() {
    if (leaderSource == LeaderSource.UNCLEAN) {
      return BrokerIds.NONE;
    }
    int[] completeIds = unlisted.getCompleteReplicas(current, isElrEnabled && !current.hasLeader());
    return ReplicaLists.filter(
        ReplicaLists.union(completeIds, getPreviousMembers()),
        brokerId ->
            current.hasReplica(brokerId)
                && isOutsideIsr(brokerId)
                && !BrokerIds.contains(elr, brokerId));
  }

  /**
   * Returns the ISR and the ELR before this change. A stock controller can leave a broker in the
   * ELR that is no longer a replica, or without which the leader commits.
   */
  private int[] getPreviousMembers() {
    int[] eligibleIds = unlisted.getEligibleReplicas(current);
    return eligibleIds.length > 0
            && current.isr().length < getMinIsr(current.replicas(), current.addingReplicas())
        ? ReplicaLists.union(ReplicaLists.filter(eligibleIds, current::hasReplica), current.isr())
        : current.isr();
  }

  private boolean isOutsideIsr(int brokerId) {
    return BrokerIds.contains(replicas, brokerId) && !BrokerIds.contains(isr, brokerId);
  }

  private boolean isBelowMinIsr() {
    return isr.length < replicas.length && isr.length < getMinIsr(replicas, adding);
  }

  private int getMinIsr(int[] replicaIds, int[] addingIds) {
    return Partition.capMinIsr(inputs.getMinIsr(image, topic), replicaIds, addingIds);
  }

  private boolean canCompleteReassignment() {
    // After a new target, a stock controller can list a replica as both adding and removing.
    if (adding.length + removing.length == 0
        || !BrokerIds.containsAll(isr, ReplicaLists.subtract(adding, removing))) {
      return false;
    }
    if (Partition.isTargetInSync(replicas, removing, isr)) {
      return true;
    }
    // Some kept replica lags. Waiting for it is pointless only if no in-sync copy would be dropped,
    // and none from the ELR, which is empty once the minimum is reached.
    return ReplicaLists.subtract(isr, removing).length == isr.length
        && adding.length >= removing.length
        && isr.length >= inputs.getMinIsr(image, topic);
  }

  /** Whether the reassignment removes a healthy leader, whose followers may lack acks=1 records. */
  private boolean needsLeaderApproval() {
    int leaderId = current.leader();
    return !isApprovedByLeader
        && BrokerIds.contains(removing, leaderId)
        && (preferredLeaderId == NO_BROKER || preferredLeaderId == leaderId)
        && isElectable(leaderId, isr)
        && PeerCapabilities.supportsHandover(requireNonNull(image.getBroker(leaderId)));
  }

  /**
   * Below the minimum ISR the high watermark cannot advance, so a replica that leaves the ISR then
   * still has every acknowledged record.
   */
  private void updateElr() {
    if (isElrEnabled && isBelowMinIsr()) {
      int[] untrustedIds =
          hasUnverifiedIsr(current) && !allowsLastLeader()
              ? current.isr()
              : new int[] {untrustedBrokerId};
      elr =
          ReplicaLists.filter(
              ReplicaLists.subtract(getPreviousMembers(), untrustedIds), this::isOutsideIsr);
    }
  }

  /** Returns the last ISR member if it has an {@code acks=1} backlog, or {@link #NO_BROKER}. */
  private int findBacklogBroker() {
    if (!isElrEnabled) {
      return NO_BROKER;
    }
    if (hasBacklog && isr.length <= 1) {
      return isr.length == 1 ? isr[0] : current.leader();
    }
    return unlisted.findBacklogBroker(current);
  }

  /** Whether the leader leaves the ISR without a controlled shutdown, so that it may not return. */
  private boolean hasLeaderFailed() {
    Broker leader = image.getBroker(current.leader());
    return leader != null
        && !BrokerIds.contains(isr, leader.id())
        && !leader.isInControlledShutdown();
  }

  private void updateBacklogMark(int backlogBrokerId, int leader) {
    if (backlogBrokerId == NO_BROKER || leaderSource == LeaderSource.UNCLEAN) {
      return;
    }
    int[] electableIds = ReplicaLists.union(getPreviousMembers(), unlisted.brokerIds());
    if (Arrays.stream(electableIds).allMatch(id -> id == backlogBrokerId || current.isInIsr(id))) {
      // No lagging replica is electable, so RECOVERING is unnecessary or from an unclean election.
      return;
    }
    boolean isRetained =
        leader == backlogBrokerId
            || (leader == Partition.NO_LEADER
                && BrokerIds.contains(elr, backlogBrokerId)
                && !hasLeaderFailed());
    if (!isRetained) {
      recoveryState = Partition.RECOVERED;
    } else if (hasBacklog) {
      recoveryState = Partition.RECOVERING;
    }
  }

  /** Returns the leader, and adjusts the ISR, the ELR and the recovery state to it. */
  private int electLeader(Election election, int backlogBrokerId) {
    int[] candidates = isr.length > 0 ? isr : elr;
    if (isr.length == 0
        && BrokerIds.contains(elr, backlogBrokerId)
        && !allowsAnyReplica(election)) {
      candidates = new int[] {backlogBrokerId};
    }
    if (Arrays.stream(candidates).anyMatch(inputs::isSilent) && !allowsAnyReplica(election)) {
      candidates =
          ReplicaLists.filter(candidates, id -> !inputs.isSilent(id) || keepsLeadership(id));
    }
    if (elr.length > 0 && !allowsAnyReplica(election)) {
      candidates = deferUnconfirmedCandidates(candidates);
    }
    int leader;
    int preferredId = preferredLeaderId == NO_BROKER ? replicas[0] : preferredLeaderId;
    if (election == Election.PREFERRED
        && isElectable(preferredId, candidates)
        && !(current.hasLeader() && inputs.isLessResponsive(preferredId, current.leader()))) {
      leader = preferredId;
    } else {
      leader =
          isElectable(current.leader(), candidates) ? current.leader() : findElectable(candidates);
    }
    if (leader == Partition.NO_LEADER) {
      return electUncleanly(election);
    }
    if (isr.length == 0) {
      isr = new int[] {leader};
      elr = ReplicaLists.remove(elr, leader);
      leaderSource = LeaderSource.ELR;
    }
    return leader;
  }

  /**
   * Returns {@code candidates} without the brokers that might commit under an earlier minimum ISR,
   * which would end the eligibility of the ELR. Their next heartbeat repeats the election.
   */
  private int[] deferUnconfirmedCandidates(int[] candidates) {
    if (isr.length == 0 && (elr.length == 1 || getMinIsr(replicas, adding) == 1)) {
      return candidates;
    }
    deferredIds =
        ReplicaLists.filter(
            candidates, id -> isElectable(id, candidates) && !appliesCurrentMinIsr(id));
    return ReplicaLists.subtract(candidates, deferredIds);
  }

  /** A silent leader may still hold its lease, so it is deposed only if the whole ISR is silent. */
  private boolean keepsLeadership(int brokerId) {
    return brokerId == current.leader() && Arrays.stream(isr).anyMatch(id -> !inputs.isSilent(id));
  }

  private boolean allowsAnyReplica(Election election) {
    return election == Election.UNCLEAN
        || (election == Election.CONFIGURED
            && inputs.allowsUncleanElection(image, topic)
            && !isResetByRecovery(current));
  }

  /**
   * Returns whether {@code towline quorum recover} has withdrawn the ISR. No replica has failed
   * then, so the first one to register must not win before the logs are compared.
   */
  private static boolean isResetByRecovery(Partition partition) {
    return partition.isr().length + partition.elr().length + partition.lastKnownElr().length == 0
        && partition.leaderRecoveryState() == Partition.RECOVERING
        && partition.leaderEpoch() >= ForcedRecord.MIN_CLOCK_EPOCH;
  }

  private int electUncleanly(Election election) {
    boolean allowsAnyReplica = allowsAnyReplica(election);

    int leader =
        allowsAnyReplica
            ? findElectable(new int[] {inputs.findLatestLog(image, entry)})
            : Partition.NO_LEADER;
    if (leader == Partition.NO_LEADER
        && (allowsAnyReplica || allowsLastLeader())
        && isElrEnabled
        && isr.length == 0
        && elr.length == 0
        && current.lastKnownElr().length == 1) {
      leader = findElectable(current.lastKnownElr());
    }
    if (allowsAnyReplica && leader == Partition.NO_LEADER) {
      leader = findElectable(replicas);
    }
    if (leader != Partition.NO_LEADER) {
      leaderSource = LeaderSource.UNCLEAN;
      isr = new int[] {leader};
      elr = BrokerIds.NONE;
      recoveryState = Partition.RECOVERING;
    }
    return leader;
  }

  private boolean allowsLastLeader() {
    // A sole replica cannot lack records that another one has.
    return inputs.electsLastKnownLeader() || replicas.length == 1;
  }

  /** Returns the electable member of {@code candidates} that responds best, in assignment order. */
  private int findElectable(int[] candidates) {
    int leader = Partition.NO_LEADER;
    for (int brokerId : replicas) {
      if ((leader == Partition.NO_LEADER || inputs.isLessResponsive(leader, brokerId))
          && isElectable(brokerId, candidates)) {
        leader = brokerId;
      }
    }
    return leader;
  }

  private boolean isElectable(int brokerId, int[] candidates) {
    if (!BrokerIds.contains(candidates, brokerId)
        || BrokerIds.contains(departingBrokerIds, brokerId)
        || !BrokerIds.contains(replicas, brokerId)) {
      return false;
    }
    Broker broker = image.getBroker(brokerId);
    return broker != null && broker.canLeadReplica(getDirectory(brokerId));
  }

  /**
   * Returns the new {@code lastKnownElr}, which holds the last leader of a leaderless partition.
   * Its {@code unverifiedIds} follow unless a stock controller may lead, which would then elect
   * nobody.
   */
  private int[] getLastKnownElr(int leader, int[] unverifiedIds) {
    if (!isElrEnabled || leader != Partition.NO_LEADER) {
      return BrokerIds.NONE;
    }
    int[] lastLeader = current.hasLeader() ? new int[] {current.leader()} : current.lastKnownElr();
    // A stock leader fails on a last known leader that is not a replica.
    int[] brokerIds =
        ReplicaLists.filter(
            lastLeader,
            brokerId -> current.hasReplica(brokerId) && BrokerIds.contains(replicas, brokerId));
    if (!allowsLastLeader() && PeerCapabilities.hasOnlyTowlineControllers(image.cluster())) {
      // After a ClearElrRecord, the first eligible replica is the last leader.
      boolean isCleared = brokerIds.length == 0 && unverifiedIds.length > 0 && elr.length > 0;
      return ReplicaLists.union(isCleared ? new int[] {elr[0]} : brokerIds, unverifiedIds);
    }
    return brokerIds.length > 1 ? new int[] {brokerIds[0]} : brokerIds;
  }

  private Uuid getDirectory(int brokerId) {
    if (brokerId == movedBrokerId) {
      return movedDirectoryId;
    }
    return current.hasReplica(brokerId)
        ? current.getDirectory(brokerId)
        : DirectoryIds.getInitialDirectory(image.getBroker(brokerId));
  }

  private @Nullable List<Uuid> getChangedDirectories() {
    if (!image.metadataVersion().supportsDirectoryAssignment()
        || (movedBrokerId == NO_BROKER && Arrays.equals(replicas, current.replicas()))) {
      return null;
    }
    var directories = new ArrayList<Uuid>(replicas.length);
    for (int brokerId : replicas) {
      directories.add(getDirectory(brokerId));
    }
    return directories.equals(current.directories()) ? null : directories;
  }

  private static int @Nullable [] getIfChanged(int[] target, int[] previous) {
    return Arrays.equals(target, previous) ? null : target;
  }

  private static boolean isEmpty(PartitionChangeRecord record) {
    return record.isr() == null
        && record.leader() == PartitionChangeRecord.NO_LEADER_CHANGE
        && record.replicas() == null
        && record.removingReplicas() == null
        && record.addingReplicas() == null
        && record.leaderRecoveryState() == PartitionChangeRecord.NO_RECOVERY_STATE_CHANGE
        && record.eligibleLeaderReplicas() == null
        && record.lastKnownElr() == null
        && record.directories() == null;
  }
}
