package io.towline.raft.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that the core publishes to other threads.
 *
 * @param leaderEndpoints empty if the leader or its address is unknown
 * @param highWatermark -1 if unknown; on a leader, -1 until a record of its epoch commits
 * @param isCaughtUp whether the node leads and has committed, or is in contact with the leader and
 *     holds everything that the leader last reported as committed
 * @param recoveryStatus what a recovering voter is waiting for; null if it is not recovering
 */
public record QuorumView(
    RoleName role,
    ElectionState election,
    List<Endpoint> leaderEndpoints,
    long highWatermark,
    LogView log,
    VoterHistory voterHistory,
    boolean isCaughtUp,
    @Nullable String recoveryStatus) {

  public int epoch() {
    return election.epoch();
  }

  public int leaderId() {
    return election.leaderId();
  }

  public VoterSet voterSet() {
    return voterHistory.voterSet();
  }
}
