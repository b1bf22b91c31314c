package io.towline.server.http;

import io.towline.protocol.extension.BrokerActivity;
import io.towline.server.metrics.QuorumHistory;
import io.towline.server.status.ClusterLoad;
import io.towline.server.status.ClusterObservation;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.LeaderFindings;
import io.towline.server.status.NodeComponents;
import io.towline.server.status.PartitionHealth;
import io.towline.server.status.QuorumObservation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The JSON behind the status page.
 *
 * @param metadataCurrent if false, the brokers and partitions of {@code cluster} are the last known
 * @param metadataAgeMs the age of the newest applied record, by the clocks of its leader and this
 *     node; -1 if there is none
 * @param cluster on a node that does not lead, every lag and every suspicion is unknown
 * @param leaderFindings null until the leader has reported them, which stock and 0.4.0 never do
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
    @Nullable LeaderFindings leaderFindings,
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
    PartitionHealth health = sources.health().computeHealth(node.publisher().getImage());
    ClusterObservation cluster =
        ClusterObservation.observeCluster(
            node,
            showsNames ? health : health.withoutNames(),
            sources.load(),
            voterId ->
                voterContacts.containsKey(voterId) ? voterContacts.get(voterId).handover() : null);
    QuorumObservation quorum = cluster.quorum();
    boolean isLeading = quorum.description().isPresent();
    Optional<LeaderFindings> reportedFindings =
        Optional.ofNullable(voterContacts.get(quorum.getLeaderId()))
            .map(VoterProbes.Contact::findings);
    return new NodeReport(
        node.identity().nodeId(),
        node.identity().clusterId(),
        quorum.status().state(),
        node.findUnreadyReason().orElse(null),
        isLeading,
        quorum.isMetadataCurrent(),
        timestampMs <= 0 ? -1 : Math.max(0, System.currentTimeMillis() - timestampMs),
        cluster.status(),
        cluster.createFindings().or(() -> reportedFindings).orElse(null),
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
        showsNames ? cluster.load() : cluster.load().withoutNames(),
        isLeading ? sources.load().readBrokerActivities() : Map.of());
  }
}
