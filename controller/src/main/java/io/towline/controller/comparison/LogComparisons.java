package io.towline.controller.comparison;

import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.collection.IntTrie;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the live replicas of each leaderless partition where their logs end, and elects the latest
 * log once the answers must include one with every committed record. It is deterministic and
 * belongs to the controller thread. See journal/decisions/controller/log-comparison.md.
 */
public final class LogComparisons {
  /** The period of {@link #checkPartitions}. */
  public static final long CHECK_INTERVAL_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(LogComparisons.class);
  private static final int MAX_PARTITIONS_PER_STEP = 1_000;

  /** A change of the brokers starts a scan at once. This covers reassignments and directories. */
  private static final long SCAN_INTERVAL_MS = 1_000;

  /** Lengthens that interval while many partitions are leaderless. */
  private static final int MAX_RESCANS_PER_MS = 20;

  /** About 50 MB. A scan then waits until a comparison ends, or replaces the oldest one. */
  private static final int MAX_COMPARISON_COUNT = 100_000;

  private static final long MIN_REPLACED_AGE_MS = 10_000;

  private static final long WARNING_INTERVAL_MS = 30_000;

  private final CoalescedTask task;
  private final LeaderElections elections;
  private final BrokerChannel channel;

  /** Only for partitions with a live replica, the oldest first. */
  private final SequencedMap<PartitionKey, PartitionComparison> comparisons = new LinkedHashMap<>();

  private final Map<Integer, BrokerQueue> queuesByBrokerId = new TreeMap<>();
  private final SequencedSet<PartitionKey> pendingKeys = new LinkedHashSet<>();
  private IntTrie<Broker> scannedBrokers = IntTrie.createEmpty();
  private long lastCheckMs;
  private long nextScanMs = Long.MIN_VALUE;
  private long nextWarningMs = Long.MIN_VALUE;
  private LongIterator scan = LongIterators.EMPTY_ITERATOR;

  public LogComparisons(ControllerEngine engine, LeaderElections elections, BrokerChannel channel) {
    task = new CoalescedTask(engine, "compare logs", Priority.FAILOVER, this::runStep);
    this.elections = elections;
    this.channel = channel;
  }

  /** Drops every comparison. Responses that arrive later have no effect. */
  public void deactivate() {
    comparisons.values().forEach(PartitionComparison::cancelProbes);
    comparisons.clear();
    queuesByBrokerId.clear();
    pendingKeys.clear();
    scan = LongIterators.EMPTY_ITERATOR;
  }

  /** Looks for leaderless partitions, and repeats the requests whose backoff has ended. */
  public void checkPartitions(ChangeSet changes) {
    MetadataView image = changes.getImage();
    long nowMs = changes.getMonotonicMs();
    lastCheckMs = nowMs;
    if (comparisons.isEmpty()) {
      nextWarningMs = nowMs + WARNING_INTERVAL_MS;
      queuesByBrokerId.clear();
      if (image.countPartitions(PartitionCondition.LEADERLESS) == 0) {
        scan = LongIterators.EMPTY_ITERATOR;
        return;
      }
    }
    if (!scan.hasNext()
        && pendingKeys.isEmpty()
        && (nowMs >= nextScanMs || !image.cluster().brokers().equals(scannedBrokers))) {
      long[] keys = image.listPartitionKeys(PartitionCondition.LEADERLESS);
      nextScanMs = nowMs + Math.max(SCAN_INTERVAL_MS, keys.length / MAX_RESCANS_PER_MS);
      scannedBrokers = image.cluster().brokers();
      pendingKeys.addAll(comparisons.keySet());
      scan = LongIterators.wrap(keys);
    } else if (pendingKeys.isEmpty() && scan.hasNext() && nowMs >= nextScanMs) {
      // A scan that waits needs these comparisons to end, for which a broker may have returned.
      nextScanMs = nowMs + SCAN_INTERVAL_MS;
      pendingKeys.addAll(comparisons.keySet());
    }
    if (task.isQueued()) {
      sendRequests(changes);
    }
    task.submit();
  }

