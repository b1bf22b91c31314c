package io.towline.controller.election;

import static io.towline.controller.election.PartitionDraft.NO_BROKER;
import static java.util.Objects.requireNonNull;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.metadata.PartitionChangeRecord;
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
   * @param release what has kept the leader in place of the preferred one, or ALLOWED
   */
  public record Result(
      @Nullable PartitionChangeRecord record,
      LeaderSource leaderSource,
      UnlistedReplicas unlistedReplicas,
      int[] deferredIds,
      LeaderRelease release) {}

  private final PartitionDraft next;
  private final ElectionInputs inputs;
  private final MetadataView image;
  private final Topic topic;
  private final Partition current;
  private final Eligibility eligibility;
  private int preferredLeaderId = NO_BROKER;
  private int untrustedBrokerId = NO_BROKER;
  private boolean isLogLost;
  private boolean isIsrUnverified;
  private boolean bumpsPartitionEpoch;
  private boolean hasBacklog;
  private boolean isApprovedByLeader;
  private MoveCause cause = MoveCause.REQUIRED;

  private PartitionTransition(ElectionInputs inputs, MetadataView image, PartitionEntry entry) {
    this.inputs = inputs;
    this.image = image;
    topic = entry.topic();
    current = entry.partition();
    next = new PartitionDraft(inputs, image, entry);
    eligibility = new Eligibility(next);
    isIsrUnverified = Eligibility.hasUnverifiedIsr(current);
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
      case PartitionEvent.Elect elect -> {
        cause = elect.cause();
        yield elect.election();
      }
      case PartitionEvent.ElectCompared compared -> {
        isIsrUnverified = false;
        next.recoveryState = Partition.RECOVERED;
        next.isr = new int[] {compared.brokerId()};
        yield Election.CLEAN;
      }
      case PartitionEvent.MoveLeader move -> {
        next.isr = move.isr();
        preferredLeaderId = move.leaderId();
        cause = move.cause();
        yield Election.PREFERRED;
      }
      case PartitionEvent.ShrinkIsr shrink -> {
        next.isr = shrink.isr();
        next.departingBrokerIds = shrink.departingIds();
        hasBacklog = shrink.hasBacklog();
        yield Election.CONFIGURED;
      }
      case PartitionEvent.DistrustReplica distrust -> {
        next.removeBroker(distrust.brokerId());
        untrustedBrokerId = distrust.brokerId();
        isLogLost = distrust.isLogLost() && !next.allowsLastLeader();
        yield Election.CONFIGURED;
      }
      case PartitionEvent.AlterIsr proposal -> {
        next.isr = proposal.isr();
        next.recoveryState = proposal.recoveryState();
        bumpsPartitionEpoch = proposal.bumpsPartitionEpoch();
        isApprovedByLeader = BrokerIds.containsAll(next.isr, current.isr());
        yield Election.CONFIGURED;
      }
      case PartitionEvent.BumpPartitionEpoch _ -> {
        bumpsPartitionEpoch = true;
        yield Election.CLEAN;
      }
      case PartitionEvent.Assign assign -> {
        next.setAssignment(assign.replicas(), assign.adding(), assign.removing());
        next.isr = assign.isr();
        yield assign.election();
      }
      case PartitionEvent.AssignDirectory move -> {
        next.movedBrokerId = move.brokerId();
        next.movedDirectoryId = move.directoryId();
        if (!requireNonNull(image.getBroker(next.movedBrokerId))
            .isDirectoryOnline(next.movedDirectoryId)) {
          next.removeBroker(next.movedBrokerId);
        }
        yield Election.CONFIGURED;
      }
    };
  }

  private Result computeResult(Election election) {
    if (isIsrUnverified && !next.allowsLastLeader()) {
      next.isr = BrokerIds.NONE;
    }
    if (hasStaleRemovals()) {
      next.setAssignment(next.replicas, next.adding, BrokerIds.NONE);
    }
    boolean isComplete = canCompleteReassignment();
    boolean isRemoval = isComplete && BrokerIds.contains(next.removing, current.leader());
    LeaderRelease release =
        isRemoval || election == Election.PREFERRED
            ? LeaderRelease.decide(next, cause, isRemoval, isApprovedByLeader)
            : LeaderRelease.ALLOWED;
    boolean awaitsLeader = isRemoval && release != LeaderRelease.ALLOWED;
    Election effectiveElection = awaitsLeader ? Election.CLEAN : election;
    if (isComplete
        && (!awaitsLeader || release == LeaderRelease.EXEMPT)
        && BalanceStore.isHandover(
            image, topic.id(), next.entry.index(), next.replicas, next.adding, next.removing)) {
      next.setAssignment(next.replicas, BrokerIds.NONE, BrokerIds.NONE);
      if (isRemoval && !awaitsLeader && isApprovedByLeader) {
        effectiveElection = Election.PREFERRED;
      }
    } else if (isComplete && !awaitsLeader) {
      next.isr = ReplicaLists.subtract(next.isr, next.removing);
      next.setAssignment(
          ReplicaLists.subtract(next.replicas, next.removing), BrokerIds.NONE, BrokerIds.NONE);
    }
    eligibility.updateElr(untrustedBrokerId);
    int backlogBrokerId = eligibility.findBacklogBroker(hasBacklog);
    var choice = new LeaderChoice(next, eligibility, release == LeaderRelease.ALLOWED);
    int leader =
        choice.electLeader(
            effectiveElection,
            preferredLeaderId,
            eligibility.isBacklogAbandoned() ? NO_BROKER : backlogBrokerId);
    eligibility.updateBacklogMark(backlogBrokerId, leader, hasBacklog);
    boolean isCommitBlocked = eligibility.isCommitBlocked(leader);
    int[] eligibleIds = isCommitBlocked ? next.elr : BrokerIds.NONE;
    // With a minimum of 1, a stock controller keeps the other members after it has elected one.
    next.elr =
        eligibleIds.length > 1 && inputs.getMinIsr(image, topic) == 1
            ? new int[] {eligibleIds[0]}
            : eligibleIds;
    if (next.isr.length == 0 && !image.features().isElrEnabled() && !isLogLost) {
      // Without an ELR, only the last ISR remembers who has every acknowledged record.
      next.isr = current.isr();
      isIsrUnverified |= BrokerIds.contains(next.isr, untrustedBrokerId);
    }
    if (leader == Partition.NO_LEADER && next.isr.length > 0 && !next.allowsLastLeader()) {
      next.recoveryState = isIsrUnverified ? Partition.RECOVERING : Partition.RECOVERED;
    }
    // Two in-sync copies survive another lost disk, unless an earlier loss counts as a third.
    boolean hasTwoCopies = leader != Partition.NO_LEADER && next.isr.length > 1;
    int[] unverifiedIds =
        isCommitBlocked && !hasTwoCopies ? eligibility.listUnverifiedReplicas() : BrokerIds.NONE;
    return new Result(
        next.createRecord(
            leader, eligibility.getLastKnownElr(leader, unverifiedIds), bumpsPartitionEpoch),
        next.leaderSource,
        unverifiedIds.length == 0
            ? UnlistedReplicas.NONE
            : new UnlistedReplicas(unverifiedIds, ReplicaLists.subtract(eligibleIds, next.elr)),
        choice.getDeferredIds(),
        choice.isLeaderRetained() ? release : LeaderRelease.ALLOWED);
  }

  /**
   * A reassignment lists the replicas that it removes last. If a new target removes none, a stock
   * controller retains the earlier list, but orders the replicas as that target does.
   */
  private boolean hasStaleRemovals() {
    if (next.adding.length > 0) {
      for (int brokerId : next.removing) {
        if (BrokerIds.indexOf(next.replicas, brokerId)
            < next.replicas.length - next.removing.length) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean canCompleteReassignment() {
    // After a new target, a stock controller can list a replica as both adding and removing.
    if (next.adding.length + next.removing.length == 0
        || !BrokerIds.containsAll(next.isr, ReplicaLists.subtract(next.adding, next.removing))) {
      return false;
    }
    if (Partition.isTargetInSync(next.replicas, next.removing, next.isr)) {
      return true;
    }
    // Some kept replica lags. Waiting for it is pointless only if no in-sync copy would be dropped,
    // and none from the ELR, which is empty once the minimum is reached.
    return ReplicaLists.subtract(next.isr, next.removing).length == next.isr.length
        && next.adding.length >= next.removing.length
        && next.isr.length >= inputs.getMinIsr(image, topic);
  }
}
