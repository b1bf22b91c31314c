package io.towline.controller.election;

import static io.towline.controller.election.PartitionDraft.NO_BROKER;

import io.towline.controller.election.PartitionTransition.LeaderSource;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.node.PeerCapabilities;
import java.util.Arrays;

/**
 * Decides which replicas outside the ISR of a {@link PartitionDraft} stay electable: the eligible
 * leader replicas (ELR), and those that need a log comparison.
 */
final class Eligibility {
  /** Bounds the length of {@code lastKnownElr}. A lower count only proves less. */
  private static final int MAX_BLOCKED_EPOCH_COUNT = 8;

  private final PartitionDraft next;
  private final ElectionInputs inputs;
  private final MetadataView image;
  private final Topic topic;
  private final Partition current;
  private final UnlistedReplicas unlisted;
  private final boolean isElrEnabled;

  Eligibility(PartitionDraft next) {
    this.next = next;
    inputs = next.inputs;
    image = next.image;
    topic = next.entry.topic();
    current = next.entry.partition();
    unlisted = inputs.getUnlistedReplicas(next.entry);
    isElrEnabled = image.features().isElrEnabled();
  }

  /**
   * Below the minimum ISR the high watermark cannot advance, so a replica that leaves the ISR then
   * still has every acknowledged record.
   */
  void updateElr(int untrustedBrokerId) {
    if (isElrEnabled && next.isBelowMinIsr()) {
      int[] untrustedIds =
          hasUnverifiedIsr(current) && !next.allowsLastLeader()
              ? current.isr()
              : new int[] {untrustedBrokerId};
      next.elr =
          ReplicaLists.filter(
              ReplicaLists.subtract(getPreviousMembers(), untrustedIds), next::isOutsideIsr);
    }
  }

  /**
   * Returns whether {@code leader} cannot commit after this change. Only then may a replica outside
   * the ISR stay electable, through the ELR or a log comparison.
   */
  boolean isCommitBlocked(int leader) {
    if (leader == Partition.NO_LEADER) {
      return true;
    }
    // Without the ELR feature, the brokers' files may have a lower minimum ISR than this node's.
    if (!isElrEnabled || !next.isBelowMinIsr()) {
      return false;
    }
    return appliesCurrentMinIsr(leader);
  }

