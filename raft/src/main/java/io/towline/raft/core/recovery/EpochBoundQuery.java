package io.towline.raft.core.recovery;

import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.recovery.QuorumIntersection.VoterReport;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the epoch floor from the epochs that the voters report after the recovery has begun. */
final class EpochBoundQuery {
  private record Answer(
      VoterReport evidence, int epoch, @Nullable ReplicaKey sender, long generation) {
    static final Answer NONE = new Answer(VoterReport.NO_ANSWER, 0, null, -1);
  }

  private final ReplicaContext context;
  private final Replica replica;
  private final QueryScope scope;
  private final QuorumIntersection coverage;
  private final Prober prober;
  private final int initialEpoch;

  /** By voter id, the first answer with the best evidence. */
  private final Map<Integer, Answer> answers = new HashMap<>();

  /** Later commits do not raise it, so that constant load cannot postpone the recovery. */
  private long firstLeaderHighWatermark = Long.MAX_VALUE;

  EpochBoundQuery(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    scope = new QueryScope(context);
    coverage = new QuorumIntersection(context, replica, scope);
    prober = new Prober(context, replica, scope);
    initialEpoch = replica.getEpoch();
  }

  QueryScope getScope() {
    return scope;
  }

  QuorumIntersection getCoverage() {
    return coverage;
  }

  void poll() {
    prober.probeVoters(id -> getReports(id) != VoterReport.CURRENT, this::recordAnswer);
  }

  void cancel() {
    prober.cancel();
  }

  /** Returns what {@link #getEpochFloor} still needs, or null. */
  @Nullable String findBlockingReason() {
    if (context.getVoterSet().size() == 0) {
      return "waiting for the voter set from a leader";
    }
    if (!coverage.isComplete(this::getReports) && !isSufficient()) {
      return "waiting for the epochs of voters %s; if they cannot start, %s"
          .formatted(
              coverage.listIdsBelow(this::getReports, VoterReport.NO_HISTORY),
              RecoveryCommandMessage.getNextStep(replica));
    }
    // The voter set of an old dynamic log is old too, so the leader's committed log comes first. A
    // leader that has committed nothing may need this node to do so.
    Follower follower = replica.findAvailableLeader();
    if (context.log().getVoterHistory().kraftVersion() > 0
        && follower != null
        && !isVoterSetConfirmed()
        && (!follower.hasLeaderContact() || follower.getLeaderHighWatermark() >= 0)) {
      return "waiting for the voter set of leader " + follower.getLeaderId();
    }
    return null;
  }

  /**
   * Returns the highest epoch in which this node may have voted. A candidate persists its epoch
   * before it asks for votes, so the answers of all voters bound it. An absent voter can be a
   * candidate one epoch above a sufficient survey, because this node votes only once a majority has
   * reached the epoch before (see {@code CandidacyCheck}).
   */
  int getEpochFloor() {
    int highestEpoch =
        scope.getAllVoters().listIds().stream()
            .mapToInt(id -> answers.getOrDefault(id, Answer.NONE).epoch())
            .reduce(initialEpoch, Math::max);
    return scope.isLocalNodeVoter() && !coverage.isComplete(this::getReports)
        ? highestEpoch + 1
        : highestEpoch;
  }

  boolean isSufficient() {
    return coverage.isSufficient(this::getReports);
  }

  List<Integer> listUnrecoveredIds() {
    return coverage.listIdsBelow(this::getReports, VoterReport.CURRENT);
  }

  /** Returns whether the log holds every voter set that had committed when the recovery began. */
  boolean isVoterSetConfirmed() {
    return context.log().getHighWatermark() >= firstLeaderHighWatermark;
  }

  /** Notes the high watermark of the leader, if there is one. Every poll of a state calls it. */
  void observeHighWatermark() {
    Follower follower = replica.findFollower();
    if (follower != null && follower.getLeaderHighWatermark() >= 0) {
      firstLeaderHighWatermark =
          Math.min(firstLeaderHighWatermark, follower.getLeaderHighWatermark());
    }
  }

  private void recordAnswer(int voterId, ProbeResponse answer) {
    long generation = context.generations().getLocalGeneration();
    if (answer.receiverGeneration() > generation) {
      context.generations().raiseLocalGeneration(answer.receiverGeneration());
    }
    // The sender must have stored the local generation, unless it is stock or an earlier release.
    if (answer.receiverGeneration() >= 0 && answer.receiverGeneration() != generation) {
      return;
    }
    VoterReport evidence = VoterReport.CURRENT;
    if (answer.isRecovering()) {
      evidence = answer.logEnd() == null ? VoterReport.NO_HISTORY : VoterReport.INTACT;
    }

    if (evidence.compareTo(getReports(voterId)) > 0) {
      answers.put(
          voterId,
          new Answer(
              evidence,
              answer.hint().epoch(),
              answer.senderId() < 0 ? null : answer.getSenderKey(),
              generation));
    }
  }

  private VoterReport getReports(int voterId) {
    Answer answer = answers.getOrDefault(voterId, Answer.NONE);
    if (answer.generation != context.generations().getLocalGeneration()) {
      return VoterReport.NO_ANSWER;
    }
    // A later log may have shown that another directory has replaced the sender.
    return answer.sender == null || scope.getAllVoters().contains(answer.sender)
        ? answer.evidence
        : VoterReport.NO_ANSWER;
  }
}
