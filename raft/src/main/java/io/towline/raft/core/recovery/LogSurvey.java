package io.towline.raft.core.recovery;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.recovery.Coverage.Evidence;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.ProbeAnswer;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log floor without a leader: the highest log end that the voters report in an epoch
 * above the epoch floor. Until a voter has left that epoch, it can still fetch records that then
 * commit on this node's forgotten acknowledgements. Reports are pre-votes, which stock voters send
 * too.
 */
final class LogSurvey {
  /** How long an election in the epoch floor runs before this node may end that epoch. */
  private static final int ELECTION_GRACE_MS = 250;

  /** A removal from fewer voters leaves a quorum that needs a {@link SmallQuorumCheck}. */
  private static final int MIN_VOTER_COUNT_FOR_CHANGE = 4;

  private final ReplicaContext context;
  private final Replica replica;
  private final EpochSurvey epochs;
  private final Coverage coverage;
  private final int epochFloor;
  private final List<Integer> voterIds;
  private final long electionGraceEndMs;
  private final SmallQuorumCheck smallQuorumCheck;
  private final Prober prober;
  private final RequestTracker preVotes;

  /** By voter id, a position at or above its log end; the origin if its log is not intact. */
  private final Map<Integer, LogPosition> logEndBounds = new HashMap<>();

  /** The voters that have reported that they have no leader in the epoch floor. */
  private final Set<Integer> leaderlessIds = new HashSet<>();

  /** The end of the log that an operator has chosen with a forced recovery, or the origin. */
  private LogPosition forcedEnd = LogPosition.ORIGIN;

  /** The end of the latest log whose voter set this survey is known to cover. */
  private LogPosition coveredEnd = LogPosition.ORIGIN;

  LogSurvey(ReplicaContext context, Replica replica, EpochSurvey epochs, int epochFloor) {
    this.context = context;
    this.replica = replica;
    this.epochs = epochs;
    this.epochFloor = epochFloor;
    coverage = epochs.getCoverage();
    voterIds = context.getVoterSet().listIds();
    electionGraceEndMs = context.clock().getNowMs() + ELECTION_GRACE_MS;
    smallQuorumCheck = new SmallQuorumCheck(context, replica, coverage);
    prober = new Prober(context, replica, this::recordProbeAnswer);
    preVotes = context.createTracker(OutboundRequest.Lane.CONTROL);
    if (isLocalLogForced()) {
      forcedEnd = context.log().getEnd();
    }
    // No record exists before the first election.
    if (epochFloor == 0) {
      voterIds.forEach(id -> logEndBounds.put(id, LogPosition.ORIGIN));
    }
  }

  int getEpochFloor() {
    return epochFloor;
  }

  /** Returns whether the log now names other voters than those that were surveyed. */
  boolean hasOtherVoters() {
    return !context.getVoterSet().listIds().equals(voterIds);
  }

  /** Returns whether any later voter set must be known to one of the surveyed voters. */
  boolean isVoterSetUsable() {
    return isForced() || epochs.isVoterSetConfirmed() || smallQuorumCheck.hasPassed();
  }

  /** Returns whether the reports or an operator have determined the history of the quorum. */
  boolean isConclusive() {
    return isForced() || findLogFloor() != null;
  }

  boolean isFloorReached() {
    LogPosition floor = findLogFloor();
    return floor != null && context.log().getEnd().compareTo(floor) >= 0;
  }

  /** Returns whether the candidate holds every record that committed on this node's promises. */
  boolean canSupport(VoteRequest.Partition vote) {
    LogPosition floor = findLogFloor();
    if (floor == null
        || getLogEnd(vote).compareTo(floor) < 0
        || !voterIds.contains(vote.replicaId())
        || hasOtherVoters()) {
      return false;
    }
    // A longer dynamic log may name voters that this node has not surveyed.
    boolean isStatic =
        context.log().getVoterHistory().kraftVersion() == 0
            && vote.voterDirectoryId().equals(Uuid.ZERO);
    return isStatic
        || isForced()
        || epochs.isVoterSetConfirmed()
        || coveredEnd.compareTo(floor) >= 0;
  }

