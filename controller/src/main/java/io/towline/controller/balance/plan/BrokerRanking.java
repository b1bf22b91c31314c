package io.towline.controller.balance.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps each rack's candidates for new replicas in order of their excess in one metric. */
final class BrokerRanking {
  private final Metric metric;
  private final List<TreeSet<BrokerNode>> racks = new ArrayList<>();

  /** The excess by which each member is sorted, or NaN for another broker. */
  private final double[] keys;

  /** Whether a member's load has changed since it was sorted. */
  private final boolean[] isStale;

  private final List<BrokerNode> staleBrokers = new ArrayList<>();

  BrokerRanking(BrokerTable brokers, Metric metric, Predicate<BrokerNode> isMember) {
    this.metric = metric;
    keys = new double[brokers.all.size()];
    isStale = new boolean[keys.length];
    for (int rackIndex = 0; rackIndex < brokers.rackSizes.length; rackIndex++) {
      racks.add(new TreeSet<>(this::compareBrokers));
    }
    for (BrokerNode broker : brokers.all) {
      keys[broker.index] = Double.NaN;
      if (broker.isAvailable() && isMember.test(broker)) {
        insertBroker(broker);
      }
    }
  }

  void handleLoadChange(BrokerNode broker) {
    if (!isStale[broker.index] && !Double.isNaN(keys[broker.index])) {
      isStale[broker.index] = true;
      staleBrokers.add(broker);
    }
  }

  /**
   * Returns the accepted broker with the least excess, or null if none has at most {@code
   * maxExcess}.
   */
  @Nullable BrokerNode findLeastLoaded(
      double maxExcess, IntPredicate acceptsRack, Predicate<BrokerNode> acceptsBroker) {
    for (BrokerNode broker : staleBrokers) {
      isStale[broker.index] = false;
      racks.get(broker.rackIndex).remove(broker);
      insertBroker(broker);
    }
    staleBrokers.clear();
    BrokerNode best = null;
    double bound = maxExcess;
    for (int rackIndex = 0; rackIndex < racks.size(); rackIndex++) {
      TreeSet<BrokerNode> rack = racks.get(rackIndex);
      if (rack.isEmpty() || keys[rack.first().index] > bound || !acceptsRack.test(rackIndex)) {
        continue;
      }
      for (BrokerNode broker : rack) {
        if (keys[broker.index] > bound) {
          break;
        }
        if (acceptsBroker.test(broker)) {
          best = broker;
          bound = Math.nextDown(keys[broker.index]);
        }
      }
    }
    return best;
  }

  private void insertBroker(BrokerNode broker) {
    keys[broker.index] = broker.getExcess(metric);
    racks.get(broker.rackIndex).add(broker);
  }

  private int compareBrokers(BrokerNode first, BrokerNode second) {
    int order = Double.compare(keys[first.index], keys[second.index]);
    return order != 0 ? order : Integer.compare(first.index, second.index);
  }
}
