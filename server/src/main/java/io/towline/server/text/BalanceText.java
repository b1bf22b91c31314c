package io.towline.server.text;

import static io.towline.server.text.Units.formatBytes;
import static io.towline.server.text.Units.formatCount;
import static io.towline.server.text.Units.formatDuration;
import static io.towline.server.text.Units.formatRate;

import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.BalanceStatus.Progress;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.BrokerUsage;
import io.towline.protocol.extension.balance.MoveReason;
import io.towline.protocol.extension.balance.PartitionMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The text form of the balancer's reports. Each table has a bounded number of rows. */
public final class BalanceText {
  private static final int MAX_BROKER_COUNT = 20;
  private static final int MAX_MOVE_COUNT = 10;
  private static final int BAR_WIDTH = 16;
  private static final String VOLUME_REMEDY =
      " A replica must fit on each volume of its new broker, so add a small or full directory to cordoned.log.dirs.";

  private BalanceText() {}

  public static List<String> formatPlan(BalancePlan plan) {
    var lines = new ArrayList<String>();
    String copies =
        plan.copiedReplicaCount() == 0
            ? "nothing"
            : formatCount(plan.copiedReplicaCount(), "replica")
                + " with "
                + formatBytes(plan.copiedBytes());
    lines.add(
        plan.moveCount() == 0
            ? "Plan: no partition moves."
            : "Plan: change %s, and copy %s."
                .formatted(formatCount(plan.moveCount(), "partition"), copies));
    lines.addAll(formatBlocked(plan.blockedCounts()));
    List<BalancePlan.BrokerChange> changes =
        plan.brokers().stream().filter(change -> !change.before().equals(change.after())).toList();
    var brokers = new Table("BROKER", "SIZE", "LEADER WRITES", "REPLICAS", "LEADERS");
    changes.stream()
        .sorted(
            Comparator.comparingLong(
                change -> -Math.abs(change.after().sizeBytes() - change.before().sizeBytes())))
        .limit(MAX_BROKER_COUNT)
        .sorted(Comparator.comparingInt(BalancePlan.BrokerChange::brokerId))
        .forEach(change ->
            brokers.addRow(
                change.brokerId(),
                formatChange(change, usage -> formatBytes(usage.sizeBytes())),
                formatChange(change, usage -> formatRate(usage.leaderByteRate())),
                formatChange(change, usage -> "%,d".formatted(usage.replicaCount())),
                formatChange(change, usage -> "%,d".formatted(usage.leaderCount()))));
    lines.addAll(brokers.formatLines());
    addOmission(lines, changes.size() - MAX_BROKER_COUNT);
    lines.addAll(
        formatMoves(plan.moves(), plan.moveCount(), move -> formatBytes(move.totalBytes())));
    return lines;
  }

  public static List<String> formatStatus(BalanceStatus status) {
    var lines = new ArrayList<>(formatSummary(status));
    lines.addAll(formatBrokers(status));
    lines.addAll(
        formatMoves(
            status.moves(),
            status.progress().runningCount(),
            move -> formatBytes(move.copiedBytes()) + " of " + formatBytes(move.totalBytes())));
    return lines;
  }

  /** Returns one line for 80 to 100 columns. */
  public static String formatProgress(Progress progress) {
    int moveCount = progress.completedCount() + progress.runningCount() + progress.queuedCount();
    double fraction =
        Math.clamp(
            progress.totalBytes() > 0
                ? (double) progress.copiedBytes() / progress.totalBytes()
                : (double) progress.completedCount() / Math.max(1, moveCount),
            0.0,
            progress.completedCount() < moveCount ? 0.99 : 1.0);
    int filledWidth = (int) (fraction * BAR_WIDTH);
    long remainingMs = progress.estimateRemainingMs();
    return "[%s%s] %2d%%  %s of %s, %,d of %,d moves%s"
        .formatted(
            "#".repeat(filledWidth),
            "-".repeat(BAR_WIDTH - filledWidth),
            (int) (fraction * 100),
            formatBytes(progress.copiedBytes()),
            formatBytes(progress.totalBytes()),
            progress.completedCount(),
            moveCount,
            remainingMs > 0 ? ", " + formatDuration(remainingMs) + " left" : "");
  }

