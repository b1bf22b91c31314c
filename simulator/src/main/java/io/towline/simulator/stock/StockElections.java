package io.towline.simulator.stock;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.Listener;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.EpochResponses;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.RequestChecks;
import java.util.Arrays;
import java.util.List;

/** Stock's rules for asking for votes and granting them, and for beginning and ending an epoch. */
final class StockElections {
  private final StockState state;
  private final ReplicaContext context;
  private final Runnable onElected;

  StockElections(StockState state, Runnable onElected) {
    this.state = state;
    this.onElected = onElected;
    context = state.context;
  }

  void poll() {
    if (!context.isVoter() || state.role == RoleName.LEADER) {
      return;
    }
    boolean isExpired = state.clock.hasExpired(state.deadlineMs);
    VoterSet voterSet = context.getVoterSet();
    boolean isWon = state.grantingIds.size() >= voterSet.getMajoritySize();
    int deniedCount = state.answeredIds.size() - state.grantingIds.size();
    boolean isLost = voterSet.size() - deniedCount < voterSet.getMajoritySize();
    if (state.role == RoleName.CANDIDATE && isWon) {
      onElected.run();
    } else if (state.role == RoleName.PROSPECTIVE && isWon) {
      state.becomeCandidate();
    } else if (state.role == RoleName.PROSPECTIVE && (isExpired || isLost)) {
      endPreVote();
    } else if (isExpired) {
      handleTimeout();
    } else if (state.role != RoleName.UNATTACHED && state.role != RoleName.FOLLOWER) {
      voterSet.voters().forEach(this::sendWhenReady);
    }
  }

