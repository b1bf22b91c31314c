package io.towline.testkit.check;

import io.towline.testkit.history.Event.Exit;
import io.towline.testkit.history.Event.QuorumFetch;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.Upgrade;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Tells which answers came from this version of Towline, and not from stock or an earlier release.
 */
final class NodeVersions {
  /** How long a controller can lead before any observer has recorded its epoch. */
  private static final long MAX_OBSERVER_DELAY_MICROS = 3_000_000;

  /** The time in which a controller acted as the leader of one epoch, also if it was deposed. */
  private record Leadership(long startMicros, long endMicros) {}

  private final Setup setup;
  private final Map<Integer, Long> upgradeMicrosById;
  private final Map<Integer, Leadership> stockLeadershipsByEpoch = new HashMap<>();

  NodeVersions(History history) {
    setup = history.getSetup();
    upgradeMicrosById =
        history.selectEvents(Upgrade.class).stream()
            .collect(Collectors.toMap(Upgrade::nodeId, Upgrade::timeMicros));
    List<QuorumFetch> fetches = history.selectEvents(QuorumFetch.class);
    for (QuorumFetch fetch : fetches) {
      if (isStock(fetch.leaderId())) {
        stockLeadershipsByEpoch.computeIfAbsent(
            fetch.epoch(), _ -> findLeadership(fetch, fetches, history.selectEvents(Exit.class)));
      }
    }
  }

  boolean isStock(int nodeId) {
    return setup.stockControllerIds().contains(nodeId) || setup.stockBrokerIds().contains(nodeId);
  }

  boolean isEarlierRelease(int nodeId, long timeMicros) {
    return timeMicros < upgradeMicrosById.getOrDefault(nodeId, Long.MIN_VALUE);
  }

  /** Returns whether {@code nodeId} has run this version since {@code timeMicros}. */
  boolean isCurrent(int nodeId, long timeMicros) {
    return !isStock(nodeId) && !isEarlierRelease(nodeId, timeMicros);
  }

  /** A client of a broker does not learn which controller has answered. */
  boolean hasStockQuorumLeader(long startMicros, long endMicros) {
    return stockLeadershipsByEpoch.values().stream()
        .anyMatch(stock -> stock.startMicros() <= endMicros && startMicros <= stock.endMicros());
  }

  boolean hasEarlierReleaseController(long timeMicros) {
    return upgradeMicrosById.keySet().stream()
        .anyMatch(id -> !setup.brokerIds().contains(id) && isEarlierRelease(id, timeMicros));
  }

  /**
   * A leadership ends when the leader that {@code claim} names exits, or reports a later epoch
   * itself.
   */
  private static Leadership findLeadership(
      QuorumFetch claim, List<QuorumFetch> fetches, List<Exit> exits) {
    long exitMicros =
        exits.stream()
            .filter(exit ->
                exit.nodeId() == claim.leaderId() && exit.timeMicros() >= claim.timeMicros())
            .mapToLong(Exit::timeMicros)
            .min()
            .orElse(Long.MAX_VALUE);
    return new Leadership(
        claim.timeMicros() - MAX_OBSERVER_DELAY_MICROS,
        fetches.stream()
            .filter(fetch -> fetch.nodeId() == claim.leaderId() && fetch.epoch() > claim.epoch())
            .mapToLong(QuorumFetch::timeMicros)
            .reduce(exitMicros, Math::min));
  }
}