  void recordVoteRequest(VoteRequest.Partition vote) {
    if (!voterIds.contains(vote.replicaId())) {
      return;
    }
    recordLogEndBound(vote.replicaId(), vote.replicaEpoch(), getLogEnd(vote));
    if (vote.preVote()) {
      leaderlessIds.add(vote.replicaId());
    }
    if (vote.replicaDirectoryId().equals(QuorumRequests.FORCED_LOG_DIRECTORY_ID)) {
      // The operator has stopped every voter.
      leaderlessIds.addAll(voterIds);
      if (vote.replicaEpoch() > epochFloor) {
        forcedEnd = getMaxPosition(forcedEnd, getLogEnd(vote));
      }
    }
  }

  /** Exchanges log ends with the other voters, and returns what the node waits for. */
  String pollVoters() {
    leaveEpochFloor();
    if (!isVoterSetUsable()) {
      return smallQuorumCheck.pollServers();
    }
    // If every voter reported an empty log, they would start a new history.
    if (!replica.isLogIntact()
        && !replica.hasEmptyUnverifiedLog()
        && !isForced()
        && !epochs.isSufficient()
        && !coverage.hasIntactVoterInEveryMajority(this::getEvidence)) {
      return "waiting for a leader, because this node has lost data and too few intact voters answer; if none can come back, run towline quorum recover";
    }
    context.getVoterSet().voters().forEach(this::publishLogEnd);
    LogPosition floor = findLogFloor();
    prober.probeVoters(_ -> floor == null || coveredEnd.compareTo(floor) < 0);
    if (floor != null) {
      return "waiting for a leader whose log reaches %s; if none is elected, %s"
          .formatted(floor, OperatorAdvice.getNextStep(replica));
    }
    return coverage.isComplete(this::getEvidence)
        ? "waiting for a leader, because the quorum has a history up to %s but voters %s have no records, so committed ones may be lost; if their disks cannot come back, run towline quorum recover on the voter with the latest log"
            .formatted(
                getMaxPosition(getHighestBound(), context.log().getEnd()),
                coverage.listIdsBelow(this::getEvidence, Evidence.INTACT))
        : "waiting for a leader, or the log ends of voters %s; if they cannot report them, %s"
            .formatted(
                coverage.listIdsBelow(this::getEvidence, Evidence.NO_HISTORY),
                OperatorAdvice.getNextStep(replica));
  }

  void cancel() {
    smallQuorumCheck.cancel();
    prober.cancel();
    preVotes.cancel();
  }

  private @Nullable LogPosition findLogFloor() {
    LogPosition highest = getHighestBound();
    boolean isNewQuorum = replica.hasEmptyUnverifiedLog() && highest.endOffset() == 0;
    return coverage.isSufficient(this::getEvidence)
            || (coverage.isComplete(this::getEvidence) && (isForced() || isNewQuorum))
        ? highest
        : null;
  }

  /**
   * Raises the epoch, which the other voters adopt. So that this deposes no working leader, a
   * majority must have reported that it has none.
   */
  private void leaveEpochFloor() {
    long leaderlessCount =
        voterIds.stream()
            .filter(id -> id == context.config().localId() || leaderlessIds.contains(id))
            .count();
    if (replica.getEpoch() == epochFloor
        && leaderlessCount >= context.getVoterSet().getMajoritySize()
        && context.clock().hasExpired(electionGraceEndMs)) {
      replica.observeLeader(LeaderHint.createLeaderless(epochFloor + 1));
    }
  }

