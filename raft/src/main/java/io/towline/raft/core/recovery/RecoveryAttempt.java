package io.towline.raft.core.recovery;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass through recovery: an epoch floor from a survey of the voters, then a log floor from the
 * leader or, without one, from the logs of all voters. See journal/lost-disk-recovery.md.
 */
final class RecoveryAttempt {
  private static final int SURVEY_BACKOFF_MS = 10;
  private static final int PUBLICATION_INTERVAL_MS = 100;

  /** How long an election in the epoch floor runs before this node may end that epoch. */
  private static final int ELECTION_GRACE_MS = 250;

  private final ReplicaContext context;
  private final Replica replica;
  private final String listenerName;
  private final Survey survey;
  private final RequestTracker requests;

  /** When every candidacy that began before this attempt has expired. */
  private final long candidacyExpiryMs;

  private long electionGraceEndMs = Long.MAX_VALUE;
  private boolean canAcknowledge;
  private int followedEpoch = -1;

  /** Later commits do not raise it, so that constant load cannot postpone the recovery. */
  private long firstLeaderHighWatermark = Long.MAX_VALUE;

  /** The log end of a leader, read during this attempt. */
  private LogPosition leaderEnd = new LogPosition(0, -1);

  RecoveryAttempt(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    listenerName = context.config().listenerName();
    survey = new Survey(context);
    requests =
        new RequestTracker(
            context.outbox(), context.clock(), OutboundRequest.Lane.CONTROL, SURVEY_BACKOFF_MS);
    RaftConfig.Timeouts timeouts = context.config().timeouts();
    candidacyExpiryMs =
        context.clock().getNowMs() + 2L * timeouts.electionMs() + timeouts.requestMs();
  }

  /** Advances the recovery, and returns what it is waiting for, or null once it is complete. */
  @Nullable String poll() {
    Follower follower = replica.findFollower();
    if (follower != null && follower.getLeaderHighWatermark() >= 0) {
      firstLeaderHighWatermark =
          Math.min(firstLeaderHighWatermark, follower.getLeaderHighWatermark());
    }
    if (!survey.hasEpochFloor()) {
      String blockingReason = surveyEpochs();
      if (blockingReason != null) {
        return blockingReason;
      }
      survey.computeEpochFloor();
      electionGraceEndMs = context.clock().getNowMs() + ELECTION_GRACE_MS;
      replica.closeEpoch();
    }
    // If a majority has forgotten an election, the leader that remains may be a deposed one.
    canAcknowledge |= survey.hasHealthyVoterInEveryMajority() || canTrustSurvey();
    String blockingReason =
        follower != null && !follower.isLeaderSuspected() ? catchUp(follower) : surveyLogs();
    if (blockingReason == null) {
      requests.cancel();
    }
    return blockingReason;
  }

  boolean canAcknowledge() {
    return canAcknowledge;
  }

  void observeVoteRequest(VoteRequest.Partition vote) {
    survey.recordVoteRequest(vote);
    // The sender's answers to probes still name the leader that it has lost.
    if (vote.preVote() && vote.replicaEpoch() == replica.getEpoch() && survey.hasEpochFloor()) {
      survey.recordNonLeader(vote.replicaId());
    }
  }

  /** Returns whether the candidate holds every record that this node may have acknowledged. */
  boolean canSupport(VoteRequest.Partition vote) {
    LogPosition floor = survey.hasEpochFloor() && canTrustSurvey() ? survey.findLogFloor() : null;
    var candidateEnd = new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
    if (floor == null
        || candidateEnd.compareTo(floor) < 0
        || context.getVoterSet().find(vote.replicaId()) == null) {
      return false;
    }
    // A longer dynamic log may name voters that this node has not surveyed. A candidate that was
    // recovering has surveyed them itself, and an operator has seen them.
    boolean isStatic =
        context.log().getVoterHistory().kraftVersion() == 0
            && vote.voterDirectoryId().equals(Uuid.ZERO);
    return isStatic
        || isVoterSetConfirmed()
        || survey.hasForcedLog()
        || survey.wasRecovering(vote.replicaId());
  }

