package io.towline.broker.partition.leader;

import io.towline.config.concurrent.Backoff;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AlterPartitionRequest.BrokerState;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The committed in-sync replicas (ISR) of one leader epoch, and the one proposal to change them.
 * The replica's lock guards it.
 */
final class IsrState {
  private static final int MIN_PROPOSAL_BACKOFF_MS = 100;
  private static final int MAX_PROPOSAL_BACKOFF_MS = 1_000;

  private final int leaderEpoch;
  private final IntToLongFunction brokerEpochFinder;

  /**
   * Only the metadata log changes it. The controller's answer to a proposal can overtake a change
   * of the minimum ISR, under which a removed member stays electable.
   */
  private int[] members = BrokerIds.NONE;

  /**
   * The members of proposals with an unanswered request. The controller can apply such a request
   * until the partition epoch rises, even after it has refused a retry.
   */
  private int[] possibleMembers = BrokerIds.NONE;

  private int partitionEpoch = -1;
  private @Nullable IsrProposal proposal;
  private long nextProposalMs = Long.MIN_VALUE;
  private final Backoff proposalBackoff =
      new Backoff(MIN_PROPOSAL_BACKOFF_MS, MAX_PROPOSAL_BACKOFF_MS);

  /** The followers whose addition was refused in this partition epoch. Only they wait for that. */
  private int[] refusedIds = BrokerIds.NONE;

  private long nextRefusedAdditionMs = Long.MIN_VALUE;
  private int refusalCount;

  IsrState(int leaderEpoch, IntToLongFunction brokerEpochFinder) {
    this.leaderEpoch = leaderEpoch;
    this.brokerEpochFinder = brokerEpochFinder;
  }

  /** The array must not be modified. */
  int[] getMembers() {
    return members;
  }

  int size() {
    return members.length;
  }

  boolean contains(int brokerId) {
    return BrokerIds.contains(members, brokerId);
  }

  boolean isProposed(int brokerId) {
    return proposal != null && proposal.contains(brokerId);
  }

  /** A proposed member counts at once, and a member counts until its removal has committed. */
  boolean mayContain(int brokerId) {
    return contains(brokerId)
        || isProposed(brokerId)
        || BrokerIds.contains(possibleMembers, brokerId);
  }

  /** Whether the controller may have committed a proposal that the metadata does not show yet. */
  boolean mayHaveChanged() {
    return proposal != null || hasUnansweredProposal();
  }

  boolean isPending(IsrProposal candidate) {
    return candidate.equals(proposal);
  }

  boolean hasUnansweredProposal() {
    return possibleMembers.length > 0;
  }

  /** Returns whether the addition of {@code followerId} waits because of an earlier refusal. */
  boolean isBackingOff(int followerId, long nowMs) {
    return nowMs < nextProposalMs
        || (nowMs < nextRefusedAdditionMs && BrokerIds.contains(refusedIds, followerId));
  }

  /** Returns how many expansions the controller has refused in this partition epoch. */
  int getRefusalCount() {
    return refusalCount;
  }

  boolean canPropose(long nowMs) {
    return proposal == null && nowMs >= nextProposalMs;
  }

  boolean isOlderThan(Partition state) {
    return partitionEpoch < state.partitionEpoch();
  }

  void commit(Partition state) {
    members = state.isr();
    partitionEpoch = state.partitionEpoch();
    proposalBackoff.reset();
    nextProposalMs = Long.MIN_VALUE;
    refusedIds = BrokerIds.NONE;
    refusalCount = 0;
    // A proposal is valid for one partition epoch: it is part of this state, or it can never be.
    proposal = null;
    possibleMembers = BrokerIds.NONE;
  }

  IsrProposal propose(int[] memberIds, boolean isUrgent) {
    var states = new BrokerState[memberIds.length];
    for (int index = 0; index < memberIds.length; index++) {
      int brokerId = memberIds[index];
      states[index] = new BrokerState(brokerId, brokerEpochFinder.applyAsLong(brokerId));
    }
    proposal = new IsrProposal(leaderEpoch, partitionEpoch, Arrays.asList(states), isUrgent);
    return proposal;
  }

  /** Proposes the unchanged ISR with {@link IsrProposal#marksBacklog}. */
  IsrProposal proposeBacklogMark() {
    List<BrokerState> states = propose(members, /* isUrgent= */ true).members();
    proposal =
        new IsrProposal(
            leaderEpoch, partitionEpoch, states, /* isUrgent= */ true, /* marksBacklog= */ true);
    return proposal;
  }

  /** Notes that a request with the pending proposal has no response. */
  void recordUnansweredProposal() {
    possibleMembers = appendProposedAdditions(possibleMembers);
  }

  /** Applies the controller's answer to the pending proposal, and returns the next one or null. */
  @Nullable IsrProposal completeProposal(AlterPartitionResponse.Partition result, long nowMs) {
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    boolean isUnchanged =
        error == ErrorCode.INELIGIBLE_REPLICA
            || error == ErrorCode.OPERATION_NOT_ATTEMPTED
            // A controller that was rolled back refuses the mark before its registration shows
            // that.
            || (error == ErrorCode.INVALID_REQUEST
                && Objects.requireNonNull(proposal).marksBacklog())
            || (error == ErrorCode.NONE && result.partitionEpoch() == partitionEpoch);
    if (!isUnchanged) {
      // The proposal stays pending until the newer state arrives through the metadata log.
      return null;
    }
    boolean wasExpansion = Objects.requireNonNull(proposal).members().size() > size();
    int delayMs = proposalBackoff.recordFailure();
    if (wasExpansion) {
      refusedIds = appendProposedAdditions(refusedIds);
      nextRefusedAdditionMs = nowMs + delayMs;
      refusalCount++;
    } else {
      nextProposalMs = nowMs + delayMs;
    }
    proposal = null;
    return wasExpansion && hasUnansweredProposal() ? proposeRotation() : null;
  }

  private int[] appendProposedAdditions(int[] brokerIds) {
    return IntStream.concat(
            Arrays.stream(brokerIds),
            Objects.requireNonNull(proposal).members().stream().mapToInt(BrokerState::brokerId))
        .filter(id -> !contains(id))
        .distinct()
        .toArray();
  }

  /** Returns a proposal that invalidates the unanswered ones, or null if there is none to make. */
  @Nullable IsrProposal proposeEpochBump(long nowMs) {
    return hasUnansweredProposal() && size() > 1 && canPropose(nowMs) ? proposeRotation() : null;
  }

  /**
   * Proposes the same members in another order, for which any controller raises the partition
   * epoch. With a single member, only a Towline controller does.
   */
  private IsrProposal proposeRotation() {
    return propose(
        IntStream.range(0, size()).map(index -> members[(index + 1) % size()]).toArray(),
        /* isUrgent= */ true);
  }
}
