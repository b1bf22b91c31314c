package io.towline.raft.core.election;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.VoteTally;
import io.towline.raft.core.state.VoterProgress;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.RequestChecks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The duties of a leader: commit, announcements, check-quorum and handover. */
public final class Leadership {
  /** The longest time for which a handover drops appends while its successor catches up. */
  private static final int HANDOVER_TIMEOUT_MS = 200;

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftLog log;
  private final RaftConfig.Timeouts timeouts;

  public Leadership(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    log = context.log();
    timeouts = context.config().timeouts();
  }

  /** Becomes leader and appends the first batch of the epoch. */
  void beginEpoch(VoteTally tally) {
    Leader leader = replica.becomeLeader();
    VoterHistory history = log.getVoterHistory();
    VoterSet voterSet = history.voterSet();
    var records = new ArrayList<ControlRecord>();
    records.add(
        new LeaderChangeMessage(
            (short) 0,
            context.config().localId(),
            toVoterIds(voterSet.voters().stream().map(Voter::nodeId).collect(Collectors.toSet())),
            toVoterIds(tally.getGrantingIds())));
    // The bootstrap snapshot is never replicated, so its voters must enter the log.
    if (context.isLocalVoterOutdated()) {
      records.addAll(
          VoterRecords.createDynamicRecords(voterSet.with(context.describeLocalVoter())));
    } else if (history.kraftVersion() > 0 && history.offset() == VoterHistory.BOOTSTRAP_OFFSET) {
      records.addAll(VoterRecords.createDynamicRecords(voterSet));
    }
    replica.appendControlRecords(leader, records);
  }

  public void append(int epoch, ByteBuffer batch) {
    // A handover always ends the epoch, so what commits stays a prefix of what was appended.
    if (replica.getRole() instanceof Leader leader
        && epoch == replica.getEpoch()
        && leader.getHandover() == null) {
      log.appendAsLeader(epoch, batch);
    }
  }

  /** Stops appending, and resigns once {@code successorId}, or any voter if -1, has caught up. */
  public void beginHandover(Leader leader, int successorId, String reason) {
    beginHandover(leader, successorId, HANDOVER_TIMEOUT_MS, reason);
  }

  /** The same, but waits for the successor for up to {@code timeoutMs}. */
  public void beginHandover(Leader leader, int successorId, int timeoutMs, String reason) {
    long deadlineMs = context.clock().getNowMs() + timeoutMs;
    leader.beginHandover(new Leader.Handover(successorId, deadlineMs, reason));
  }

  /** Starts the handover that an operator has requested, if the successor is a live voter. */
  ErrorCode beginTransfer(int epoch, int successorId) {
    ErrorCode error = RequestChecks.checkLeader(replica.getView(), epoch);
    if (error != ErrorCode.NONE || !(replica.getRole() instanceof Leader leader)) {
      return error;
    }
    List<VoterProgress> candidates =
        leader.getOtherVoters().stream()
            .filter(voter -> successorId < 0 || voter.getKey().nodeId() == successorId)
            .toList();
    if (candidates.isEmpty()) {
      return ErrorCode.VOTER_NOT_FOUND;
    }
    long liveSinceMs = context.clock().getNowMs() - timeouts.fetchMs();
    if (candidates.stream()
        .noneMatch(
            voter -> voter.getMatchOffset() >= 0 && voter.getLastContactMs() > liveSinceMs)) {
      return ErrorCode.BROKER_NOT_AVAILABLE;
    }
    beginHandover(leader, successorId, "transfer requested");
    return ErrorCode.NONE;
  }

  public void updateHighWatermark() {
    if (replica.getRole() instanceof Leader leader) {
      leader.setVoterSet(context.getVoterSet(), context.clock().getNowMs());
      long previousOffset = leader.getHighWatermark();
      leader.updateHighWatermark(log.getDurableOffset(), log.findUncountedVoterId());
      // This precedes the write of COMMIT_POINT, which would otherwise show a voter set with peers.
      if (previousOffset < 0 || previousOffset <= log.getVoterHistory().offset()) {
        storeSoleVoterCommit(leader);
      }
      log.advanceHighWatermark(leader.getHighWatermark());
    }
  }

  /** Stores the high watermark of {@code leader} if this node is the only voter. */
  public void storeSoleVoterCommit(Leader leader) {
    if (context.isVoter() && context.getVoterSet().size() == 1) {
      log.storeSoleVoterCommit(leader.getHighWatermark());
    }
  }

  public void poll() {
    if (!(replica.getRole() instanceof Leader leader)) {
      return;
    }
    if (!context.isVoter() && log.isVoterSetCommitted()) {
      beginHandover(leader, -1, "removed from the voter set");
    }
    Leader.Handover handover = leader.getHandover();
    // A voter's first Fetch waits for the leader's and then its own write of the election state.
    long checkQuorumMs =
        timeouts.fetchMs() * 3L / 2
            + (leader.getHighWatermark() < 0 ? replica.getTimer().getSlowWriteDelayMs() : 0);
    // A leader that cannot commit resigns once. Its successor accepts no writes until it can.
    int uncountedId = leader.getHighWatermark() < 0 ? -1 : log.findUncountedVoterId();
    long contactMs = leader.getMajorityContactMs(context.clock().getNowMs(), uncountedId);
    if (context.clock().hasExpired(contactMs + checkQuorumMs)) {
      replica.resign(leader, -1, "no Fetch from a majority for " + checkQuorumMs + " ms");
    } else if (handover != null && isHandoverDue(leader, handover)) {
      replica.resign(leader, handover.successorId(), handover.reason());
    } else {
      for (VoterProgress voter : leader.getOtherVoters()) {
        announceWhenDue(voter);
      }
    }
  }

  private boolean isHandoverDue(Leader leader, Leader.Handover handover) {
    long endOffset = log.getEnd().endOffset();
    boolean hasSuccessor = leader.getOtherVoters().isEmpty();
    for (VoterProgress voter : leader.getOtherVoters()) {
      hasSuccessor |=
          voter.getMatchOffset() == endOffset
              && (handover.successorId() < 0 || handover.successorId() == voter.getKey().nodeId());
    }
    return (hasSuccessor && leader.getHighWatermark() == endOffset)
        || context.clock().hasExpired(handover.deadlineMs());
  }

  private void announceWhenDue(VoterProgress voter) {
    int voterId = voter.getKey().nodeId();
    RequestTracker requests = replica.getRoleRequests();
    if (!context.clock().hasExpired(voter.getNextAnnouncementMs()) || !requests.isReady(voterId)) {
      return;
    }
    RaftEndpoint endpoint = context.findPeerEndpoint(voterId);
    if (endpoint != null) {
      requests.send(
          voterId,
          endpoint,
          context.requests().buildBeginEpoch(voter.getKey(), replica.getEpoch()),
          BeginQuorumEpochResponse.class,
          response -> handleBeginResponse(voter, response),
          _ -> {});
    }
  }

  private void handleBeginResponse(VoterProgress voter, BeginQuorumEpochResponse response) {
    voter.setNextAnnouncementMs(context.clock().getNowMs() + timeouts.fetchMs() / 2);
    replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
  }

  /** Lists {@code ids} in hash order, as stock does. */
  private static List<LeaderChangeMessage.Voter> toVoterIds(Set<Integer> ids) {
    return ids.stream().map(id -> new LeaderChangeMessage.Voter(id, Uuid.ZERO)).toList();
  }
}
