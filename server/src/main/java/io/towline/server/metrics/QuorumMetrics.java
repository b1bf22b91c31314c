package io.towline.server.metrics;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.feature.Feature;
import io.towline.node.follower.MetadataPublisher;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.follower.SnapshotScheduler;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.Handovers;
import io.towline.raft.RaftStatus;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.PartitionHealth;
import io.towline.server.status.QuorumObservation;
import java.time.Duration;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** The metrics of a node's copy of the metadata log. */
final class QuorumMetrics {
  private static final String RAFT = "kafka.server:type=raft-metrics";
  private static final String LOADER = "kafka.server:type=MetadataLoader,name=";
  private static final String SNAPSHOTS = "kafka.server:type=SnapshotEmitter,name=";
  private static final Duration NANOSECOND = Duration.ofNanos(1);
  private static final long ELECTION_WINDOW_MS = 60_000;

  private QuorumMetrics() {}

  static void addReplica(Samples samples, QuorumObservation quorum, QuorumHistory history) {
    RaftStatus status = quorum.status();
    samples.addGauge(
        "metadata_current",
        "1 while the node's metadata follows a working leader.",
        quorum.isMetadataCurrent() ? 1 : 0);
    samples.addGauge(
        "quorum_state", "1 for the node's role in the quorum.", 1, "state", status.state());
    samples.addAttribute(RAFT, "current-state", status.state());
    samples
        .addGauge(
            "quorum_leader_id",
            "The leader's id, or -1 without contact with a working one.",
            (double) quorum.getLeaderId())
        .exportAs(RAFT, "current-leader");
    samples
        .addGauge("quorum_epoch", "The leader epoch.", (double) status.epoch())
        .exportAs(RAFT, "current-epoch");
    samples
        .addGauge(
            "quorum_high_watermark",
            "The end of the committed log, or -1.",
            (double) status.highWatermark())
        .exportAs(RAFT, "high-watermark");
    samples
        .addGauge(
            "quorum_log_end_offset",
            "The end of the local log.",
            (double) status.logEnd().endOffset())
        .exportAs(RAFT, "log-end-offset");
    samples
        .addGauge("quorum_voters", "The size of the voter set.", status.voters().size())
        .exportAs(RAFT, "number-of-voters");
    samples.addGauge(
        "quorum_recovering",
        "1 while the node may have lost data and does not vote.",
        status.recoveryReason() == null ? 0 : 1);
    for (Handovers.Cause cause : Handovers.Cause.values()) {
      samples.addCounter(
          "quorum_handovers",
          "Times that this node gave up the leadership because it delayed the cluster.",
          status.handovers().getCount(cause),
          "reason",
          cause.name().toLowerCase(Locale.ROOT));
    }
    samples.addAttribute(RAFT, "current-vote", (double) status.votedId());
    samples.addAttribute(RAFT, "log-end-epoch", (double) status.logEnd().epoch());
    samples.addAttribute(LOADER + "CurrentControllerId", "Value", quorum.getLeaderId());

    Histogram commits = history.getCommitLatenciesNanos();
    samples.addPercentiles(
        "quorum_commit_latency_seconds",
        "From append to commit on the leader, over the last minute.",
        commits,
        NANOSECOND);
    samples.addPercentiles(
        "quorum_sync_latency_seconds",
        "One write and fdatasync of the metadata log, over the last minute.",
        history.getSyncLatenciesNanos(),
        NANOSECOND);
    samples.addAttribute(
        RAFT,
        "commit-latency-avg",
        commits.getTotalCount() == 0 ? Double.NaN : commits.getMean() / 1e6);
    samples.addAttribute(
        RAFT,
        "commit-latency-max",
        commits.getTotalCount() == 0 ? Double.NaN : commits.getMaxValue() / 1e6);
    var elections =
        history.getElections().stream()
            .filter(election ->
                System.currentTimeMillis() - election.timestampMs() < ELECTION_WINDOW_MS)
            .mapToLong(QuorumHistory.Election::electionMs)
            .summaryStatistics();
    samples.addAttribute(
        RAFT,
        "election-latency-avg",
        elections.getCount() == 0 ? Double.NaN : elections.getAverage());
    samples.addAttribute(
        RAFT,
        "election-latency-max",
        elections.getCount() == 0 ? Double.NaN : (double) elections.getMax());
  }

