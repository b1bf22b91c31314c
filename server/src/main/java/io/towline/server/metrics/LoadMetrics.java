package io.towline.server.metrics;

import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.MoveReason;
import io.towline.server.text.BalanceText;
import java.util.HashSet;
import java.util.List;

/** The series that only a scrape computes: a broker's top lists, and the balancer's progress. */
public final class LoadMetrics {
  private LoadMetrics() {}

  /**
   * Adds at most {@link BrokerActivity#MAX_ENTRY_COUNT} entries of each list, if it may name them.
   */
  public static void addBroker(Samples samples, BrokerActivity activity, boolean showsNames) {
    samples.addGauge(
        "broker_max_group_lag_records",
        "The lag of the most lagging group that this broker coordinates.",
        activity.groups().isEmpty() ? 0 : activity.groups().getFirst().recordCount());
    samples.addGauge(
        "broker_stalled_copies",
        "Replicas that a reassignment adds here, and that have not gained on their leader for a minute; at most 10.",
        activity.copies().stream().filter(ReplicaCopy::isStalled).count());
    if (!showsNames) {
      return;
    }
    addTraffic(samples, "partition", activity.partitions());
    addTraffic(samples, "client", activity.clients());
    // Truncated ids can be equal, and Prometheus refuses duplicate series.
    var groupIds = new HashSet<String>();
    for (var lag : activity.groups()) {
      if (groupIds.add(lag.groupId())) {
        samples.addGauge(
            "top_group_lag_records",
            "The records after the committed offsets of this coordinator's most lagging groups.",
            lag.recordCount(),
            "group",
            lag.groupId());
      }
    }
  }

  public static void addBalancer(Samples samples, BalanceStatus status) {
    BalanceStatus.Progress progress = status.progress();
    String movesHelp = "The moves since the balancer was last idle.";
    samples.addGauge("balancer_moves", movesHelp, progress.completedCount(), "state", "completed");
    samples.addGauge("balancer_moves", movesHelp, progress.runningCount(), "state", "running");
    samples.addGauge("balancer_moves", movesHelp, progress.queuedCount(), "state", "queued");
    samples.addGauge(
        "balancer_copied_bytes", "The bytes that those moves have copied.", progress.copiedBytes());
    samples.addGauge(
        "balancer_remaining_bytes",
        "The bytes that those moves have yet to copy.",
        Math.max(0, progress.totalBytes() - progress.copiedBytes()));
    for (MoveReason reason : MoveReason.values()) {
      samples.addGauge(
          "balancer_blocked",
          "Partitions that no rule lets the balancer move; for the reason disk, brokers.",
          status.blockedCounts().getOrDefault(reason, 0),
          "reason",
          BalanceText.formatName(reason));
    }
    samples.addGauge(
        "rack_violations",
        "Partitions that could use more racks.",
        status.brokers().stream().mapToInt(BalanceStatus.Broker::rackViolationCount).sum());
  }

  private static void addTraffic(Samples samples, String label, List<Traffic> entries) {
    String name = "top_%s_bytes_per_second".formatted(label);
    String help = "The traffic of this broker's busiest %ss in the last 5 s.".formatted(label);
    for (Traffic entry : entries) {
      samples.addGauge(
          name, help, entry.producedByteRate(), label, entry.name(), "direction", "produced");
      samples.addGauge(
          name, help, entry.consumedByteRate(), label, entry.name(), "direction", "consumed");
    }
  }
}
