package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private boolean allowsEmptyIsr;
  private boolean isUncleanElection;
  private int movedBrokerId = NO_BROKER;
  private Uuid movedDirectoryId = DirectoryIds.UNASSIGNED;

  PartitionChange(
      ElectionRules rules, ChangeSet changes, Topic topic, int index, Partition current) {
    this.rules = rules;
    this.changes = changes;
    this.topic = topic;
    this.index = index;
    this.current = current;
    image = changes.getImage();
    isElrEnabled = image.features().isElrEnabled();
    replicas = current.replicas();
    adding = current.addingReplicas();
    removing = current.removingReplicas();
    isr = current.isr();
    recoveryState = current.leaderRecoveryState();
  }

  PartitionChange(ElectionRules rules, ChangeSet changes, PartitionEntry entry) {
    this(rules, changes, entry.topic(), entry.index(), entry.partition());
  }

  PartitionChange setIsr(int[] targetIsr) {
    isr = targetIsr;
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
   * @param leavesLastIsr whether it also leaves an ISR of one if the ELR feature is off
   */
  PartitionChange setUntrustedBroker(int brokerId, boolean leavesLastIsr) {
    allowsEmptyIsr = leavesLastIsr && !allowsLastLeader();
    untrustedBrokerId = brokerId;
    return this;
  }

  /** Appends the record, unless nothing differs. */
  void append(Election election) {
    if (canCompleteReassignment()) {
      isr = ReplicaLists.subtract(isr, removing);
      setAssignment(ReplicaLists.subtract(replicas, removing), BrokerIds.NONE, BrokerIds.NONE);
    }
    updateElr();
    int leader = electLeader(election);
    if (isr.length == 0 && !isElrEnabled && !allowsEmptyIsr) {
      // Without an ELR, only the last ISR remembers who has every acknowledged record.
      isr = current.isr();
    }
    boolean bumpsLeaderEpoch =
        leader != current.leader()
            || !BrokerIds.containsAll(replicas, current.replicas())
            || (image.metadataVersion().bumpsLeaderEpochOnIsrShrink()
                && !BrokerIds.containsAll(isr, current.isr()));
    var record =
        new PartitionChangeRecord(
            index,
            topic.id(),
            getIfChanged(isr, current.isr()),
            bumpsLeaderEpoch ? leader : PartitionChangeRecord.NO_LEADER_CHANGE,
            getIfChanged(replicas, current.replicas()),
            getIfChanged(removing, current.removingReplicas()),
            getIfChanged(adding, current.addingReplicas()),
            recoveryState == current.leaderRecoveryState()
                ? PartitionChangeRecord.NO_RECOVERY_STATE_CHANGE
                : recoveryState,
            getIfChanged(elr, current.elr()),
            getIfChanged(getLastKnownLeader(leader), current.lastKnownElr()),
            getChangedDirectories());
    if (!isEmpty(record)) {
      changes.append(record);
      updateUnverifiedReplicas();
    }
  }

  private void updateUnverifiedReplicas() {
    UnverifiedReplicas unverified = rules.getUnverifiedReplicas();
    if (untrustedBrokerId == NO_BROKER && unverified.isEmpty()) {
      return;
    }
    var key = new PartitionKey(topic.id(), index);
    int[] brokerIds = unverified.getBrokerIds(key, current);
    if (untrustedBrokerId != NO_BROKER) {
      brokerIds = ReplicaLists.union(brokerIds, new int[] {untrustedBrokerId});
    }
    // Without the ELR feature, the brokers' files may have a lower minimum ISR than this node's.
    boolean isCommitBlocked = isElrEnabled ? isBelowMinIsr() : isr.length == 0;
    unverified.setBrokerIds(
        key,
        requireNonNull(image.getPartition(topic.id(), index)),
        isCommitBlocked && !isUncleanElection
            ? ReplicaLists.filter(brokerIds, brokerId -> BrokerIds.contains(replicas, brokerId))
            : BrokerIds.NONE);
  }

  private boolean isBelowMinIsr() {
    return isr.length < replicas.length && isr.length < rules.getMinIsr(image, topic);
  }

  private boolean canCompleteReassignment() {
    if ((adding.length == 0 && removing.length == 0) || !BrokerIds.containsAll(isr, adding)) {
      return false;
    }
    int[] keptIsr = ReplicaLists.subtract(isr, removing);
    if (keptIsr.length == replicas.length - removing.length) {
      return keptIsr.length > 0;
    }
    // Some kept replica lags. Waiting for it is pointless only if no in-sync copy would be dropped,
    // and none from the ELR, which is empty once the minimum is reached.
    return keptIsr.length == isr.length
        && adding.length >= removing.length
        && isr.length >= rules.getMinIsr(image, topic);
  }

  /**
   * Below the minimum ISR the high watermark cannot advance, so a replica that leaves the ISR then
   * still has every acknowledged record.
   */
  private void updateElr() {
    if (isElrEnabled && isBelowMinIsr()) {
      int[] formerMembers =
          ReplicaLists.subtract(ReplicaLists.union(current.elr(), current.isr()), isr);
      elr =
          ReplicaLists.filter(
              formerMembers,
              brokerId -> brokerId != untrustedBrokerId && BrokerIds.contains(replicas, brokerId));
    }
  }

  /** Returns the leader, and adjusts the ISR, the ELR and the recovery state to it. */
  private int electLeader(Election election) {
    int[] candidates = isr.length > 0 ? isr : elr;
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

  private int electUncleanly(Election election) {
    boolean allowsAnyReplica =
        election == Election.UNCLEAN
            || (election == Election.CONFIGURED && rules.allowsUncleanElection(image, topic));

    int leader =
        allowsAnyReplica
            ? findElectable(
                new int[] {rules.findLatestLog(new PartitionKey(topic.id(), index), image)})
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
   */
  private int[] getLastKnownLeader(int leader) {
    if (!isElrEnabled) {
      return current.lastKnownElr();
    }
    if (leader != Partition.NO_LEADER) {
      return BrokerIds.NONE;
    }
    int[] lastLeader = current.hasLeader() ? new int[] {current.leader()} : current.lastKnownElr();
    // A stock leader fails on a last known leader that is not a replica.
    return ReplicaLists.filter(lastLeader, brokerId -> BrokerIds.contains(replicas, brokerId));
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
