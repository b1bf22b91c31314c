package io.towline.broker.partition;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.follower.FollowerRole;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.broker.partition.leader.LeaderEffects;
import io.towline.broker.partition.leader.LeaderRole;
import io.towline.broker.partition.leader.LeadershipClaim;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connects the {@link LeaderRole} of one {@link PartitionReplica} to the controller and to the
 * broker's periodic checks: ISR changes, confirmations and the {@code acks=1} backlog. Thread-safe,
 * by the replica's lock.
 */
public final class ReplicaLeadership implements LeaderEffects {
  private final PartitionReplica replica;
  private final ReplicaState state;
  private final LocalBroker broker;
  private final FollowerRole follower;
  private final IsrProposalSender proposalSender;
  private final ReadLease readLease;
  private boolean isLatencyReviewed;

  ReplicaLeadership(
      PartitionReplica replica,
      ReplicaState state,
      LocalBroker broker,
      FollowerRole follower,
      IsrProposalSender proposalSender) {
    this.replica = replica;
    this.state = state;
    this.broker = broker;
    this.follower = follower;
    this.proposalSender = proposalSender;
    readLease = new ReadLease(broker, state.getLog().getMatchedEpoch().getValue());
  }

  ReadLease getReadLease() {
    return readLease;
  }

  @Override
  public boolean lacksFirstFetch() {
    return readLease.lacksFirstFetch();
  }

  @Override
  public void recordFirstFetch() {
    readLease.recordFirstFetch();
  }

  @Override
  public boolean hasReadLease(int epoch) {
    synchronized (replica) {
      return readLease.isValidIn(epoch);
    }
  }

  /** Whether a former leader may still serve records below {@code offset} from its own log. */
  public boolean mayHaveFormerLeaderBelow(long offset) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      // Under the largest minimum ISR, the low watermark covers every follower.
      return leader != null
          && readLease.mayHaveFormerHolder(
              leader.getLeadership().getLowWatermark(offset, Integer.MAX_VALUE) >= offset);
    }
  }

  /** Whether this replica may have acknowledged {@code acks=1} records that are not committed. */
  boolean hasBacklog() {
    synchronized (replica) {
      return state.getBacklogEndOffset() > replica.getLog().getHighWatermark();
    }
  }

  /** Whether this replica leads with a backlog that its ISR can commit, or that a member lacks. */
  boolean isReplicatingBacklog() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null
          && hasBacklog()
          && (!leader.isBelowMinIsr() || leader.hasIsrMemberBelow(state.getBacklogEndOffset()));
    }
  }

  /**
   * Proposes to remove lagging followers, and stops waiting for those that did not join. A follower
   * that is out of sync sends its consumers to the leader.
   */
  public void checkIsrMembership() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (leader != null) {
        leader.checkIsrMembership();
      } else {
        follower.checkConsumerPolls();
      }
    }
  }

  public boolean isPending(IsrProposal proposal) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null && leader.getLeadership().isPending(proposal);
    }
  }

  /** Notes that the controller may yet receive a request with {@code proposal}. */
  public void recordUnansweredProposal(IsrProposal proposal) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (isPending(proposal)) {
        requireNonNull(leader).getLeadership().recordUnansweredProposal();
      }
    }
  }

  /** Whether the controller may yet apply an earlier proposal of this leader. */
  public boolean hasUnansweredProposal() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null && leader.getLeadership().hasUnansweredProposal();
    }
  }

  /** Applies the controller's answer to {@code proposal}. */
  public void completeProposal(IsrProposal proposal, AlterPartitionResponse.Partition result) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (isPending(proposal)) {
        requireNonNull(leader).completeProposal(result);
      }
    }
  }

  /**
   * Returns what {@link LeadershipConfirmer} has to prove, or null if this replica does not lead.
   */
  public @Nullable LeadershipClaim createClaim() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader == null
          ? null
          : new LeadershipClaim(replica, state.getLeaderEpoch(), leader.listPossibleSuccessors());
    }
  }

  /** Applies the result of a confirmation that began at {@code startMs}. */
  public void recordConfirmation(
      int epoch,
      long startMs,
      LeadershipClaim.CheckResult result,
      Set<Integer> missingFollowerIds) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (leader != null && epoch == state.getLeaderEpoch()) {
        leader.recordConfirmation(result, missingFollowerIds);
        if (result == LeadershipClaim.CheckResult.SUPPORTED) {
          readLease.recordConfirmation(startMs);
        }
      }
    }
  }

  /**
   * Applies a confirmation that began at {@code startMs}, and to which only {@code supporterIds}
   * have responded. It may suffice for the read lease.
   */
  public void recordPartialConfirmation(int epoch, long startMs, List<Integer> supporterIds) {
    synchronized (replica) {
      if (replica.isLeaderIn(epoch)) {
        readLease.recordPartialConfirmation(startMs, supporterIds, state.getMinIsrSize());
      }
    }
  }

  /** Applies another broker's report that this broker does not lead in {@code reportedEpoch}. */
  public void recordSuccessor(int reportedEpoch) {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (leader != null && reportedEpoch > state.getLeaderEpoch()) {
        leader.recordDeposition();
      }
    }
  }

  /** Whether this leader has no lease and failed its last confirmation. */
  public boolean isIsolatedLeader() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null && leader.isIsolated(/* waitsForReplicas= */ true);
    }
  }

  boolean isUnconfirmedLeader() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null && leader.isUnconfirmed();
    }
  }

  boolean needsConfirmation() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      return leader != null && leader.needsConfirmation();
    }
  }

  @Override
  public void sendProposal(@Nullable IsrProposal proposal) {
    if (proposal != null) {
      proposalSender.submit(replica, proposal);
    }
  }

  @Override
  public boolean hasRejoinCapacity() {
    return proposalSender.hasRejoinCapacity();
  }

  @Override
  public void queueRejoin(int refusalCount) {
    proposalSender.queueRejoin(replica, refusalCount);
  }

  /** Proposes the followers that have waited for {@link IsrProposalSender#queueRejoin}. */
  public void proposeQueuedRejoins() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      if (leader != null) {
        leader.proposeQueuedRejoins();
      }
    }
  }

  @Override
  public void requireProducerState() {
    replica.getStateTransfer().requireMergedSources();
  }

  @Override
  public void scheduleLatencyCheck() {
    if (!isLatencyReviewed && broker.getLatencies().isEnabled()) {
      isLatencyReviewed = true;
      broker.getLatencies().addCheck(this::checkFollowerLatency);
    }
  }

  /** Proposes to remove slow followers, and returns whether records still wait for any replica. */
  private boolean checkFollowerLatency() {
    synchronized (replica) {
      LeaderRole leader = replica.getLeaderRole();
      isLatencyReviewed =
          leader != null && replica.getLog().getHighWatermark() < replica.getLog().getEndOffset();
      if (isLatencyReviewed) {
        requireNonNull(leader).checkFollowerLatency();
      }
      return isLatencyReviewed;
    }
  }
}