  boolean appliesCurrentMinIsr(int leader) {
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
  static boolean hasUnverifiedIsr(Partition partition) {
    return !partition.hasLeader()
        && partition.isr().length > 0
        && partition.leaderRecoveryState() == Partition.RECOVERING;
  }

  int[] listUnverifiedReplicas() {
    if (next.leaderSource == LeaderSource.UNCLEAN) {
      return BrokerIds.NONE;
    }
    return ReplicaLists.filter(
        listCompleteReplicas(),
        brokerId ->
            current.hasReplica(brokerId)
                && next.isOutsideIsr(brokerId)
                && !BrokerIds.contains(next.elr, brokerId));
  }

  /** Returns the replicas that had missed no commit before this change. */
  private int[] listCompleteReplicas() {
    return ReplicaLists.union(
        unlisted.getCompleteReplicas(current, isElrEnabled && !current.hasLeader()),
        getPreviousMembers());
  }

  /**
   * Returns the ISR and the ELR before this change. A stock controller can leave a broker in the
   * ELR that is no longer a replica, or without which the leader commits.
   */
  private int[] getPreviousMembers() {
    int[] eligibleIds = unlisted.getEligibleReplicas(current);
    return eligibleIds.length > 0
            && current.isr().length < next.getMinIsr(current.replicas(), current.addingReplicas())
        ? ReplicaLists.union(ReplicaLists.filter(eligibleIds, current::hasReplica), current.isr())
        : current.isr();
  }

  /**
   * Returns the last ISR member if it has an {@code acks=1} backlog, or {@link
   * PartitionDraft#NO_BROKER}.
   */
  int findBacklogBroker(boolean hasBacklog) {
    if (!isElrEnabled) {
      return NO_BROKER;
    }
    if (hasBacklog && next.isr.length <= 1) {
      return next.isr.length == 1 ? next.isr[0] : current.leader();
    }
    return unlisted.findBacklogBroker(current);
  }

  /** Whether the leader leaves the ISR without a controlled shutdown, so that it may not return. */
  boolean hasLeaderFailed() {
    Broker leader = image.getBroker(current.leader());
    return leader != null
        && !BrokerIds.contains(next.isr, leader.id())
        && !leader.isInControlledShutdown();
  }

  /**
   * Whether the leader has failed in this controller's term. One that has sent no heartbeat in it
   * may have shut down while the quorum was down, so its marked backlog is awaited until {@link
   * ElectionInputs#hasBacklogWaitTimedOut}.
   */
  boolean isBacklogAbandoned() {
    return hasLeaderFailed() && inputs.hasSentHeartbeat(current.leader());
  }

  /**
   * The mark stays while the ISR, or its last member, has records that an electable replica lacks.
   */
  void updateBacklogMark(int backlogBrokerId, int leader, boolean hasBacklog) {
    if (backlogBrokerId == NO_BROKER || next.leaderSource == LeaderSource.UNCLEAN) {
      return;
    }
    int[] electableIds = ReplicaLists.union(getPreviousMembers(), unlisted.brokerIds());
    if (Arrays.stream(electableIds).allMatch(id -> id == backlogBrokerId || current.isInIsr(id))) {
      // No lagging replica is electable. With one member, RECOVERING may be from an unclean
      // election.
      if (current.isr().length > 1) {
        next.recoveryState = Partition.RECOVERED;
      }
      return;
    }
    boolean isRetained =
        leader == backlogBrokerId
            || current.isInIsr(leader)
            || (leader == Partition.NO_LEADER
                && BrokerIds.contains(next.elr, backlogBrokerId)
                && !isBacklogAbandoned());
    if (!isRetained) {
      next.recoveryState = Partition.RECOVERED;
    } else if (hasBacklog || (next.elr.length > 0 && acceptsBacklogMark(leader))) {
      next.recoveryState = Partition.RECOVERING;
    }
  }

  /** A stock leader would repeat the mark in proposals that are then invalid. */
  private boolean acceptsBacklogMark(int leader) {
    Broker broker = image.getBroker(leader);
    return broker != null && PeerCapabilities.supportsHandoverRequests(broker);
  }

  /**
   * Returns the new {@code lastKnownElr}, which holds the last leader of a leaderless partition.
   * Its {@code unverifiedIds} and {@link Partition#countBlockedEpochs} follow unless a stock
   * controller may lead, which would then elect nobody.
   */
  int[] getLastKnownElr(int leader, int[] unverifiedIds) {
    if (!isElrEnabled || leader != Partition.NO_LEADER) {
      return BrokerIds.NONE;
    }
    int[] lastLeader =
        current.hasLeader() ? new int[] {current.leader()} : current.getDistinctLastKnownElr();
    // A stock leader fails on a last known leader that is not a replica.
    int[] brokerIds =
        ReplicaLists.filter(
            lastLeader,
            brokerId ->
                current.hasReplica(brokerId) && BrokerIds.contains(next.replicas, brokerId));
    if (!next.allowsLastLeader() && PeerCapabilities.hasOnlyTowlineControllers(image.cluster())) {
      // After a ClearElrRecord, the first eligible replica is the last leader.
      boolean isCleared = brokerIds.length == 0 && unverifiedIds.length > 0 && next.elr.length > 0;
      return appendBlockedEpochs(
          ReplicaLists.union(isCleared ? new int[] {next.elr[0]} : brokerIds, unverifiedIds));
    }
    return brokerIds.length > 1 ? new int[] {brokerIds[0]} : brokerIds;
  }

  /** Repeats the first of {@code brokerIds} for each epoch since the last one that could commit. */
  private int[] appendBlockedEpochs(int[] brokerIds) {
    // A last leader that has shut down cleanly needs no comparison. If all nodes are then rolled
    // back to stock at once, stock elects it only as the sole entry.
    if (brokerIds.length == 1 && current.countBlockedEpochs() == 0 && !hasLeaderFailed()) {
      return brokerIds;
    }
    int previousEpoch =
        current.leaderEpoch() - (next.bumpsLeaderEpoch(Partition.NO_LEADER) ? 0 : 1);
    int count = previousEpoch - inputs.findLastCommitEpoch(next.entry, listCompleteReplicas());
    if (count == 0 || brokerIds.length == 0) {
      return brokerIds;
    }
    int[] result =
        Arrays.copyOf(brokerIds, brokerIds.length + Math.min(count, MAX_BLOCKED_EPOCH_COUNT));
    Arrays.fill(result, brokerIds.length, result.length, brokerIds[0]);
    return result;
  }
}
