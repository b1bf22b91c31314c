package io.towline.controller.partition;
import io.towline.controller.election.Election;
import io.towline.controller.election.ReplicaLists;

import static java.util.Objects.requireNonNull;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.raft.core.log.ForcedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one PartitionChangeRecord. The caller sets its targets; {@link #append} then completes a
 * reassignment, maintains the eligible leader replicas (ELR), elects, and writes what differs.
 */
final class PartitionChange {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionChange.class);
  private static final int NO_BROKER = -1;

  private final ElectionRules rules;
  private final ChangeSet changes;
  private final MetadataView image;
  private final Topic topic;
  private final int index;
  private final PartitionKey key;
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
  private boolean isUncleanElection;
  private boolean hasBacklog;
  private boolean isApprovedByLeader;
  private int movedBrokerId = NO_BROKER;
  private Uuid movedDirectoryId = DirectoryIds.UNASSIGNED;

  PartitionChange(
      ElectionRules rules, ChangeSet changes, Topic topic, int index, Partition current) {
    this.rules = rules;
    this.changes = changes;
    this.topic = topic;
    this.index = index;
    this.current = current;
    key = new PartitionKey(topic.id(), index);
    image = changes.getImage();
    isElrEnabled = image.features().isElrEnabled();
    replicas = current.replicas();
    adding = current.addingReplicas();
    removing = current.removingReplicas();
    isr = current.isr();
    recoveryState = current.leaderRecoveryState();
    isIsrUnverified = hasUnverifiedIsr(current);
  }

  PartitionChange(ElectionRules rules, ChangeSet changes, PartitionEntry entry) {
    this(rules, changes, entry.topic(), entry.index(), entry.partition());
  }

  PartitionChange setIsr(int[] targetIsr) {
    isr = targetIsr;
    return this;
  }

  /** Makes {@code brokerId}, whose log has won a comparison, the only member of the ISR. */
  PartitionChange setComparedLeader(int brokerId) {
    isIsrUnverified = false;
    recoveryState = Partition.RECOVERED;
    return setIsr(new int[] {brokerId});
  }

  /** Writes the ISR even if it is unchanged, which raises the partition epoch. */
  PartitionChange setBumpsPartitionEpoch(boolean value) {
    bumpsPartitionEpoch = value;
    return this;
  }

  /**
   * Makes the replicas outside the ISR wait for its last member, whose {@code acks=1} records they
   * lack. See {@link Backlogs}.
   */
  PartitionChange setHasBacklog(boolean value) {
    hasBacklog = value;
    return this;
  }

  /**
   * Lets a reassignment remove the leader, which has found its {@code acks=1} records in the ISR.
   */
  PartitionChange setApprovedByLeader(boolean value) {
    isApprovedByLeader = value;
    return this;
  }

  PartitionChange setRecoveryState(byte targetState) {
    recoveryState = targetState;
    return this;
  }

  PartitionChange setAssignment(int[] targetReplicas, int[] targetAdding, int[] targetRemoving) {
    replicas = targetReplicas;
    adding = targetAdding;
    removing = targetRemoving;
    return this;
  }

  PartitionChange setDirectory(int brokerId, Uuid directoryId) {
    movedBrokerId = brokerId;
    movedDirectoryId = directoryId;
    return this;
  }

  /** Takes {@code brokerId} out of the ISR and keeps it from being elected. */
  PartitionChange removeBroker(int brokerId) {
    return setIsr(ReplicaLists.remove(isr, brokerId)).setDepartingBrokers(new int[] {brokerId});
  }

  /** Keeps {@code brokerIds} from being elected, although their registrations are still active. */
  PartitionChange setDepartingBrokers(int[] brokerIds) {
    departingBrokerIds = brokerIds;
    return this;
  }

  /** Makes {@link Election#PREFERRED} elect {@code brokerId} instead of the first replica. */
  PartitionChange setPreferredLeader(int brokerId) {
    preferredLeaderId = brokerId;
    return this;
  }

  /**
   * Keeps {@code brokerId} out of the ELR, because it may have lost records.
   *
   * @param isLost whether its log is known to be gone, so that it also leaves an ISR of one if the
   *     ELR feature is off
   */
  PartitionChange setUntrustedBroker(int brokerId, boolean isLost) {
    isLogLost = isLost && !allowsLastLeader();
    untrustedBrokerId = brokerId;
    return this;
  }

  /** Appends the record, unless nothing differs. */
  void append(Election election) {
    if (isIsrUnverified && !allowsLastLeader()) {
      isr = BrokerIds.NONE;
    }
    boolean isComplete = canCompleteReassignment();
    boolean awaitsLeader = isComplete && needsLeaderApproval();
    if (isComplete && !awaitsLeader) {
      isr = ReplicaLists.subtract(isr, removing);
      setAssignment(ReplicaLists.subtract(replicas, removing), BrokerIds.NONE, BrokerIds.NONE);
    }
    updateElr();
    int backlogBrokerId = findBacklogBroker();
    int leader =
        electLeader(
            awaitsLeader ? Election.CLEAN : election,
            hasLeaderFailed() ? NO_BROKER : backlogBrokerId);
    updateBacklogMark(backlogBrokerId, leader);
    boolean isCommitBlocked = isCommitBlocked(leader);
    int[] eligibleIds = isCommitBlocked ? elr : BrokerIds.NONE;
    // With a minimum of 1, a stock controller keeps the other members after it has elected one.
    elr =
        eligibleIds.length > 1 && rules.getMinIsr(image, topic) == 1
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
            index,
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
    if (!isEmpty(record)) {
      changes.append(record);
      rules.getDepartures().recordChange(key, current, replicas, isr);
    }
    if (unverifiedIds.length > 0 || !rules.getUnverifiedReplicas().isEmpty()) {
      rules
          .getUnverifiedReplicas()
          .setBrokerIds(
              key,
              requireNonNull(image.getPartition(topic.id(), index)),
              unverifiedIds,
              ReplicaLists.subtract(eligibleIds, elr));
    }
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
    return !rules.mayUseEarlierMinIsr(image, topic, leader)
        || (leader == current.leader()
            && (getPreviousMembers().length > current.isr().length
                || rules.getUnverifiedReplicas().getBrokerIds(key, current).length > 0));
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
    if (isUncleanElection) {
      return BrokerIds.NONE;
    }
    int[] completeIds =
        rules
            .getUnverifiedReplicas()
            .getCompleteReplicas(key, current, isElrEnabled && !current.hasLeader());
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
    int[] eligibleIds = rules.getUnverifiedReplicas().getEligibleReplicas(key, current);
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
    return Partition.capMinIsr(rules.getMinIsr(image, topic), replicaIds, addingIds);
  }

  private boolean canCompleteReassignment() {
    if ((adding.length == 0
            && removing.length
                == 0) // After a new target, a stock controller can list a replica as both adding
        // and removing.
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
        && isr.length >= rules.getMinIsr(image, topic);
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
    return Backlogs.findBroker(key, current, rules.getUnverifiedReplicas());
  }

  /** Whether the leader leaves the ISR without a controlled shutdown, so that it may not return. */
  private boolean hasLeaderFailed() {
    Broker leader = image.getBroker(current.leader());
    return leader != null
        && !BrokerIds.contains(isr, leader.id())
        && !leader.isInControlledShutdown();
  }

  private void updateBacklogMark(int backlogBrokerId, int leader) {
    if (backlogBrokerId == NO_BROKER || isUncleanElection) {
      return;
    }
    int[] electableIds =
        ReplicaLists.union(
            getPreviousMembers(), rules.getUnverifiedReplicas().getBrokerIds(key, current));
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
    Set<Integer> silentIds = rules.getSilentBrokerIds();
    if (!silentIds.isEmpty() && !allowsAnyReplica(election)) {
      candidates =
          ReplicaLists.filter(
              candidates, brokerId -> !silentIds.contains(brokerId) || keepsLeadership(brokerId));
    }
    if (elr.length > 0 && !allowsAnyReplica(election)) {
      candidates = deferUnconfirmedCandidates(candidates);
    }
    int leader;
    int preferredId = preferredLeaderId == NO_BROKER ? replicas[0] : preferredLeaderId;
    if (election == Election.PREFERRED
        && isElectable(preferredId, candidates)
        && !(current.hasLeader() && rules.isLessResponsive(preferredId, current.leader()))) {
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
      rules.countElrElection();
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
    int[] deferredIds =
        ReplicaLists.filter(
            candidates, id -> isElectable(id, candidates) && !appliesCurrentMinIsr(id));
    Arrays.stream(deferredIds).forEach(rules.getDeferredLeaderIds()::add);
    return ReplicaLists.subtract(candidates, deferredIds);
  }

  /** A silent leader may still hold its lease, so it is deposed only if the whole ISR is silent. */
  private boolean keepsLeadership(int brokerId) {
    return brokerId == current.leader()
        && Arrays.stream(isr).anyMatch(id -> !rules.getSilentBrokerIds().contains(id));
  }

  private boolean allowsAnyReplica(Election election) {
    return election == Election.UNCLEAN
        || (election == Election.CONFIGURED
            && rules.allowsUncleanElection(image, topic)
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
            ? findElectable(new int[] {rules.findLatestLog(key, image)})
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
      LOG.warn(
          "Unclean election of broker {} for {}-{}: no replica in ISR {} or ELR {} is available; acknowledged records may be lost",
          leader,
          topic.name(),
          index,
          Arrays.toString(current.isr()),
          Arrays.toString(current.elr()));
      rules.countUncleanElection();
      isUncleanElection = true;
      isr = new int[] {leader};
      elr = BrokerIds.NONE;
      recoveryState = Partition.RECOVERING;
    }
    return leader;
  }

  private boolean allowsLastLeader() {
    // A sole replica cannot lack records that another one has.
    return rules.electsLastKnownLeader() || replicas.length == 1;
  }

  /** Returns the first electable member of {@code candidates} in assignment order. */
  private int findElectable(int[] candidates) {
    for (int brokerId : replicas) {
      if (isElectable(brokerId, candidates)) {
        return brokerId;
      }
    }
    return Partition.NO_LEADER;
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
        : ReplicaTargets.getInitialDirectory(image, brokerId);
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