  /** Sends a pre-vote: it shows this log's end, and a grant shows that the peer's is no higher. */
  private void publishLogEnd(Voter voter) {
    int voterId = voter.nodeId();
    Endpoint endpoint = context.findPeerEndpoint(voter);
    if (endpoint == null || !preVotes.isReady(voterId)) {
      return;
    }
    LogPosition logEnd = replica.isLogIntact() ? context.log().getEnd() : LogPosition.ORIGIN;
    preVotes.send(
        voterId,
        endpoint,
        isLocalLogForced()
            ? context.requests().buildForcedPreVote(voter.key(), replica.getEpoch(), logEnd)
            : context.requests().buildVote(voter.key(), replica.getEpoch(), logEnd, true),
        VoteResponse.class,
        response -> {
          preVotes.delayNextRequest(voterId, Prober.RETRY_INTERVAL_MS);
          VoteResponse.Partition answer =
              MetadataPartition.findOnly(response.topics(), VoteResponse.Topic::partitions);
          if (answer != null && answer.voteGranted()) {
            leaderlessIds.add(voterId);
            recordLogEndBound(voterId, answer.leaderEpoch(), logEnd);
          }
          replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
        },
        _ -> preVotes.delayNextRequest(voterId, Prober.RETRY_INTERVAL_MS));
  }

  /**
   * Any bound covers the forgotten acknowledgements, so the lowest is kept. The origin is replaced,
   * because a voter also reports it while its log is incomplete.
   */
  private void recordLogEndBound(int voterId, int epoch, LogPosition bound) {
    if (epoch > epochFloor) {
      logEndBounds.merge(
          voterId,
          bound,
          (known, _) -> known.endOffset() == 0 || bound.compareTo(known) < 0 ? bound : known);
    }
  }

  private void recordProbeAnswer(int voterId, ProbeAnswer answer) {
    LogPosition logEnd = answer.logEnd();
    // A current voter that keeps voting for another one sends no pre-vote.
    if (logEnd != null && !answer.isRecovering()) {
      recordLogEndBound(voterId, answer.hint().epoch(), logEnd);
    }
    if (logEnd != null
        && (answer.hasVoterIds(context.getVoterSet()) || coversVoterChange(answer))) {
      coveredEnd = getMaxPosition(coveredEnd, logEnd);
    }
  }

  /**
   * Returns whether {@code answer} has one voter change that this survey covers: a commit of that
   * voter set, or of the next one, needs at least half of the surveyed voters that remain. That
   * does not hold after an addition to an odd number of voters, or for a set of one or two. It
   * applies only after a power loss of all: beside a current voter, the recovering ones may be a
   * minority that was restored.
   */
  private boolean coversVoterChange(ProbeAnswer answer) {
    VoterSet voterSet = context.getVoterSet();
    return voterSet.size() >= MIN_VOTER_COUNT_FOR_CHANGE
        && !coverage.wasAnyVoterInitiallyCurrent()
        && epochs.areAllVotersIntact()
        && coverage.listIdsBelow(this::getEvidence, Evidence.INTACT).isEmpty()
        && (answer.lacksOneVoterOf(voterSet)
            || (voterSet.size() % 2 == 0 && answer.addsOneVoterTo(voterSet)));
  }

  /** A pre-vote does not show whether its sender is recovering, so none counts as CURRENT. */
  private Evidence getEvidence(int voterId) {
    LogPosition bound = logEndBounds.get(voterId);
    if (bound == null) {
      return Evidence.NO_ANSWER;
    }
    return bound.endOffset() > 0 ? Evidence.INTACT : Evidence.NO_HISTORY;
  }

  private boolean isLocalLogForced() {
    return replica.isLogIntact() && context.log().isEndForced();
  }

  private boolean isForced() {
    return forcedEnd.endOffset() > 0;
  }

  private LogPosition getHighestBound() {
    return logEndBounds.values().stream().reduce(forcedEnd, LogSurvey::getMaxPosition);
  }

  private static LogPosition getLogEnd(VoteRequest.Partition vote) {
    return new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
  }

  private static LogPosition getMaxPosition(LogPosition first, LogPosition second) {
    return Collections.max(List.of(first, second));
  }
}
