package io.towline.controller.balance.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Sets the load that each available broker should have. That is the mean, unless the rack rule, a
 * disk's capacity or pinned partitions exclude it: with one replica in each of three racks, the
 * brokers of a smaller rack hold more.
 */
final class Targets {
  private static final int BISECTION_STEP_COUNT = 60;

  private Targets() {}

  /** Sets the targets of all metrics. Without {@code mixesKinds}, each kind retains its bytes. */
  static void setTargets(Placement placement, boolean mixesKinds) {
    List<BrokerNode> available = placement.brokers.available;
    for (Metric metric : List.of(Metric.LEADER_TRAFFIC, Metric.LEADERS)) {
      double mean = sumLoads(available, metric) / available.size();
      available.forEach(broker -> broker.setTarget(metric, mean));
    }
    boolean isSplit =
        !mixesKinds && available.stream().map(broker -> broker.isTowline).distinct().count() > 1;
    Map<Integer, List<BrokerNode>> groupsByKey =
        available.stream()
            .collect(
                Collectors.groupingBy(
                    broker -> 2 * broker.rackIndex + (isSplit && broker.isTowline ? 1 : 0),
                    TreeMap::new,
                    Collectors.toList()));
    List<List<BrokerNode>> groups = List.copyOf(groupsByKey.values());
    for (Metric metric : List.of(Metric.BYTES, Metric.REPLICAS)) {
      double[] pinnedLoads = sumPinnedLoads(placement, metric);
      double[] shares =
          isSplit
              ? groups.stream().mapToDouble(group -> sumLoads(group, metric)).toArray()
              : computeRackShares(placement, metric, groups, pinnedLoads);
      for (int index = 0; index < shares.length; index++) {
        setGroupTargets(groups.get(index), metric, shares[index], pinnedLoads);
      }
    }
    double meanBytes = sumLoads(available, Metric.BYTES) / available.size();
    available.forEach(broker -> broker.limitByteMargins(meanBytes));
  }

  private static double[] computeRackShares(
      Placement placement, Metric metric, List<List<BrokerNode>> racks, double[] pinnedLoads) {
    double minShare = 0;
    double maxShare = 0;
    for (int partition = placement.pinned.nextClearBit(0);
        partition < placement.partitions.getCount();
        partition = placement.pinned.nextClearBit(partition + 1)) {
      int replicaCount = placement.countReplicas(partition);
      double weight = (double) placement.getWeight(partition, metric);
      minShare += weight * Math.floorDiv(replicaCount, racks.size());
      maxShare += weight * Math.ceilDiv(replicaCount, racks.size());
    }
    double[] weights = new double[racks.size()];
    double[] minima = new double[racks.size()];
    double[] maxima = new double[racks.size()];
    for (int index = 0; index < weights.length; index++) {
      List<BrokerNode> rack = racks.get(index);
      double pinnedLoad = rack.stream().mapToDouble(broker -> pinnedLoads[broker.index]).sum();
      // A rack with few brokers can be outside the bounds, and moves never worsen the spread.
      double load = sumLoads(rack, metric);
      weights[index] = rack.size();
      minima[index] = Math.min(load, pinnedLoad + minShare);
      maxima[index] = Math.max(load, pinnedLoad + maxShare);
    }
    return distribute(sumLoads(placement.brokers.available, metric), weights, minima, maxima);
  }

  private static void setGroupTargets(
      List<BrokerNode> group, Metric metric, double share, double[] pinnedLoads) {
    double[] weights = new double[group.size()];
    Arrays.fill(weights, 1);
    double[] minima = group.stream().mapToDouble(broker -> pinnedLoads[broker.index]).toArray();
    double[] maxima =
        group.stream()
            .mapToDouble(broker ->
                metric == Metric.BYTES
                    ? (double) (broker.getLoad(metric) + Math.max(0, broker.headroomBytes))
                    : share)
            .toArray();
    double[] targets = distribute(share, weights, minima, maxima);
    for (int index = 0; index < targets.length; index++) {
      group.get(index).setTarget(metric, targets[index]);
    }
  }

  /** Splits {@code total} in proportion to {@code weights}, as far as the bounds allow. */
  private static double[] distribute(
      double total, double[] weights, double[] minima, double[] maxima) {
    double[] shares = new double[weights.length];
    double low = 0;
    double high = total;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double level = (low + high) / 2;
      double sum = 0;
      for (int index = 0; index < shares.length; index++) {
        shares[index] = Math.max(minima[index], Math.min(maxima[index], level * weights[index]));
        sum += shares[index];
      }
      if (sum < total) {
        low = level;
      } else {
        high = level;
      }
    }
    return shares;
  }

  private static double[] sumPinnedLoads(Placement placement, Metric metric) {
    double[] loads = new double[placement.brokers.all.size()];
    placement.pinned.stream()
        .forEach(partition -> {
          for (int position = placement.countReplicas(partition) - 1; position >= 0; position--) {
            loads[placement.getReplica(partition, position).index] +=
                (double) placement.getWeight(partition, metric);
          }
        });
    return loads;
  }

  private static double sumLoads(List<BrokerNode> brokers, Metric metric) {
    return (double) brokers.stream().mapToLong(broker -> broker.getLoad(metric)).sum();
  }
}
