package io.towline.server.metrics;

import io.towline.broker.BrokerServer;
import io.towline.broker.manager.PartitionStatus;
import io.towline.broker.manager.ReplicaStatus;
import io.towline.broker.partition.TrafficCounters;
import io.towline.storage.space.SpaceStatus;
import io.towline.storage.store.StoreStatus;
import java.util.List;
import java.util.Map;
import javax.management.ObjectName;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The metrics of a broker's replicas, traffic and log directories.
 *
 * @param showsTopics whether Prometheus series may name topics; MBeans always do
 */
record BrokerMetrics(Samples samples, RecentActivity recent, boolean showsTopics) {
  private static final String REPLICAS = "kafka.server:type=ReplicaManager,name=";
  private static final String TOPICS = "kafka.server:type=BrokerTopicMetrics,name=";
  private static final String CLEANER = "kafka.log:type=LogCleanerManager,name=";
  private static final String SYNCS = "kafka.log:type=LogFlushStats,name=LogFlushRateAndTimeMs";

  private record Meter(@Nullable String objectName, String name, String help) {}

  /** Returns the durations of all directories' recent syncs. */
  Histogram addBroker(BrokerServer broker) {
    samples
        .addGauge(
            "broker_state",
            "Stock's code of the broker's state; 3 is running.",
            broker.getState().code())
        .exportAs("kafka.server:type=KafkaServer,name=BrokerState");
    ReplicaStatus status = broker.getReplicaStatus();
    addReplicas(status);
    addTraffic(status.traffic());
    status.stores().forEach(this::addSpace);
    addCompaction(status.stores());
    return addSyncs(status.stores());
  }

  static void addPartitionBeans(Samples samples, List<PartitionStatus> partitions) {
    for (PartitionStatus partition : partitions) {
      String tags = ",topic=" + partition.topic() + ",partition=" + partition.index();
      samples.addAttribute("kafka.log:type=Log,name=Size" + tags, "Value", partition.sizeBytes());
      Map.of(
              "ReplicasCount",
              partition.replicaCount(),
              "InSyncReplicasCount",
              partition.isrSize(),
              "UnderMinIsr",
              partition.isrSize() < partition.minIsrSize() ? 1 : 0,
              "AtMinIsr",
              partition.replicaCount() > 0 && partition.isrSize() == partition.minIsrSize() ? 1 : 0)
          .forEach((name, value) ->
              samples.addAttribute(
                  "kafka.cluster:type=Partition,name=" + name + tags, "Value", value));
    }
  }

  private void addReplicas(ReplicaStatus status) {
    samples
        .addGauge("broker_replicas", "Replicas on this broker.", status.replicaCount())
        .exportAs(REPLICAS + "PartitionCount");
    samples
        .addGauge("broker_leaders", "Partitions that this broker leads.", status.leaderCount())
        .exportAs(REPLICAS + "LeaderCount");
    samples
        .addGauge(
            "broker_under_replicated_partitions",
            "Led partitions with a replica outside the ISR.",
            status.underReplicatedCount())
        .exportAs(REPLICAS + "UnderReplicatedPartitions");
    samples
        .addGauge(
            "broker_under_min_isr_partitions",
            "Led partitions that refuse acks=all.",
            status.underMinIsrCount())
        .exportAs(REPLICAS + "UnderMinIsrPartitionCount");
    samples
        .addGauge(
            "broker_offline_directories", "Failed log directories.", status.offlineDirectoryCount())
        .exportAs("kafka.log:type=LogManager,name=OfflineLogDirectoryCount");
    samples
        .addGauge("broker_fetch_sessions", "Open fetch sessions.", status.fetchSessionCount())
        .exportAs("kafka.server:type=FetchSessionCache,name=NumIncrementalFetchSessions");
    samples.addGauge("broker_log_bytes", "The size of all partition logs.", status.logBytes());
    samples
        .addGauge(
            "broker_at_min_isr_partitions",
            "Led partitions whose ISR has exactly the minimum size.",
            status.atMinIsrCount())
        .exportAs(REPLICAS + "AtMinIsrPartitionCount");
    samples
        .addGauge(
            "broker_reassigning_partitions",
            "Led partitions that are being reassigned.",
            status.reassigningCount())
        .exportAs(REPLICAS + "ReassigningPartitions");
    samples
        .addGauge(
            "broker_replica_max_lag_records",
            "The most committed offsets that a follower here lacked after its last fetch.",
            status.maxFollowerLag())
        .exportAs("kafka.server:type=ReplicaFetcherManager,name=MaxLag,clientId=Replica");
  }

  private void addTraffic(TrafficCounters.Snapshot traffic) {
    traffic
        .totals()
        .forEach((kind, total) -> {
          Meter meter = describeMeter(kind);
          samples.addCounter("broker_" + meter.name(), meter.help(), total);
          if (meter.objectName() != null) {
            recent.addMeterBean(samples, meter.objectName(), total);
          }
          traffic
              .topics()
              .forEach(
                  (topic, counts) -> addTopicMeter(meter, topic, counts.getOrDefault(kind, 0L)));
        });
  }

  private void addTopicMeter(Meter meter, String topic, long count) {
    if (count == 0) {
      return;
    }
    if (meter.objectName() != null) {
      recent.addMeterBean(samples, meter.objectName() + ",topic=" + topic, count);
    }
    if (showsTopics) {
      samples.addCounter("topic_" + meter.name(), meter.help(), count, "topic", topic);
    }
  }

