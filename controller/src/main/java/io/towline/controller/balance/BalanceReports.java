package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.Move;
import io.towline.controller.balance.plan.Plan;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.BrokerUsage;
import io.towline.protocol.extension.balance.PartitionMove;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Builds the reports for tools. */
final class BalanceReports {
  private static final int MAX_LISTED_BROKER_COUNT = 10;

  private BalanceReports() {}

  static BalanceStatus describeStatus(BalanceTerm term, MetadataView image, long nowMs) {
    MoveScheduler scheduler = term.scheduler;
    List<PartitionMove> moves =
        scheduler.getRunningMoves().stream()
            .filter(move -> image.getTopic(move.topicId()) != null)
            .map(move -> describeMove(image, move, term.collector.getLoads()))
            .sorted(Comparator.comparingLong(PartitionMove::totalBytes).reversed())
            .toList();
    var progress =
        new BalanceStatus.Progress(
            scheduler.getCompletedCount(),
            moves.size(),
            scheduler.countQueuedMoves(),
            scheduler.getCompletedBytes()
                + moves.stream().mapToLong(PartitionMove::copiedBytes).sum(),
            scheduler.getCompletedBytes()
                + moves.stream().mapToLong(PartitionMove::totalBytes).sum()
                + scheduler.getQueuedBytes(),
            term.getElapsedMs());
    var factors = new TreeMap<String, Integer>();
    term.getDemand()
        .replicationFactors()
        .forEach((topicId, factor) -> {
          Topic topic = image.getTopic(topicId);
          if (topic != null) {
            factors.put(topic.name(), factor);
          }
        });
    return new BalanceStatus(
        BalanceStore.isEnabled(image),
        term.getActivity(),
        term.collector.isComplete(image),
        describeWait(term),
        progress,
        term.getBlockedCounts(),
        factors,
        term.getDemand().roles().keySet().stream()
            .map(brokerId -> describeBroker(term, image, brokerId, nowMs))
            .toList(),
        moves.stream().limit(BalanceRequests.MAX_MOVE_COUNT).toList());
  }

  static BalancePlan describePlan(Plan plan, MetadataView image, boolean isLoadComplete) {
    return new BalancePlan(
        isLoadComplete,
        plan.moves().size(),
        plan.moves().stream().mapToInt(move -> move.listAddedReplicas().length).sum(),
        plan.copiedBytes(),
        plan.blockedCounts(),
        plan.brokers(),
        plan.moves().stream()
            .limit(BalanceRequests.MAX_MOVE_COUNT)
            .map(move -> describeMove(image, move, Map.of()))
            .toList());
  }

  private static String describeWait(BalanceTerm term) {
    if (term.getActivity() != BalanceStatus.Activity.BLOCKED) {
      return "";
    } else if (!term.scheduler.getStalledCounts().isEmpty()) {
      return "Moves in progress wait for a broker that is down or full.";
    } else if (!term.getBlockedCounts().isEmpty()) {
      return "Some partitions lack a leader, an in-sync replica, or a destination with a suitable rack and enough free space.";
    } else if (!term.getDemand().stoppedIds().isEmpty()) {
      return "Balancing waits until brokers %s are back, rebuilt or drained."
          .formatted(
              term.getDemand().stoppedIds().stream().limit(MAX_LISTED_BROKER_COUNT).toList());
    }
    return "";
  }

  private static BalanceStatus.Broker describeBroker(
      BalanceTerm term, MetadataView image, int brokerId, long nowMs) {
    BrokerLoad load = term.collector.getLoads().get(brokerId);
    BrokerLoad.Totals totals = load == null ? new BrokerLoad.Totals(0, 0, 0, 0, 0) : load.totals();
    return new BalanceStatus.Broker(
        brokerId,
        requireNonNull(term.getDemand().roles().get(brokerId)),
        new BrokerUsage(
            totals.sizeBytes(),
            totals.leaderByteRate(),
            image.countPartitionsOfBroker(brokerId),
            totals.leaderCount()),
        load == null ? BrokerLoad.UNKNOWN : nowMs - load.timeMs(),
        load == null ? BrokerLoad.UNKNOWN : load.volumes().getTotalBytes(),
        load == null ? BrokerLoad.UNKNOWN : load.volumes().getUsableBytes(),
        totals.rackViolationCount(),
        Objects.requireNonNullElse(term.collector.findProblem(brokerId), ""));
  }

  private static PartitionMove describeMove(
      MetadataView image, Move move, Map<Integer, BrokerLoad> loads) {
    Topic topic = requireNonNull(image.getTopic(move.topicId()));
    long key = BrokerLoad.createKey(topic, move.index());
    long copiedBytes =
        Arrays.stream(move.listAddedReplicas())
            .mapToObj(loads::get)
            .filter(Objects::nonNull)
            .mapToLong(load -> load.getSizeBytes(key))
            .sum();
    return new PartitionMove(
        topic.name(),
        move.index(),
        move.reason(),
        Arrays.stream(move.source()).boxed().toList(),
        Arrays.stream(move.target()).boxed().toList(),
        move.getCopiedBytes(),
        Math.min(copiedBytes, move.getCopiedBytes()));
  }
}
