package io.towline.raft.core.recovery;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.recovery.RecoveryState.CatchingUp;
import io.towline.raft.core.recovery.RecoveryState.Current;
import io.towline.raft.core.recovery.RecoveryState.Surveying;
import io.towline.raft.core.recovery.RecoveryState.Unconfirmed;
import io.towline.raft.core.recovery.RecoveryState.Verifying;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.QuorumRequests;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a voter through the {@link RecoveryState}s. */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final int LOG_INTERVAL_MS = 5000;

  private final ReplicaContext context;
  private final Replica replica;

  private RecoveryState state = new Current();
  private @Nullable GenerationCheck generationCheck;
  private long nextLogMs = LOG_INTERVAL_MS;

  public Recovery(ReplicaContext context, Replica replica, StoredState stored) {
    this.context = context;
    this.replica = replica;

    if (!context.config().canVote()) {
      return;
    }
    String reason = WitnessCheck.findRecoveryReason(stored);
    if (reason != null) {
      replica.beginRecovery(reason, WitnessCheck.getRecoveryStatus(stored));
      Witness witness = stored.witness();
      if (witness != null) {
        // Observers may have learned this epoch from this node alone, and follow no older leader.
        replica.observeLeader(LeaderHint.createLeaderless(witness.epoch()));
      }
    } else {
      context.disk().submit(new DiskTask.SetWitnessStatus(Witness.Status.CURRENT));
      replica.setRecoveryPhase(RecoveryPhase.VERIFYING, null);
      state = new Verifying(new StartupCheck(context, replica));
      generationCheck = new GenerationCheck(context, replica, stored.isTrusted());
    }
  }

  /** Records the evidence in {@code vote}, and returns whether the disk lets this node grant it. */
  public boolean evaluateVoteRequest(VoteRequest.Partition vote) {
    if (generationCheck != null) {
      generationCheck.handleVoteRequest(vote);
      return false;
    }
    QueryScope scope = findScope();
    if (scope != null) {
      scope.recordCandidate(vote.replicaId(), LogBoundQuery.getLogEnd(vote));
    }
    return switch (state) {
      case Verifying _, Surveying _ -> false;
      case Unconfirmed(EpochBoundQuery _, LogBoundQuery logs, LeaderCatchUp _) -> {
        logs.recordVoteRequest(vote);
        yield false;
      }
      case CatchingUp(EpochBoundQuery _, LogBoundQuery logs, LeaderCatchUp _) -> {
        logs.recordVoteRequest(vote);
        yield logs.canSupport(vote);
      }
      // Replica.beginRecovery can change the phase before the next poll updates state.
      case Current _ -> replica.getRecoveryPhase() == RecoveryPhase.CURRENT;
    };
  }

  /** Records the address in a request from {@link QuorumRequests#buildRecoveryProbe}. */
  public void recordSenderAddress(FetchRequest request) {
    QueryScope scope = findScope();
    RaftEndpoint endpoint = scope == null ? null : context.requests().readSenderAddress(request);
    if (scope != null && endpoint != null) {
      scope.recordEndpoint(endpoint);
    }
  }

  public void poll() {
    if (generationCheck != null && generationCheck.poll()) {
      generationCheck = null;
    }
    for (RecoveryState next = findNextState(); next != null; next = findNextState()) {
      state = next;
    }
  }

  private @Nullable QueryScope findScope() {
    return switch (state) {
      case Surveying surveying -> surveying.epochs().getScope();
      case Unconfirmed unconfirmed -> unconfirmed.epochs().getScope();
      case CatchingUp catchingUp -> catchingUp.epochs().getScope();
      case Verifying _, Current _ -> null;
    };
  }

  /** Does the work of the state, and returns its successor, or null while it waits. */
  private @Nullable RecoveryState findNextState() {
    boolean isRecovering = replica.getRecoveryPhase().isRecovering();
    return switch (state) {
      case Verifying _, Current _ when isRecovering ->
          new Surveying(new EpochBoundQuery(context, replica), new LeaderCatchUp(context, replica));
      case Verifying(StartupCheck check) -> check.poll() ? becomeCurrent(null) : null;
      case Surveying surveying -> pollSurveying(surveying);
      case Unconfirmed unconfirmed -> pollUnconfirmed(unconfirmed);
      case CatchingUp catchingUp -> pollCatchingUp(catchingUp);
      case Current _ -> null;
    };
  }

  private @Nullable RecoveryState pollSurveying(Surveying current) {
    Follower follower = replica.findAvailableLeader();
    if (follower != null && context.log().getVoterHistory().kraftVersion() > 0) {
      // This survey fetches the committed log first. A log floor that is read after that would
      // include all that has committed meanwhile.
      current.catchUp().pollLeader(follower);
    }
    EpochBoundQuery epochs = current.epochs();
    epochs.observeHighWatermark();
    epochs.poll();
    String blockingReason = epochs.findBlockingReason();
    if (blockingReason != null) {
      return reportWait(RecoveryPhase.SURVEYING, blockingReason);
    }
    int epochFloor = epochs.getEpochFloor();
    replica.observeLeader(LeaderHint.createLeaderless(epochFloor));
    replica.closeEpoch();
    return new Unconfirmed(
        epochs, new LogBoundQuery(context, replica, epochs, epochFloor), current.catchUp());
  }

  private @Nullable RecoveryState pollUnconfirmed(Unconfirmed current) {
    EpochBoundQuery epochs = current.epochs();
    LogBoundQuery logs = current.logs();
    epochs.observeHighWatermark();
    // A voter that has recovered meanwhile may report a later epoch.
    if (logs.hasOtherVoters() || epochs.getEpochFloor() > logs.getEpochFloor()) {
      logs.cancel();
      return new Surveying(epochs, current.catchUp());
    }
    if (logs.isVoterSetUsable() && (epochs.isSufficient() || logs.isConclusive())) {
      return new CatchingUp(epochs, logs, current.catchUp());
    }
    epochs.poll();
    Follower follower = replica.findAvailableLeader();
    return reportWait(
        RecoveryPhase.SURVEYING,
        follower == null || !logs.isVoterSetUsable()
            ? logs.pollVoters()
            : "waiting for voters %s to recover, because too few intact voters confirm leader %d"
                .formatted(epochs.listUnrecoveredIds(), follower.getLeaderId()));
  }

  private @Nullable RecoveryState pollCatchingUp(CatchingUp current) {
    current.epochs().observeHighWatermark();
    LogBoundQuery logs = current.logs();
    if (logs.hasOtherVoters()) {
      logs.cancel();
      return new Surveying(current.epochs(), current.catchUp());
    }
    Follower follower = replica.findAvailableLeader();
    if (follower == null ? !logs.isFloorReached() : !current.catchUp().isComplete()) {
      return reportWait(
          RecoveryPhase.CATCHING_UP,
          follower == null ? logs.pollVoters() : current.catchUp().pollLeader(follower));
    }
    current.epochs().cancel();
    logs.cancel();
    context
        .disk()
        .write(new DiskTask.SetWitnessStatus(Witness.Status.CURRENT), this::reportRecovery);
    return becomeCurrent("syncing the witness");
  }

  private RecoveryState becomeCurrent(@Nullable String status) {
    replica.setRecoveryPhase(RecoveryPhase.CURRENT, status);
    replica.getTimer().startRanked(replica.getRank());
    return new Current();
  }

  /** Publishes and periodically logs {@code blockingReason}. Returns null. */
  private @Nullable RecoveryState reportWait(RecoveryPhase phase, String blockingReason) {
    replica.setRecoveryPhase(phase, blockingReason);
    if (context.clock().getNowMs() >= nextLogMs) {
      nextLogMs = context.clock().getNowMs() + LOG_INTERVAL_MS;
      LOG.warn("Still recovering, and not voting: {}", blockingReason);
    }
    return null;
  }

  /**
   * Runs once a restart would no longer repeat the recovery, because an operator who sees this node
   * ready may replace the next one's disk.
   */
  private void reportRecovery() {
    if (replica.getRecoveryPhase() == RecoveryPhase.CURRENT) {
      LOG.info("Recovered in epoch {} at {}", replica.getEpoch(), context.log().getEnd());
      replica.setRecoveryPhase(RecoveryPhase.CURRENT, null);
    }
  }
}
