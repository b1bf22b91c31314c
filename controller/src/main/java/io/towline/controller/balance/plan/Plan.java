package io.towline.controller.balance.plan;

import java.util.List;
import java.util.Map;

/**
 * The planner's result.
 *
 * @param moves at most one for each partition, by priority and then by descending size
 * @param blockedCounts how many partitions need a move that no rule allows now, by its reason
 * @param brokers each broker's load before and after the moves, by id
 */
public record Plan(
    List<Move> moves, Map<Move.Reason, Integer> blockedCounts, List<BrokerChange> brokers) {

  /** A broker's load, in which each partition counts for its preferred leader. */
  public record Load(long sizeBytes, long leaderByteRate, int replicaCount, int leaderCount) {}

  /** The effect of the plan on one broker. */
  public record BrokerChange(int brokerId, Load before, Load after) {}

  public long getCopiedBytes() {
    return moves.stream().mapToLong(Move::getCopiedBytes).sum();
  }
}
