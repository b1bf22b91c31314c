package io.towline.controller.suspicion;

import static java.util.stream.Collectors.groupingBy;

import io.towline.protocol.extension.BrokerCondition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lengthens the timeout of silent brokers while live brokers in several racks are CPU-bound or send
 * late heartbeats. Silence then indicates overload, which moving leaderships would only increase.
 */
final class LateHeartbeats {
  private static final Logger LOG = LoggerFactory.getLogger(LateHeartbeats.class);

  /** The gaps of a starved process have a long tail. */
  private static final int TIMEOUT_GAP_RATIO = 4;

  /**
   * With this many late and CPU-bound brokers, one of them soon exceeds any multiple of the others'
   * gaps. Only the session timeout then applies to such brokers.
   */
  private static final int MIN_STARVED_COUNT = 10;

  /**
   * CPU contention spreads through an overloaded cluster before many heartbeats are late, and stops
   * single brokers for about a second.
   */
  private static final long MIN_CONTENDED_TIMEOUT_MS = 1_800;

  /** A busy cluster always has some CPU-bound brokers. */
  private static final int BROKERS_PER_CPU_BOUND_BROKER = 8;

  private final long minTimeoutMs;
  private long timeoutMs;
  private boolean areManyLate;
  private boolean isClusterStarved;

  LateHeartbeats(long minTimeoutMs) {
    this.minTimeoutMs = minTimeoutMs;
    timeoutMs = minTimeoutMs;
  }

  /** Notes that a heartbeat has ended a silence of {@code gapMs}. */
  void recordGap(BrokerHealth health, long gapMs, long nowMs) {
    if (gapMs > minTimeoutMs / 2) {
      health.longestGapMs = Math.max(gapMs, health.getRecentGapMs(nowMs));
      health.lateHeartbeatMs = nowMs;
    }
  }

  /**
   * Updates the timeouts of a cluster of {@code brokerCount}.
   *
   * @param brokers at least those that are CPU-bound, late or recently late
   */
  void updateTimeouts(List<BrokerHealth> brokers, int brokerCount, long nowMs) {
    int faultLimit = ClusterOverload.getFaultLimit(brokerCount);
    List<BrokerHealth> late =
        listOutsideWorstRack(brokers, health -> estimateGapMs(health, nowMs) > 0);
    long previousMs = timeoutMs;
    boolean isContended =
        listOutsideWorstRack(brokers, LateHeartbeats::isCpuBound).size()
            >= Math.max(faultLimit, brokerCount / BROKERS_PER_CPU_BOUND_BROKER);
    timeoutMs = isContended ? Math.max(MIN_CONTENDED_TIMEOUT_MS, minTimeoutMs) : minTimeoutMs;
    areManyLate = late.size() >= faultLimit;
    if (areManyLate) {
      for (BrokerHealth health : late) {
        timeoutMs = Math.max(timeoutMs, TIMEOUT_GAP_RATIO * estimateGapMs(health, nowMs));
      }
    }
    if (previousMs == minTimeoutMs && timeoutMs > minTimeoutMs) {
      LOG.warn(
          "Waiting at least {} ms for silent brokers: {} in several racks, which indicates overload",
          timeoutMs,
          areManyLate ? "heartbeats are late" : "brokers are CPU-bound");
    }
    boolean wasStarved = isClusterStarved;
    isClusterStarved =
        listOutsideWorstRack(
                    brokers, health -> isCpuBound(health) && health.getRecentGapMs(nowMs) > 0)
                .size()
            >= Math.max(MIN_STARVED_COUNT, faultLimit);
    if (isClusterStarved && !wasStarved) {
      LOG.warn(
          "Suspecting no CPU-bound broker as silent: many of them send late heartbeats, which indicates overload");
    }
  }

  /** Returns the silence after which the broker of {@code health} is suspected. */
  long getTimeoutMs(BrokerHealth health) {
    return isClusterStarved && isCpuBound(health) ? Integer.MAX_VALUE : timeoutMs;
  }

  boolean areManyLate() {
    return areManyLate;
  }

  private long estimateGapMs(BrokerHealth health, long nowMs) {
    // At the start of an overload no gap has ended yet. This broker may also have failed.
    boolean hasOpenGap = isCpuBound(health) && nowMs - health.heartbeatMs > minTimeoutMs / 2;
    return Math.max(health.getRecentGapMs(nowMs), hasOpenGap ? minTimeoutMs : 0);
  }

  private static boolean isCpuBound(BrokerHealth health) {
    return health.condition == BrokerCondition.CPU_BOUND;
  }

  /** The rack with the most matching brokers may have a fault of its own. */
  private static List<BrokerHealth> listOutsideWorstRack(
      List<BrokerHealth> brokers, Predicate<BrokerHealth> filter) {
    Map<Object, List<BrokerHealth>> brokersByRack =
        brokers.stream()
            .filter(filter)
            .collect(groupingBy(health -> health.rack == null ? health.brokerId : health.rack));
    return brokersByRack.values().stream()
        .sorted(Comparator.comparingInt(members -> -members.size()))
        .skip(1)
        .flatMap(List::stream)
        .toList();
  }
}
