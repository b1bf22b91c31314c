package io.towline.protocol.extension.balance;

import java.util.List;
import java.util.Map;

/**
 * What a command would do now, together with the work that is already decided.
 *
 * @param isLoadComplete whether every active broker has been measured, or has failed to answer
 * @param moveCount the partitions that change, including those that only get another leader
 * @param blockedCounts as in {@link BalanceStatus}
 * @param moves the first {@link BalanceRequests#MAX_MOVE_COUNT}, by priority and descending size
 */
public record BalancePlan(
    boolean isLoadComplete,
    int moveCount,
    int copiedReplicaCount,
    long copiedBytes,
    Map<MoveReason, Integer> blockedCounts,
    List<BrokerChange> brokers,
    List<PartitionMove> moves) {

  /** The effect on one broker. A partition counts for its preferred leader. */
  public record BrokerChange(int brokerId, BrokerUsage before, BrokerUsage after) {}
}
