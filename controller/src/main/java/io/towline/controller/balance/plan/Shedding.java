package io.towline.controller.balance.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lowers the brokers that are far above their target. If no broker has the capacity for a
 * partition, one takes it all the same and passes on smaller ones.
 */
final class Shedding {
  /** How many partitions of a broker are tried for a chain of transfers. */
  private static final int MAX_CHAIN_CANDIDATE_COUNT = 6;

  /** Bounds the search for chains, in visited replicas. A later plan continues it. */
  private static final long MAX_CHAIN_WORK = 1_000_000;

  private static final int NO_PARTITION = -1;

  private final Placement placement;
  private final Transfers transfers;
  private final Metric metric;
  private long remainingWork;

  Shedding(Placement placement, Transfers transfers) {
    this.placement = placement;
    this.transfers = transfers;
    metric = transfers.metric;
  }

  /** Returns by how much a transfer that leaves a broker overloaded must improve on the maximum. */
  static double getMinGain(BrokerNode broker, Metric metric) {
    return Math.max(0.5, broker.getPrecision(metric) / 2);
  }

  void planMoves() {
    List<BrokerNode> overloaded =
        placement.brokers.available.stream()
            .filter(broker -> broker.isOverloaded(metric))
            .sorted(Comparator.comparingDouble(broker -> -broker.getExcess(metric)))
            .toList();
    overloaded.forEach(broker -> shedDirectly(broker, NO_PARTITION));
    remainingWork = MAX_CHAIN_WORK;
    // A chain of copies is worth its bytes only where partitions differ in weight.
    int depth = transfers.copiesReplicas() ? 1 : 2;
    for (BrokerNode broker : overloaded) {
      shedThroughChains(broker, NO_PARTITION, metric == Metric.REPLICAS ? 0 : depth);
    }
  }

  /** Makes transfers that overload no destination, and never one of {@code keptPartition}. */
  private void shedDirectly(BrokerNode source, int keptPartition) {
    double precision = source.getPrecision(metric);
    if (source.getExcess(metric) <= precision) {
      return;
    }
    int[] partitions = listPartitions(source, keptPartition);
    // The first pass takes nothing that is larger than necessary; the second, the smallest.
    for (int step = 0; step < 2 * partitions.length; step++) {
      boolean isFirstPass = step < partitions.length;
      int partition = partitions[isFirstPass ? step : 2 * partitions.length - 1 - step];
      double excess = source.getExcess(metric);
      long weight = placement.getWeight(partition, metric);
      if (excess <= (isFirstPass ? precision : source.getTolerance(metric))) {
        return;
      }
      if ((isFirstPass && weight > excess) || !isHeld(partition, source)) {
        continue;
      }
      double maxExcess = isFirstPass ? precision : source.getTolerance(metric);
      if (weight == 1) {
        // Counts differ by 1 at best, which can exceed the tolerance.
        maxExcess = Math.max(maxExcess, Math.min(1, excess - getMinGain(source, metric)));
      }
      BrokerNode destination = transfers.findDestination(partition, source, maxExcess - weight);
      if (destination != null) {
        transfers.applyMove(partition, source, destination);
      }
    }
  }

  private void shedThroughChains(BrokerNode source, int keptPartition, int depth) {
    boolean hasImproved = true;
    while (hasImproved && depth > 0 && remainingWork > 0 && source.isOverloaded(metric)) {
      hasImproved = false;
      for (int partition : listChainCandidates(source, keptPartition)) {
        for (BrokerNode destination : listDestinations(partition, source)) {
          hasImproved = hasImproved || tryChain(partition, source, destination, depth);
        }
      }
    }
  }

  private boolean tryChain(int partition, BrokerNode source, BrokerNode destination, int depth) {
    double maxExcess =
        source.getExcess(metric)
            - getMinGain(source, metric) / (transfers.copiesReplicas() ? 1 : 8);
    int savepoint = placement.createSavepoint();
    transfers.applyMove(partition, source, destination);
    shedDirectly(destination, partition);
    shedThroughChains(destination, partition, depth - 1);
    boolean isBetter =
        Math.max(source.getExcess(metric), destination.getExcess(metric))
            <= Math.max(maxExcess, source.getTolerance(metric));
    placement.releaseSavepoint(savepoint, isBetter);
    return isBetter;
  }

  /** Returns the smallest partitions that would suffice, and then the largest that would not. */
  private int[] listChainCandidates(BrokerNode source, int keptPartition) {
    int[] partitions = listPartitions(source, keptPartition);
    double minWeight = source.getExcess(metric) - source.getTolerance(metric);
    int boundary = 0;
    while (boundary < partitions.length
        && placement.getWeight(partitions[boundary], metric) >= minWeight) {
      boundary++;
    }
    int sufficientCount = boundary;
    return IntStream.concat(
            IntStream.range(0, Math.min(sufficientCount, MAX_CHAIN_CANDIDATE_COUNT))
                .map(index -> sufficientCount - 1 - index),
            IntStream.range(sufficientCount, partitions.length).limit(MAX_CHAIN_CANDIDATE_COUNT))
        .map(index -> partitions[index])
        .toArray();
  }

  private List<BrokerNode> listDestinations(int partition, BrokerNode source) {
    var destinations = new ArrayList<BrokerNode>();
    if (transfers.copiesReplicas()) {
      BrokerNode best = transfers.findDestination(partition, source, source.getExcess(metric));
      return best == null ? List.of() : List.of(best);
    }
    for (int position = placement.countReplicas(partition) - 1; position > 0; position--) {
      BrokerNode broker = placement.getReplica(partition, position);
      if (transfers.canLead(partition, broker)) {
        destinations.add(broker);
      }
    }
    destinations.sort(Comparator.comparingDouble(broker -> broker.getExcess(metric)));
    return destinations;
  }

  /**
   * Lists what {@code source} can give up: by descending weight, or for a count, cheapest first.
   */
  private int[] listPartitions(BrokerNode source, int keptPartition) {
    remainingWork -= source.partitions.size();
    Metric cost = metric == Metric.REPLICAS ? Metric.BYTES : Metric.LEADER_TRAFFIC;
    boolean isCount = metric == Metric.REPLICAS || metric == Metric.LEADERS;
    int[] partitions =
        PartitionTable.sortDescending(
            source
                .partitions
                .intStream()
                .filter(partition ->
                    isHeld(partition, source)
                        && partition != keptPartition
                        && placement.getWeight(partition, metric) > 0
                        && transfers.canLeave(partition, source))
                .mapToLong(partition ->
                    PartitionTable.createSortKey(
                        placement.getWeight(partition, isCount ? cost : metric), partition))
                .toArray());
    return isCount ? IntArrays.reverse(partitions) : partitions;
  }

  private boolean isHeld(int partition, BrokerNode broker) {
    return metric.countsOnlyLeader()
        ? placement.isLeader(partition, broker)
        : placement.hasReplica(partition, broker);
  }
}
