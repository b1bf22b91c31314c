package io.towline.raft.core.election;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.Role;
import io.towline.raft.core.state.VoteTally;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the local node's rounds of pre-votes and votes. */
public final class Campaign {
  private static final Logger LOG = LoggerFactory.getLogger(Campaign.class);
  private static final int WARNING_INTERVAL_MS = 10_000;

  /** How long a won round of pre-votes waits for the remaining answers. */
  private static final int REMAINING_ANSWERS_WAIT_MS = 50;

  /** A shorter write of a vote takes a negligible part of the election timeout. */
  private static final int SLOW_WRITE_MS = 250;

  private final ReplicaContext context;
  private final Replica replica;
  private final Leadership leadership;

  /** By voter id, the address and failure of its last request since the last warning. */
  private final Map<Integer, String> failures = new TreeMap<>();

  private long nextWarningMs = WARNING_INTERVAL_MS;

  /**
   * The last round of pre-votes that was won, and the end of its wait for the remaining answers.
   */
  private @Nullable VoteTally wonTally;

  private long remainingAnswersDeadlineMs;

  /** When the pending write of a vote began, or -1. */
  private long voteWriteStartMs = -1;

  public Campaign(ReplicaContext context, Replica replica, Leadership leadership) {
    this.context = context;
    this.replica = replica;
    this.leadership = leadership;
  }

  public void poll() {
    warnWhileLeaderless();
    if (pollVoteWrite()) {
      return;
    }
    switch (replica.getRole()) {
      case Role.Unattached _, Role.Resigned _ -> startRoundWhenDue();
      case Follower follower -> {
        if (follower.isLeaderSuspected()) {
          startRoundWhenDue();
        }
      }
      case Role.Prospective prospective -> pollRound(prospective.tally(), true);
      case Role.Candidate candidate -> pollRound(candidate.tally(), false);
      case Leader _ -> {}
    }
  }

  /**
   * Returns whether a slow write of this node's vote is pending. Afterwards the election gets a new
   * timeout, which is extended for the other side: it may write the epoch and then its vote.
   */
  private boolean pollVoteWrite() {
    long nowMs = context.clock().getNowMs();
    boolean hasVoted =
        replica.getElection().votedKey() != null && replica.getElection().leaderId() < 0;
    if (hasVoted && context.outbox().isWithholding()) {
      voteWriteStartMs = voteWriteStartMs < 0 ? nowMs : voteWriteStartMs;
      return nowMs - voteWriteStartMs >= SLOW_WRITE_MS;
    }
    if (hasVoted && voteWriteStartMs >= 0 && nowMs - voteWriteStartMs >= SLOW_WRITE_MS) {
      replica.getTimer().startExtendedElectionTimeout(replica.getTimer().getSlowWriteDelayMs());
    }
    voteWriteStartMs = -1;
    return false;
  }

  private void warnWhileLeaderless() {
    long nowMs = context.clock().getNowMs();
    if (replica.isLeaderAvailable() || nowMs >= nextWarningMs) {
      if (!replica.isLeaderAvailable() && !failures.isEmpty()) {
        LOG.warn(
            "No leader can be elected; unreachable voters: {}. See docs/operations/recovery.md.",
            failures);
      }
      failures.clear();
      nextWarningMs = nowMs + WARNING_INTERVAL_MS;
    }
  }

  private void startRoundWhenDue() {
    if (replica.canCampaign() && replica.getTimer().hasExpired()) {
      replica.becomeProspective();
    }
  }

  private void pollRound(VoteTally tally, boolean isPreVote) {
    if (tally.isWon()
        && replica.canCampaign()
        && replica.isGenerationConfirmed()
        && !(isPreVote && isAwaitingCompetingCandidate(tally))) {
      if (isPreVote) {
        replica.becomeCandidate("pre-votes from " + tally.getGrantingIds());
      } else if (!context.outbox().isWithholding()) {
        // A sole voter wins at once, but a restart must not find this epoch unused.
        leadership.beginEpoch(tally);
      }
    } else if (tally.isLost() || replica.getTimer().hasExpired() || !replica.canCampaign()) {
      replica.abandonRound();
      replica.getTimer().startBackoff();
    } else {
      for (Voter voter : tally.getVoterSet().voters()) {
        RaftEndpoint endpoint = context.findPeerEndpoint(voter);
        if (endpoint != null
            && !tally.hasAnswer(voter.nodeId())
            && replica.getRoleRequests().isReady(voter.nodeId())) {
          requestVote(tally, voter, endpoint, isPreVote);
        }
      }
    }
  }

