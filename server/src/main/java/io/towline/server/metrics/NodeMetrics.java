package io.towline.server.metrics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.plugin.PluginSettings;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.MetadataImage;
import io.towline.network.NetworkStatus;
import io.towline.protocol.extension.BuildId;
import io.towline.raft.QuorumSettings;
import io.towline.server.status.HealthTracker;
import io.towline.server.status.NodeComponents;
import io.towline.server.status.QuorumObservation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects every metric of a process. Thread-safe. */
public final class NodeMetrics {
  /** A JMX scrape reads hundreds of attributes, which share one collection. */
  private static final long MAX_AGE_NANOS = Duration.ofMillis(250).toNanos();

  private final NodeComponents node;
  private final QuorumHistory history;
  private final HealthTracker health;
  private final boolean hasStaticVoters;
  private final boolean showsTopics;
  private final Optional<Boolean> partitionSetting;
  private volatile boolean hasBeanReader;
  private final ProcessBeans process = new ProcessBeans();

  @GuardedBy("this")
  private final RecentActivity recent = new RecentActivity(System.nanoTime());

  private final long startTimeMs = System.currentTimeMillis();

  @GuardedBy("this")
  private @Nullable Samples latestSamples;

  @GuardedBy("this")
  private long collectionNanos;

  private volatile Histogram dataSyncLatencies = RecentActivity.createHistogram();

  public NodeMetrics(
      Config config,
      NodeComponents node,
      QuorumHistory history,
      HealthTracker health,
      boolean showsTopics) {
    this.health = health;
    this.showsTopics = showsTopics;
    this.node = node;
    this.history = history;
    partitionSetting = config.find(MetricSettings.PARTITION_BEANS);
    hasBeanReader = !config.get(PluginSettings.METRIC_REPORTERS).isEmpty();
    hasStaticVoters = !config.get(QuorumSettings.VOTERS).isEmpty();
  }

  /** Returns the last minute's syncs of produced records, as of the latest collection. */
  public Histogram getDataSyncLatenciesNanos() {
    Histogram nanos = RecentActivity.createHistogram();
    dataSyncLatencies
        .copy()
        .recordedValues()
        .forEach(bucket ->
            nanos.recordValueWithCount(
                bucket.getValueIteratedTo() * RecentActivity.HISTOGRAM_UNIT.toNanos(),
                bucket.getCountAtValueIteratedTo()));
    return nanos;
  }

  void recordBeanRead() {
    hasBeanReader = true;
  }

  public synchronized Samples getSamples() {
    if (latestSamples == null || System.nanoTime() - collectionNanos > MAX_AGE_NANOS) {
      latestSamples = collectSamples();
      collectionNanos = System.nanoTime();
    }
    return latestSamples;
  }

  @GuardedBy("this")
  private Samples collectSamples() {
    var samples = new Samples();
    QuorumObservation quorum = QuorumObservation.observeQuorum(node);
    recent.startCollection(System.nanoTime());
    samples.addGauge(
        "ready",
        "1 if /ready succeeds.",
        node.findUnreadyReason().isEmpty() ? 1 : 0,
        "node",
        Integer.toString(node.identity().nodeId()));
    QuorumMetrics.addReplica(samples, quorum, history);
    QuorumMetrics.addRecordRates(samples, recent, quorum);
    QuorumMetrics.addReplay(samples, node.publisher(), quorum.status().kraftVersion(), startTimeMs);
    if (node.controller() != null) {
      ControllerMetrics.addActivity(samples, recent, node.controller().getStatus(), quorum);
      ControllerMetrics.addClusterState(
          samples, node.publisher().getLatestUpdate(), quorum, hasStaticVoters);
      MetadataImage image = node.publisher().getImage();
      quorum
          .description()
          .ifPresent(description ->
              QuorumMetrics.addLeader(samples, description, image, health.computeHealth(image)));
    }
    if (node.broker() != null) {
      dataSyncLatencies = new BrokerMetrics(samples, recent, showsTopics).addBroker(node.broker());
      new QuotaMetrics(samples, recent).addQuotas(node.broker().getQuotaStatus());
      GroupMetrics.addGroups(samples, node.broker());
      ProcessBeans.addDiskTraffic(samples);
      if (partitionSetting.orElse(hasBeanReader)) {
        BrokerMetrics.addPartitionBeans(samples, node.broker().listPartitions());
      }
    }
    addNetwork(samples, node.network().getStatus());
    addResources(samples, node.network().resources());
    addProcess(samples);
    return samples;
  }

  @GuardedBy("this")
  private void addNetwork(Samples samples, NetworkStatus status) {
    new RequestMetrics(samples, recent).addRequests(status.requests());
    process.addIdleRatios(samples, recent, status.busyNanos());
    status
        .connectionCountsByListener()
        .forEach((listenerName, count) ->
            samples.addAttribute(
                "kafka.server:type=socket-server-metrics,listener="
                    + listenerName
                    + ",networkProcessor=0",
                "connection-count",
                count.doubleValue()));
    if (node.broker() != null) {
      RequestMetrics.addPurgatories(samples, status.requests());
    }
    samples.addGauge("connections", "Open inbound connections.", status.openConnectionCount());
    samples.addCounter(
        "accepted_connections", "Connections accepted.", status.acceptedConnectionCount());
    samples.addCounter(
        "rejected_connections", "Connections closed by a limit.", status.rejectedConnectionCount());
    samples.addCounter(
        "failed_authentications",
        "Failed TLS or SASL handshakes.",
        status.failedAuthenticationCount());
    samples.addCounter(
        "malformed_requests",
        "Requests that could not be decoded.",
        status.malformedRequestCount());
    samples.addCounter(
        "evicted_connections",
        "Connections closed for lack of memory or file descriptors.",
        status.evictedConnectionCount());
    status
        .countRequestsByApi()
        .forEach((api, count) ->
            samples.addCounter("requests", "Requests received.", count, "api", api.name()));
    status
        .certificateExpiries()
        .forEach((listenerName, expiry) ->
            samples.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When a listener's certificate expires.",
                expiry.getEpochSecond(),
                "listener",
                listenerName));
  }

  private static void addResources(Samples samples, ResourceBudget budget) {
    for (MemoryOwner owner : MemoryOwner.values()) {
      MemoryPool pool = budget.getPool(owner);
      String name = owner.name().toLowerCase(Locale.ROOT);
      samples.addGauge(
          "memory_used_bytes", "Memory that an owner holds.", pool.getUsedBytes(), "owner", name);
      samples.addGauge(
          "memory_limit_bytes",
          "Memory that an owner may hold.",
          pool.getLimitBytes(),
          "owner",
          name);
    }
  }

  private static void addProcess(Samples samples) {
    samples.addGauge(
        "build",
        "Always 1; the labels identify the software of this node.",
        1,
        "kind",
        "towline",
        "version",
        String.valueOf(NodeMetrics.class.getPackage().getImplementationVersion()),
        "build",
        BuildId.CURRENT.toString());
    var heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    samples.addGauge("heap_used_bytes", "Heap in use.", heap.getUsed());
    samples.addGauge("heap_max_bytes", "The heap's limit.", heap.getMax());
    samples.addCounter(
        "cpu_seconds",
        "User and system time of the process.",
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3);
    ManagementFactory.getGarbageCollectorMXBeans()
        .forEach(collector ->
            samples.addCounter(
                "gc_seconds",
                "Time spent in garbage collection.",
                Math.max(0, collector.getCollectionTime()) / 1e3,
                "collector",
                collector.getName()));
  }
}
