package io.towline.server.metrics;

import io.towline.broker.BrokerServer;
import io.towline.coordinator.GroupCounts;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The metrics of a broker's group coordinator. */
final class GroupMetrics {
  private static final String CLASSIC = "kafka.coordinator.group:type=GroupMetadataManager,name=";
  private static final String COORDINATOR = "kafka.server:type=group-coordinator-metrics,";
  private static final int TIMEOUT_MS = 1000;

  private GroupMetrics() {}

  /** Adds nothing if the coordinator's thread does not answer within {@link #TIMEOUT_MS}. */
  static void addGroups(Samples samples, BrokerServer broker) {
    broker
        .countGroups()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .join()
        .ifPresent(counts -> addCounts(samples, counts));
  }

  private static void addCounts(Samples samples, GroupCounts counts) {
    long classicCount = 0;
    for (String state : List.of("Empty", "PreparingRebalance", "CompletingRebalance", "Stable")) {
      long count = addCategory(samples, counts, "classic", state);
      samples.addAttribute(CLASSIC + "NumGroups" + state, "Value", count);
      classicCount += count;
    }
    long consumerCount = 0;
    for (String state : List.of("Empty", "Assigning", "Reconciling", "Stable")) {
      long count = addCategory(samples, counts, "consumer", state);
      samples.addAttribute(COORDINATOR + "state=" + state, "consumer-group-count", count);
      consumerCount += count;
    }
    samples.addAttribute(CLASSIC + "NumGroups", "Value", classicCount);
    samples.addAttribute(COORDINATOR + "protocol=classic", "group-count", classicCount);
    samples.addAttribute(COORDINATOR + "protocol=consumer", "group-count", consumerCount);
    samples
        .addGauge(
            "group_offsets",
            "Committed offsets that this broker coordinates.",
            counts.offsetCount())
        .exportAs(CLASSIC + "NumOffsets");
  }

  private static long addCategory(Samples samples, GroupCounts counts, String type, String state) {
    long count = counts.groupCounts().getOrDefault(new GroupCounts.Category(type, state), 0L);
    samples.addGauge(
        "groups", "Groups that this broker coordinates.", count, "protocol", type, "state", state);
    return count;
  }
}
