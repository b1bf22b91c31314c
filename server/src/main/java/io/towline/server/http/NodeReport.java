package io.towline.server.http;

import io.towline.controller.suspicion.Suspicion;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import io.towline.raft.RaftStatus;
import io.towline.server.metrics.QuorumHistory;
import io.towline.server.status.ClusterLoad;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.NodeComponents;
import io.towline.server.status.PartitionHealth;
import io.towline.server.status.QuorumObservation;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The JSON behind the status page.
 *
 * @param metadataCurrent if false, the brokers and partitions of {@code cluster} are the last known
 * @param metadataAgeMs the age of the newest applied record, by the clocks of its leader and this
 *     node; -1 if there is none
 * @param cluster on a node that does not lead, every lag and every suspicion is unknown
 * @param syncLatency of the metadata log
 * @param dataSyncLatency of a broker's produced records
 * @param outageMs how long this node has seen no commit, if it has lost its leader; otherwise -1
 * @param activity null on a node without the broker role
 * @param load unknown on a node that does not lead, where {@code brokerActivities} is empty
 */
record NodeReport(
    int nodeId,
    String clusterId,
    String state,
    @Nullable String unreadyReason,
    boolean leading,
    boolean metadataCurrent,
    long metadataAgeMs,
    ClusterStatus cluster,
    @Nullable Latency commitLatency,
    @Nullable Latency syncLatency,
    @Nullable Latency dataSyncLatency,
    long outageMs,
    List<QuorumHistory.Election> elections,
    Map<Integer, VoterProbes.Contact> voterContacts,
    boolean showsNames,
    @Nullable BrokerActivity activity,
    ClusterLoad load,
    Map<Integer, BrokerActivity> brokerActivities) {
  /** Percentiles over the last minute. */
  record Latency(double medianMs, double p99Ms) {
    static @Nullable Latency summarize(Histogram nanos) {
      return nanos.getTotalCount() == 0
          ? null
          : new Latency(nanos.getValueAtPercentile(50) / 1e6, nanos.getValueAtPercentile(99) / 1e6);
    }
  }

  static NodeReport create(ReportSources sources, Map<Integer, VoterProbes.Contact> voterContacts) {
    NodeComponents node = sources.node();
    QuorumHistory history = sources.history();
    boolean showsNames = sources.showsNames();
    long timestampMs = node.publisher().getLatestUpdate().timestampMs();
    QuorumObservation quorum = QuorumObservation.observeQuorum(node);
    Map<Integer, Suspicion> suspicions =
        node.controller() == null ? Map.of() : node.controller().getStatus().suspicions();
    boolean isLeading = quorum.description().isPresent();
    MetadataImage image = node.publisher().getImage();
    PartitionHealth health = sources.health().computeHealth(image);
    ClusterLoad load = isLeading ? sources.load().readClusterLoad() : ClusterLoad.UNKNOWN;
    return new NodeReport(
        node.identity().nodeId(),
        node.identity().clusterId(),
        quorum.status().state(),
        node.findUnreadyReason().orElse(null),
        isLeading,
        quorum.isMetadataCurrent(),
        timestampMs <= 0 ? -1 : Math.max(0, System.currentTimeMillis() - timestampMs),
        ClusterStatus.create(
            quorum
                .description()
                .orElseGet(() -> describeWithoutProgress(quorum.status(), quorum.getLeaderId())),
            image,
            showsNames ? health : health.withoutNames(),
            brokerId -> suspicions.containsKey(brokerId) ? suspicions.get(brokerId).reason() : null,
            voterId ->
                voterContacts.containsKey(voterId) ? voterContacts.get(voterId).handover() : null),
        Latency.summarize(history.getCommitLatenciesNanos()),
        Latency.summarize(history.getSyncLatenciesNanos()),
        Latency.summarize(sources.metrics().getDataSyncLatenciesNanos()),
        history.getOutageMs(),
        history.getElections(),
        voterContacts,
        showsNames,
        sources
            .load()
            .readLocalActivity()
            .map(activity -> showsNames ? activity : activity.withoutNames())
            .orElse(null),
        showsNames ? load : load.withoutNames(),
        isLeading ? sources.load().readBrokerActivities() : Map.of());
  }

  private static DescribeQuorumResponse.Partition describeWithoutProgress(
      RaftStatus status, int leaderId) {
    return new DescribeQuorumResponseBuilder.Partition()
        .setLeaderId(leaderId)
        .setLeaderEpoch(status.epoch())
        .setHighWatermark(status.highWatermark())
        .setCurrentVoters(
            status.voters().keySet().stream()
                .map(id -> new DescribeQuorumResponse.ReplicaState(id, Uuid.ZERO, -1, -1, -1))
                .toList())
        .build();
  }
}
