package io.towline.raft.core.recovery;

import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What a recovering voter has learned about the epochs and logs of the other voters. */
final class Survey {
  /** The evidence about one other voter. */
  private static final class Peer {
    /** The epoch of its first answer, or -1. */
    int epoch = -1;

    /** Whether any of its answers came while it was recovering. */
    boolean wasRecovering;

    boolean hasHealthyAnswer;

    /** Whether it answered, not recovering, after every forgotten candidacy had expired. */
    boolean hasAnswerAfterExpiry;

    /** A position at or above its log end at some time since this node started. */
    @Nullable LogPosition logEndBound;

    VoteRequest.@Nullable Partition lastVoteRequest;
  }

  private final ReplicaContext context;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** The end of the log that an operator has chosen with a forced recovery, or null. */
  private @Nullable LogPosition forcedEnd;

  Survey(ReplicaContext context) {
    this.context = context;
  }

  void recordEpoch(int voterId, int epoch, boolean isRecovering, boolean isAfterExpiry) {
    Peer peer = getPeer(voterId);
    if (peer.epoch < 0) {
      peer.epoch = epoch;
    }
    peer.wasRecovering |= isRecovering;
    peer.hasHealthyAnswer |= !isRecovering;
    peer.hasAnswerAfterExpiry |= isAfterExpiry && !isRecovering;
    // No record exists before the first election.
    if (epoch == 0) {
      recordLogEndBound(voterId, LogPosition.ORIGIN);
    }
    acceptVoteRequest(voterId, peer);
  }

  void recordVoteRequest(VoteRequest.Partition vote) {
    if (context.getVoterSet().find(vote.replicaId()) != null) {
      Peer peer = getPeer(vote.replicaId());
      peer.lastVoteRequest = vote;
      acceptVoteRequest(vote.replicaId(), peer);
    }
  }

  /**
   * Records a bound. Any one covers the forgotten acknowledgements, so the lowest is kept. The
   * exception is an empty log, which a voter also reports while its own log is incomplete.
   */
  void recordLogEndBound(int voterId, LogPosition bound) {
    Peer peer = getPeer(voterId);
    if (peer.logEndBound == null
        || peer.logEndBound.endOffset() == 0
        || (bound.endOffset() > 0 && bound.compareTo(peer.logEndBound) < 0)) {
      peer.logEndBound = bound;
    }
  }

  boolean hasEpoch(int voterId) {
    return getPeer(voterId).epoch >= 0;
  }

  boolean hasAnswerAfterExpiry(int voterId) {
    return getPeer(voterId).hasAnswerAfterExpiry;
  }

  boolean hasLogEnd(int voterId) {
    return getPeer(voterId).logEndBound != null;
  }

  boolean hasHealthyAnswer(int voterId) {
    return getPeer(voterId).hasHealthyAnswer;
  }

  boolean wasRecovering(int voterId) {
    Peer peer = peers.get(voterId);
    return peer != null && peer.wasRecovering;
  }

  /** Returns the other voters for which {@code hasAnswered} is false. */
  List<Integer> listMissing(IntPredicate hasAnswered) {
    return listOtherIds().stream().filter(id -> !hasAnswered.test(id)).toList();
  }

  /**
   * Returns whether the answers cover every epoch in which this node may have voted. A candidate
   * persists its epoch before it asks, so all voters cover them. So do enough voters to overlap any
   * majority in a node that has forgotten nothing, once every undecided candidacy has expired.
   */
  boolean coversEveryVote() {
    return context.getVoterSet().size() > 0
        && (listMissing(this::hasEpoch).isEmpty() || isInEveryMajority(this::hasAnswerAfterExpiry));
  }

  /** Returns whether every majority includes a voter that answered and was not recovering. */
  boolean hasHealthyVoterInEveryMajority() {
    return isInEveryMajority(this::hasHealthyAnswer);
  }

  /**
   * Returns whether every majority includes a voter that has reported records. Only a voter with an
   * intact log reports any, so the log floor then covers every committed record.
   */
  boolean hasIntactLogInEveryMajority() {
    return isInEveryMajority(this::hasRecords);
  }

  boolean hasRecords(int voterId) {
    LogPosition bound = getPeer(voterId).logEndBound;
    return bound != null && bound.endOffset() > 0;
  }

  boolean hasForcedLog() {
    return forcedEnd != null;
  }

  /** Returns the highest log end of all other voters, or null while one is unknown. */
  @Nullable LogPosition findLogFloor() {
    LogPosition floor = forcedEnd == null ? LogPosition.ORIGIN : forcedEnd;
    for (int voterId : listOtherIds()) {
      LogPosition bound = getPeer(voterId).logEndBound;
      if (bound == null) {
        return null;
      }
      floor = bound.compareTo(floor) > 0 ? bound : floor;
    }
    return floor;
  }

  /** Takes the log end from a Vote request that cannot predate the peer's answered epoch's end. */
  private void acceptVoteRequest(int voterId, Peer peer) {
    VoteRequest.Partition vote = peer.lastVoteRequest;
    // A binding request in the answered epoch may have been sent before the peer led that epoch.
    if (vote != null
        && peer.epoch >= 0
        && vote.replicaEpoch() >= (vote.preVote() ? peer.epoch : peer.epoch + 1L)) {
      var logEnd = new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
      recordLogEndBound(voterId, logEnd);
      if (vote.replicaDirectoryId().equals(QuorumRequests.FORCED_LOG_DIRECTORY_ID)
          && (forcedEnd == null || logEnd.compareTo(forcedEnd) > 0)) {
        forcedEnd = logEnd;
      }
    }
  }

  /** Returns whether every majority includes another voter that satisfies {@code condition}. */
  private boolean isInEveryMajority(IntPredicate condition) {
    VoterSet voterSet = context.getVoterSet();
    long matchCount = listOtherIds().stream().filter(condition::test).count();
    return matchCount > voterSet.size() - voterSet.getMajoritySize();
  }

  private List<Integer> listOtherIds() {
    return context.getVoterSet().voters().stream()
        .map(Voter::nodeId)
        .filter(id -> id != context.config().localId())
        .toList();
  }

  private Peer getPeer(int voterId) {
    return peers.computeIfAbsent(voterId, _ -> new Peer());
  }
}
