package io.towline.raft.core.recovery;

import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Decides whether every majority includes a voter that has answered a survey and has forgotten
 * nothing. Every election and every commit is then known to one of them.
 */
final class Coverage {
  /** What an answer shows about its sender's disk, in ascending order. */
  enum Evidence {
    NO_ANSWER,
    /** The log is empty or incomplete. */
    NO_HISTORY,
    /** The log has records and no sign of a loss, but may be an old copy. */
    INTACT,
    CURRENT
  }

  private final ReplicaContext context;
  private final Replica replica;
  private final boolean isWitnessInMemory;

  /**
   * Until this time a survey waits for every voter, because an incomplete one raises the epoch
   * floor by 1, which forces an election.
   */
  private final long absenceDeadlineMs;

  /** The voters that were not recovering at their first answer. */
  private final Set<Integer> initiallyCurrentIds = new HashSet<>();

  Coverage(ReplicaContext context, Replica replica, boolean isWitnessInMemory) {
    this.context = context;
    this.replica = replica;
    this.isWitnessInMemory = isWitnessInMemory;
    RaftConfig.Timeouts timeouts = context.config().timeouts();
    absenceDeadlineMs =
        context.clock().getNowMs() + 2L * timeouts.electionMs() + timeouts.requestMs();
  }

  /** Returns whether {@code answers}, by voter id, cover every majority. */
  boolean isSufficient(IntFunction<Evidence> answers) {
    if (isComplete(answers)) {
      // Assumes that only a minority has lost data, unless a majority reports NO_HISTORY.
      return hasIntactVoterInEveryMajority(answers);
    }
    VoterSet voterSet = context.getVoterSet();
    // The next voter set of a dynamic quorum can commit with only half of this one.
    int quorumSize =
        context.log().getVoterHistory().kraftVersion() > 0
            ? Math.ceilDiv(voterSet.size(), 2)
            : voterSet.getMajoritySize();
    int maxAbsentCount = voterSet.size() - quorumSize;
    return hasAbsenceTimeoutExpired()
        && (countVoters(answers, Evidence.CURRENT) > maxAbsentCount
            || (isWitnessInMemory && areIntactLogsSufficient(answers, maxAbsentCount)));
  }

  void recordInitiallyCurrent(int voterId) {
    initiallyCurrentIds.add(voterId);
  }

  boolean wasAnyVoterInitiallyCurrent() {
    return !initiallyCurrentIds.isEmpty();
  }

  boolean hasAbsenceTimeoutExpired() {
    return context.clock().hasExpired(absenceDeadlineMs);
  }

  boolean isComplete(IntFunction<Evidence> answers) {
    return context.getVoterSet().size() > 0 && listIdsBelow(answers, Evidence.NO_HISTORY).isEmpty();
  }

  boolean hasIntactVoterInEveryMajority(IntFunction<Evidence> answers) {
    return listIdsBelow(answers, Evidence.INTACT).size() < context.getVoterSet().getMajoritySize();
  }

  /** Returns the voters, this node included, whose evidence is below {@code minimum}. */
  List<Integer> listIdsBelow(IntFunction<Evidence> answers, Evidence minimum) {
    Evidence local = replica.isLogIntact() ? Evidence.INTACT : Evidence.NO_HISTORY;
    return context.getVoterSet().listIds().stream()
        .filter(id ->
            (id == context.config().localId() ? local : answers.apply(id)).compareTo(minimum) < 0)
        .toList();
  }

  /**
   * After a power loss of all voters, none has a witness, and at most one INTACT log is assumed to
   * be an old copy. If any voter is current, the others may instead be a minority that was
   * restored.
   */
  private boolean areIntactLogsSufficient(IntFunction<Evidence> answers, int maxAbsentCount) {
    IntFunction<Evidence> verifiedAnswers =
        id ->
            initiallyCurrentIds.contains(id) && answers.apply(id) == Evidence.INTACT
                ? Evidence.CURRENT
                : answers.apply(id);
    return countVoters(answers, Evidence.INTACT) > maxAbsentCount + 1
        && (initiallyCurrentIds.isEmpty()
            || countVoters(verifiedAnswers, Evidence.CURRENT) > maxAbsentCount);
  }

  private int countVoters(IntFunction<Evidence> answers, Evidence minimum) {
    return context.getVoterSet().size() - listIdsBelow(answers, minimum).size();
  }
}