  VoteResponse handleVote(VoteRequest request) {
    VoteRequest.Partition vote = request.topics().getFirst().partitions().getFirst();
    if (vote.replicaId() == state.config.localId()) {
      throw state.createFatalError("a Vote under its own id");
    }
    ErrorCode error =
        vote.lastOffsetEpoch() > vote.replicaEpoch()
            ? ErrorCode.INVALID_REQUEST
            : RequestChecks.checkSender(state.getEpoch(), vote.replicaEpoch(), vote.replicaId());
    if (error == ErrorCode.NONE) {
      state.adoptLeaderHint(LeaderHint.createLeaderless(vote.replicaEpoch()));
      error = RequestChecks.checkVoterKey(state.config, request.voterId(), vote.voterDirectoryId());
    }
    // Real stock halts another stock node's resumed candidacy here, which Towline cannot prevent.
    boolean isResumed = !vote.preVote() && vote.lastOffsetEpoch() == vote.replicaEpoch();
    boolean isGranted = error == ErrorCode.NONE && !isResumed && grantVote(vote);
    QuorumView view = state.getView();
    var answer =
        new VoteResponse.Partition(0, error.code(), view.leaderId(), view.epoch(), isGranted);
    return new VoteResponse(
        (short) 0,
        List.of(new VoteResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(answer))),
        LeaderHint.listLeaderEndpoint(view, state.config.listenerName()));
  }

  BeginQuorumEpochResponse handleBegin(BeginQuorumEpochRequest request) {
    BeginQuorumEpochRequest.Partition begin = request.topics().getFirst().partitions().getFirst();
    ErrorCode error = adoptSender(begin.leaderEpoch(), begin.leaderId(), request.leaderEndpoints());
    if (error == ErrorCode.NONE) {
      error =
          RequestChecks.checkVoterKey(state.config, request.voterId(), begin.voterDirectoryId());
    }
    return EpochResponses.buildBegin(state.getView(), error, state.config.listenerName());
  }

  EndQuorumEpochResponse handleEnd(EndQuorumEpochRequest request) {
    EndQuorumEpochRequest.Partition end = request.topics().getFirst().partitions().getFirst();
    ErrorCode error = adoptSender(end.leaderEpoch(), end.leaderId(), request.leaderEndpoints());
    if (error == ErrorCode.NONE && state.role == RoleName.FOLLOWER) {
      List<Integer> ids = Arrays.stream(end.preferredSuccessors()).boxed().toList();
      int index = ids.isEmpty() ? 0 : ids.indexOf(state.config.localId());
      int maxMs = state.config.timeouts().electionBackoffMaxMs();
      int delayMs = index < 0 ? maxMs : index == 0 ? 0 : (maxMs >> (ids.size() - 1)) << (index - 1);
      state.deadlineMs = state.clock.getNowMs() + Math.min(maxMs, delayMs);
    }
    return EpochResponses.buildEnd(state.getView(), error, state.config.listenerName());
  }

  private ErrorCode adoptSender(int epoch, int leaderId, List<Listener> listeners) {
    ErrorCode error = RequestChecks.checkSender(state.getEpoch(), epoch, leaderId);
    if (error == ErrorCode.NONE) {
      state.adoptLeaderHint(new LeaderHint(epoch, leaderId, EndpointCodec.toEndpoints(listeners)));
    }
    return error;
  }

  private boolean grantVote(VoteRequest.Partition vote) {
    var candidate = new ReplicaKey(vote.replicaId(), vote.replicaDirectoryId());
    boolean isCurrent =
        new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch()).compareTo(state.log.getEnd())
            >= 0;
    if (vote.preVote()) {
      // A follower that has fetched denies until its own timer expires, whatever else it has seen.
      return isCurrent && state.role != RoleName.LEADER && !state.hasFetched;
    }
    if (state.role != RoleName.UNATTACHED && state.role != RoleName.PROSPECTIVE) {
      return false;
    }
    ReplicaKey votedKey = state.election.votedKey();
    if (votedKey != null || state.election.leaderId() >= 0 || !isCurrent) {
      return votedKey != null && votedKey.matches(candidate);
    }
    state.enterRole(state.role, new ElectionState(state.getEpoch(), -1, candidate), List.of());
    state.restartElectionTimer();
    return true;
  }

  private void handleTimeout() {
    if (!state.isRelease4) {
      state.becomeCandidate();
    } else if (state.role == RoleName.RESIGNED) {
      state.becomeUnattached(state.getEpoch() + 1);
    } else {
      state.enterRole(RoleName.PROSPECTIVE, state.election, state.leaderEndpoints);
      state.restartElectionTimer();
    }
  }

  private void endPreVote() {
    if (state.leaderEndpoints.isEmpty()) {
      state.enterRole(RoleName.UNATTACHED, state.election, List.of());
      state.restartElectionTimer();
    } else {
      state.becomeFollower(state.getEpoch(), state.election.leaderId(), state.leaderEndpoints);
    }
  }

  private void sendWhenReady(Voter voter) {
    RaftEndpoint endpoint = context.findPeerEndpoint(voter);
    int voterId = voter.nodeId();
    if (endpoint == null
        || state.answeredIds.contains(voterId)
        || !state.requests.isReady(voterId)) {
      return;
    }
    if (state.role == RoleName.RESIGNED) {
      state.requests.send(
          voterId,
          endpoint,
          context.requests().buildEndEpoch(state.getEpoch(), state.successors, List.of()),
          EndQuorumEpochResponse.class,
          response -> {
            state.answeredIds.add(voterId);
            state.acceptResponse(
                requireNonNull(LeaderHint.read(response, state.config.listenerName())),
                response.topics().getFirst().partitions().getFirst().errorCode());
          },
          _ -> {});
      return;
    }
    boolean isPreVote = state.role == RoleName.PROSPECTIVE;
    state.requests.send(
        voterId,
        endpoint,
        context.requests().buildVote(voter.key(), state.getEpoch(), state.log.getEnd(), isPreVote),
        VoteResponse.class,
        response -> handleVoteResponse(voterId, response),
        failure -> {
          if (failure == OutboundRequest.Failure.UNSUPPORTED_VERSION) {
            state.becomeCandidate();
          }
        });
  }

  private void handleVoteResponse(int voterId, VoteResponse response) {
    VoteResponse.Partition answer = response.topics().getFirst().partitions().getFirst();
    state.requests.backOff(voterId);
    LeaderHint hint = requireNonNull(LeaderHint.read(response, state.config.listenerName()));
    if (state.acceptResponse(hint, answer.errorCode())) {
      state.answeredIds.add(voterId);
      if (answer.voteGranted()) {
        state.grantingIds.add(voterId);
      }
    }
  }
}
