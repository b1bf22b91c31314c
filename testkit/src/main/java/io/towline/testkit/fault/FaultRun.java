package io.towline.testkit.fault;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.check.Report;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.Recorder;
import io.towline.testkit.load.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts five controllers and four Towline brokers, records a history while faults hit controllers
 * and brokers concurrently, and checks it.
 *
 * @param directory receives the nodes' files and {@code history.jsonl}
 * @param stockControllerCount how many of the controllers are stock 4.4.0
 * @param variants what differs from a static plaintext quorum whose leadership only faults move
 * @param roundCount how often each kind of fault hits each role
 * @param seed determines the order and duration of the faults
 */
public record FaultRun(
    Path directory, int stockControllerCount, Set<Variant> variants, int roundCount, long seed) {
  /** An optional feature of the cluster or of the load. */
  public enum Variant {
    /** The quorum has {@code kraft.version} 1. */
    DYNAMIC_QUORUM,
    /** The load transfers the leadership, and removes and adds the voters of a dynamic quorum. */
    QUORUM_CHANGES,
    /** Every listener requires TLS and SASL, and an authorizer checks each request. */
    SECURITY
  }

  private static final int CONTROLLER_COUNT = 5;
  private static final int BROKER_COUNT = 4;

  public Report execute() throws IOException, ExecutionException, InterruptedException {
    Path historyFile = Files.createDirectories(directory).resolve("history.jsonl");
    try (Cluster cluster = formatCluster();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      try (var history = new HistoryWriter(historyFile);
          var recorder =
              new Recorder(
                  Target.describeCluster(cluster),
                  variants.contains(Variant.QUORUM_CHANGES),
                  history)) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
          for (List<Node> nodes : List.of(cluster.getControllers(), cluster.getBrokers())) {
            var injector =
                new FaultInjector(cluster, nodes, network, history, seed * 1000 + nodes.size());
            executor.execute(() -> runRounds(injector, history));
          }
        }
        recorder.finishRecording();
        cluster.findStockFaults().forEach(line -> history.appendFailure("stock node", line));
      }
      cluster.requireNoCrash();
    }
    return Report.checkHistory(History.read(historyFile));
  }

  private Cluster formatCluster() throws IOException {
    var builder = new ClusterBuilder(directory);
    if (variants.contains(Variant.DYNAMIC_QUORUM)) {
      builder.enableDynamicQuorum();
    }
    if (variants.contains(Variant.SECURITY)) {
      builder.enableSecurity();
    }
    // Frequent snapshots and cleanup passes make restarts and catch-ups use them.
    return builder
        .addControllers(CONTROLLER_COUNT - stockControllerCount, Distribution.TOWLINE)
        .addControllers(stockControllerCount, Distribution.STOCK_4_4)
        .addBrokers(BROKER_COUNT, Distribution.TOWLINE)
        .setProperty("metadata.log.max.record.bytes.between.snapshots", "100000")
        .setProperty("log.cleaner.backoff.ms", "1000")
        .setProperty("log.retention.check.interval.ms", "1000")
        .setProperty("offsets.topic.num.partitions", "4")
        .format();
  }

  private void runRounds(FaultInjector injector, HistoryWriter history) {
    try {
      for (int round = 0; round < roundCount; round++) {
        injector.runRound();
      }
    } catch (IOException | RuntimeException | AssertionError e) {
      history.appendFailure("fault injector", e + ", cause: " + e.getCause());
    }
  }
}
