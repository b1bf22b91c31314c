package io.towline.controller.partition;

import io.towline.controller.election.LeaderRanking;
import io.towline.controller.election.MoveCause;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leaderships of full log directories to ISR members that have space. A full replica is
 * never chosen, so equally full ones keep their leader. The state lasts for one term. See
 * journal/decisions/storage/free-space.md.
 */
public final class FullLeaders {
  public static final long CHECK_INTERVAL_MS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(FullLeaders.class);

  /** Also precedes a broker's first scan, so that equally full followers have reported by then. */
  private static final long SCAN_INTERVAL_MS = 1_000;

  /** One check starts no further scan after this many replicas. */
  private static final int MAX_SCANNED_REPLICA_COUNT = 5_000;

  private record Report(FullDirectories directories, long scanMs) {}

  private final ElectionRules rules;
  private final Map<Integer, Report> reports = new TreeMap<>();

  FullLeaders(ElectionRules rules) {
    this.rules = rules;
  }

  public void clear() {
    reports.clear();
  }

  public void recordHeartbeat(BrokerHeartbeatRequest request, long nowMs) {
    FullDirectories directories = FullDirectories.findIn(request.offlineLogDirs());
    Report previous = reports.remove(request.brokerId());
    if (!directories.isEmpty()) {
      reports.put(
          request.brokerId(),
          new Report(directories, previous == null ? nowMs + SCAN_INTERVAL_MS : previous.scanMs));
    }
  }

  /** A replica whose directory is unknown counts as full if any directory of its broker is. */
  boolean isFull(MetadataView image, Partition partition, int brokerId) {
    Report report = reports.isEmpty() ? null : reports.get(brokerId);
    Broker broker = report == null ? null : image.getBroker(brokerId);
    if (report == null || broker == null || !partition.hasReplica(brokerId)) {
      return false;
    }
    return report.directories.includesDirectory(partition.getDirectory(brokerId), broker.logDirs());
  }

  /** Scans the full brokers that have waited longest. */
  public void checkBrokers(ChangeSet changes) {
    changes.allowSplit();
    MetadataView image = changes.getImage();
    long nowMs = changes.getMonotonicMs();
    reports.keySet().removeIf(brokerId -> image.getBroker(brokerId) == null);
    List<Map.Entry<Integer, Report>> due =
        reports.entrySet().stream()
            .filter(entry -> entry.getValue().scanMs <= nowMs)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().scanMs))
            .toList();
    int replicaCount = 0;
    for (int index = 0; index < due.size() && replicaCount < MAX_SCANNED_REPLICA_COUNT; index++) {
      int brokerId = due.get(index).getKey();
      replicaCount += image.countPartitionsOfBroker(brokerId);
      if (moveLeaderships(changes, brokerId)) {
        reports.put(
            brokerId, new Report(due.get(index).getValue().directories, nowMs + SCAN_INTERVAL_MS));
      }
    }
  }

  /** Returns false if the broker must first hand over, so that the next check scans it again. */
  private boolean moveLeaderships(ChangeSet changes, int brokerId) {
    boolean isComplete = true;
    int movedCount = 0;
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      int successorId =
          entry.partition().leader() == brokerId
              ? findSuccessor(changes.getImage(), entry)
              : Partition.NO_LEADER;
      if (successorId != Partition.NO_LEADER) {
        var event =
            new PartitionEvent.MoveLeader(successorId, entry.partition().isr(), MoveCause.OPTIONAL);
        PartitionWriter.Outcome outcome =
            PartitionWriter.applyElection(rules, changes, entry, event);
        isComplete &= !outcome.awaitsHandover();
        movedCount += outcome.partition().leader() == brokerId ? 0 : 1;
      }
    }
    if (movedCount > 0) {
      LOG.warn("Moving {} leaderships from the full disks of broker {}", movedCount, brokerId);
    }
    return isComplete;
  }

  private int findSuccessor(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    // Below the minimum ISR, the leader may be the only replica with its acks=1 records.
    if (!isFull(image, partition, partition.leader())
        || partition.isr().length
            < Math.min(rules.getMinIsr(image, entry.topic()), partition.replicas().length)) {
      return Partition.NO_LEADER;
    }
    var ranking = new LeaderRanking(rules, image, entry);
    return ranking.findBestLeader(
        partition.replicas(),
        id ->
            SuspectPartitions.isElectable(image, partition, id)
                && !isFull(image, partition, id)
                && !ranking.isWorseLeader(id, partition.leader()));
  }
}
