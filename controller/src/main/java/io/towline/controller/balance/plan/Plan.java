package io.towline.controller.balance.plan;

import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.MoveReason;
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
    List<Move> moves,
    long copiedBytes,
    Map<MoveReason, Integer> blockedCounts,
    List<BalancePlan.BrokerChange> brokers) {}
