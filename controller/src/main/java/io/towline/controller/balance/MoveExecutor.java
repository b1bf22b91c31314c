package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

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
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one move as an ordinary reassignment, which removes a replica only once its
 * replacement is in sync. A record beside it tells a successor that the balancer owns it.
 */
record MoveExecutor(Reassignments reassignments, BrokerSignals signals) {

  /** The state of a move that has started. */
  enum State {
    COPYING,
    /** It waits for a broker that is down or full, and uses no bandwidth. */
    STALLED,
    /**
     * It waits for a lost or draining broker, is a handover with a lagging replica, or only
     * balances and would remove a leader that has become exempt.
     */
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
    // Only a repair gives a running move another target.
    if (!Arrays.equals(Reassignments.getTarget(partition), move.source())
        || (partition.isReassigning()
            && (move.reason() == MoveReason.BALANCE
                || !Move.isOwned(image, move.topicId(), move.index(), partition)))) {
      return false;
    }
    for (int brokerId : move.listAddedReplicas()) {
      Broker broker = image.getBroker(brokerId);
      if (broker == null
          || !broker.isActive()
          || broker.isFullyCordoned()
          || roles.get(brokerId) != BrokerRole.AVAILABLE) {
        return false;
      }
    }
    if (move.reason() != MoveReason.BALANCE) {
      return true;
    }
    // An earlier controller would complete a handover by removing the leader's replica.
    if (move.changesOnlyLeader()
        && handsOver(image, partition)
        && !PeerCapabilities.areAllControllersAtLeast(image.cluster(), PeerVersion.RELEASE_0_4)) {
      return false;
    }
    boolean takesLeadership =
        !BrokerIds.contains(move.target(), partition.leader())
            || (move.target()[0] != move.source()[0] && move.target()[0] != partition.leader());
    return !(takesLeadership && signals.keepsLeaderships(image, partition.leader()))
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
   * Starts a move that is valid and ready, and returns it as it runs, or null if it is complete. A
   * copy changes no leader whose replica stays: the next plan does that, through a handover.
   */
  @Nullable Move startMove(ChangeSet changes, Move move, PartitionEntry entry) {
    Partition partition = entry.partition();
    if (move.changesOnlyLeader()) {
      if (partition.leader() != move.target()[0] && handsOver(changes.getImage(), partition)) {
        storeMove(changes, move);
        reassignments.startHandover(changes, entry, move.target());
        return move;
      }
      Partition next = reassignments.startMove(changes, entry, move.target());
      if (!next.hasPreferredLeader()) {
        reassignments.electPreferredLeader(
            changes, new PartitionEntry(entry.topic(), entry.index(), next));
      }
      return null;
    }
    int[] source = Move.listEstablishedReplicas(partition);
    int firstId = BrokerIds.contains(move.target(), source[0]) ? source[0] : partition.leader();
    int[] target =
        BrokerIds.contains(move.target(), partition.leader())
            ? moveToFront(move.target(), firstId)
            : move.target();
    if (!reassignments.startMove(changes, entry, target).isReassigning()) {
      return null;
    }
    var started =
        new Move(move.topicId(), move.index(), source, target, move.sizeBytes(), move.reason());
    storeMove(changes, started);
    return started;
  }

  private static boolean handsOver(MetadataView image, Partition partition) {
    Broker leader = image.getBroker(partition.leader());
    return leader != null && PeerCapabilities.supportsHandover(leader);
  }

  private static void storeMove(ChangeSet changes, Move move) {
    changes.append(
        BalanceStore.createMoveRecord(
            new BalanceStore.StoredMove(
                move.topicId(), move.index(), move.reason().name(), move.target())));
  }

  private static int[] moveToFront(int[] brokerIds, int firstId) {
    return IntStream.concat(
            IntStream.of(firstId), Arrays.stream(brokerIds).filter(id -> id != firstId))
        .toArray();
  }

  State getState(MetadataView image, Move move, Map<Integer, BrokerRole> roles) {
    PartitionEntry entry = findEntry(image, move.topicId(), move.index());
    if (entry == null || BalanceStore.findMoveTarget(image, move.topicId(), move.index()) == null) {
      return State.REPLACED;
    }
    Partition partition = entry.partition();
    if (BalanceStore.isHandover(
        image,
        move.topicId(),
        move.index(),
        partition.replicas(),
        partition.addingReplicas(),
        partition.removingReplicas())) {
      return partition.isr().length == partition.replicas().length ? State.COPYING : State.OBSOLETE;
    } else if (!Arrays.equals(Reassignments.getTarget(partition), move.target())) {
      return State.REPLACED;
    }
    if (!partition.isReassigning()) {
      return State.COMPLETED;
    }
    if (move.reason() == MoveReason.BALANCE
        && BrokerIds.contains(partition.removingReplicas(), partition.leader())
        && signals.isExempt(partition.leader())) {
      return State.OBSOLETE;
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
      state =
          isUp && !reassignments.rules().isFull(image, partition, brokerId) ? state : State.STALLED;
    }
    return state;
  }

  /** Reverts a move in progress, and returns false if that could lose a record. */
  boolean revertMove(ChangeSet changes, Move move) {
    PartitionEntry entry = findEntry(changes.getImage(), move.topicId(), move.index());
    try {
      if (entry != null) {
        reassignments.cancelCleanly(changes, entry);
        // A successor of the controller that started the move does not know the original order.
        preferLeader(changes, move);
      }
      return true;
    } catch (ApiException _) {
      return false;
    }
  }

  /** Ends the balancer's ownership of a move. */
  void endMove(ChangeSet changes, Move move, boolean isReplaced) {
    changes.append(BalanceStore.createMoveRemoval(move.topicId(), move.index()));
    Partition partition =
        isReplaced ? null : changes.getImage().getPartition(move.topicId(), move.index());
    if (partition != null
        && (move.changesOnlyLeader() || partition.replicas()[0] != move.source()[0])) {
      preferLeader(changes, move);
    }
  }

  /** Puts the leader first, since the periodic election would otherwise undo the move's outcome. */
  private void preferLeader(ChangeSet changes, Move move) {
    PartitionEntry entry =
        requireNonNull(findEntry(changes.getImage(), move.topicId(), move.index()));
    Partition partition = entry.partition();
    if (!partition.isReassigning() && partition.hasLeader() && !partition.hasPreferredLeader()) {
      reassignments.startMove(
          changes, entry, moveToFront(partition.replicas(), partition.leader()));
    }
  }
}
