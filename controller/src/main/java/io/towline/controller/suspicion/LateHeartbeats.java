package io.towline.controller.suspicion;

import io.towline.protocol.extension.BrokerCondition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lengthens the timeout of silent brokers while live brokers in several racks send late heartbeats.
 * Silence then indicates overload, which moving leaderships would only increase.
 */
final class LateHeartbeats {
  private static final Logger LOG = LoggerFactory.getLogger(LateHeartbeats.class);

  /** The gaps of a starved process have a long tail. */
  private static final int TIMEOUT_GAP_RATIO = 4;

  private final long minTimeoutMs;
  private long timeoutMs;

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
   * Returns the silence after which one of {@code brokerCount} brokers is suspected.
   *
   * @param brokers at least those that are late or have recently been
   */
  long computeTimeoutMs(List<BrokerHealth> brokers, int brokerCount, long nowMs) {
    Map<Object, List<Long>> gapsByRack = new HashMap<>();
    for (BrokerHealth health : brokers) {
      long gapMs = health.getRecentGapMs(nowMs);
      if (health.condition == BrokerCondition.CPU_BOUND
          && nowMs - health.heartbeatMs > minTimeoutMs / 2) {
        // At the start of an overload no gap has ended yet. This broker may also have failed.
        gapMs = Math.max(gapMs, minTimeoutMs);
      }
      if (gapMs > 0) {
        gapsByRack
            .computeIfAbsent(
                health.rack == null ? health.brokerId : health.rack, _ -> new ArrayList<>())
            .add(gapMs);
      }
    }
    // The rack with the most gaps may have a fault of its own.
    List<Long> gapsMs =
        gapsByRack.values().stream()
            .sorted(Comparator.comparingInt(gaps -> -gaps.size()))
            .skip(1)
            .flatMap(List::stream)
            .toList();
    long previousMs = timeoutMs;
    timeoutMs = minTimeoutMs;
    if (gapsMs.size() >= ClusterOverload.getFaultLimit(brokerCount)) {
      timeoutMs =
          TIMEOUT_GAP_RATIO * gapsMs.stream().mapToLong(Long::longValue).max().orElseThrow();
      if (previousMs == minTimeoutMs) {
        LOG.warn(
            "Waiting at least {} ms for silent brokers: heartbeats are late in several racks, which indicates overload",
            timeoutMs);
      }
    }
    return timeoutMs;
  }
}
