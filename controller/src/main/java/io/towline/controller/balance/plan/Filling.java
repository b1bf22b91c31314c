package io.towline.controller.balance.plan;

import java.util.BitSet;

/**
 * Raises brokers that are far below their target, such as new ones. Each transfer goes directly
 * from a broker above its target, so that no byte is copied twice.
 */
final class Filling {
  /** Which transfers a pass over the partitions makes. Each is less strict than the one before. */
  private enum Pass {
    /**
     * Takes the same fraction of a source's partitions of every size. A new broker thus gets its
     * share of the busy partitions and of the replica count, too.
     */
    PROPORTIONAL,
    /** Takes what leaves the source at or above its target. */
    EXCESS,
    /** Takes what leaves the source within the precision of its target. */
    PRECISION,
    /** Takes what brings the two brokers closer together, if partitions are too large otherwise. */
    DIFFERENCE
  }

  private final Placement placement;
  private final Transfers transfers;
  private final Metric metric;
  private final boolean[] isReceiver;
  private final double[] fractions;
  private final double[] credits;
  private int receiverCount;

  Filling(Placement placement, Metric metric, boolean mixesKinds) {
    this.placement = placement;
    this.metric = metric;
    isReceiver = new boolean[placement.brokers.all.size()];
    fractions = new double[isReceiver.length];
    credits = new double[isReceiver.length];
    double deficit = 0;
    double excess = 0;
    for (BrokerNode broker : placement.brokers.available) {
      if (broker.getExcess(metric) < -broker.getTolerance(metric)) {
        isReceiver[broker.index] = true;
        receiverCount++;
        deficit -= broker.getExcess(metric);
      }
      excess += Math.max(0, broker.getExcess(metric));
    }
    for (BrokerNode broker : placement.brokers.available) {
      if (broker.getExcess(metric) > 0) {
        fractions[broker.index] =
            Math.min(1, deficit / excess) * broker.getExcess(metric) / broker.getLoad(metric);
        // Different phases keep the sources from all giving up the same size first.
        credits[broker.index] = broker.index * 0.618 % 1;
      }
    }
    transfers =
        new Transfers(
            placement, metric, !metric.countsOnlyLeader(), mixesKinds, b -> isReceiver[b.index]);
  }

  void planMoves() {
    int[] partitions = receiverCount == 0 ? new int[0] : listCandidates();
    int partitionCount = partitions.length;
    for (Pass pass : Pass.values()) {
      if (pass == Pass.PROPORTIONAL && metric != Metric.BYTES) {
        continue;
      }
      for (int step = 0; step < partitionCount && receiverCount > 0; step++) {
        // For a count, the smallest partitions are the cheapest.
        int partition = partitions[metric == Metric.BYTES ? step : partitionCount - 1 - step];
        int count = metric.countsOnlyLeader() ? 1 : placement.countReplicas(partition);
        for (int position = count - 1; position >= 0; position--) {
          visitReplica(pass, partition, placement.getReplica(partition, position));
        }
      }
    }
  }

  /** Lists the partitions in order. A leadership can go only to a broker with a replica. */
  private int[] listCandidates() {
    var candidates = new BitSet(placement.partitions.getCount());
    if (metric.countsOnlyLeader()) {
      placement.brokers.available.stream()
          .filter(broker -> isReceiver[broker.index])
          .forEach(broker -> broker.partitions.forEach(candidates::set));
    } else {
      candidates.set(0, placement.partitions.getCount());
    }
    return candidates.stream().toArray();
  }

  private void visitReplica(Pass pass, int partition, BrokerNode source) {
    double excess = source.getExcess(metric);
    long weight = placement.getWeight(partition, metric);
    if (excess <= 0 || weight == 0) {
      return;
    }
    if (pass == Pass.PROPORTIONAL) {
      credits[source.index] += fractions[source.index];
    }
    boolean isAllowed =
        switch (pass) {
          case PROPORTIONAL ->
              credits[source.index] >= 1 && weight <= excess + source.getPrecision(metric);
          case EXCESS -> weight <= excess;
          case PRECISION -> weight <= excess + source.getPrecision(metric);
          case DIFFERENCE -> true;
        };
    if (!isAllowed) {
      return;
    }
    double maxExcess =
        pass == Pass.DIFFERENCE
            ? excess - weight - Shedding.getMinGain(source, metric)
            : source.getPrecision(metric) / 2 - weight;
    BrokerNode destination = transfers.findDestination(partition, source, maxExcess);
    if (destination == null || isFilled(destination)) {
      return;
    }
    transfers.applyMove(partition, source, destination);
    credits[source.index]--;
    if (isFilled(destination)) {
      receiverCount--;
    }
  }

  private boolean isFilled(BrokerNode broker) {
    return broker.getExcess(metric) >= -broker.getPrecision(metric);
  }
}