  /** Returns the live broker with the latest log of a leaderless partition, or -1 if unknown. */
  public int findLatestLog(PartitionKey key, MetadataView image) {
    PartitionComparison comparison = comparisons.get(key);
    Partition partition = image.getPartition(key.topicId(), key.index());
    if (comparison == null || partition == null) {
      return Partition.NO_LEADER;
    }
    comparison.updateProbes(image, partition);
    return comparison.findLatestLog(
        elections.getCompleteReplicas(image, key, partition),
        elections.findLastCommitEpoch(image, key, partition));
  }

  /** Returns whether the choice between a leaderless partition's live logs needs another answer. */
  public boolean awaitsAnswer(PartitionKey key, MetadataView image) {
    Partition partition = image.getPartition(key.topicId(), key.index());
    if (partition == null || partition.hasLeader()) {
      return false;
    }
    PartitionComparison comparison =
        comparisons.computeIfAbsent(key, _ -> new PartitionComparison(key, lastCheckMs));
    pendingKeys.add(key);
    // The ranking can request further answers.
    findLatestLog(key, image);
    List<LogProbe> probes = comparison.getProbes();
    return probes.size() > 1 && probes.stream().anyMatch(LogProbe::needsAnswer);
  }

  private void handleResponse(List<PartitionKey> completedKeys) {
    pendingKeys.addAll(completedKeys);
    task.submit();
  }

  /** Returns whether partitions remain. */
  private boolean runStep(ChangeSet changes) {
    boolean hasWork = true;
    for (int count = 0; count < MAX_PARTITIONS_PER_STEP && hasWork; count++) {
      if (pendingKeys.isEmpty()) {
        hasWork = advanceScan(changes);
      } else {
        evaluatePartition(changes, pendingKeys.removeFirst());
      }
    }
    if (changes.getRecordCount() > 0) {
      LOG.info("Elected the latest log of {} leaderless partitions", changes.getRecordCount());
    }
    if (!hasWork) {
      sendRequests(changes);
    }
    return hasWork;
  }

  /** Visits one partition, and returns false if the scan has ended or must wait. */
  private boolean advanceScan(ChangeSet changes) {
    if (!scan.hasNext()) {
      return false;
    }
    if (comparisons.size() >= MAX_COMPARISON_COUNT) {
      Map.Entry<PartitionKey, PartitionComparison> oldest = comparisons.firstEntry();
      if (changes.getMonotonicMs() - oldest.getValue().startMs < MIN_REPLACED_AGE_MS) {
        return false;
      }
      removeComparison(oldest.getKey());
    }
    PartitionEntry entry = changes.getImage().findEntry(scan.nextLong());
    if (entry != null && !comparisons.containsKey(PartitionKey.of(entry))) {
      evaluatePartition(changes, PartitionKey.of(entry));
    }
    return true;
  }

  private void evaluatePartition(ChangeSet changes, PartitionKey key) {
    Partition partition = changes.getImage().getPartition(key.topicId(), key.index());
    if (partition == null || partition.hasLeader()) {
      removeComparison(key);
      return;
    }
    PartitionComparison comparison =
        comparisons.computeIfAbsent(
            key, _ -> new PartitionComparison(key, changes.getMonotonicMs()));
    comparison.updateProbes(changes.getImage(), partition);
    if (comparison.getProbes().isEmpty()) {
      removeComparison(key);
      return;
    }
    comparison
        .getProbes()
        .forEach(probe -> probe.lastIsrEpoch = elections.getLastIsrEpoch(key, probe.brokerId));
    int leader =
        comparison.findLeader(
            partition,
            elections.getCompleteReplicas(changes.getImage(), key, partition),
            elections.findLastCommitEpoch(changes.getImage(), key, partition));
    if (leader != Partition.NO_LEADER
        && !elections.awaitsBacklog(changes.getImage(), key, partition, leader)) {
      elections.electComparedReplica(changes, key, leader);
      removeComparison(key);
      return;
    }
    List<LogProbe> probes = comparison.getProbes();
    for (LogProbe probe : probes) {
      if (probe.needsAnswer()) {
        queuesByBrokerId
            .computeIfAbsent(probe.brokerId, _ -> new BrokerQueue(channel, this::handleResponse))
            .addProbe(probe);
      }
    }
    logObstacle(changes, key, partition, comparison);
  }

