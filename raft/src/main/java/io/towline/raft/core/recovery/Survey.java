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
    boolean hasEpoch;

    /** Whether any of its answers came while it was recovering. */
    boolean wasRecovering;

    boolean hasHealthyAnswer;

    /** Whether it answered, not recovering, after every forgotten candidacy had expired. */
    boolean hasAnswerAfterExpiry;

    /** Whether it sent a pre-vote, or did not lead once the epoch floor's election could end. */
    boolean isNonLeader;

    /** A position at or above its log end in some epoch above the epoch floor. */
    @Nullable LogPosition logEndBound;
  }

  private final ReplicaContext context;
  private final Map<Integer, Peer> peers = new HashMap<>();

  private int highestAnsweredEpoch;

  /** The highest epoch in which this node may have made a promise that it has forgotten. */
  private int epochFloor = Integer.MAX_VALUE;

  /** The end of the log that an operator has chosen with a forced recovery, or null. */
  private @Nullable LogPosition forcedEnd;

  Survey(ReplicaContext context) {
    this.context = context;
  }

  void recordAnswer(int voterId, int epoch, boolean isRecovering, boolean isAfterExpiry) {
    highestAnsweredEpoch = Math.max(highestAnsweredEpoch, epoch);
    Peer peer = getPeer(voterId);
    peer.hasEpoch = true;
    peer.wasRecovering |= isRecovering;
    peer.hasHealthyAnswer |= !isRecovering;
    peer.hasAnswerAfterExpiry |= isAfterExpiry && !isRecovering;
  }

  void recordNonLeader(int voterId) {
    if (context.getVoterSet().find(voterId) != null) {
      getPeer(voterId).isNonLeader = true;
    }
  }

  /** Takes the epoch floor from the answers so far, which must cover every vote. */
  void computeEpochFloor() {
    epochFloor = highestAnsweredEpoch;
    // No record exists before the first election.
    if (epochFloor == 0) {
      listOtherIds().forEach(id -> getPeer(id).logEndBound = LogPosition.ORIGIN);
    }
  }

  boolean hasEpochFloor() {
    return epochFloor != Integer.MAX_VALUE;
  }

  boolean isAboveEpochFloor(int epoch) {
    return epoch > epochFloor;
  }

  void recordVoteRequest(VoteRequest.Partition vote) {
    if (context.getVoterSet().find(vote.replicaId()) == null) {
      return;
    }
    var logEnd = new LogPosition(vote.lastOffset(), vote.lastOffsetEpoch());
    recordLogEndBound(vote.replicaId(), vote.replicaEpoch(), logEnd);
    if (vote.replicaDirectoryId().equals(QuorumRequests.FORCED_LOG_DIRECTORY_ID)
        && isAboveEpochFloor(vote.replicaEpoch())
        && (forcedEnd == null || logEnd.compareTo(forcedEnd) > 0)) {
      forcedEnd = logEnd;
    }
  }

  /**
   * Records a bound that a voter reported in {@code epoch}. Until it has left the epoch floor, it
   * can still fetch records that then commit on this node's forgotten acknowledgements. Any later
   * bound covers those, so the lowest is kept. The exception is an empty log, which a voter also
   * reports while its own log is incomplete.
   */
  void recordLogEndBound(int voterId, int epoch, LogPosition bound) {
    if (!isAboveEpochFloor(epoch)) {
      return;
    }
    Peer peer = getPeer(voterId);
    if (peer.logEndBound == null
        || peer.logEndBound.endOffset() == 0
        || (bound.endOffset() > 0 && bound.compareTo(peer.logEndBound) < 0)) {
      peer.logEndBound = bound;
    }
  }

  boolean hasEpoch(int voterId) {
    return getPeer(voterId).hasEpoch;
  }

  boolean isNonLeader(int voterId) {
    return getPeer(voterId).isNonLeader;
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
