package io.towline.controller.partition;

import io.towline.controller.election.PartitionEvent;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.SuspicionExemption;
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

  /** {@code isExempt}: the broker serves a client that can lose records when a leader moves. */
  private record Report(FullDirectories directories, boolean isExempt, long scanMs) {}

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
          new Report(
              directories,
              SuspicionExemption.SENDER.isReportedIn(request.offlineLogDirs()),
              previous == null ? nowMs + SCAN_INTERVAL_MS : previous.scanMs));
    }
  }

  /** A replica whose directory is unknown counts as full if any directory of its broker is. */
  boolean isFull(MetadataView image, Partition partition, int brokerId) {
    Report report = reports.isEmpty() ? null : reports.get(brokerId);
    Broker broker = report == null ? null : image.getBroker(brokerId);
    if (report == null || broker == null || !partition.hasReplica(brokerId)) {
      return false;
    }
    Uuid directoryId = partition.getDirectory(brokerId);
    return report.directories.directoryIds().contains(directoryId)
        || !broker.logDirs().contains(directoryId);
  }

  /** Scans the full brokers that have waited longest. */
  public void checkBrokers(ChangeSet changes) {
    changes.allowSplit();
    MetadataView image = changes.getImage();
    long nowMs = changes.getMonotonicMs();
    reports.keySet().removeIf(brokerId -> image.getBroker(brokerId) == null);
    List<Map.Entry<Integer, Report>> due =
        reports.entrySet().stream()
            .filter(entry -> !entry.getValue().isExempt && entry.getValue().scanMs <= nowMs)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().scanMs))
            .toList();
    int replicaCount = 0;
    for (int index = 0; index < due.size() && replicaCount < MAX_SCANNED_REPLICA_COUNT; index++) {
      int brokerId = due.get(index).getKey();
      reports.put(
          brokerId,
          new Report(due.get(index).getValue().directories, false, nowMs + SCAN_INTERVAL_MS));
      replicaCount += image.countPartitionsOfBroker(brokerId);
      moveLeaderships(changes, brokerId);
    }
  }

  private void moveLeaderships(ChangeSet changes, int brokerId) {
    int movedCount = 0;
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      int successorId =
          entry.partition().leader() == brokerId
              ? findSuccessor(changes.getImage(), entry)
              : Partition.NO_LEADER;
      if (successorId != Partition.NO_LEADER) {
        var event = new PartitionEvent.MoveLeader(successorId, entry.partition().isr());
        PartitionWriter.applyEvent(rules, changes, entry, event);
        movedCount++;
      }
    }
    if (movedCount > 0) {
      LOG.warn("Moving {} leaderships from the full disks of broker {}", movedCount, brokerId);
    }
  }

  private int findSuccessor(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    // Below the minimum ISR, the leader may be the only replica with its acks=1 records.
    if (!isFull(image, partition, partition.leader())
        || partition.isr().length
            < Math.min(rules.getMinIsr(image, entry.topic()), partition.replicas().length)) {
      return Partition.NO_LEADER;
    }
    for (int brokerId : partition.replicas()) {
      if (SuspectPartitions.isElectable(image, partition, brokerId)
          && !isFull(image, partition, brokerId)
          && !rules.isLessResponsive(brokerId, partition.leader())) {
        return brokerId;
      }
    }
    return Partition.NO_LEADER;
  }
}
