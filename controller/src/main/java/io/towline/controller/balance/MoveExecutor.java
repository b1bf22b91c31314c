package io.towline.controller.balance;

import io.towline.controller.balance.plan.Move;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.partition.Reassignments;
import io.towline.controller.partition.ReplicaTargets;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ApiException;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one move as an ordinary reassignment, which removes a replica only once its
 * replacement is in sync. A record beside it tells a successor that the balancer owns it.
 */
record MoveExecutor(Reassignments reassignments, BrokerSignals signals, boolean electsLeaders) {

  /** The state of a move that has started. */
  enum State {
    COPYING,
    /** It waits for a broker that is down, and uses no bandwidth. */
    STALLED,
    /** It waits for a broker that is lost or draining, so it is to be reverted. */
    OBSOLETE,
    COMPLETED,
    /** The topic was deleted, or an operator has cancelled or replaced the reassignment. */
    REPLACED
  }

  static @Nullable PartitionEntry findEntry(MetadataView image, Uuid topicId, int index) {
    Topic topic = image.getTopic(topicId);
    Partition partition = topic == null || index < 0 ? null : topic.getPartition(index);
    return topic == null || partition == null ? null : new PartitionEntry(topic, index, partition);
  }

  /** Returns whether {@code move} still obeys the rules under which it was planned. */
  boolean isValid(
      MetadataView image, Move move, Partition partition, Map<Integer, BrokerRole> roles) {
    if (partition.isReassigning() || !Arrays.equals(partition.replicas(), move.source())) {
      return false;
    }
    for (int brokerId : move.listAddedReplicas()) {
      Broker broker = image.getBroker(brokerId);
      if (broker == null
          || !broker.isActive()
          || ReplicaTargets.isFullyCordoned(broker)
          || roles.get(brokerId) != BrokerRole.AVAILABLE) {
        return false;
      }
    }
    if (move.reason() != MoveReason.BALANCE) {
      return true;
    }
    boolean takesLeadership =
        !BrokerIds.contains(move.target(), partition.leader())
            || (move.target()[0] != move.source()[0] && move.target()[0] != partition.leader());
    return !(takesLeadership && signals.isExempt(partition.leader()))
        && !BalanceStore.getManualPartitions(image, move.topicId()).test(move.index());
  }

  /** Returns whether the partition has the leader and the in-sync replicas that its move needs. */
  static boolean isReady(MetadataView image, Move move, Partition partition) {
    return ReplicaTargets.isActive(image, partition.leader())
        && (move.reason() == MoveReason.BALANCE
            ? partition.isr().length == partition.replicas().length
            : Move.canComplete(partition, move.target()));
  }

  /**
   * Starts a move that is valid and ready, and returns whether it has replicas to add or to remove.
   */
  boolean startMove(ChangeSet changes, Move move, PartitionEntry entry) {
    if (!reassignments.startMove(changes, entry, move.target()).isReassigning()) {
      electLeader(changes, move);
      return false;
    }
    changes.append(
        BalanceStore.createMoveRecord(
            new BalanceStore.StoredMove(
                move.topicId(), move.index(), move.reason().name(), move.target())));
    return true;
  }

  static State getState(MetadataView image, Move move, Map<Integer, BrokerRole> roles) {
    PartitionEntry entry = findEntry(image, move.topicId(), move.index());
    if (entry == null
        || !Arrays.equals(Reassignments.getTarget(entry.partition()), move.target())) {
      return State.REPLACED;
    }
    Partition partition = entry.partition();
    if (!partition.isReassigning()) {
      return State.COMPLETED;
    }
    State state = partition.hasLeader() ? State.COPYING : State.STALLED;
    for (int brokerId : move.target()) {
      if (partition.isInIsr(brokerId) || !partition.isAwaitedByReassignment(brokerId)) {
        continue;
      }
      Broker broker = image.getBroker(brokerId);
      boolean isUp = broker != null && broker.canLeadReplica(partition.getDirectory(brokerId));
      boolean isAdded = BrokerIds.contains(partition.addingReplicas(), brokerId);
      boolean isEvacuated = roles.getOrDefault(brokerId, BrokerRole.LOST).isEvacuated();
      if ((isEvacuated && (isAdded || !isUp))
          || (isAdded && !isUp && broker != null && broker.isActive())) {
        return State.OBSOLETE;
      }
      state = isUp ? state : State.STALLED;
    }
    return state;
  }

  /** Reverts a move in progress, and returns false if that could lose a record. */
  boolean revertMove(ChangeSet changes, Move move) {
    PartitionEntry entry = findEntry(changes.getImage(), move.topicId(), move.index());
    try {
      if (entry != null) {
        reassignments.cancelCleanly(changes, entry);
      }
      return true;
    } catch (ApiException _) {
      return false;
    }
  }

  /** Ends the balancer's ownership of a move, and elects its leader if it has completed. */
  void endMove(ChangeSet changes, Move move, boolean isCompleted) {
    if (isCompleted) {
      electLeader(changes, move);
    }
    changes.append(BalanceStore.createMoveRemoval(move.topicId(), move.index()));
  }

  private void electLeader(ChangeSet changes, Move move) {
    PartitionEntry entry = findEntry(changes.getImage(), move.topicId(), move.index());
    if (entry != null
        && electsLeaders
        && entry.partition().hasLeader()
        && !entry.partition().hasPreferredLeader()
        && !signals.isExempt(entry.partition().leader())) {
      reassignments.electPreferredLeader(changes, entry);
    }
  }
}