  static void addRecordRates(Samples samples, RecentActivity recent, QuorumObservation quorum) {
    double rate = recent.computeRateSinceAppearance(RAFT, quorum.status().logEnd().endOffset());
    boolean isLeader = quorum.status().state().equals("leader");
    samples.addAttribute(RAFT, "append-records-rate", isLeader ? rate : 0);
    samples.addAttribute(RAFT, "fetch-records-rate", isLeader ? 0 : rate);
  }

  static void addLeader(
      Samples samples,
      DescribeQuorumResponse.Partition quorum,
      MetadataImage image,
      PartitionHealth health) {
    samples
        .addGauge(
            "quorum_observers", "Observers that fetch from this leader.", quorum.observers().size())
        .exportAs(RAFT, "number-of-observers");
    samples.addGauge(
        "balancer_enabled",
        "1 if automatic operation is on. On the leader only.",
        BalanceStore.isEnabled(image) ? 1 : 0);
    ClusterStatus status = ClusterStatus.create(quorum, image, health);
    status.voters().forEach(voter -> addLag(samples, "voter", voter.id(), voter.lag()));
    status.brokers().forEach(broker -> addLag(samples, "broker", broker.id(), broker.lag()));
    samples.addGauge(
        "under_replicated_partitions",
        "Partitions with a replica outside the ISR. On the leader only.",
        status.partitions().underReplicated());
    samples.addGauge(
        "under_min_isr_partitions",
        "Partitions with a leader that refuses acks=all. On the leader only.",
        status.partitions().underMinIsr());
    samples.addGauge(
        "reassigning_partitions",
        "Partitions that are being reassigned. On the leader only.",
        status.partitions().reassigning());
    samples.addGauge(
        "blocked_reassignments",
        "Reassignments that wait for a leader or for an inactive broker. On the leader only.",
        status.partitions().blockedReassignments());
  }

  static void addReplay(
      Samples samples, MetadataPublisher publisher, short kraftVersion, long startTimeMs) {
    MetadataUpdate update = publisher.getLatestUpdate();
    samples.addGauge(
        "metadata_applied_offset", "The end of the replayed log.", update.image().endOffset());
    samples.addGauge(
        "metadata_applied_timestamp_seconds",
        "When the leader wrote the last replayed record.",
        update.timestampMs() / 1e3);
    samples
        .addCounter(
            "metadata_snapshot_loads", "Snapshots loaded.", publisher.getSnapshotLoadCount())
        .exportAs(LOADER + "HandleLoadSnapshotCount");
    samples.addAttribute(
        LOADER + "CurrentMetadataVersion", "Value", (int) update.image().metadataVersion().level());
    var levels = new TreeMap<>(update.image().features().levels());
    levels.put(Feature.KRAFT.featureName(), kraftVersion);
    levels.values().removeIf(level -> level == 0);
    levels.forEach((name, level) ->
        samples
            .addGauge("feature_level", "The finalized level of a feature.", level, "feature", name)
            .exportAs(
                LOADER
                    + "FinalizedLevel,featureName="
                    + Pattern.compile("\\.(.)")
                        .matcher(name)
                        .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT))));
    var snapshot = publisher.getLatestSnapshot();
    long ageMs =
        System.currentTimeMillis()
            - snapshot.map(SnapshotScheduler.WrittenSnapshot::timestampMs).orElse(startTimeMs);
    samples.addGauge(
        "metadata_snapshot_age_seconds",
        "The time since this process wrote a snapshot, or started.",
        ageMs / 1e3);
    samples.addAttribute(SNAPSHOTS + "LatestSnapshotGeneratedAgeMs", "Value", ageMs);
    samples
        .addGauge(
            "metadata_snapshot_bytes",
            "The size of the latest snapshot that this process wrote.",
            snapshot.map(SnapshotScheduler.WrittenSnapshot::sizeBytes).orElse(0L))
        .exportAs(SNAPSHOTS + "LatestSnapshotGeneratedBytes");
  }

  private static void addLag(Samples samples, String role, int nodeId, ClusterStatus.Lag lag) {
    String[] labels = {"role", role, "replica", Integer.toString(nodeId)};
    samples.addGauge(
        "replica_lag_records",
        "Committed metadata records that a node lacks, or -1 if unknown. On the leader only.",
        lag.recordCount(),
        labels);
    samples.addGauge(
        "replica_lagging",
        "1 if a node has not been caught up with the metadata log for 2 s. On the leader only.",
        lag.lagging() ? 1 : 0,
        labels);
  }
}
