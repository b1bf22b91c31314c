package io.towline.controller.balance.plan;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The moves that balancing may make for one metric: either copies or changes of the leader. None
 * breaks a hard rule, or overloads a broker in a metric of higher priority.
 */
final class Transfers {
  final Metric metric;

  private final Placement placement;
  private final boolean mixesKinds;
  private final Predicate<BrokerNode> isCandidate;

  /** The candidates for a copy, or null if only leaderships move. */
  private final @Nullable BrokerRanking ranking;

  /** Only one instance for copies may be in use at a time, since it listens to the placement. */
  Transfers(
      Placement placement,
      Metric metric,
      boolean copiesReplicas,
      boolean mixesKinds,
      Predicate<BrokerNode> isCandidate) {
    this.placement = placement;
    this.metric = metric;
    this.mixesKinds = mixesKinds;
    this.isCandidate = isCandidate;
    ranking = copiesReplicas ? new BrokerRanking(placement.brokers, metric, isCandidate) : null;
    placement.setLoadListener(ranking == null ? _ -> {} : ranking::handleLoadChange);
  }

  boolean copiesReplicas() {
    return ranking != null;
  }

  /** Returns the least loaded broker that can take over from {@code source}, or null. */
  @Nullable BrokerNode findDestination(int partition, BrokerNode source, double maxExcess) {
    if (!canLeave(partition, source)) {
      return null;
    }
    if (ranking != null) {
      int sourceRackCount = placement.countReplicasInRack(partition, source.rackIndex);
      return ranking.findLeastLoaded(
          maxExcess,
          rackIndex ->
              rackIndex == source.rackIndex
                  || placement.countReplicasInRack(partition, rackIndex) < sourceRackCount,
          broker -> canCopy(partition, source, broker));
    }
    BrokerNode best = null;
    for (int position = placement.countReplicas(partition) - 1; position > 0; position--) {
      BrokerNode broker = placement.getReplica(partition, position);
      if (broker.getExcess(metric) <= (best == null ? maxExcess : best.getExcess(metric))
          && canLead(partition, broker)) {
        best = broker;
      }
    }
    return best;
  }

  void applyMove(int partition, BrokerNode source, BrokerNode destination) {
    if (ranking == null) {
      placement.setLeader(partition, destination);
    } else {
      placement.moveReplica(partition, source, destination);
    }
  }

  boolean canLeave(int partition, BrokerNode source) {
    if (placement.pinned.get(partition) || !source.isAvailable()) {
      return false;
    }
    if (source.isExempt && placement.isLeader(partition, source)) {
      return false;
    }
    // The preferred leader, which the placement has, can differ from the current one.
    if (placement.brokers.hasExemptBroker) {
      int leaderId = placement.getInitialLeaderId(partition);
      if ((source.id == leaderId || placement.isLeader(partition, source))
          && placement.brokers.getOrAddNode(leaderId).isExempt) {
        return false;
      }
    }
    return metric != Metric.REPLICAS
        || source.getExcess(Metric.BYTES) - placement.partitions.sizesBytes[partition]
            >= -source.getTolerance(Metric.BYTES)
        || placement.partitions.sizesBytes[partition] == 0;
  }

  boolean canLead(int partition, BrokerNode broker) {
    return broker.isAvailable()
        && isCandidate.test(broker)
        && (metric == Metric.LEADER_TRAFFIC
            || hasCapacity(partition, broker, Metric.LEADER_TRAFFIC));
  }

  private boolean canCopy(int partition, BrokerNode source, BrokerNode destination) {
    return (mixesKinds || source.isTowline == destination.isTowline)
        && destination.hasSpace(
            placement.partitions.sizesBytes[partition], /* usesReserve= */ false)
        && !placement.hasReplica(partition, destination)
        && (metric != Metric.REPLICAS || hasCapacity(partition, destination, Metric.BYTES))
        && (metric == Metric.LEADER_TRAFFIC
            || !placement.isLeader(partition, source)
            || hasCapacity(partition, destination, Metric.LEADER_TRAFFIC));
  }

  private boolean hasCapacity(int partition, BrokerNode broker, Metric other) {
    long weight = placement.getWeight(partition, other);
    return weight == 0
        || broker.getExcess(other) + weight
            <= (metric == Metric.BYTES ? broker.getTolerance(other) : broker.getPrecision(other));
  }
}
