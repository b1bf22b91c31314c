package io.towline.raft.core.election;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.recovery.Recovery;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.ElectionTimer;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.Role;
import io.towline.raft.core.state.VoteTally;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.RequestChecks;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers requests for votes and pre-votes. */
public final class VoteHandler {
  private static final Logger LOG = LoggerFactory.getLogger(VoteHandler.class);

  private final ReplicaContext context;
  private final Replica replica;
  private final Recovery recovery;
  private final ForkCheck forkCheck;
  private final WarningTimer warningTimer = new WarningTimer();

  public VoteHandler(
      ReplicaContext context, Replica replica, Recovery recovery, ForkCheck forkCheck) {
    this.context = context;
    this.replica = replica;
    this.recovery = recovery;
    this.forkCheck = forkCheck;
  }

  /** Answers {@code request}. Unless {@code mayGrant}, a binding vote is denied. */
  public VoteResponse handleVote(VoteRequest request, String listenerName, boolean mayGrant) {
    VoteRequest.Partition vote =
        MetadataPartition.findOnly(request.topics(), VoteRequest.Topic::partitions);
    boolean isAddressed =
        vote != null
            && MetadataPartition.matches(
                request.topics().getFirst().topicName(), vote.partitionIndex());
    ErrorCode error =
        RequestChecks.checkAddress(context.config(), request.clusterId(), isAddressed);
    if (vote == null || error != ErrorCode.NONE) {
      return new VoteResponse(error.code(), List.of(), List.of());
    }
    if (context
            .config()
            .localKey()
            .equals(new ReplicaKey(request.voterId(), vote.voterDirectoryId()))
        && !forkCheck.checkCandidate(
            vote.replicaEpoch(), new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch()))) {
      return new VoteResponse(ErrorCode.BROKER_NOT_AVAILABLE.code(), List.of(), List.of());
    }
    error = checkVote(vote);
    boolean isIgnored = error == ErrorCode.NONE && isFromMisconfiguredNode(vote);
    if (error == ErrorCode.NONE && !isIgnored) {
      replica.observeLeader(LeaderHint.createLeaderless(vote.replicaEpoch()));
      error =
          RequestChecks.checkVoterKey(context.config(), request.voterId(), vote.voterDirectoryId());
    }
    boolean isGranted = error == ErrorCode.NONE && !isIgnored && decideRequest(vote, mayGrant);
    QuorumView view = replica.getView();
    var partition =
        new VoteResponse.Partition(
            MetadataPartition.INDEX, error.code(), view.leaderId(), view.epoch(), isGranted);
    return new VoteResponse(
        ErrorCode.NONE.code(),
        List.of(new VoteResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        LeaderHint.listLeaderEndpoint(view, listenerName));
  }

  /**
   * Returns whether the sender would depose a working leader although the static voter list lacks
   * it. A voter of a dynamic quorum, which this node may not know yet, names a directory id.
   */
  private boolean isFromMisconfiguredNode(VoteRequest.Partition vote) {
    if (vote.replicaEpoch() <= replica.getEpoch()
        || !replica.isLeaderAvailable()
        || !vote.voterDirectoryId().equals(Uuid.ZERO)
        || context.log().getVoterHistory().kraftVersion() > 0
        || context.getVoterSet().find(vote.replicaId()) != null) {
      return false;
    }
    if (warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "Ignoring the election of node {} in epoch {}: its controller.quorum.voters differs from this node's, which has {}",
          vote.replicaId(),
          vote.replicaEpoch(),
          context.getVoterSet().voters().stream().map(Voter::nodeId).toList());
    }
    return true;
  }

  private ErrorCode checkVote(VoteRequest.Partition vote) {
    // A pre-vote carries the sender's current epoch, which may have records.
    long maxLastEpoch = vote.preVote() ? vote.replicaEpoch() : vote.replicaEpoch() - 1L;
    // After a restart, stock resumes a candidacy that it had lost even if it has since fetched from
    // the winner. The error halts it unless the response names that leader, so it is only denied.
    if (vote.replicaEpoch() == replica.getEpoch() && replica.getView().leaderId() < 0) {
      maxLastEpoch = vote.replicaEpoch();
    }
    if (vote.lastOffset() < 0
        || vote.lastOffsetEpoch() < 0
        || vote.lastOffsetEpoch() > maxLastEpoch) {
      return ErrorCode.INVALID_REQUEST;
    }
    return RequestChecks.checkSender(replica.getEpoch(), vote.replicaEpoch(), vote.replicaId());
  }

  private boolean decideRequest(VoteRequest.Partition vote, boolean mayGrant) {
    if (vote.replicaId() == context.config().localId()
        || (!vote.preVote() && vote.lastOffsetEpoch() == vote.replicaEpoch())) {
      return false;
    }
    if (!recovery.evaluateVoteRequest(vote) || !mayGrant) {
      return false;
    }
    var candidateEnd = new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
    int comparison = candidateEnd.compareTo(context.log().getEnd());
    if (comparison == 0 && context.log().findUncountedVoterId() >= 0) {
      comparison = -1;
    }
    return vote.preVote()
        ? decidePreVote(vote.replicaId(), comparison)
        : decideVote(new ReplicaKey(vote.replicaId(), vote.replicaDirectoryId()), comparison);
  }

  private boolean decideVote(ReplicaKey candidate, int logComparison) {
    ElectionState election = replica.getElection();
    if (election.leaderId() != ElectionState.NO_LEADER) {
      return false;
    }
    if (election.votedKey() != null) {
      return election.votedKey().matches(candidate);
    }
    if (logComparison < 0) {
      return false;
    }
    replica.grantVote(candidate);
    return true;
  }

  private boolean decidePreVote(int candidateId, int logComparison) {
    boolean hasLeader =
        switch (replica.getRole()) {
          case Leader _ -> true;
          case Follower follower -> follower.hasLeaderContact();
          case Role.Unattached _, Role.Candidate _ -> isElectionSlow();
          case Role.Prospective _, Role.Resigned _ -> false;
        };
    if (!hasLeader) {
      coordinateRounds(candidateId, logComparison);
    }
    return !hasLeader && logComparison >= 0;
  }

  /** Returns whether this node has voted in an election that slow writes may still complete. */
  private boolean isElectionSlow() {
    return replica.getElection().votedKey() != null
        && replica.getElection().leaderId() < 0
        && (context.disk().getStallMs() >= ElectionTimer.SLOW_WRITE_MS
            || replica.getTimer().isWithinSlowWriteDeferral());
  }

  /**
   * Adjusts this node's own round to another voter's, so that only one of them becomes a candidate:
   * the one with the longer log, and then the lower id.
   */
  private void coordinateRounds(int candidateId, int logComparison) {
    ElectionTimer timer = replica.getTimer();
    switch (replica.getRole()) {
      case Role.Prospective(VoteTally tally, Follower _) -> {
        // A voter that denied this round has lost the leader since, and has not seen it as a
        // competing round.
        boolean hadDenied = tally.hasDenial(candidateId);
        if (logComparison < 0) {
          tally.removeDenial(candidateId);
        } else if (timer.canDefer()
            && (logComparison > 0 || hadDenied || candidateId < context.config().localId())) {
          replica.abandonRound();
          timer.deferElection(replica.getRank());
        } else if (!hadDenied) {
          tally.removeDenial(candidateId);
        }
      }
      case Role.Unattached _, Follower _, Role.Resigned _ -> {
        if (logComparison < 0) {
          timer.expediteElection();
        } else if (timer.canDefer()) {
          timer.deferElection(replica.getRank());
        }
      }
      case Role.Candidate _, Leader _ -> {}
    }
  }
}
