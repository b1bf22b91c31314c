package io.towline.broker.partition.leader;

import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Map;

/**
 * The result of {@link LeadershipConfirmer#confirm}.
 *
 * @param epochs the leader epoch of each replica that had no active successor at the time of the
 *     call
 */
public record ConfirmedLeaders(Map<PartitionReplica, Integer> epochs) {
  public boolean contains(PartitionReplica replica, int leaderEpoch) {
    Integer confirmedEpoch = epochs.get(replica);
    return confirmedEpoch != null && confirmedEpoch == leaderEpoch;
  }

  /** Throws a retriable {@link ApiException} unless {@code replica} is confirmed in that epoch. */
  public void requireLeader(PartitionReplica replica, int leaderEpoch) {
    if (!contains(replica, leaderEpoch)) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }
}
