package io.towline.raft.core.model;

import io.towline.raft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that the core publishes to other threads.
 *
 * @param leaderEndpoints empty if the leader or its address is unknown
 * @param isLeaderAvailable whether the node leads, or follows a leader that it does not suspect
 * @param hasLeaderContact whether the node follows a leader that has answered it and has not been
 *     suspected since
 * @param highWatermark -1 if unknown; on a leader, -1 until a record of its epoch commits
 * @param committedVoters null until the core has run
 * @param isCaughtUp whether the node leads and has committed, or is in contact with the leader and
 *     holds everything that the leader last reported as committed
 * @param recoveryStatus what a recovering voter is waiting for; null if it is not recovering
 * @param canReportLog whether the log is intact and, unless the node is recovering, the epoch is
 *     durable
 * @param isEpochDurable whether no write of the election state is pending
 * @param isElectionStalled whether the node has no leader and its disk is slow, so that it learns
 *     the next one late
 */
public record QuorumView(
    RoleName role,
    ElectionState election,
    List<RaftEndpoint> leaderEndpoints,
    boolean isLeaderAvailable,
    boolean hasLeaderContact,
    long highWatermark,
    LogView log,
    VoterHistory voterHistory,
    @Nullable CommittedVoters committedVoters,
    boolean isCaughtUp,
    RecoveryPhase recoveryPhase,
    @Nullable String recoveryStatus,
    boolean canReportLog,
    boolean isEpochDurable,
    boolean isElectionStalled) {

  public int epoch() {
    return election.epoch();
  }

  /** Returns the leader, or -1. A leader without an address is fatal to a stock peer. */
  public int leaderId() {
    return leaderEndpoints.isEmpty() ? ElectionState.NO_LEADER : election.leaderId();
  }

  /** Returns the leader if this node is in contact with it, or leads and has committed; else -1. */
  public int confirmedLeaderId() {
    return hasLeaderContact || (role == RoleName.LEADER && highWatermark >= 0)
        ? leaderId()
        : ElectionState.NO_LEADER;
  }

  public VoterSet voterSet() {
    return voterHistory.voterSet();
  }
}
