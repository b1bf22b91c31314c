package io.towline.server.inspect;

import static io.towline.server.text.Units.formatBytes;
import static io.towline.server.text.Units.formatRate;

import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.Hotspots;
import io.towline.server.status.ClusterLoad;
import io.towline.server.text.BalanceText;
import io.towline.server.text.Table;
import io.towline.server.text.Units;
import java.util.ArrayList;
import java.util.List;

/** The part of {@code towline status} that shows sizes, traffic and moves. */
final class LoadText {
  private static final int MAX_ROW_COUNT = 5;

  private LoadText() {}

  static List<String> formatLoad(ClusterLoad load, int brokerCount) {
    var lines = new ArrayList<String>();
    BalanceStatus balance = load.balance();
    if (balance != null) {
      lines.add("");
      lines.addAll(BalanceText.formatStatus(balance));
      if (!balance.isLoadComplete()) {
        lines.add("The brokers are being measured. Run this again in a few seconds.");
      }
      if (!balance.isEnabled()) {
        lines.add("towline balance plan shows what the balancer would move.");
      }
    }
    if (load.hotspots() != null) {
      lines.addAll(formatHotspots(load.hotspots()));
    }
    if (load.activity() != null) {
      lines.addAll(formatActivity(load.activity()));
      lines.add(
          "Clients, lag and copies are from %d of %d brokers, and omit share groups."
              .formatted(load.activity().brokerCount(), brokerCount));
    }
    return lines;
  }

  private static List<String> formatHotspots(Hotspots hotspots) {
    var topics = new Table("BUSIEST TOPIC", "WRITES", "SIZE");
    hotspots.topics().stream()
        .filter(topic -> topic.byteRate() > 0)
        .limit(MAX_ROW_COUNT)
        .forEach(topic ->
            topics.addRow(
                topic.name(), formatRate(topic.byteRate()), formatBytes(topic.sizeBytes())));
    var partitions = new Table("BUSIEST PARTITION", "WRITES", "SIZE", "LEADER");
    hotspots.partitions().stream()
        .filter(partition -> partition.byteRate() > 0)
        .limit(MAX_ROW_COUNT)
        .forEach(partition ->
            partitions.addRow(
                partition.topicName() + "-" + partition.index(),
                formatRate(partition.byteRate()),
                formatBytes(partition.sizeBytes()),
                partition.leaderId()));
    var lines = new ArrayList<>(topics.formatLines());
    lines.addAll(partitions.formatLines());
    return lines;
  }

  private static List<String> formatActivity(ClusterActivity activity) {
    var clients = new Table("BUSIEST CLIENT", "PRODUCES", "CONSUMES");
    activity.clients().stream()
        .limit(MAX_ROW_COUNT)
        .forEach(client ->
            clients.addRow(
                client.name().isEmpty() ? "(no id)" : client.name(),
                formatRate(client.producedByteRate()),
                formatRate(client.consumedByteRate())));
    var groups = new Table("LAGGING GROUP", "RECORDS", "MOST IN");
    activity.groups().stream()
        .limit(MAX_ROW_COUNT)
        .forEach(lag ->
            groups.addRow(lag.groupId(), "%,d".formatted(lag.recordCount()), lag.partition()));
    var copies = new Table("SLOWEST COPY", "TO", "COPIED", "RECORDS LEFT", "");
    activity.copies().stream()
        .limit(MAX_ROW_COUNT)
        .forEach(copy ->
            copies.addRow(
                copy.partition(),
                copy.brokerId(),
                formatBytes(copy.copiedBytes()),
                "%,d".formatted(copy.remainingRecordCount()),
                copy.isStalled()
                    ? "stalled for %s; check the replication throttles"
                        .formatted(Units.formatDuration(copy.stalledMs()))
                    : ""));
    var lines = new ArrayList<>(clients.formatLines());
    lines.addAll(groups.formatLines());
    lines.addAll(copies.formatLines());
    return lines;
  }
}
