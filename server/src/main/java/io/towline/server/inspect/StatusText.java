package io.towline.server.inspect;

import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.ClusterStatus.BrokerStatus;
import io.towline.server.status.ClusterStatus.Lag;
import io.towline.server.text.BalanceText;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The text output of {@code towline status}. */
final class StatusText {
  private static final int MAX_LISTED_BROKERS = 10;
  private static final int MAX_LISTED_TOPICS = 5;

  private StatusText() {}

  static String formatStatus(ClusterStatus status) {
    var lines = new StringJoiner("\n");
    lines.add(
        "Leader %d, epoch %d, high watermark %,d, metadata.version %s"
            .formatted(
                status.leaderId(),
                status.epoch(),
                status.highWatermark(),
                status.metadataVersion()));
    lines.add("").add("VOTER  KIND     ROLE      BUILD   LAG");
    status
        .voters()
        .forEach(voter ->
            lines.add(
                "%-6d %-8s %-9s %-7s %s"
                    .formatted(
                        voter.id(),
                        voter.kind(),
                        voter.id() == status.leaderId() ? "leader" : "follower",
                        Objects.requireNonNullElse(voter.build(), "-"),
                        formatLag(voter.lag())
                            + (voter.handover() == null ? "" : "; " + voter.handover()))));
    List<BrokerStatus> unhealthy =
        status.brokers().stream().filter(BrokerStatus::hasProblem).toList();
    lines
        .add("")
        .add(
            "Brokers: %,d registered, %,d active and caught up"
                .formatted(status.brokers().size(), status.brokers().size() - unhealthy.size()));
    unhealthy.stream().limit(MAX_LISTED_BROKERS).forEach(broker -> lines.add(formatBroker(broker)));
    if (unhealthy.size() > MAX_LISTED_BROKERS) {
      lines.add(
          "  and %,d more; --json lists all".formatted(unhealthy.size() - MAX_LISTED_BROKERS));
    }
    status.brokers().stream()
        .collect(
            Collectors.groupingBy(
                broker -> broker.kind() + (broker.build() == null ? "" : " " + broker.build()),
                TreeMap::new,
                Collectors.toList()))
        .forEach((software, brokers) ->
            lines.add("Brokers on %s: %s".formatted(software, formatIds(brokers))));
    var partitions = status.partitions();
    lines.add(
        "Partitions: %,d in %,d topics, %,d offline, %,d under-replicated, %,d reassigning, %,d below their minimum ISR"
            .formatted(
                partitions.total(),
                partitions.topicCount(),
                partitions.offline(),
                partitions.underReplicated(),
                partitions.reassigning(),
                partitions.underMinIsr()));
    status.unhealthyPartitions().stream()
        .limit(MAX_LISTED_TOPICS)
        .forEach(partition ->
            lines.add(
                "  %s-%d: %s, without brokers %s"
                    .formatted(
                        partition.topic(),
                        partition.index(),
                        BalanceText.formatName(partition.problem()),
                        partition.missingBrokerIds())));
    if (status.unhealthyPartitions().size() > MAX_LISTED_TOPICS) {
      lines.add("  and %,d more".formatted(partitions.unhealthy() - MAX_LISTED_TOPICS));
    }
    if (partitions.underMinIsr() > 0) {
      lines.add(
          "Partitions below their minimum ISR refuse acks=all writes. Start their missing replicas.");
    }
    if (partitions.offline() > 0) {
      lines.add(
          "Offline partitions: start their replicas, or accept a loss with kafka-leader-election --election-type unclean.");
      lines.add(
          "  A log that lacks segments may also need unclean.leader.election.enable=true. See docs/operations/recovery.md.");
    }
    if (partitions.reassigning() > 0) {
      lines.add(
          "Reassignment: %,d partitions left, %,d new replicas still copying"
              .formatted(partitions.reassigning(), partitions.copyingReplicas()));
    }
    if (partitions.blockedReassignments() > 0) {
      lines.add(
          "Blocked reassignments: %,d wait for a leader or for a broker that is not active. Start it, or cancel them."
              .formatted(partitions.blockedReassignments()));
    }
    List<String> topicNames = status.topicsWithMinIsrOne();
    if (!topicNames.isEmpty()) {
      lines.add(
          "Topics with min.insync.replicas=1, which acknowledge one copy: %,d, such as %s"
              .formatted(topicNames.size(), topicNames.stream().limit(MAX_LISTED_TOPICS).toList()));
    }
    if (status.retentionPaused()) {
      lines.add(
          "Retention and compaction are paused, so disks fill up. Check the topic configs, then delete the cluster default "
              + BrokerConfigs.RETENTION_PAUSED);
    }
    if (!status.unsupportedFeatures().isEmpty()) {
      lines.add(StockFeatureCheck.formatRemedy(status.unsupportedFeatures()));
    }
    return lines.toString();
  }

  private static String formatIds(List<BrokerStatus> brokers) {
    int omittedCount = brokers.size() - MAX_LISTED_BROKERS;
    return brokers.stream()
        .limit(MAX_LISTED_BROKERS)
        .map(broker -> Integer.toString(broker.id()))
        .collect(
            Collectors.joining(
                ", ", "", omittedCount > 0 ? " and %,d more".formatted(omittedCount) : ""));
  }

  private static String formatBroker(BrokerStatus broker) {
    boolean isSuspected = broker.suspicion() != null;
    return "  %-6d %-14s %s%s"
        .formatted(
            broker.id(),
            isSuspected ? "suspected" : broker.state(),
            isSuspected ? broker.suspicion() : formatLag(broker.lag()),
            broker.offlineDirectories().isEmpty()
                ? ""
                : "; offline directories " + broker.offlineDirectories());
  }

  private static String formatLag(Lag lag) {
    if (lag.recordCount() < 0) {
      return "has not fetched from this leader";
    }
    String records = "%,d records".formatted(lag.recordCount());
    if (!lag.lagging()) {
      return records;
    }
    return records
        + (lag.timeMs() < 0
            ? ", catching up"
            : ", lagging for %,d s".formatted(lag.timeMs() / 1000));
  }
}
