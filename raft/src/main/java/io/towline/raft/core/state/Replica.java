package io.towline.raft.core.state;

import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.raft.core.wire.RequestChecks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The epoch, vote and role of the local node. Every transition is a method of this class. */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final ReplicaContext context;
  private final RaftConfig config;
  private final RaftLog log;
  private final ElectionTimer timer;
  private final ElectionWriter electionWriter;
  private Role role = new Role.Unattached();
  private RequestTracker roleRequests;
  private RecoveryPhase recoveryPhase = RecoveryPhase.CURRENT;
  private @Nullable String recoveryStatus;
  private @Nullable QuorumView view;
  private boolean isShuttingDown;
  private boolean isAnonymous;
  private boolean isGenerationConfirmed = true;
  private Witness.Status recoveryCause = Witness.Status.CURRENT;
  private boolean hasRecoveryBegunEmpty;

  /** Resumes from {@code stored}. A candidacy or leadership is never resumed. */
  public Replica(ReplicaContext context, ElectionState stored) {
    this.context = context;
    config = context.config();
    log = context.log();
    timer = new ElectionTimer(context.clock(), context.disk(), context.random(), config.timeouts());
    roleRequests = context.createTracker(OutboundRequest.Lane.CONTROL);
    electionWriter = new ElectionWriter(context, stored);
    if (stored.epoch() < log.getEnd().epoch()) {
      electionWriter.persist(
          new ElectionState(log.getEnd().epoch(), ElectionState.NO_LEADER, null));
    } else if (stored.leaderId() == config.localId()) {
      role = new Role.Resigned(List.of(), Set.of(), new HashSet<>(), new HashSet<>());
    } else {
      observeLeader(new LeaderHint(stored.epoch(), stored.leaderId(), List.of()));
    }
  }

  public Role getRole() {
    return role;
  }

  public ElectionState getElection() {
    return electionWriter.getState();
  }

  public int getEpoch() {
    return getElection().epoch();
  }

  public ElectionTimer getTimer() {
    return timer;
  }

  /** Returns the tracker whose requests are cancelled by the next change of role. */
  public RequestTracker getRoleRequests() {
    return roleRequests;
  }

  /** Returns the link to the leader, which outlives rounds of pre-votes; null if there is none. */
  public @Nullable Follower findFollower() {
    if (role instanceof Role.Prospective prospective) {
      return prospective.follower();
    }
    return role instanceof Follower follower ? follower : null;
  }

  /** Returns the link to a leader that is not suspected, or null. */
  public @Nullable Follower findAvailableLeader() {
    return role instanceof Follower follower && !follower.isLeaderSuspected() ? follower : null;
  }

  public boolean isLeaderAvailable() {
    return role instanceof Leader || findAvailableLeader() != null;
  }

  public boolean isShuttingDown() {
    return isShuttingDown;
  }

  public void setShuttingDown() {
    isShuttingDown = true;
  }

  public RecoveryPhase getRecoveryPhase() {
    return recoveryPhase;
  }

  /**
   * Returns whether the log holds all that this node has acknowledged, unless it is an old copy.
   */
  public boolean isLogIntact() {
    return !recoveryPhase.isRecovering()
        || (recoveryCause == Witness.Status.UNVERIFIED && !hasRecoveryBegunEmpty);
  }

  /** Returns whether nothing shows that this recovering node has ever had a record. */
  public boolean hasEmptyUnverifiedLog() {
    return recoveryCause == Witness.Status.UNVERIFIED && log.getEnd().endOffset() == 0;
  }

  public void setRecoveryPhase(RecoveryPhase phase, @Nullable String status) {
    recoveryPhase = phase;
    recoveryStatus = status;
  }

  /** Returns false while another directory may have superseded this one. */
  public boolean isGenerationConfirmed() {
    return isGenerationConfirmed;
  }

  public void setGenerationConfirmed(boolean isGenerationConfirmed) {
    this.isGenerationConfirmed = isGenerationConfirmed;
  }

  /** Sets whether a leader could take this broker for a voter. */
  public void setAnonymous(boolean isAnonymous) {
    this.isAnonymous = isAnonymous;
  }

  /** Returns the key under which the node fetches, which is anonymous if it cannot acknowledge. */
  public ReplicaKey getFetchKey() {
    return recoveryPhase.canAcknowledge() && !isAnonymous
        ? config.localKey()
        : QuorumRequests.ANONYMOUS;
  }

  /** Returns how many voters, not counting the failed leader, have a lower id. */
  public int getRank() {
    int rank = 0;
    for (Voter voter : context.getVoterSet().voters()) {
      if (voter.nodeId() < config.localId() && voter.nodeId() != getElection().leaderId()) {
        rank++;
      }
    }
    return rank;
  }

  /** Returns whether the node may start an election. */
  public boolean canCampaign() {
    if (!config.canVote() || isShuttingDown || recoveryPhase != RecoveryPhase.CURRENT) {
      return false;
    }
    // Until its removal commits, the removed voter may hold the only log that can win.
    VoterHistory previous = log.getVoterHistory().previous();
    return context.isVoter()
        || (previous != null
            && !log.isVoterSetCommitted()
            && previous.voterSet().contains(config.localKey()));
  }

  /** Stops voting and acknowledging, because the disk may lack a promise. */
  public void beginRecovery(String reason, Witness.Status cause) {
    // A recovery in progress is affected only by the first proof of a loss.
    if (!config.canVote()
        || (recoveryPhase.isRecovering() && recoveryCause == Witness.Status.INCOMPLETE)) {
      return;
    }
    LOG.info("Recovering before voting or acknowledging records: {}", reason);
    recoveryCause = cause;
    context.outbox().persist(new DiskTask.SetWitnessStatus(cause));
    if (!recoveryPhase.isRecovering()) {
      context.generations().raiseLocalGeneration(context.generations().getLocalGeneration());
      hasRecoveryBegunEmpty = log.getEnd().endOffset() == 0;
      setRecoveryPhase(RecoveryPhase.SURVEYING, "waiting for the epochs of the other voters");
    }
    if (role instanceof Leader leader) {
      resign(leader, -1, reason);
    } else if (role instanceof Role.Prospective || role instanceof Role.Candidate) {
      abandonRound();
    }
  }

  /** Adopts a higher epoch or a leader that was unknown. A null or older hint is ignored. */
  public void observeLeader(@Nullable LeaderHint hint) {
    if (hint == null) {
      return;
    }
    int leaderId = hint.leaderId();
    boolean isNewEpoch = hint.epoch() > getEpoch();
    if (hint.epoch() < getEpoch() || (leaderId < 0 && !isNewEpoch)) {
      return;
    }
    // An observer or a recovering voter starts from epoch 0, and must reach any quorum's epoch.
    if (config.canVote()
        && !recoveryPhase.isRecovering()
        && RequestChecks.isEpochExcessive(getEpoch(), hint.epoch())) {
      LOG.error(
          "Ignoring epoch {} of a peer: it is too far above epoch {}", hint.epoch(), getEpoch());
      return;
    }
    if (!isNewEpoch && getElection().leaderId() >= 0 && getElection().leaderId() != leaderId) {
      LOG.error(
          "Ignoring leader {} of epoch {}: local state is {}", leaderId, getEpoch(), getElection());
      return;
    }
    if (leaderId == config.localId() && (isNewEpoch || getElection().leaderId() != leaderId)) {
      String reason = "a peer knows this node as the leader of epoch " + hint.epoch();
      if (isNewEpoch || getElection().getVotedId() != leaderId) {
        beginRecovery(reason, Witness.Status.INCOMPLETE);
      } else if (!recoveryPhase.isRecovering()) {
        // The fan-out names a leader before its role is durable, so a crash can explain this too.
        beginRecovery(reason, Witness.Status.UNVERIFIED);
      }
    }
    Follower follower = isNewEpoch ? null : findFollower();
    List<RaftEndpoint> endpoints =
        leaderId == config.localId() ? List.of() : resolveEndpoints(hint);
    if (endpoints.isEmpty()) {
      if (isNewEpoch) {
        becomeUnattached(hint.epoch());
      }
    } else if (follower == null) {
      becomeFollower(hint.epoch(), leaderId, endpoints);
    } else if (endpoints.size() > follower.getLeaderEndpoints().size()
        || (follower.isLeaderSuspected()
            && !hint.endpoints().isEmpty()
            && !follower.getLeaderEndpoints().containsAll(endpoints))) {
      follower.setLeaderEndpoints(endpoints);
    }
  }

  /** Fetches again from a leader that was reported to have resigned but still announces itself. */
  public void resumeFollowing() {
    Follower follower = findFollower();
    if (follower != null && follower.isLeaderResigned()) {
      becomeFollower(getEpoch(), follower.getLeaderId(), follower.getLeaderEndpoints());
    }
  }

  /** Records a successful response from the leader, which ends any suspicion. */
  public void confirmLeader(Follower follower) {
    follower.recordResponse();
    electionWriter.writeIfDue();
    timer.reset();
    if (role instanceof Role.Prospective) {
      setRole(follower);
    }
  }

  public void suspectLeader(Follower follower, String reason) {
    if (!follower.isLeaderSuspected()) {
      LOG.info("Suspecting leader {} of epoch {}: {}", follower.getLeaderId(), getEpoch(), reason);
      follower.setLeaderSuspected();
      timer.startRanked(getRank());
    }
  }

  public void becomeProspective() {
    timer.startElectionTimeout();
    setRole(new Role.Prospective(createTally(), findFollower()));
  }

  public void becomeCandidate(String reason) {
    int epoch = Math.addExact(getEpoch(), 1);
    LOG.info("Starting the election of epoch {} at {}: {}", epoch, log.getEnd(), reason);
    electionWriter.persist(new ElectionState(epoch, ElectionState.NO_LEADER, config.localKey()));
    timer.startElectionTimeout();
    setRole(new Role.Candidate(createTally()));
  }

  /** Ends a round of votes or pre-votes. The caller restarts the timer. */
  public void abandonRound() {
    Follower follower = findFollower();
    timer.clearDeadline();
    setRole(follower == null ? new Role.Unattached() : follower);
  }

  /** Runs {@code transitions}, which must send and append nothing, with one write for them all. */
  public <T> T persistOnce(Supplier<T> transitions) {
    return electionWriter.persistOnce(transitions);
  }

  public void grantVote(ReplicaKey candidate) {
    if (getElection().votedKey() == null) {
      LOG.info("Voting for node {} in epoch {}", candidate.nodeId(), getEpoch());
      electionWriter.persist(new ElectionState(getEpoch(), ElectionState.NO_LEADER, candidate));
      setRole(new Role.Unattached());
      timer.startElectionTimeout();
    }
  }

  /** Treats the vote in the current epoch as used, because it may have been forgotten. */
  public void closeEpoch() {
    // A known leader already rules out a vote, and epoch 0 has no election.
    if (getEpoch() > 0 && getElection().leaderId() < 0) {
      electionWriter.persist(
          new ElectionState(getEpoch(), ElectionState.NO_LEADER, config.localKey()));
    }
  }

  /** Takes the leadership; the caller appends the first record of the epoch. */
  public Leader becomeLeader() {
    LOG.info("Elected leader of epoch {} at {}", getEpoch(), log.getEnd());
    electionWriter.persist(new ElectionState(getEpoch(), config.localId(), null));
    var leader = new Leader(config.localKey(), log.getEnd().endOffset());
    timer.reset();
    setRole(leader);
    return leader;
  }

  /** Appends one control batch, whose voter set applies at once. */
  public void appendControlRecords(Leader leader, List<ControlRecord> records) {
    long timestampMs = context.clock().getWallClockMs();
    log.appendAsLeader(getEpoch(), ControlRecords.buildBatch(0, getEpoch(), timestampMs, records));
    leader.setVoterSet(context.getVoterSet(), context.clock().getNowMs());
  }

  /** Gives up the leadership, naming {@code successorId} first unless it is -1. */
  public void resign(Leader leader, int successorId, String reason) {
    LOG.info("Resigning as leader of epoch {}: {}", getEpoch(), reason);
    Set<Integer> followerIds =
        leader.getOtherVoters().stream()
            .filter(VoterProgress::hasFetched)
            .map(voter -> voter.getKey().nodeId())
            .collect(Collectors.toSet());
    List<ReplicaKey> successors = leader.rankSuccessors(successorId);
    setRole(new Role.Resigned(successors, followerIds, new HashSet<>(), new HashSet<>()));
    timer.startElectionTimeout();
  }

  /** Returns the current state: the same object for as long as nothing in it changes. */
  public QuorumView getView() {
    QuorumView current = QuorumViews.createView(context, this, recoveryStatus);
    if (view == null || !view.equals(current)) {
      view = current;
    }
    return view;
  }

  private void becomeUnattached(int epoch) {
    // A higher epoch means that an election is in progress, which gets time to finish.
    timer.startDeferred(getRank());
    electionWriter.persist(new ElectionState(epoch, ElectionState.NO_LEADER, null));
    setRole(new Role.Unattached());
  }

  private void becomeFollower(int epoch, int leaderId, List<RaftEndpoint> endpoints) {
    LOG.info("Following leader {} in epoch {}", leaderId, epoch);
    // Stock would resume a stored vote for itself as a candidacy.
    boolean isVoteKept = epoch == getEpoch() && getElection().getVotedId() != config.localId();
    var next = new ElectionState(epoch, leaderId, isVoteKept ? getElection().votedKey() : null);
    if (next.getVotedId() == leaderId) {
      // The stored vote already holds every promise, so this write waits for the first commits.
      electionWriter.persistLater(next);
    } else {
      electionWriter.persist(next);
    }
    timer.reset();
    setRole(new Follower(leaderId, endpoints, context.createTracker(OutboundRequest.Lane.FETCH)));
  }

  /** Returns the leader's endpoints from the hint or else the voter set; empty if unusable. */
  private List<RaftEndpoint> resolveEndpoints(LeaderHint hint) {
    if (hint.leaderId() >= 0
        && RaftEndpoint.find(hint.endpoints(), config.listenerName()) != null) {
      return hint.endpoints();
    }
    Voter voter = context.getVoterSet().find(hint.leaderId());
    return voter == null || context.findPeerEndpoint(voter) == null ? List.of() : voter.endpoints();
  }

  private VoteTally createTally() {
    return new VoteTally(context.getVoterSet(), config.localKey());
  }

  private void setRole(Role next) {
    Follower previousFollower = findFollower();
    role = next;
    if (previousFollower != null && !previousFollower.equals(findFollower())) {
      previousFollower.getFetches().cancel();
    }
    roleRequests.cancel();
    roleRequests = context.createTracker(OutboundRequest.Lane.CONTROL);
  }
}
