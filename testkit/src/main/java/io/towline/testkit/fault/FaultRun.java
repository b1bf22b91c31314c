package io.towline.testkit.fault;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TieredClusters;
import io.towline.testkit.Waits;
import io.towline.testkit.check.Report;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.Recorder;
import io.towline.testkit.load.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.replica.RackAwareReplicaSelector;
import org.jspecify.annotations.Nullable;

/**
 * Starts controllers and four brokers, records a history during faults or an upgrade, and checks
 * it.
 *
 * @param directory receives the nodes' files and {@code history.jsonl}
 * @param stockControllerCount how many of the controllers are stock 4.4.0
 * @param variants what differs from Towline brokers and a static plaintext quorum whose leadership
 *     only faults move
 * @param launcher the {@code bin/towline} with which the nodes start, if not this checkout's
 */
public record FaultRun(
    Path directory,
    int controllerCount,
    int stockControllerCount,
    Set<Variant> variants,
    Optional<Path> launcher) {
  /** An optional feature of the cluster or of the load. */
  public enum Variant {
    /** The quorum has {@code kraft.version} 1. */
    DYNAMIC_QUORUM,
    /** The load transfers the leadership, and removes and adds the voters of a dynamic quorum. */
    QUORUM_CHANGES,
    /** Every listener requires TLS and SASL, and an authorizer checks each request. */
    SECURITY,
    /** Each broker has its own rack, and consumers with {@code client.rack} read from followers. */
    FOLLOWER_READS,
    /**
     * The cluster has {@code transaction.version} 1, so producers add their partitions themselves.
     */
    TRANSACTION_VERSION_1,
    /** The cluster lacks eligible leader replicas, as after a swap from stock 4.0. */
    NO_ELR,
    /** The load has no transactions, which a stock 4.4.0 coordinator breaks (KAFKA-20734). */
    NO_TRANSACTIONS,
    /** Only a fence takes a broker's leaderships and keeps it out of ISRs, as on stock. */
    NO_SUSPICION,
    /**
     * The topics without compaction are tiered. Without stock brokers, the store fails now and
     * then.
     */
    TIERED_STORAGE,
    /** The load includes a share group. */
    SHARE_GROUP,
    /** The brokers are stock 4.4.0. */
    STOCK_BROKERS,
    /** Two brokers are stock 4.4.0, with three fetchers for each leader. */
    MIXED_BROKERS
  }

  private static final int BROKER_COUNT = 4;

  /**
   * Injects faults into controllers and brokers concurrently.
   *
   * @param roundCount how often each of {@code kinds} hits each role
   * @param seed determines the order and duration of the faults
   */
  public Report injectFaults(Set<FaultKind> kinds, int roundCount, long seed)
      throws IOException, ExecutionException, InterruptedException {
    return runSchedule((control, history) -> {
      var tasks = new ArrayList<Schedule.Task>();
      for (List<Node> nodes :
          List.of(control.cluster().getControllers(), control.cluster().getBrokers())) {
        var injector = new FaultInjector(control, nodes, history, seed * 1000 + nodes.size());
        tasks.add(() -> {
          for (int round = 0; round < roundCount; round++) {
            injector.runRound(kinds);
          }
        });
      }
      return tasks;
    });
  }

  /** Moves one node at a time from {@code launcher} to this checkout's build. */
  public Report upgradeNodes(boolean startsWithBrokers)
      throws IOException, ExecutionException, InterruptedException {
    return runSchedule(new RollingUpgrade(startsWithBrokers));
  }

  private Report runSchedule(Schedule schedule)
      throws IOException, ExecutionException, InterruptedException {
    Path historyFile = Files.createDirectories(directory).resolve("history.jsonl");
    try (Cluster cluster = formatCluster();
        var network = new ProxyNetwork(cluster)) {
      startCluster(cluster);
      try (var history = new HistoryWriter(historyFile);
          var _ = new DivergenceOperator(cluster, history);
          var recorder =
              new Recorder(
                  Target.describeCluster(cluster),
                  variants.contains(Variant.QUORUM_CHANGES),
                  !variants.contains(Variant.NO_TRANSACTIONS),
                  history)) {
        if (variants.contains(Variant.SHARE_GROUP)) {
          recorder.startShareGroup(cluster::waitUntilBrokersCaughtUp);
        }
        try (StoreOutages _ = startTiering(cluster, recorder.listReplicatedTopics());
            ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
          schedule
              .createTasks(
                  new NodeControl(cluster, network, recorder.listReplicatedTopics(), history),
                  history)
              .forEach(task -> executor.execute(() -> runTask(task, history)));
        }
        recorder.finishRecording();
        cluster.getBrokers().forEach(broker -> StockRefusals.recordRefusals(broker, history));
        cluster.findStockFaults().forEach(line -> history.appendFailure("stock node", line));
      }
      cluster.requireNoCrash();
    }
    return Report.checkHistory(History.read(historyFile));
  }

  private void startCluster(Cluster cluster)
      throws IOException, ExecutionException, InterruptedException {
    if (variants.contains(Variant.FOLLOWER_READS)) {
      for (Node broker : cluster.getBrokers()) {
        broker.setProperty("broker.rack", Target.getRack(broker.getId()));
        broker.setProperty("replica.selector.class", RackAwareReplicaSelector.class.getName());
      }
    }
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
    if (variants.contains(Variant.TRANSACTION_VERSION_1)) {
      var downgrade = new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      cluster
          .getAdmin()
          .updateFeatures(Map.of("transaction.version", downgrade), new UpdateFeaturesOptions())
          .all()
          .get();
    }
  }

  /** Returns null unless the store is to fail. */
  private @Nullable StoreOutages startTiering(Cluster cluster, Collection<String> topics)
      throws ExecutionException, InterruptedException {
    if (!variants.contains(Variant.TIERED_STORAGE)) {
      return null;
    }
    var resources =
        topics.stream()
            .filter(name -> !name.startsWith("__"))
            .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
            .toList();
    for (ConfigResource topic : resources) {
      var configs =
          Waits.retryUntilSuccess(
              "the configs of " + topic.name(),
              () -> cluster.getAdmin().describeConfigs(List.of(topic)).all().get().get(topic));
      if (!configs.get("cleanup.policy").value().contains("compact")) {
        for (var entry : TieredClusters.TOPIC_CONFIGS.entrySet()) {
          AdminOperations.setConfig(cluster.getAdmin(), topic, entry.getKey(), entry.getValue());
        }
        AdminOperations.setConfig(cluster.getAdmin(), topic, "segment.ms", "3000");
      }
    }
    // Stock gives its consumers a fatal error when a read from the store fails.
    return cluster.getBrokers().stream().anyMatch(broker -> broker.getDistribution().isStock())
        ? null
        : new StoreOutages(directory.resolve("store"));
  }

  private Cluster formatCluster() throws IOException {
    var builder = new ClusterBuilder(directory);
    launcher.ifPresent(builder::setLauncher);
    if (variants.contains(Variant.DYNAMIC_QUORUM)) {
      builder.enableDynamicQuorum();
    }
    if (variants.contains(Variant.SECURITY)) {
      builder.enableSecurity();
    }
    if (variants.contains(Variant.NO_ELR)) {
      builder.addFormatArguments("--feature", "eligible.leader.replicas.version=0");
    }
    if (variants.contains(Variant.NO_SUSPICION)) {
      builder.setProperty("towline.controller.suspicion.timeout.ms", "0");
    }
    if (variants.contains(Variant.TIERED_STORAGE)) {
      TieredClusters.useDirectoryStore(builder, directory, 3);
    }
    if (variants.contains(Variant.SHARE_GROUP)) {
      builder
          .setProperty("share.coordinator.state.topic.num.partitions", "4")
          .setProperty("towline.share.state.prune.records", "500");
    }
    int stockBrokerCount = variants.contains(Variant.STOCK_BROKERS) ? BROKER_COUNT : 0;
    if (variants.contains(Variant.MIXED_BROKERS)) {
      stockBrokerCount = BROKER_COUNT / 2;
      builder.setProperty("num.replica.fetchers", "3");
    }
    if (stockBrokerCount > 0) {
      // By default, stock runs no retention for 30 s after each start.
      builder.setProperty("log.initial.task.delay.ms", "0");
    }
    // Frequent snapshots and cleanup passes make restarts and catch-ups use them.
    return builder
        .addControllers(controllerCount - stockControllerCount, Distribution.TOWLINE)
        .addControllers(stockControllerCount, Distribution.STOCK_4_4)
        .addBrokers(BROKER_COUNT - stockBrokerCount, Distribution.TOWLINE)
        .addBrokers(stockBrokerCount, Distribution.STOCK_4_4)
        .setProperty("metadata.log.max.record.bytes.between.snapshots", "100000")
        .setProperty("log.cleaner.backoff.ms", "1000")
        .setProperty("log.retention.check.interval.ms", "1000")
        .setProperty("offsets.topic.num.partitions", "4")
        .setProperty("transaction.state.log.num.partitions", "4")
        .setProperty("transaction.abort.timed.out.transaction.cleanup.interval.ms", "1000")
        .format();
  }

  private static void runTask(Schedule.Task task, HistoryWriter history) {
    try {
      task.run();
    } catch (IOException | RuntimeException | AssertionError e) {
      history.appendFailure("fault injector", e + ", cause: " + e.getCause());
    }
  }
}
