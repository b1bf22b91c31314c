package io.towline.controller.comparison;

import static io.towline.controller.comparison.LogRanking.MIN_COMPLETE_REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionKey;
import java.util.ArrayList;
import java.util.List;

/** The probes of one leaderless partition, and the rule for when their answers suffice. */
final class PartitionComparison {

  private final PartitionKey key;

  /** One for each electable replica, in assignment order. */
  private List<LogProbe> probes = List.of();

  private long divergenceOffset = LogRanking.NO_DIVERGENCE;

  final long startMs;
  boolean isDivergenceLogged;

  PartitionComparison(PartitionKey key, long startMs) {
    this.startMs = startMs;
    this.key = key;
  }

  List<LogProbe> getProbes() {
    return probes;
  }

  /** Returns {@link LogRanking#getDivergenceOffset} of the last {@link #findLeader}. */
  long getDivergenceOffset() {
    return divergenceOffset;
  }

  /** Keeps the probes whose leader epoch and broker epoch are those of {@code image}. */
  void updateProbes(MetadataView image, Partition partition) {
    var updated = new ArrayList<LogProbe>(partition.replicas().length);
    cancelProbes();
    for (int brokerId : partition.replicas()) {
      Broker broker = image.getBroker(brokerId);
      if (broker != null && broker.canLeadReplica(partition.getDirectory(brokerId))) {
        updated.add(getOrCreateProbe(image, partition, broker));
      }
    }
    probes = updated;
  }

  void cancelProbes() {
    probes.forEach(probe -> probe.isCancelled = true);
  }

  /** Returns the broker to elect, or -1 while the answers may all lack a committed record. */
  int findLeader(Partition partition, int[] completeIds, int lastCommitEpoch) {
    divergenceOffset = LogRanking.NO_DIVERGENCE;
    int completeCount = 0;
    for (LogProbe probe : probes) {
      // After a power loss, every stock replica may have lost its tail, so all live ones count.
      if (!probe.isEndKnown()) {
        return Partition.NO_LEADER;
      }
      completeCount += BrokerIds.contains(completeIds, probe.brokerId) ? 1 : 0;
    }
    // LogRanking requests prefix ends, which an unclean election also needs, so it always runs.
    var ranking = new LogRanking(probes, completeIds, lastCommitEpoch, /* isUnclean= */ false);
    int brokerId = ranking.findLatestLog();
    divergenceOffset = ranking.getDivergenceOffset();
    if (probes.stream().anyMatch(probe -> probe.brokerId == brokerId && probe.lacksSegments)) {
      return Partition.NO_LEADER;
    }
    return completeCount >= MIN_COMPLETE_REPLICA_COUNT
            || probes.size() == partition.replicas().length
        ? brokerId
        : Partition.NO_LEADER;
  }

  /**
   * Returns the broker with the latest log among those that have answered, or -1 if not yet known.
   * A complete replica that has not answered precedes an incomplete one that has.
   */
  int findLatestLog(int[] completeIds, int lastCommitEpoch) {
    List<LogProbe> answered = probes.stream().filter(LogProbe::isEndKnown).toList();
    int brokerId =
        new LogRanking(answered, completeIds, lastCommitEpoch, /* isUnclean= */ true)
            .findLatestLog();
    if (brokerId == Partition.NO_LEADER
        || answered.stream().anyMatch(probe -> BrokerIds.contains(completeIds, probe.brokerId))) {
      return brokerId;
    }
    return probes.stream()
        .mapToInt(probe -> probe.brokerId)
        .filter(id -> BrokerIds.contains(completeIds, id))
        .findFirst()
        .orElse(brokerId);
  }

  private LogProbe getOrCreateProbe(MetadataView image, Partition partition, Broker broker) {
    for (LogProbe probe : probes) {
      if (probe.brokerId == broker.id()
          && probe.brokerEpoch == broker.epoch()
          && probe.leaderEpoch == partition.leaderEpoch()) {
        probe.isCancelled = false;
        return probe;
      }
    }
    return new LogProbe(
        key, requireNonNull(image.getTopic(key.topicId())).name(), partition.leaderEpoch(), broker);
  }
}