  private @Nullable String surveyEpochs() {
    boolean isAfterExpiry = context.clock().hasExpired(candidacyExpiryMs);
    sendToVoters(
        id -> isAfterExpiry ? !survey.hasAnswerAfterExpiry(id) : !survey.hasEpoch(id),
        (voter, endpoint) -> sendProbe(voter.nodeId(), endpoint, isAfterExpiry));
    if (!survey.coversEveryVote()) {
      return context.getVoterSet().size() == 0
          ? "waiting for the voter set from a leader"
          : "waiting for the epochs of voters " + survey.listMissing(survey::hasEpoch);
    }
    // The voter set of an old dynamic log is old too, so the leader's committed log comes first. A
    // leader that has committed nothing may need this node to do so.
    Follower follower = replica.findFollower();
    if (context.log().getVoterHistory().kraftVersion() > 0
        && follower != null
        && !follower.isLeaderSuspected()
        && !isVoterSetConfirmed()
        && (!follower.hasLeaderContact() || follower.getLeaderHighWatermark() >= 0)) {
      return "waiting for the voter set of leader " + follower.getLeaderId();
    }
    return null;
  }

  /** Returns whether the log holds every voter set that had committed when this attempt began. */
  private boolean isVoterSetConfirmed() {
    return context.log().getHighWatermark() >= firstLeaderHighWatermark;
  }

  private void probeVoters(IntPredicate hasAnswered) {
    sendToVoters(
        hasAnswered.negate(), (voter, endpoint) -> sendProbe(voter.nodeId(), endpoint, false));
  }

  private void sendProbe(int voterId, Endpoint endpoint, boolean isAfterExpiry) {
    boolean isAfterGrace = context.clock().hasExpired(electionGraceEndMs);
    requests.send(
        voterId,
        endpoint,
        context.requests().buildProbe(),
        FetchResponse.class,
        response -> {
          LeaderHint hint = LeaderHint.read(response, listenerName);
          if (hint == null) {
            requests.backOff(voterId);
            return;
          }
          short errorCode = response.responses().getFirst().partitions().getFirst().errorCode();
          boolean isRecovering = errorCode == ErrorCode.BROKER_NOT_AVAILABLE.code();
          // A leader that an old voter set lacks is not probed, so its followers answer for it.
          boolean isLeading =
              hint.leaderId() == voterId
                  ? !isRecovering
                  : hint.leaderId() >= 0 && context.getVoterSet().find(hint.leaderId()) == null;
          if ((isRecovering && survey.hasEpoch(voterId)) || (isAfterGrace && isLeading)) {
            requests.delayNextRequest(voterId, PUBLICATION_INTERVAL_MS);
          }
          if (isAfterGrace && !isLeading) {
            survey.recordNonLeader(voterId);
          }
          survey.recordAnswer(voterId, hint.epoch(), isRecovering, isAfterExpiry);
          replica.observeLeader(hint);
        },
        _ -> {});
  }

  /**
   * Waits for the leader's log end. Its high watermark is not enough: a match offset that it
   * remembers for this node can lie above that and commit later.
   */
  private @Nullable String catchUp(Follower follower) {
    int leaderId = follower.getLeaderId();
    if (followedEpoch != replica.getEpoch()) {
      followedEpoch = replica.getEpoch();
      requests.clearDelays();
    }
    if (!canAcknowledge) {
      probeVoters(survey::hasHealthyAnswer);
      return "waiting for voters %s to recover, because too few healthy voters confirm leader %d"
          .formatted(survey.listMissing(survey::hasHealthyAnswer), leaderId);
    }
    if (leaderEnd.epoch() != replica.getEpoch()) {
      if (requests.isReady(leaderId)) {
        requestLeaderEnd(follower);
      }
      return "waiting for DescribeQuorum from leader " + leaderId;
    }
    // A record of the leader's epoch proves that everything before it matches the leader's log.
    boolean isCaughtUp =
        context.log().getEnd().epoch() == leaderEnd.epoch()
            && context.log().getDurableOffset() >= leaderEnd.endOffset();
    return isCaughtUp
        ? null
        : "fetching up to offset " + leaderEnd.endOffset() + " from leader " + leaderId;
  }

  private void requestLeaderEnd(Follower follower) {
    requests.send(
        follower.getLeaderId(),
        context.getLeaderEndpoint(follower),
        QuorumRequests.DESCRIBE_QUORUM,
        DescribeQuorumResponse.class,
        response -> {
          requests.delayNextRequest(follower.getLeaderId(), PUBLICATION_INTERVAL_MS);
          QuorumDescription description = QuorumDescription.read(response);
          if (description != null && description.findLeaderEndOffset() > 0) {
            leaderEnd = new LogPosition(description.findLeaderEndOffset(), description.epoch());
          }
        },
        _ -> {});
  }

