package io.towline.raft.core.recovery;

import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Decides whether every majority includes a voter that has answered a survey and has forgotten
 * nothing. Every election and every commit is then known to one of them.
 */
final class QuorumIntersection {
  /** What an answer shows about its sender's disk, in ascending order. */
  enum VoterReport {
    NO_ANSWER,
    /** The log is empty or incomplete. */
    NO_HISTORY,
    /** The log has records and no sign of a loss, but may be an old copy. */
    INTACT,
    CURRENT
  }

  private final ReplicaContext context;
  private final Replica replica;
  private final QueryScope scope;

  /**
   * Until this time a survey waits for every voter, because an incomplete one raises the epoch
   * floor by 1, which forces an election.
   */
  private final long absenceDeadlineMs;

  QuorumIntersection(ReplicaContext context, Replica replica, QueryScope scope) {
    this.context = context;
    this.replica = replica;
    this.scope = scope;
    RaftConfig.Timeouts timeouts = context.config().timeouts();
    absenceDeadlineMs =
        context.clock().getNowMs() + 2L * timeouts.electionMs() + timeouts.requestMs();
  }

  /**
   * Returns whether {@code answers}, by voter id, cover every majority of each surveyed voter set.
   */
  boolean isSufficient(IntFunction<VoterReport> answers) {
    return scope.listVoterSets().stream().allMatch(voterSet -> coversVoterSet(answers, voterSet));
  }

  boolean hasAbsenceTimeoutExpired() {
    return context.clock().hasExpired(absenceDeadlineMs);
  }

  boolean isComplete(IntFunction<VoterReport> answers) {
    return scope.listVoterSets().stream().allMatch(voterSet -> hasEveryAnswer(answers, voterSet));
  }

  boolean hasIntactVoterInEveryMajority(IntFunction<VoterReport> answers) {
    return scope.listVoterSets().stream().allMatch(voterSet -> isLossInMinority(answers, voterSet));
  }

  /** Returns the voters, this node included, whose evidence is below {@code minimum}. */
  List<Integer> listIdsBelow(IntFunction<VoterReport> answers, VoterReport minimum) {
    return listIdsBelow(answers, minimum, scope.getAllVoters());
  }

  private List<Integer> listIdsBelow(
      IntFunction<VoterReport> answers, VoterReport minimum, VoterSet voterSet) {
    VoterReport local = replica.isLogIntact() ? VoterReport.INTACT : VoterReport.NO_HISTORY;
    return voterSet.listIds().stream()
        .filter(id ->
            (id == context.config().localId() ? local : answers.apply(id)).compareTo(minimum) < 0)
        .toList();
  }

  private boolean coversVoterSet(IntFunction<VoterReport> answers, VoterSet voterSet) {
    if (hasEveryAnswer(answers, voterSet)) {
      // Assumes that only a minority has lost data, unless a majority reports NO_HISTORY.
      return isLossInMinority(answers, voterSet);
    }
    // The next voter set of a dynamic quorum can commit with only half of this one.
    boolean isDynamic = scope.isDynamic() || !voterSet.equals(context.getVoterSet());
    int quorumSize = isDynamic ? Math.ceilDiv(voterSet.size(), 2) : voterSet.getMajoritySize();
    return hasAbsenceTimeoutExpired()
        && voterSet.size() > 0
        && listIdsBelow(answers, VoterReport.CURRENT, voterSet).size() < quorumSize;
  }

  private boolean hasEveryAnswer(IntFunction<VoterReport> answers, VoterSet voterSet) {
    return voterSet.size() > 0 && listIdsBelow(answers, VoterReport.NO_HISTORY, voterSet).isEmpty();
  }

  private boolean isLossInMinority(IntFunction<VoterReport> answers, VoterSet voterSet) {
    return listIdsBelow(answers, VoterReport.INTACT, voterSet).size() < voterSet.getMajoritySize();
  }
}