  /** Logs why {@code partition} has no leader: diverged logs at once, other causes at intervals. */
  private void logObstacle(
      ChangeSet changes, PartitionKey key, Partition partition, PartitionComparison comparison) {
    List<LogProbe> probes = comparison.getProbes();
    boolean isDiverged =
        comparison.getDivergenceOffset() != LogRanking.NO_DIVERGENCE
            && probes.size() == partition.replicas().length
            && probes.stream().noneMatch(probe -> probe.needsAnswer() || probe.lacksSegments);
    if (changes.getMonotonicMs() < nextWarningMs
        && (!isDiverged || comparison.isDivergenceLogged)) {
      return;
    }
    List<Integer> incompleteIds =
        probes.stream().filter(probe -> probe.lacksSegments).map(probe -> probe.brokerId).toList();
    if (isDiverged) {
      nextWarningMs = changes.getMonotonicMs() + WARNING_INTERVAL_MS;
      comparison.isDivergenceLogged = true;
      LOG.warn(
          "{}-{} has no leader in epoch {}: its logs diverge at offset {}, and either tail may have been committed by epoch {}. The logs of brokers {} end at {}, with high watermarks {}. Choose one with kafka-leader-election --election-type unclean. See docs/design/controller.md#log-comparison",
          probes.getFirst().topicName,
          key.index(),
          partition.leaderEpoch(),
          comparison.getDivergenceOffset(),
          elections.findLastCommitEpoch(changes.getImage(), key, partition),
          Arrays.toString(partition.replicas()),
          probes.stream().map(LogProbe::getEnd).toList(),
          probes.stream().map(LogProbe::getHighWatermark).toList());
    } else if (!incompleteIds.isEmpty()) {
      nextWarningMs = changes.getMonotonicMs() + WARNING_INTERVAL_MS;
      LOG.warn(
          "{}-{} has no leader: the logs of brokers {} lack segments, and no live replica is known to have every acknowledged record. Start all of its replicas {}, or accept the loss: kafka-leader-election --election-type unclean. See Lost segment in docs/operations/recovery.md",
          probes.getFirst().topicName,
          key.index(),
          incompleteIds,
          Arrays.toString(partition.replicas()));
    } else if (probes.size() < partition.replicas().length) {
      nextWarningMs = changes.getMonotonicMs() + WARNING_INTERVAL_MS;
      LOG.warn(
          "{} partitions have no leader. For example, {}-{} has replicas {}, and the live ones {} may lack acknowledged records. Start the others, or accept that risk: kafka-leader-election --election-type unclean",
          changes.getImage().countPartitions(PartitionCondition.LEADERLESS),
          probes.getFirst().topicName,
          key.index(),
          Arrays.toString(partition.replicas()),
          probes.stream().map(probe -> probe.brokerId).toList());
    } else if (probes.stream().noneMatch(LogProbe::needsAnswer)) {
      nextWarningMs = changes.getMonotonicMs() + WARNING_INTERVAL_MS;
      LOG.warn(
          "{}-{} has no leader: the logs of brokers {} start at {} and end at {}. Each choice may lose acknowledged records or restore deleted ones. See docs/design/controller.md#log-comparison",
          probes.getFirst().topicName,
          key.index(),
          Arrays.toString(partition.replicas()),
          probes.stream().map(probe -> probe.startOffset).toList(),
          probes.stream().map(LogProbe::getEnd).toList());
    }
  }

  private void removeComparison(PartitionKey key) {
    PartitionComparison comparison = comparisons.remove(key);
    if (comparison != null) {
      comparison.cancelProbes();
    }
  }

  private void sendRequests(ChangeSet changes) {
    queuesByBrokerId.forEach((brokerId, queue) -> {
      Broker broker = changes.getImage().getBroker(brokerId);
      if (broker != null) {
        queue.sendIfDue(broker, changes.getMonotonicMs());
      }
    });
  }
}