  /**
   * Returns whether the logs of all voters bound what was committed. If the local log is
   * incomplete, they do only if no majority can consist of such voters, or if no voter has any
   * record.
   */
  private boolean canTrustSurvey() {
    Witness.Status cause = replica.getRecoveryCause();
    if (survey.hasForcedLog()) {
      return true;
    }
    if (mayHaveForgottenThirdVoter()) {
      return false;
    }
    if (!cause.isLogIncomplete()) {
      return true;
    }
    // After a proven loss, a peer without a witness may have been rolled back by the same event.
    if (cause == Witness.Status.DAMAGED && !survey.hasHealthyVoterInEveryMajority()) {
      return false;
    }
    return survey.hasIntactLogInEveryMajority()
        || (isLogEmpty() && LogPosition.ORIGIN.equals(survey.findLogFloor()));
  }

  /**
   * A quorum of two can add a voter and commit with it, unknown to the other member. Without proof
   * of a loss, that is suspected only if the configuration names more controllers.
   */
  private boolean mayHaveForgottenThirdVoter() {
    return context.log().getVoterHistory().kraftVersion() > 0
        && context.getVoterSet().size() == 2
        && !mayBeNew()
        && (replica.getRecoveryCause().isLogIncomplete()
            || context.config().bootstrapServers().size() > 2);
  }

  private boolean mayBeNew() {
    return replica.getRecoveryCause() != Witness.Status.DAMAGED && isLogEmpty();
  }

  private boolean isLogEmpty() {
    return context.log().getEnd().endOffset() == 0;
  }

  private @Nullable String surveyLogs() {
    boolean isTrusted = canTrustSurvey();
    LogPosition floor = survey.findLogFloor();
    if (isTrusted && floor != null && context.log().getEnd().compareTo(floor) >= 0) {
      return null;
    }
    leaveEpochFloor();
    probeVoters(survey::hasEpoch);
    // A node that knows of lost records reports no log end, so that no other survey completes.
    if (!isTrusted && !mayBeNew()) {
      return "waiting for a leader, because this node has lost data and too few healthy voters answer; if none can come back, run towline quorum recover";
    }
    sendToVoters(survey::hasEpoch, this::publishLogEnd);
    if (floor == null) {
      return "waiting for a leader, or the log ends of voters "
          + survey.listMissing(survey::hasLogEnd);
    }
    return isTrusted
        ? "waiting for a leader whose log reaches "
            + floor
            + "; if a majority of the voters is recovering, run towline quorum recover"
        : "waiting for a leader, because the quorum has a history up to %s but this node and voters %s have no records, so committed ones may be lost; if their disks cannot come back, run towline quorum recover on the voter with the latest log"
            .formatted(floor, survey.listMissing(survey::hasRecords));
  }

  /**
   * Raises the epoch, because only log ends from above the epoch floor count. The other voters
   * adopt it, so this waits until none of them leads.
   */
  private void leaveEpochFloor() {
    if (!survey.isAboveEpochFloor(replica.getEpoch())
        && context.clock().hasExpired(electionGraceEndMs)) {
      probeVoters(survey::isNonLeader);
      if (survey.listMissing(survey::isNonLeader).isEmpty()) {
        replica.observeLeader(LeaderHint.createLeaderless(replica.getEpoch() + 1));
      }
    }
  }

  /** Sends a pre-vote: it shows this log's end, and a grant shows that the peer's is no higher. */
  private void publishLogEnd(Voter voter, Endpoint endpoint) {
    // Peers take reported records for an intact log.
    LogPosition logEnd =
        replica.getRecoveryCause().isLogIncomplete() ? LogPosition.ORIGIN : context.log().getEnd();
    requests.send(
        voter.nodeId(),
        endpoint,
        context.requests().buildVote(voter.key(), replica.getEpoch(), logEnd, true),
        VoteResponse.class,
        response -> {
          requests.delayNextRequest(voter.nodeId(), PUBLICATION_INTERVAL_MS);
          VoteResponse.Partition answer =
              MetadataPartition.findOnly(response.topics(), VoteResponse.Topic::partitions);
          if (answer != null && answer.voteGranted()) {
            survey.recordLogEndBound(voter.nodeId(), answer.leaderEpoch(), logEnd);
          }
          replica.observeLeader(LeaderHint.read(response, listenerName));
        },
        _ -> requests.delayNextRequest(voter.nodeId(), PUBLICATION_INTERVAL_MS));
  }

  private void sendToVoters(IntPredicate isDue, BiConsumer<Voter, Endpoint> send) {
    for (Voter voter : context.getVoterSet().voters()) {
      Endpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && isDue.test(voter.nodeId()) && requests.isReady(voter.nodeId())) {
        send.accept(voter, endpoint);
      }
    }
  }
}
