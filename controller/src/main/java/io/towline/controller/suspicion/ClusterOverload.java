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

  /** Raises that limit for a large cluster, which always has some faulty machines. */
  private static final int BROKERS_PER_FURTHER_FAULT = 50;

  /** The set of slow brokers in an overloaded cluster changes from second to second. */
  static final long RECOVERY_MS = 15_000;

  private long recoveredMs = Long.MIN_VALUE;

  /** Records the brokers, of {@code brokerCount}, that send heartbeats but look slow. */
  void recordSlowBrokers(List<Broker> slowBrokers, int brokerCount, long nowMs) {
    if (slowBrokers.size() <= getFaultLimit(brokerCount) || areInOneRack(slowBrokers)) {
      return;
    }
    if (!isOverloaded(nowMs)) {
      LOG.warn(
          "Suspecting no further broker as slow: brokers {} all look slow, which indicates overload",
          slowBrokers.stream().map(Broker::id).toList());
    }
    recoveredMs = nowMs + RECOVERY_MS;
  }

  /** Returns how many of {@code brokerCount} machines may be faulty independently. */
  static int getFaultLimit(int brokerCount) {
    return Math.max(
        Math.clamp(brokerCount / BROKERS_PER_FAULT, MIN_FAULT_LIMIT, MAX_FAULT_LIMIT),
        brokerCount / BROKERS_PER_FURTHER_FAULT);
  }

  boolean isOverloaded(long nowMs) {
    return nowMs < recoveredMs;
  }

  private static boolean areInOneRack(List<Broker> brokers) {
    String rack = brokers.getFirst().rack();
    return rack != null && brokers.stream().allMatch(broker -> Objects.equals(broker.rack(), rack));
  }
}
