package io.towline.controller.partition;

import io.towline.controller.election.Election;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Arrays;

/** Starts, changes and cancels the reassignment of one partition, for requests and the balancer. */
public record Reassignments(ElectionRules rules, AutomaticMinIsr automaticMinIsr) {

  /** Returns the replicas that {@code partition} has once its reassignment completes. */
  public static int[] getTarget(Partition partition) {
    return ReplicaLists.subtract(partition.replicas(), partition.removingReplicas());
  }

  /** Starts a move of the balancer, and returns the partition's next state. */
  public Partition startMove(ChangeSet changes, PartitionEntry entry, int[] target) {
    Partition next = startReassignment(changes, entry, target);
    if (target.length != entry.partition().replicas().length) {
      ReplicaExpansions.recordReassignment(changes, entry.topic(), target);
      ReplicaExpansions.unlistIfSettled(changes, entry.topic().name(), /* isFixed= */ true);
    }
    return next;
  }

  /** Starts a {@link BalanceStore#isHandover handover}, whose move the caller has stored. */
  public void startHandover(ChangeSet changes, PartitionEntry entry, int[] target) {
    Partition partition = entry.partition();
    PartitionWriter.applyEvent(
        rules,
        changes,
        entry,
        new PartitionEvent.Assign(
            target,
            BrokerIds.NONE,
            new int[] {partition.leader()},
            partition.isr(),
            Election.CLEAN));
  }

  public void electPreferredLeader(ChangeSet changes, PartitionEntry entry) {
    PartitionWriter.applyEvent(rules, changes, entry, new PartitionEvent.Elect(Election.PREFERRED));
  }

  /** Cancels a reassignment. Throws {@link ApiException} where that needs an unclean election. */
  public void cancelCleanly(ChangeSet changes, PartitionEntry entry) {
    cancelReassignment(changes, entry, /* allowsUncleanElection= */ false);
  }

  Partition startReassignment(ChangeSet changes, PartitionEntry entry, int[] target) {
    Partition partition = entry.partition();
    // A replica that an earlier reassignment is still adding remains one to wait for.
    int[] established = ReplicaLists.subtract(partition.replicas(), partition.addingReplicas());
    int[] adding = ReplicaLists.sort(ReplicaLists.subtract(target, established));
    int[] retained = partition.replicas();
    if (hasCopiesWithoutAdditions(changes.getImage(), entry)) {
      // An abandoned addition would otherwise count as established, and raise the minimum ISR's
      // cap.
      retained = ReplicaLists.union(established, partition.isr());
    }
    int[] removing = ReplicaLists.sort(ReplicaLists.subtract(retained, target));
    int[] replicas = ReplicaLists.union(target, removing);
    if (BalanceStore.findMoveTarget(changes.getImage(), entry.topic().id(), entry.index())
        != null) {
      // This replaces the balancer's move, even if it has the same target or resembles a handover.
      changes.append(BalanceStore.createMoveRemoval(entry.topic().id(), entry.index()));
    }
    Partition next =
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.Assign(replicas, adding, removing, partition.isr(), Election.CLEAN));
    automaticMinIsr.handleReassignment(changes, entry.topic().name(), target);
    return next;
  }

  void cancelReassignment(ChangeSet changes, PartitionEntry entry, boolean allowsUncleanElection) {
    Partition partition = entry.partition();
    if (!partition.isReassigning()) {
      throw new ApiException(ErrorCode.NO_REASSIGNMENT_IN_PROGRESS);
    }
    if (awaitsOnlyHandover(partition)) {
      // Otherwise a repeated cancellation would revert the first one and keep the added leader.
      throw new ApiException(
          ErrorCode.NO_REASSIGNMENT_IN_PROGRESS,
          "The target replicas are in sync, and leader %d is completing the reassignment."
              .formatted(partition.leader()));
    }
    int[] replicas = ReplicaLists.subtract(partition.replicas(), partition.addingReplicas());
    int[] isr = ReplicaLists.subtract(partition.isr(), partition.addingReplicas());
    if (isr.length == 0) {
      if (replicas.length == 0 || !allowsUncleanElection) {
        throw ReplicaTargets.createError(
            "cannot be reverted without an unclean leader election: no original replica is in the ISR");
      }
      isr = new int[] {replicas[0]};
    } else if (!hasCopiesWithoutAdditions(changes.getImage(), entry) && !allowsUncleanElection) {
      throw ReplicaTargets.createError(
          "cannot be reverted while fewer than min.insync.replicas of the original replicas %s are in sync, because that could delete a needed copy. Reassign to them instead, which completes once they have caught up"
              .formatted(Arrays.toString(replicas)));
    }
    Broker leader = changes.getImage().getBroker(partition.leader());
    if (leader != null
        && BrokerIds.contains(partition.addingReplicas(), leader.id())
        && PeerCapabilities.supportsHandover(leader)) {
      // A leader hands over its acks=1 records only to a target that is in sync.
      if (BrokerIds.containsAll(partition.isr(), replicas)) {
        // A stock controller never completes while a replica is both adding and removing.
        int[] leaderIds = {leader.id()};
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.Assign(
                ReplicaLists.union(replicas, leaderIds),
                BrokerIds.NONE,
                leaderIds,
                ReplicaLists.union(isr, leaderIds),
                Election.CLEAN));
        return;
      }
      if (!allowsUncleanElection) {
        throw ReplicaTargets.createError(
            "cannot be reverted while the added replica %d leads and one of the original replicas %s is out of sync, because that could delete acks=1 records. Reassign to them instead, or to those in sync"
                .formatted(leader.id(), Arrays.toString(replicas)));
      }
    }
    PartitionWriter.applyEvent(
        rules,
        changes,
        entry,
        new PartitionEvent.Assign(
            replicas, BrokerIds.NONE, BrokerIds.NONE, isr, Election.CONFIGURED));
  }

  /** Returns whether only the leader's removal remains, which stock would have completed. */
  private static boolean awaitsOnlyHandover(Partition partition) {
    int[] removing = partition.removingReplicas();
    return partition.addingReplicas().length == 0
        && Arrays.equals(removing, new int[] {partition.leader()})
        && Partition.isTargetInSync(partition.replicas(), removing, partition.isr());
  }

  /**
   * Returns whether deleting the adding replicas leaves each committed record its minimum of
   * copies.
   */
  private boolean hasCopiesWithoutAdditions(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    int[] adding = partition.addingReplicas();
    int[] completeIds =
        ReplicaLists.filter(
            ReplicaLists.union(partition.isr(), partition.elr()), partition::hasReplica);
    return adding.length == 0
        || ReplicaLists.subtract(completeIds, adding).length
            >= Partition.capMinIsr(
                rules.getMinIsr(image, entry.topic()), partition.replicas(), adding);
  }
}
