package io.towline.controller.suspicion;

import io.towline.metadata.Broker;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distinguishes an overloaded cluster from faulty machines, which are few or share a rack. Under
 * overload, each moved leadership would only make another broker slow.
 */
final class ClusterOverload {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterOverload.class);
  private static final int BROKERS_PER_FAULT = 10;
  private static final int MIN_FAULT_LIMIT = 2;
  private static final int MAX_FAULT_LIMIT = 5;

  /** The set of slow brokers in an overloaded cluster changes from second to second. */
  private static final long RECOVERY_MS = 15_000;

  private long recoveredMs = Long.MIN_VALUE;

  /** Records the brokers, of {@code brokerCount}, that send heartbeats but look slow. */
  void recordSlowBrokers(List<Broker> slowBrokers, int brokerCount, long nowMs) {
    int faultLimit = Math.clamp(brokerCount / BROKERS_PER_FAULT, MIN_FAULT_LIMIT, MAX_FAULT_LIMIT);
    if (slowBrokers.size() <= faultLimit || areInOneRack(slowBrokers)) {
      return;
    }
    if (!isOverloaded(nowMs)) {
      LOG.warn(
          "Suspecting no further broker as slow: brokers {} all look slow, which indicates overload",
          slowBrokers.stream().map(Broker::id).toList());
    }
    recoveredMs = nowMs + RECOVERY_MS;
  }

  boolean isOverloaded(long nowMs) {
    return nowMs < recoveredMs;
  }

  private static boolean areInOneRack(List<Broker> brokers) {
    String rack = brokers.getFirst().rack();
    return rack != null && brokers.stream().allMatch(broker -> Objects.equals(broker.rack(), rack));
  }
}
