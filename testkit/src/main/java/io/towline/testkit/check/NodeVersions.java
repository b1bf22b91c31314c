package io.towline.testkit.check;

import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.Upgrade;
import io.towline.testkit.history.History;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Tells which answers came from this version of Towline, and not from stock or an earlier release.
 */
final class NodeVersions {
  private final Setup setup;
  private final Map<Integer, Long> upgradeMicrosById;

  NodeVersions(History history) {
    setup = history.getSetup();
    upgradeMicrosById =
        history.selectEvents(Upgrade.class).stream()
            .collect(Collectors.toMap(Upgrade::nodeId, Upgrade::timeMicros));
  }

  /** Returns whether {@code nodeId} has run this version since {@code timeMicros}. */
  boolean isCurrent(int nodeId, long timeMicros) {
    return !setup.stockControllerIds().contains(nodeId)
        && !setup.stockBrokerIds().contains(nodeId)
        && upgradeMicrosById.getOrDefault(nodeId, Long.MIN_VALUE) <= timeMicros;
  }

  /** A client of a broker does not learn which controller has answered. */
  boolean areControllersCurrent(long timeMicros) {
    return setup.stockControllerIds().isEmpty()
        && upgradeMicrosById.keySet().stream()
            .allMatch(id -> setup.brokerIds().contains(id) || isCurrent(id, timeMicros));
  }
}