  /**
   * Returns whether a won round must wait, because a voter that has not answered may have won a
   * round too. Its answer either reports its candidacy, or shows that it has seen this round.
   */
  private boolean isAwaitingCompetingCandidate(VoteTally tally) {
    if (!tally.equals(wonTally)) {
      wonTally = tally;
      remainingAnswersDeadlineMs = context.clock().getNowMs() + REMAINING_ANSWERS_WAIT_MS;
    }
    return tally.getVoterSet().voters().stream()
            .map(Voter::nodeId)
            .anyMatch(id -> id != replica.getElection().leaderId() && !tally.hasAnswer(id))
        && !replica.getTimer().hasExpired()
        && !context.clock().hasExpired(remainingAnswersDeadlineMs);
  }

  private void requestVote(VoteTally tally, Voter voter, RaftEndpoint endpoint, boolean isPreVote) {
    int voterId = voter.nodeId();
    LogPosition logEnd = context.log().getEnd();
    VoteRequest request =
        isPreVote && context.log().isEndForced()
            ? context.requests().buildForcedPreVote(voter.key(), replica.getEpoch(), logEnd)
            : context.requests().buildVote(voter.key(), replica.getEpoch(), logEnd, isPreVote);
    replica
        .getRoleRequests()
        .send(
            voterId,
            endpoint,
            request,
            VoteResponse.class,
            response -> handleVoteResponse(tally, voterId, response),
            failure -> {
              if (isPreVote && failure == OutboundRequest.Failure.UNSUPPORTED_VERSION) {
                probeVoter(tally, voterId, endpoint);
              } else {
                failures.put(
                    voterId, "%s:%d %s".formatted(endpoint.host(), endpoint.port(), failure));
                if (isPreVote || !mayBeWritingVote(failure)) {
                  tally.recordAnswer(voterId, false);
                }
              }
            });
  }

  /**
   * Returns whether the voter's write may have exceeded the request timeout, because the local one
   * was slow. The request is then repeated until the round ends.
   */
  private boolean mayBeWritingVote(OutboundRequest.Failure failure) {
    return failure == OutboundRequest.Failure.UNREACHABLE
        && context.disk().getLastWriteMs() >= SLOW_WRITE_MS;
  }

  private void handleVoteResponse(VoteTally tally, int voterId, VoteResponse response) {
    VoteResponse.Partition answer =
        MetadataPartition.findOnly(response.topics(), VoteResponse.Topic::partitions);
    boolean isGranted =
        answer != null
            && answer.errorCode() == ErrorCode.NONE.code()
            && answer.leaderEpoch() == replica.getEpoch()
            && answer.voteGranted();
    recordAnswer(tally, voterId, isGranted);
    replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
  }

  /**
   * Stands in for the pre-vote that a 3.9 voter lacks: it counts as granting if it knows no leader.
   * Stock would start an election instead, and so depose a healthy leader.
   */
  private void probeVoter(VoteTally tally, int voterId, RaftEndpoint endpoint) {
    replica
        .getRoleRequests()
        .send(
            voterId,
            endpoint,
            context.requests().buildProbe(),
            FetchResponse.class,
            response -> {
              LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
              recordAnswer(tally, voterId, hint != null && hint.leaderId() < 0);
              replica.observeLeader(hint);
            },
            _ -> tally.recordAnswer(voterId, false));
  }

  private void recordAnswer(VoteTally tally, int voterId, boolean isGranted) {
    tally.recordAnswer(voterId, isGranted);
    if (!isGranted) {
      replica.getTimer().shortenRound();
    }
  }
}
