package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.Metric;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Finds an imbalance that has lasted: the same broker, in the same metric and direction, more than
 * 10% from the mean in every sample. Load that oscillates faster than the timeout starts nothing.
 */
final class ImbalanceMonitor {
  static final double MAX_DEVIATION = 0.1;

  /** How far a deviation that the last rebalance could not remove must grow to count again. */
  private static final double MIN_GROWTH = 0.05;

  /** After this many timeouts, such a deviation is planned for again. */
  private static final int BASELINE_TIMEOUT_COUNT = 24;

  private static final long NEVER_MS = Long.MAX_VALUE;

  private record Deviation(int brokerId, Metric metric, boolean isAbove) {}

  private final long timeoutMs;
  private Map<Deviation, Long> startsMs = Map.of();
  private Map<Deviation, Double> baselines = Map.of();
  private long baselineEndMs;
  private int baselineViolationCount;
  private long violationStartMs = NEVER_MS;
  private long recheckMs = NEVER_MS;

  ImbalanceMonitor(long timeoutMs) {
    this.timeoutMs = timeoutMs;
  }

  /** Takes the available brokers' samples, and returns whether a rebalance is due. */
  boolean checkLoads(Map<Integer, BrokerLoad> loads, long nowMs) {
    if (nowMs >= baselineEndMs) {
      baselines = Map.of();
      baselineViolationCount = 0;
    }
    if (nowMs >= recheckMs) {
      recheckMs = NEVER_MS;
      if (findDeviations(loads).keySet().stream()
          .anyMatch(deviation -> deviation.metric() == Metric.LEADER_TRAFFIC)) {
        return true;
      }
    }
    var nextStartsMs = new HashMap<Deviation, Long>();
    findDeviations(loads)
        .forEach((deviation, fraction) -> {
          if (fraction > baselines.getOrDefault(deviation, 0.0) + MIN_GROWTH) {
            nextStartsMs.put(deviation, startsMs.getOrDefault(deviation, nowMs));
          }
        });
    startsMs = nextStartsMs;
    violationStartMs =
        countRackViolations(loads) > baselineViolationCount
            ? Math.min(violationStartMs, nowMs)
            : NEVER_MS;
    return violationStartMs <= nowMs - timeoutMs
        || startsMs.values().stream().anyMatch(startMs -> startMs <= nowMs - timeoutMs);
  }

  /** Accepts what a completed rebalance has left, such as the deviation of a smaller rack. */
  void recordBaseline(Map<Integer, BrokerLoad> loads, long nowMs) {
    baselines = findDeviations(loads);
    baselineViolationCount = countRackViolations(loads);
    baselineEndMs = nowMs + BASELINE_TIMEOUT_COUNT * timeoutMs;
    restartTimeouts();
  }

  /** Makes a deviation in traffic at {@code timeMs} due at once, whatever the baseline. */
  void scheduleRecheck(long timeMs) {
    recheckMs = timeMs;
  }

  void restartTimeouts() {
    startsMs = Map.of();
    violationStartMs = NEVER_MS;
  }

  /** Returns the brokers whose bytes or leader traffic exceed the mean of their rack by 5%. */
  static Set<Integer> listOverloadedIds(MetadataView image, Map<Integer, BrokerLoad> loads) {
    var racks = new HashMap<String, List<Integer>>();
    for (Broker broker : image.cluster().brokers()) {
      if (loads.containsKey(broker.id())) {
        racks.computeIfAbsent(broker.getRackName(), _ -> new ArrayList<>()).add(broker.id());
      }
    }
    var overloadedIds = new HashSet<Integer>();
    for (List<Integer> brokerIds : racks.values()) {
      for (Metric metric : List.of(Metric.BYTES, Metric.LEADER_TRAFFIC)) {
        ToLongFunction<Integer> getValue = id -> metric.getValue(requireNonNull(loads.get(id)));
        double mean = brokerIds.stream().mapToLong(getValue).average().orElseThrow();
        double limit = mean + metric.getMargin(mean, MAX_DEVIATION / 2);
        brokerIds.stream()
            .filter(id -> getValue.applyAsLong(id) > limit)
            .forEach(overloadedIds::add);
      }
    }
    return overloadedIds;
  }

  private static Map<Deviation, Double> findDeviations(Map<Integer, BrokerLoad> loads) {
    var deviations = new HashMap<Deviation, Double>();
    for (Metric metric : Metric.values()) {
      double mean = loads.values().stream().mapToLong(metric::getValue).average().orElse(0);
      double margin = Math.max(1, metric.getMargin(mean, MAX_DEVIATION));
      loads.forEach((brokerId, load) -> {
        double difference = metric.getValue(load) - mean;
        // No plan raises a broker's traffic for its own sake.
        if (difference >= margin || (-difference >= margin && metric != Metric.LEADER_TRAFFIC)) {
          deviations.put(
              new Deviation(brokerId, metric, difference > 0), Math.abs(difference) / mean);
        }
      });
    }
    return deviations;
  }

  private static int countRackViolations(Map<Integer, BrokerLoad> loads) {
    return loads.values().stream().mapToInt(load -> load.totals().rackViolationCount()).sum();
  }
}