  private static Meter describeMeter(TrafficCounters.Kind kind) {
    return switch (kind) {
      case PRODUCED_BATCHES ->
          new Meter(
              TOPICS + "TotalProduceRequestsPerSec",
              "produced_batches",
              "Batches that were acknowledged or refused.");
      case PRODUCED_RECORDS ->
          new Meter(
              TOPICS + "MessagesInPerSec", "produced_records", "Records appended by producers.");
      case PRODUCED_BYTES ->
          new Meter(TOPICS + "BytesInPerSec", "produced_bytes", "Bytes appended by producers.");
      case PRODUCE_ERRORS -> new Meter(null, "produce_errors", "Batches that were refused.");
      case PRODUCE_FAILURES ->
          new Meter(
              TOPICS + "FailedProduceRequestsPerSec",
              "produce_failures",
              "Refused batches, except for a wrong leader, topic, permission, size or checksum.");
      case OVERSIZED_BYTES ->
          new Meter(
              TOPICS + "BytesRejectedPerSec",
              "oversized_bytes",
              "Bytes of batches above max.message.bytes.");
      case CONSUMED_BYTES ->
          new Meter(TOPICS + "BytesOutPerSec", "consumed_bytes", "Bytes sent to consumers.");
      case FETCHED_PARTITIONS ->
          new Meter(
              TOPICS + "TotalFetchRequestsPerSec",
              "fetched_partitions",
              "Partitions in Fetch responses.");
      case FETCH_ERRORS ->
          new Meter(
              TOPICS + "FailedFetchRequestsPerSec",
              "fetch_errors",
              "Reads that failed with a storage error.");
      case REPLICATION_BYTES_IN ->
          new Meter(
              TOPICS + "ReplicationBytesInPerSec",
              "replication_received_bytes",
              "Bytes received from leaders.");
      case REPLICATION_BYTES_OUT ->
          new Meter(
              TOPICS + "ReplicationBytesOutPerSec",
              "replication_sent_bytes",
              "Bytes sent to followers.");
      case ISR_SHRINKS ->
          new Meter(
              REPLICAS + "IsrShrinksPerSec",
              "isr_shrinks",
              "Times that the ISR of a led partition shrank.");
      case ISR_EXPANSIONS ->
          new Meter(
              REPLICAS + "IsrExpandsPerSec",
              "isr_expansions",
              "Times that the ISR of a led partition expanded.");
    };
  }

  private void addSpace(StoreStatus store) {
    SpaceStatus space = store.space();
    String directory = store.directory().toString();
    samples.addGauge(
        "broker_disk_total_bytes",
        "The size of a log directory's file system.",
        space.totalBytes(),
        "directory",
        directory);
    samples.addGauge(
        "broker_disk_free_bytes",
        "The space that a log directory's writes can still use.",
        space.freeBytes(),
        "directory",
        directory);
    samples.addGauge(
        "broker_disk_level",
        "0 with enough free space, 1 if it is low, and 2 while producers are refused.",
        switch (space.level()) {
          case NORMAL -> 0;
          case LOW -> 1;
          case FULL -> 2;
        },
        "directory",
        directory);
  }

  private Histogram addSyncs(List<StoreStatus> stores) {
    long syncCount = 0;
    Histogram allDurations = RecentActivity.createHistogram();
    for (StoreStatus store : stores) {
      String directory = store.directory().toString();
      Histogram durations = recent.computeHistogram(SYNCS + directory, store.syncDurations());
      samples.addPercentiles(
          "broker_sync_time_seconds",
          "How long recent syncs of produced records took.",
          durations,
          RecentActivity.HISTOGRAM_UNIT,
          "directory",
          directory);
      allDurations.add(durations);
      syncCount += store.syncDurations().getTotalCount();
    }
    samples.addCounter(
        "broker_syncs", "Syncs of produced records in online directories.", syncCount);
    samples.addHistogramBean(SYNCS, allDurations, RecentActivity.HISTOGRAM_UNIT, syncCount);
    recent.addMeterBean(samples, SYNCS, syncCount);
    return allDurations;
  }

  private void addCompaction(List<StoreStatus> stores) {
    long nowMs = System.currentTimeMillis();
    samples.addCounter(
        "broker_compactions",
        "Completed compaction passes over a partition.",
        stores.stream().mapToLong(StoreStatus::compactionCount).sum());
    long ageMs =
        stores.stream()
            .mapToLong(store -> nowMs - store.lastCompaction().startTimeMs())
            .max()
            .orElse(0);
    samples.addGauge(
        "broker_compaction_age_seconds",
        "Time since the start of the last complete check of all compacted partitions.",
        ageMs / 1e3);
    samples.addAttribute(CLEANER + "time-since-last-run-ms", "Value", ageMs);
    double dirtyRatio =
        stores.stream()
            .mapToDouble(store -> store.lastCompaction().maxDirtyRatio())
            .max()
            .orElse(0);
    samples.addGauge(
        "broker_compaction_max_dirty_ratio",
        "The largest share of a partition that was not compacted at the last check.",
        dirtyRatio);
    samples.addAttribute(CLEANER + "max-dirty-percent", "Value", (int) (100 * dirtyRatio));
    for (StoreStatus store : stores) {
      String directory = store.directory().toString();
      samples
          .addGauge(
              "broker_uncleanable_partitions",
              "Partitions whose compaction failed on a damaged batch.",
              store.lastCompaction().uncleanableCount(),
              "directory",
              directory)
          .exportAs(
              CLEANER + "uncleanable-partitions-count,logDirectory=" + ObjectName.quote(directory));
    }
  }
}
