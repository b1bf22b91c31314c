package io.towline.simulator.stock;

import io.towline.protocol.ErrorCode;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.simulator.check.SafetyViolation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The epoch, vote and role of a modelled stock replica, and its reaction to leader hints. */
final class StockState {
  final ReplicaContext context;
  final RaftConfig config;
  final RaftLog log;
  final ReplicaClock clock;
  final boolean isRelease4;
  final Set<Integer> grantingIds = new HashSet<>();
  final Set<Integer> answeredIds = new HashSet<>();
  ElectionState election;
  RoleName role = RoleName.UNATTACHED;
  List<RaftEndpoint> leaderEndpoints = List.of();
  RequestTracker requests;
  long deadlineMs;
  boolean hasFetched;
  long leaderHighWatermark = -1;
  List<ReplicaKey> successors = List.of();

  /** Counts transitions, each of which ends whatever the previous role had in progress. */
  int generation;

  StockState(ReplicaContext context, ElectionState stored, boolean isRelease4) {
    this.context = context;
    this.isRelease4 = isRelease4;
    config = context.config();
    log = context.log();
    clock = context.clock();
    election = stored;
    requests = context.createTracker(OutboundRequest.Lane.FETCH);
    restartElectionTimer();
    Voter leader = context.getVoterSet().find(stored.leaderId());
    if (stored.epoch() < log.getEnd().epoch()) {
      becomeUnattached(log.getEnd().epoch());
    } else if (stored.leaderId() == config.localId()) {
      enterRole(RoleName.RESIGNED, stored, config.localEndpoints());
    } else if (stored.getVotedId() == config.localId()) {
      enterRole(RoleName.CANDIDATE, stored, List.of());
    } else if (leader != null) {
      becomeFollower(stored.epoch(), stored.leaderId(), leader.endpoints());
    }
  }

  SafetyViolation createFatalError(String reason) {
    return new SafetyViolation("Fatal to stock node %d: %s".formatted(config.localId(), reason));
  }

  int getEpoch() {
    return election.epoch();
  }

  void restartElectionTimer() {
    int timeoutMs = config.timeouts().electionMs();
    deadlineMs = clock.getNowMs() + context.random().nextInt(timeoutMs, 2 * timeoutMs);
  }

  void restartFetchTimer() {
    deadlineMs = clock.getNowMs() + config.timeouts().fetchMs();
  }

  void enterRole(RoleName next, ElectionState nextElection, List<RaftEndpoint> endpoints) {
    if (!nextElection.equals(election)) {
      VoterHistory history = log.getVoterHistory();
      context
          .outbox()
          .persist(
              new DiskTask.WriteElection(nextElection, history.kraftVersion(), history.voterSet()));
    }
    role = next;
    election = nextElection;
    leaderEndpoints = endpoints;
    hasFetched = false;
    leaderHighWatermark = -1;
    generation++;
    grantingIds.clear();
    grantingIds.add(config.localId());
    answeredIds.clear();
    answeredIds.add(config.localId());
    requests.cancel();
    requests = context.createTracker(OutboundRequest.Lane.FETCH);
  }

  void becomeUnattached(int epoch) {
    // Other roles keep their remaining time, so that rising epochs cannot postpone an election.
    if (role == RoleName.FOLLOWER || role == RoleName.LEADER) {
      restartElectionTimer();
    }
    enterRole(RoleName.UNATTACHED, new ElectionState(epoch, -1, null), List.of());
  }

  void becomeFollower(int epoch, int leaderId, List<RaftEndpoint> endpoints) {
    ReplicaKey vote = epoch == getEpoch() && isRelease4 ? election.votedKey() : null;
    enterRole(RoleName.FOLLOWER, new ElectionState(epoch, leaderId, vote), endpoints);
    restartFetchTimer();
  }

  void becomeCandidate() {
    enterRole(
        RoleName.CANDIDATE, new ElectionState(getEpoch() + 1, -1, config.localKey()), List.of());
    restartElectionTimer();
  }

  /** Adopts a leader or an epoch from a message whose epoch is not below the local one. */
  void adoptLeaderHint(LeaderHint hint) {
    int leaderId = hint.leaderId();
    if (leaderId == config.localId() && role != RoleName.LEADER) {
      throw createFatalError("named as the leader of epoch " + hint.epoch());
    }
    boolean isSameEpoch = hint.epoch() == getEpoch();
    if (isSameEpoch
        && leaderId >= 0
        && election.leaderId() >= 0
        && leaderId != election.leaderId()) {
      throw createFatalError("second leader %d in %s".formatted(leaderId, election));
    }
    if (leaderId < 0 && !isSameEpoch) {
      becomeUnattached(hint.epoch());
    } else if (leaderId >= 0 && (!isSameEpoch || leaderEndpoints.isEmpty())) {
      Voter voter = context.getVoterSet().find(leaderId);
      List<RaftEndpoint> endpoints =
          hint.endpoints().isEmpty() && voter != null ? voter.endpoints() : hint.endpoints();
      if (endpoints.isEmpty()) {
        throw createFatalError("leader %d has no address".formatted(leaderId));
      }
      becomeFollower(hint.epoch(), leaderId, endpoints);
    }
  }

  /** Applies the rules that all responses share, and returns whether this one is a success. */
  boolean acceptResponse(LeaderHint hint, short errorCode) {
    ErrorCode error = ErrorCode.forCode(errorCode);
    if (hint.epoch() < getEpoch() || error == ErrorCode.UNKNOWN_LEADER_EPOCH) {
      return false;
    }
    int previousGeneration = generation;
    if (hint.epoch() > getEpoch()
        || error == ErrorCode.FENCED_LEADER_EPOCH
        || error == ErrorCode.NOT_LEADER_OR_FOLLOWER
        || (hint.leaderId() >= 0 && leaderEndpoints.isEmpty())) {
      adoptLeaderHint(hint);
    } else if (error == ErrorCode.INVALID_REQUEST) {
      throw createFatalError("INVALID_REQUEST in its own epoch");
    }
    return error == ErrorCode.NONE && generation == previousGeneration;
  }

  QuorumView getView() {
    return new QuorumView(
        role,
        election,
        leaderEndpoints,
        /* isLeaderAvailable= */ true,
        /* hasLeaderContact= */ false,
        role == RoleName.LEADER ? leaderHighWatermark : log.getHighWatermark(),
        log.getView(),
        log.getVoterHistory(),
        /* committedVoters= */ null,
        hasFetched || leaderHighWatermark >= 0,
        RecoveryPhase.CURRENT,
        /* recoveryStatus= */ null,
        /* canReportLog= */ true,
        /* isEpochDurable= */ true,
        /* isElectionStalled= */ false);
  }
}
