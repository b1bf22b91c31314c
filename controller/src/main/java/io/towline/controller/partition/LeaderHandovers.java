package io.towline.controller.partition;

import io.towline.controller.election.LeaderRelease;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.config.HandoverRequests;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ExemptTopics;
import io.towline.protocol.extension.HandoverApproval;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Asks brokers to hand over, and keeps what their heartbeats say about losing leaderships. One
 * {@link HandoverRequests request} covers all partitions of a broker. The state lasts for one term.
 */
public final class LeaderHandovers {
  /**
   * A request is removed after this long without an election that needs it, so that consecutive
   * rounds of returns share one. Only the latency of {@code acks=1} depends on this value.
   */
  private static final long IDLE_TIMEOUT_MS = 2_000;

  private record Report(
      List<Uuid> encodedIds,
      boolean isExempt,
      ExemptTopics exemptTopics,
      HandoverApproval approval) {}

  private final Int2ObjectMap<Report> reports = new Int2ObjectOpenHashMap<>();

  /** When each broker's request was last needed, in ascending order. */
  private final Int2LongLinkedOpenHashMap usageTimesMs = new Int2LongLinkedOpenHashMap();

  /** Returns whether the broker's last heartbeat has reported a {@link SuspicionExemption}. */
  public boolean isExempt(int brokerId) {
    Report report = reports.get(brokerId);
    return report != null && report.isExempt();
  }

  /** Begins a term, in which the predecessor's requests count as idle. */
  void activate(MetadataView image) {
    HandoverRequests.listBrokerIds(image).forEach(id -> usageTimesMs.put((int) id, Long.MIN_VALUE));
  }

  void clear() {
    reports.clear();
    usageTimesMs.clear();
  }

  void recordHeartbeat(BrokerHeartbeatRequest request) {
    Report previous = reports.get(request.brokerId());
    if (previous != null && previous.encodedIds().equals(request.offlineLogDirs())) {
      return;
    }
    reports.put(
        request.brokerId(),
        new Report(
            request.offlineLogDirs(),
            SuspicionExemption.SENDER.isReportedIn(request.offlineLogDirs()),
            ExemptTopics.findIn(request.offlineLogDirs()),
            HandoverApproval.findIn(request.offlineLogDirs())));
  }

  LeaderRelease getOptionalRelease(Broker broker, Topic topic) {
    if (!reports.containsKey(broker.id()) && IncarnationIds.isFromTowline(broker.incarnationId())) {
      return LeaderRelease.AWAITS_HANDOVER;
    }
    return isExempt(broker.id()) && reports.get(broker.id()).exemptTopics().mayContain(topic.name())
        ? LeaderRelease.EXEMPT
        : LeaderRelease.ALLOWED;
  }

  boolean hasApproved(MetadataView image, int brokerId) {
    Report report = reports.get(brokerId);
    return report != null
        && !report.approval().equals(HandoverApproval.NONE)
        && report.approval().requestId() == HandoverRequests.findRequestId(image, brokerId);
  }

  /** Asks {@code brokerId} to hand over, unless it has a request or cannot answer one. */
  void requestHandover(ChangeSet changes, int brokerId) {
    MetadataView image = changes.getImage();
    Broker broker = image.getBroker(brokerId);
    if (broker != null && PeerCapabilities.supportsHandoverRequests(broker)) {
      if (HandoverRequests.findRequestId(image, brokerId) == HandoverRequests.NO_REQUEST) {
        changes.append(HandoverRequests.createRequest(image, broker));
      }
      usageTimesMs.putAndMoveToLast(brokerId, changes.getMonotonicMs());
    }
  }

  /** Notes that {@code brokerId} has lost a leadership, which renews its request if it has one. */
  void recordElection(int brokerId, long nowMs) {
    if (usageTimesMs.containsKey(brokerId)) {
      usageTimesMs.putAndMoveToLast(brokerId, nowMs);
    }
  }

  boolean hasIdleRequest(long nowMs) {
    return !usageTimesMs.isEmpty()
        && usageTimesMs.get(usageTimesMs.firstIntKey()) <= nowMs - IDLE_TIMEOUT_MS;
  }

  void removeIdleRequests(ChangeSet changes) {
    while (hasIdleRequest(changes.getMonotonicMs())) {
      changes.append(HandoverRequests.createRemoval(usageTimesMs.firstIntKey()));
      usageTimesMs.removeFirstLong();
    }
  }
}