  /** Returns a sentence with the remedy for each kind of blocked work. */
  public static List<String> formatBlocked(Map<MoveReason, Integer> blockedCounts) {
    var lines = new ArrayList<String>();
    new TreeMap<>(blockedCounts)
        .forEach((reason, count) ->
            lines.add(
                "Blocked: "
                    + formatCount(count, reason == MoveReason.DISK ? "broker" : "partition")
                    + switch (reason) {
                      case REBUILD ->
                          " cannot be rebuilt. Start the absent broker, or add one to its rack."
                              + VOLUME_REMEDY;
                      case REPLICATION_FACTOR ->
                          " cannot get the replication factor. Each needs a leader, and enough running brokers with free space."
                              + VOLUME_REMEDY;
                      case DRAIN ->
                          " cannot be drained. Each needs a leader, its other replicas in sync, and another running broker with free space that keeps it in as many racks."
                              + VOLUME_REMEDY;
                      case DISK ->
                          " cannot free disk space. Add a broker or a disk, or shorten the retention.";
                      case RACK -> " cannot be spread over more racks. Start or add brokers there.";
                      case BALANCE ->
                          " cannot be balanced now. Start the brokers that are down, and free their disks.";
                    }));
    return lines;
  }

  private static List<String> formatSummary(BalanceStatus status) {
    var lines = new ArrayList<String>();
    lines.add(
        "Balancer: %s, automatic operation %s%s"
            .formatted(
                formatName(status.activity()),
                status.isEnabled() ? "on" : "off",
                status.detail().isEmpty() ? "" : ". " + status.detail()));
    if (status.activity() == BalanceStatus.Activity.MOVING) {
      lines.add(formatProgress(status.progress()));
    }
    lines.addAll(formatBlocked(status.blockedCounts()));
    status.replicationFactors().entrySet().stream()
        .limit(MAX_MOVE_COUNT)
        .forEach(entry ->
            lines.add(
                "Changing the replication factor of %s to %d"
                    .formatted(entry.getKey(), entry.getValue())));
    int violationCount =
        status.brokers().stream().mapToInt(BalanceStatus.Broker::rackViolationCount).sum();
    if (violationCount > 0) {
      lines.add(
          "Rack violations: %s could use more racks"
              .formatted(formatCount(violationCount, "partition")));
    }
    return lines;
  }

  /** Lists the brokers with a special role or a problem, and then the largest. */
  private static List<String> formatBrokers(BalanceStatus status) {
    var table =
        new Table("BROKER", "ROLE", "SIZE", "FREE", "LEADER WRITES", "REPLICAS", "LEADERS", "");
    status.brokers().stream()
        .sorted(
            Comparator.comparing((BalanceStatus.Broker broker) ->
                    broker.role() == BrokerRole.AVAILABLE && broker.problem().isEmpty())
                .thenComparingLong(broker -> -broker.usage().sizeBytes()))
        .limit(MAX_BROKER_COUNT)
        .sorted(Comparator.comparingInt(BalanceStatus.Broker::id))
        .forEach(broker -> {
          BrokerUsage usage = broker.usage();
          boolean isMeasured = broker.sampleAgeMs() >= 0;
          table.addRow(
              broker.id(),
              formatName(broker.role()),
              isMeasured ? formatBytes(usage.sizeBytes()) : "-",
              broker.usableBytes() >= 0 ? formatBytes(broker.usableBytes()) : "-",
              isMeasured ? formatRate(usage.leaderByteRate()) : "-",
              "%,d".formatted(usage.replicaCount()),
              isMeasured ? "%,d".formatted(usage.leaderCount()) : "-",
              broker.problem().isEmpty() ? "" : "not measured: " + broker.problem());
        });
    var lines = new ArrayList<>(table.formatLines());
    addOmission(lines, status.brokers().size() - MAX_BROKER_COUNT);
    return lines;
  }

  private static List<String> formatMoves(
      List<PartitionMove> moves, int moveCount, Function<PartitionMove, String> sizeFormat) {
    var table = new Table("PARTITION", "REASON", "REPLICAS", "COPY");
    moves.stream()
        .limit(MAX_MOVE_COUNT)
        .forEach(move ->
            table.addRow(
                move.topicName() + "-" + move.index(),
                formatName(move.reason()),
                move.source() + " -> " + move.target(),
                move.source().containsAll(move.target()) ? "-" : sizeFormat.apply(move)));
    var lines = new ArrayList<>(table.formatLines());
    addOmission(lines, moveCount - MAX_MOVE_COUNT);
    return lines;
  }

  private static String formatChange(
      BalancePlan.BrokerChange change, Function<BrokerUsage, String> format) {
    String before = format.apply(change.before());
    String after = format.apply(change.after());
    return before.equals(after) ? before : before + " -> " + after;
  }

  private static void addOmission(List<String> lines, int omittedCount) {
    if (omittedCount > 0) {
      lines.add("and %,d more; see --json".formatted(omittedCount));
    }
  }

  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
