package io.towline.raft.core.recovery;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.recovery.QuorumIntersection.VoterReport;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.ProbeResponse;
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
 * commit on this node's forgotten acknowledgements. Reports are answers to probes, and pre-votes,
 * which stock voters send too.
 */
final class LogBoundQuery {
  /** How long an election in the epoch floor runs before this node may end that epoch. */
  private static final int ELECTION_GRACE_MS = 250;

  /**
   * A position at or above a voter's log end; the origin if its log is not intact.
   *
   * @param isCurrent whether the report shows that the voter was not recovering
   */
  private record Bound(LogPosition position, boolean isCurrent) {}

  private final ReplicaContext context;
  private final Replica replica;
  private final EpochBoundQuery epochs;
  private final QuorumIntersection coverage;
  private final int epochFloor;
  private final QueryScope scope;
  private final List<List<ReplicaKey>> voterKeysBySet;
  private final List<Integer> voterIds;
  private final long electionGraceEndMs;
  private final SmallQuorumCheck smallQuorumCheck;
  private final Prober prober;
  private final RequestTracker preVotes;

  private final Map<Integer, Bound> logEndBounds = new HashMap<>();

  /**
   * The voters that answer probes as stock does. They never recover, so each of their reports is
   * current.
   */
  private final Set<Integer> stockIds = new HashSet<>();

  /** The voters that have reported that they have no leader in the epoch floor. */
  private final Set<Integer> leaderlessIds = new HashSet<>();

  /** The end of the log that an operator has chosen with a forced recovery, or the origin. */
  private LogPosition forcedEnd = LogPosition.ORIGIN;

  /** The end of the latest log whose voter set this survey is known to cover. */
  private LogPosition coveredEnd = LogPosition.ORIGIN;

  LogBoundQuery(ReplicaContext context, Replica replica, EpochBoundQuery epochs, int epochFloor) {
    this.context = context;
    this.replica = replica;
    this.epochs = epochs;
    this.epochFloor = epochFloor;
    coverage = epochs.getCoverage();
    scope = epochs.getScope();
    voterKeysBySet = listVoterKeysBySet();
    voterIds = scope.getAllVoters().listIds();
    electionGraceEndMs = context.clock().getNowMs() + ELECTION_GRACE_MS;
    smallQuorumCheck = new SmallQuorumCheck(context, replica, scope, coverage);
    prober = new Prober(context, replica, scope);
    preVotes = context.createTracker(OutboundRequest.Lane.CONTROL);
    if (isLocalLogForced()) {
      forcedEnd = context.log().getEnd();
    }
    // No record exists before the first election.
    if (epochFloor == 0) {
      voterIds.forEach(id -> logEndBounds.put(id, new Bound(LogPosition.ORIGIN, false)));
    }
  }

  int getEpochFloor() {
    return epochFloor;
  }

  /** Returns whether the scope now has other voters than those that were surveyed. */
  boolean hasOtherVoters() {
    return !listVoterKeysBySet().equals(voterKeysBySet);
  }

  /** Returns whether any later voter set must be known to one of the surveyed voters. */
  boolean isVoterSetUsable() {
    // Without its witness, a forced local log may be a copy from before the quorum grew again.
    return (isForced() && !isLocalLogForced())
        || epochs.isVoterSetConfirmed()
        || smallQuorumCheck.hasPassed();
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
    boolean isFromOtherLog =
        vote.lastOffset() > 0
            && !vote.replicaDirectoryId().equals(ReservedValues.FORCED_LOG_DIRECTORY_ID)
            && !scope
                .getAllVoters()
                .contains(new ReplicaKey(vote.replicaId(), vote.replicaDirectoryId()));
    if (!voterIds.contains(vote.replicaId()) || isFromOtherLog) {
      return;
    }
    recordLogEndBound(vote.replicaId(), vote.replicaEpoch(), new Bound(getLogEnd(vote), false));
    if (vote.preVote()) {
      leaderlessIds.add(vote.replicaId());
    }
    if (vote.replicaDirectoryId().equals(ReservedValues.FORCED_LOG_DIRECTORY_ID)) {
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
        && !coverage.hasIntactVoterInEveryMajority(this::getReports)) {
      return "waiting for a leader, because this node has lost data and too few intact voters answer; if none can come back, run towline quorum recover";
    }
    // The voters would take an observer's pre-vote for a sign of a later voter set.
    if (voterIds.contains(context.config().localId())) {
      scope.getAllVoters().voters().forEach(this::publishLogEnd);
    }
    LogPosition floor = findLogFloor();
    prober.probeVoters(
        _ -> floor == null || coveredEnd.compareTo(floor) < 0, this::recordProbeAnswer);
    if (!listUnknownCandidateIds().isEmpty()) {
      return "waiting for a leader, because controllers %s have later logs and are not among the voters %s; add them to controller.quorum.bootstrap.servers"
          .formatted(listUnknownCandidateIds(), voterIds);
    }
    if (floor != null) {
      return "waiting for a leader whose log reaches %s; if none is elected, %s"
          .formatted(floor, RecoveryCommandMessage.getNextStep(replica));
    }
    return coverage.isComplete(this::getReports)
        ? "waiting for a leader, because the quorum has a history up to %s but voters %s have no records, so committed ones may be lost; if their disks cannot come back, run towline quorum recover on the voter with the latest log"
            .formatted(
                getMaxPosition(getHighestBound(), context.log().getEnd()),
                coverage.listIdsBelow(this::getReports, VoterReport.INTACT))
        : "waiting for a leader, or the log ends of voters %s; if they cannot report them, %s"
            .formatted(
                coverage.listIdsBelow(this::getReports, VoterReport.NO_HISTORY),
                RecoveryCommandMessage.getNextStep(replica));
  }

