package io.towline.raft.core.recovery;

import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter that may have forgotten a promise from making another. A Fetch is an
 * acknowledgement and a vote is a promise, so such a voter does neither until it has caught up.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final int LOG_INTERVAL_MS = 5000;

  private final ReplicaContext context;
  private final Replica replica;
  private @Nullable StartupCheck startupCheck;
  private @Nullable RecoveryAttempt attempt;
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
    }
  }

  public void observeVoteRequest(VoteRequest.Partition vote) {
    if (attempt != null) {
      attempt.observeVoteRequest(vote);
    }
  }

  /** Returns whether the state of the disk lets this node grant {@code vote}. */
  public boolean canSupport(VoteRequest.Partition vote) {
    return replica.getRecoveryPhase() == RecoveryPhase.CURRENT
        || (attempt != null && attempt.canSupport(vote));
  }

  public void poll() {
    switch (replica.getRecoveryPhase()) {
      case VERIFYING -> pollStartupCheck();
      case SURVEYING, CATCHING_UP -> pollAttempt();
      case CURRENT -> {}
    }
  }

  private void pollStartupCheck() {
    if (startupCheck == null) {
      startupCheck = new StartupCheck(context, replica);
    }
    if (startupCheck.isComplete()) {
      replica.setRecoveryPhase(RecoveryPhase.CURRENT, null);
      replica.getTimer().startRanked(replica.getRank());
    }
  }

  private void pollAttempt() {
    if (attempt == null) {
      attempt = new RecoveryAttempt(context, replica);
    }
    String status = attempt.poll();
    if (status == null) {
      attempt = null;
      context
          .disk()
          .write(new DiskTask.SetWitnessStatus(Witness.Status.CURRENT), this::reportRecovery);
      replica.setRecoveryPhase(RecoveryPhase.CURRENT, "syncing the witness");
      replica.getTimer().startRanked(replica.getRank());
      return;
    }
    replica.setRecoveryPhase(
        attempt.canAcknowledge() ? RecoveryPhase.CATCHING_UP : RecoveryPhase.SURVEYING, status);
    if (context.clock().getNowMs() >= nextLogMs) {
      nextLogMs = context.clock().getNowMs() + LOG_INTERVAL_MS;
      LOG.warn("Still recovering, and not voting: {}", status);
    }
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
