package io.towline.controller.balance.plan;

import io.towline.controller.balance.plan.PlanInput.Goal;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BrokerUsage;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Computes a {@link Plan}, as a pure function of its input. It first makes the moves that hard
 * rules demand, and then evens out bytes, leader traffic, replica counts and leader counts. See
 * journal/decisions/controller/balancer.md.
 */
public final class MovePlanner {
  /** A copy for leader traffic can unbalance the bytes again, and the reverse. */
  private static final int MAX_ROUND_COUNT = 3;

  private final PlanInput input;
  private final Placement placement;
  private final boolean mixesKinds;

  private MovePlanner(PlanInput input) {
    this.input = input;
    placement = new Placement(input);
    mixesKinds = input.goals().contains(Goal.MIX_BROKER_KINDS);
  }

  public static Plan computePlan(PlanInput input) {
    return new MovePlanner(input).planMoves();
  }

  private Plan planMoves() {
    List<BrokerNode> brokers = placement.brokers.all;
    List<BrokerUsage> initialLoads = brokers.stream().map(BrokerNode::describeLoad).toList();
    var repairs = new Repairs(input, placement);
    repairs.planMoves();
    if (placement.brokers.available.size() > 1) {
      Targets.setTargets(placement, mixesKinds);
      balanceLoads();
    }
    List<Move> moves = listMoves(repairs);
    return new Plan(
        moves,
        moves.stream().mapToLong(Move::getCopiedBytes).sum(),
        repairs.blockedCounts,
        brokers.stream()
            .map(broker ->
                new BalancePlan.BrokerChange(
                    broker.id, initialLoads.get(broker.index), broker.describeLoad()))
            .sorted(Comparator.comparingInt(BalancePlan.BrokerChange::brokerId))
            .toList());
  }

  private void balanceLoads() {
    boolean movesReplicas = input.goals().contains(Goal.BALANCE_REPLICAS);
    boolean movesLeaders = input.goals().contains(Goal.BALANCE_LEADERS);
    // Once the partitions that are being moved or rebuilt are in sync, their leaders can change.
    boolean copiesForTraffic =
        movesReplicas
            && placement.frozen.isEmpty()
            && placement.pinned.stream().noneMatch(placement::isMoved);
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      long changeCount = placement.getChangeCount();
      if (movesReplicas) {
        balanceMetric(Metric.BYTES);
        balanceMetric(Metric.REPLICAS);
      }
      if (movesLeaders) {
        shedLoad(Metric.LEADER_TRAFFIC, /* copiesReplicas= */ false);
        if (copiesForTraffic && round > 0) {
          shedLoad(Metric.LEADER_TRAFFIC, /* copiesReplicas= */ true);
        }
        balanceMetric(Metric.LEADERS);
      }
      if (round > 0 && changeCount == placement.getChangeCount()) {
        return;
      }
    }
  }

  private void balanceMetric(Metric metric) {
    new Filling(placement, metric, mixesKinds).planMoves();
    shedLoad(metric, !metric.countsOnlyLeader());
  }

  private void shedLoad(Metric metric, boolean copiesReplicas) {
    new Shedding(placement, new Transfers(placement, metric, copiesReplicas, mixesKinds, _ -> true))
        .planMoves();
  }

  private List<Move> listMoves(Repairs repairs) {
    PartitionTable partitions = placement.partitions;
    var moves = new ArrayList<Move>();
    for (int number = 0; number < partitions.getCount(); number++) {
      if (placement.isMoved(number)) {
        moves.add(
            new Move(
                partitions.getTopic(number).id(),
                partitions.getIndex(number),
                placement.listInitialBrokerIds(number),
                placement.listBrokerIds(number),
                partitions.sizesBytes[number],
                Objects.requireNonNullElse(repairs.reasons[number], MoveReason.BALANCE)));
      }
    }
    moves.sort(Comparator.comparing(Move::reason));
    return moves;
  }
}
