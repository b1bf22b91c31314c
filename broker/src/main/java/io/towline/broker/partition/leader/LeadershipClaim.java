package io.towline.broker.partition.leader;

import io.towline.broker.partition.PartitionReplica;
import java.util.List;

/**
 * A replica's unconfirmed claim that it leads in {@code leaderEpoch}.
 *
 * @param successorIds the other brokers, one of which is the first to act in any later epoch
 */
public record LeadershipClaim(
    PartitionReplica replica, int leaderEpoch, List<Integer> successorIds) {
  /** What a follower or the controller says about a claim. */
  public enum CheckResult {
    SUPPORTED,
    REFUTED,
    UNKNOWN
  }
}
