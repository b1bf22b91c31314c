package io.towline.controller.election;

import io.towline.controller.election.PartitionTransition.LeaderSource;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next state of a partition, which the steps of a {@link PartitionTransition} change. */
final class PartitionDraft {
  static final int NO_BROKER = -1;

  final ElectionInputs inputs;
  final MetadataView image;
  final PartitionEntry entry;
  int[] replicas;
  int[] adding;
  int[] removing;
  int[] isr;
  int[] elr = BrokerIds.NONE;
  byte recoveryState;
  LeaderSource leaderSource = LeaderSource.ISR;
  int[] departingBrokerIds = BrokerIds.NONE;
  int movedBrokerId = NO_BROKER;
  Uuid movedDirectoryId = DirectoryIds.UNASSIGNED;

  private final Partition current;

  PartitionDraft(ElectionInputs inputs, MetadataView image, PartitionEntry entry) {
    this.inputs = inputs;
    this.image = image;
    this.entry = entry;
    current = entry.partition();
    replicas = current.replicas();
    adding = current.addingReplicas();
    removing = current.removingReplicas();
    isr = current.isr();
    recoveryState = current.leaderRecoveryState();
  }

  /** Returns the difference from the current state, or null if there is none. */
  @Nullable PartitionChangeRecord createRecord(
      int leader, int[] lastKnownElr, boolean bumpsPartitionEpoch) {
    var record =
        new PartitionChangeRecord(
            entry.index(),
            entry.topic().id(),
            bumpsPartitionEpoch ? isr : getIfChanged(isr, current.isr()),
            bumpsLeaderEpoch(leader) ? leader : PartitionChangeRecord.NO_LEADER_CHANGE,
            getIfChanged(replicas, current.replicas()),
            getIfChanged(removing, current.removingReplicas()),
            getIfChanged(adding, current.addingReplicas()),
            recoveryState == current.leaderRecoveryState()
                ? PartitionChangeRecord.NO_RECOVERY_STATE_CHANGE
                : recoveryState,
            getIfChanged(elr, current.elr()),
            getIfChanged(lastKnownElr, current.lastKnownElr()),
            getChangedDirectories());
    return isEmpty(record) ? null : record;
  }

  boolean bumpsLeaderEpoch(int leader) {
    return leader != current.leader()
        || !BrokerIds.containsAll(replicas, current.replicas())
        || (image.metadataVersion().bumpsLeaderEpochOnIsrShrink()
            && !BrokerIds.containsAll(isr, current.isr()));
  }

  void setAssignment(int[] targetReplicas, int[] targetAdding, int[] targetRemoving) {
    replicas = targetReplicas;
    adding = targetAdding;
    removing = targetRemoving;
  }

  void removeBroker(int brokerId) {
    isr = ReplicaLists.remove(isr, brokerId);
    departingBrokerIds = new int[] {brokerId};
  }

  boolean isOutsideIsr(int brokerId) {
    return BrokerIds.contains(replicas, brokerId) && !BrokerIds.contains(isr, brokerId);
  }

  boolean isBelowMinIsr() {
    return isr.length < replicas.length && isr.length < getMinIsr(replicas, adding);
  }

  int getMinIsr(int[] replicaIds, int[] addingIds) {
    return Partition.capMinIsr(inputs.getMinIsr(image, entry.topic()), replicaIds, addingIds);
  }

  boolean allowsLastLeader() {
    // A sole replica cannot lack records that another one has.
    return inputs.electsLastKnownLeader() || replicas.length == 1;
  }

  boolean isElectable(int brokerId, int[] candidates) {
    if (!BrokerIds.contains(candidates, brokerId)
        || BrokerIds.contains(departingBrokerIds, brokerId)
        || !BrokerIds.contains(replicas, brokerId)) {
      return false;
    }
    Broker broker = image.getBroker(brokerId);
    return broker != null && broker.canLeadReplica(getDirectory(brokerId));
  }

  Uuid getDirectory(int brokerId) {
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