  void cancel() {
    smallQuorumCheck.cancel();
    prober.cancel();
    preVotes.cancel();
  }

  private List<List<ReplicaKey>> listVoterKeysBySet() {
    return scope.listVoterSets().stream().map(VoterSet::listKeys).toList();
  }

  /** Returns the nodes whose campaign shows a voter set that no surveyed log has. */
  private List<Integer> listUnknownCandidateIds() {
    return isForced()
        ? List.of()
        : scope.listUnknownCandidateIds(getMaxPosition(getHighestBound(), context.log().getEnd()));
  }

  private @Nullable LogPosition findLogFloor() {
    if (!listUnknownCandidateIds().isEmpty()) {
      return null;
    }
    LogPosition highest = getHighestBound();
    boolean isNewQuorum = replica.hasEmptyUnverifiedLog() && highest.endOffset() == 0;
    return coverage.isSufficient(this::getReports)
            || (coverage.isComplete(this::getReports) && (isForced() || isNewQuorum))
        ? highest
        : null;
  }

  /**
   * Raises the epoch, which the other voters adopt. So that this deposes no working leader, a
   * majority must have reported that it has none. This node alone is no majority while its lost
   * records may have added a voter.
   */
  private void leaveEpochFloor() {
    VoterSet voterSet = scope.listVoterSets().getLast();
    long leaderlessCount =
        voterSet.listIds().stream()
            .filter(id -> id == context.config().localId() || leaderlessIds.contains(id))
            .count();
    if (replica.getEpoch() == epochFloor
        && leaderlessCount >= voterSet.getMajoritySize()
        && (voterSet.size() > 1 || smallQuorumCheck.needsLaterEpoch() || isVoterSetUsable())
        && context.clock().hasExpired(electionGraceEndMs)) {
      replica.observeLeader(LeaderHint.createLeaderless(epochFloor + 1));
    }
  }

  /** Sends a pre-vote: it shows this log's end, and a grant shows that the peer's is no higher. */
  private void publishLogEnd(Voter voter) {
    int voterId = voter.nodeId();
    RaftEndpoint endpoint = context.findPeerEndpoint(voter);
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
            recordLogEndBound(voterId, answer.leaderEpoch(), new Bound(logEnd, false));
          }
          replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
        },
        _ -> preVotes.delayNextRequest(voterId, Prober.RETRY_INTERVAL_MS));
  }

  /**
   * Any bound covers the forgotten acknowledgements, so the lowest is kept, unless a higher one is
   * current. The origin is replaced, because a voter also reports it while its log is incomplete.
   */
  private void recordLogEndBound(int voterId, int epoch, Bound bound) {
    if (epoch > epochFloor) {
      logEndBounds.merge(
          voterId,
          bound,
          (known, _) ->
              known.position.endOffset() == 0
                      || bound.position.compareTo(known.position) < 0
                      || (bound.isCurrent && !known.isCurrent)
                  ? bound
                  : known);
    }
  }

  private void recordProbeAnswer(int voterId, ProbeResponse answer) {
    if (!voterIds.contains(voterId)) {
      return;
    }
    LogPosition logEnd = answer.logEnd();
    if (answer.senderId() < 0 && !answer.isRecovering() && logEnd == null) {
      stockIds.add(voterId);
    } else {
      stockIds.remove(voterId);
    }
    // Voters that have all lost their logs must not take each other for a new quorum.
    if (answer.isEpochDurable() && (logEnd != null || replica.isLogIntact())) {
      recordLogEndBound(
          voterId,
          answer.hint().epoch(),
          new Bound(logEnd == null ? LogPosition.ORIGIN : logEnd, !answer.isRecovering()));
    }
    if (logEnd != null && scope.listVoterSets().stream().anyMatch(answer::hasVoterIds)) {
      coveredEnd = getMaxPosition(coveredEnd, logEnd);
    }
  }

  private VoterReport getReports(int voterId) {
    Bound bound = logEndBounds.get(voterId);
    if (bound == null) {
      return VoterReport.NO_ANSWER;
    }
    if (bound.position.endOffset() == 0) {
      return VoterReport.NO_HISTORY;
    }
    return bound.isCurrent || stockIds.contains(voterId) ? VoterReport.CURRENT : VoterReport.INTACT;
  }

  private boolean isLocalLogForced() {
    return replica.isLogIntact() && context.log().isEndForced();
  }

  private boolean isForced() {
    return forcedEnd.endOffset() > 0;
  }

  private LogPosition getHighestBound() {
    return logEndBounds.values().stream()
        .map(Bound::position)
        .reduce(forcedEnd, LogBoundQuery::getMaxPosition);
  }

  static LogPosition getLogEnd(VoteRequest.Partition vote) {
    return new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
  }

  private static LogPosition getMaxPosition(LogPosition first, LogPosition second) {
    return Collections.max(List.of(first, second));
  }
}
