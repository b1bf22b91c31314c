package io.towline.controller.election;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.balance.MoveReason;

/**
 * Whether a partition's leader may be replaced. A live Towline leader loses a partition only by its
 * own handover or after its lease has ended, and no optional move takes an exempt broker's. Every
 * {@link PartitionTransition} that would replace an electable leader asks {@link #decide}. See
 * journal/decisions/controller/leader-handover.md.
 */
public enum LeaderRelease {
  ALLOWED,

  /** A successor may lack records that the leader has acknowledged with {@code acks=1}. */
  AWAITS_HANDOVER,

  /** The leader serves a client that can lose records in any change of this topic's leaders. */
  EXEMPT;

  /**
   * Decides for the current leader of {@code next}.
   *
   * @param isRemoval whether the change completes a reassignment that removes the leader
   * @param isProposedByLeader whether the leader has approved its removal by an AlterPartition
   */
  static LeaderRelease decide(
      PartitionDraft next, MoveCause cause, boolean isRemoval, boolean isProposedByLeader) {
    int leaderId = next.entry.partition().leader();
    if (cause == MoveCause.EXPIRED_LEASE || !next.isElectable(leaderId, next.isr)) {
      return ALLOWED;
    }
    Broker leader = requireNonNull(next.image.getBroker(leaderId));
    LeaderRelease optionalRelease = next.inputs.getOptionalRelease(leader, next.entry.topic());
    if (optionalRelease != ALLOWED
        && (isRemoval ? isOptionalRemoval(next) : cause == MoveCause.OPTIONAL)) {
      return optionalRelease;
    }
    boolean isHandedOver =
        isRemoval
            ? isProposedByLeader || !PeerCapabilities.supportsHandover(leader)
            : !PeerCapabilities.supportsHandoverRequests(leader)
                || next.inputs.hasApprovedHandover(next.image, leaderId);
    return isHandedOver ? ALLOWED : AWAITS_HANDOVER;
  }

  /**
   * Returns whether the reassignment only balances, and the original replicas can do without it.
   */
  private static boolean isOptionalRemoval(PartitionDraft next) {
    Partition current = next.entry.partition();
    BalanceStore.StoredMove move =
        BalanceStore.findMove(next.image, next.entry.topic().id(), next.entry.index());
    return move != null
        && move.reason().equals(MoveReason.BALANCE.name())
        && !BrokerIds.contains(current.addingReplicas(), current.leader())
        && (next.adding.length == 0
            || ReplicaLists.subtract(next.isr, next.adding).length
                >= next.getMinIsr(next.replicas, next.adding));
  }
}
