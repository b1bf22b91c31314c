package io.towline.bench.balance;

import io.towline.bench.harness.LocalNodes;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Waits;
import io.towline.testkit.check.Report;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.Recorder;
import io.towline.testkit.load.Target;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Runs {@code bench/balance}. It measures through stock's clients alone, and never reassigns. The
 * balancer takes leaderships from stock brokers only on command, so with those each step ends with
 * {@code towline balance start}.
 */
public final class BalanceRun {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CREATION_DELAY = Duration.ofSeconds(2);

  private final WorkloadProperties workload;
  private final LocalNodes nodes;
  private final Admin admin;
  private final SkewedTraffic traffic;
  private final RandomKills kills;
  private final boolean recordsHistory;

  /** The brokers that should have replicas. */
  private final List<Integer> brokerIds = new ArrayList<>();

  private final List<String> timeline =
      new ArrayList<>(List.of("step,seconds,changed_replicas,changed_leaders,p50_ms,p99_ms"));

  private BalanceRun(
      WorkloadProperties workload, LocalNodes nodes, Admin admin, SkewedTraffic traffic) {
    this.workload = workload;
    this.nodes = nodes;
    this.admin = admin;
    this.traffic = traffic;
    kills = new RandomKills(workload, nodes);
    recordsHistory = Boolean.parseBoolean(workload.getString("history"));
  }

  public static void main(String[] arguments) throws Exception {
    var workload =
        new WorkloadProperties(
            "balance-defaults.properties",
            ".*\\.set\\..*|.*\\.launcher",
            Path.of(arguments[0]),
            List.of(arguments).subList(2, arguments.length));
    try (var nodes =
            new LocalNodes(
                workload,
                workload.getString("system"),
                Path.of(arguments[1]),
                workload.getInt("initial.broker.count"));
        Admin admin = Admin.create(Map.of("bootstrap.servers", nodes.getBootstrapServers()));
        var traffic = new SkewedTraffic(workload, nodes.getBootstrapServers())) {
      var run = new BalanceRun(workload, nodes, admin, traffic);
      try {
        run.runSteps(Path.of(arguments[1]));
      } finally {
        Files.write(Path.of(arguments[1], "timeline.csv"), run.timeline);
      }
    }
  }

  private void runSteps(Path directory) throws Exception {
    nodes.getBrokerIds().limit(workload.getInt("initial.broker.count")).forEach(brokerIds::add);
    Waits.waitUntil(
        "every broker", () -> admin.describeCluster().nodes().get().size() == brokerIds.size());
    admin
        .createTopics(
            List.of(
                new NewTopic(SkewedTraffic.TOPIC, workload.getInt("partition.count"), (short) 3)
                    .configs(Map.of("min.insync.replicas", "2"))))
        .all()
        .get();
    Waits.sleep(CREATION_DELAY);
    traffic.start(workload.getInt("preload.megabytes") * 1_000_000L);
    if (recordsHistory) {
      measureStepsWithHistory(directory);
    } else {
      measureSteps();
    }
  }

  private void measureStepsWithHistory(Path directory) throws Exception {
    Path historyFile = directory.resolve("history.jsonl");
    // The clients that address one broker use only those that outlast every step.
    var target =
        new Target(
            listAddresses(IntStream.rangeClosed(1, workload.getInt("controller.count"))),
            listAddresses(nodes.getBrokerIds().limit(workload.getInt("drained.broker.count") - 1)),
            Set.of(),
            nodes
                .getBrokerIds()
                .filter(_ -> nodes.hasStockBrokers())
                .boxed()
                .collect(Collectors.toSet()),
            Map.of());
    // A stock 4.4.0 coordinator breaks transactions (KAFKA-20734).
    boolean usesTransactions = !nodes.hasStockBrokers();
    try (var history = new HistoryWriter(historyFile);
        var recorder =
            new Recorder(target, /* changesQuorum= */ false, usesTransactions, history)) {
      measureSteps();
      recorder.finishRecording();
    }
    Report report = Report.checkHistory(History.read(historyFile));
    Files.writeString(directory.resolve("report.txt"), report + "\n");
    if (!report.getViolatedRules().isEmpty()) {
      throw new AssertionError(
          "The history violates %s; see report.txt".formatted(report.getViolatedRules()));
    }
    System.out.println("PASS: the history has no violation");
  }

  private Map<Integer, InetSocketAddress> listAddresses(IntStream nodeIds) {
    return nodeIds.boxed().collect(Collectors.toMap(id -> id, nodes::getSocketAddress));
  }

  private void measureSteps() throws InterruptedException {
    Duration steadyTime = Duration.ofSeconds(workload.getInt("steady.seconds"));
    Waits.sleep(steadyTime.dividedBy(2));
    System.out.println(
        "step,first_move_s,last_move_s,bytes_ratio,rack_bytes_ratio,traffic_ratio,copied_mb,least_mb,copy_ratio,p99_ms,quiet_p99_ms,kills");
    traffic.takeLatenciesMicros();
    Waits.sleep(steadyTime);
    System.out.printf(
        "steady,,,%s,,,,%.1f,,0%n", formatRatios(Assignment.describe(admin)), takeP99Ms());
    for (String step : workload.getString("steps").split(",", -1)) {
      runStep(
          step,
          switch (step) {
            case "grow" -> this::addBrokers;
            case "drain" -> this::cordonBrokers;
            case "lose" -> () -> nodes.killNode(brokerIds.removeLast());
            default -> throw new IllegalArgumentException("steps has the unknown value " + step);
          });
    }
    System.out.printf("PASS: %d records read back at their offsets%n", traffic.verifyRecords());
  }

  /**
   * Returns once the first new broker is unfenced, from which the time to the first move counts.
   */
  private void addBrokers() {
    int previousCount = brokerIds.size();
    nodes
        .getBrokerIds()
        .skip(previousCount)
        .forEach(brokerId -> {
          nodes.startNode(brokerId);
          brokerIds.add(brokerId);
        });
    Waits.waitUntil(
        "a new broker", () -> admin.describeCluster().nodes().get().size() > previousCount);
  }

  private void cordonBrokers() {
    while (brokerIds.size() > workload.getInt("drained.broker.count")) {
      var broker =
          new ConfigResource(ConfigResource.Type.BROKER, brokerIds.removeLast().toString());
      Waits.retryUntilSuccess(
          "the cordon",
          () -> {
            AdminOperations.setConfig(admin, broker, "cordoned.log.dirs", "*");
            return true;
          });
    }
  }

  /** Counts copies at the sizes of the step's start, as the least bytes are. */
  private void runStep(String name, Runnable change) {
    Assignment first = Assignment.describe(admin);
    long[] sizesBytes = traffic.getSizesBytes();
    change.run();
    traffic.takeLatenciesMicros();
    double startSeconds = getSeconds();
    double firstMoveSeconds = Double.NaN;
    double lastMoveSeconds = startSeconds;
    long copiedBytes = 0;
    boolean needsCommand = nodes.hasStockBrokers();
    var movingLatencies = traffic.takeLatenciesMicros();
    var quietLatencies = movingLatencies.copy();
    for (Assignment previous = first; ; Waits.sleep(POLL_INTERVAL)) {
      Assignment current = Assignment.describe(admin);
      var latencies = traffic.takeLatenciesMicros();
      quietLatencies.add(latencies);
      timeline.add(
          "%s,%.1f,%s,%.1f,%.1f"
              .formatted(
                  name,
                  getSeconds() - startSeconds,
                  current.formatChangeCounts(previous),
                  latencies.getValueAtPercentile(50) / 1e3,
                  latencies.getValueAtPercentile(99) / 1e3));
      if (!current.replicas().equals(previous.replicas())) {
        lastMoveSeconds = getSeconds();
        if (Double.isNaN(firstMoveSeconds)) {
          firstMoveSeconds = lastMoveSeconds;
        } else {
          movingLatencies.add(quietLatencies);
        }
        quietLatencies.reset();
      }
      for (int index = 0; index < sizesBytes.length; index++) {
        Set<Integer> addedIds = new HashSet<>(current.replicas().get(index));
        addedIds.removeAll(previous.replicas().get(index));
        copiedBytes += addedIds.size() * sizesBytes[index];
      }
      previous = current;
      boolean isPlaced = current.usesExactly(brokerIds);
      if (isPlaced
          && getSeconds() - lastMoveSeconds > workload.getInt("quiet.seconds")
          && isBalancerFinished(name)) {
        if (!needsCommand) {
          break;
        }
        needsCommand = nodes.runTool("balance", "start", "--no-wait").exitStatus() != 0;
      } else if (getSeconds() - startSeconds > workload.getInt("step.timeout.seconds")) {
        throw new IllegalStateException("Step %s has not ended: %s".formatted(name, current));
      } else if (getSeconds() - lastMoveSeconds < 5 && lastMoveSeconds > startSeconds) {
        kills.killNodeIfDue(brokerIds);
      }
    }
    double leastBytes =
        brokerIds.stream()
            .mapToDouble(
                id -> Math.max(0, computeRackMean(id, sizesBytes) - first.sumBytes(id, sizesBytes)))
            .sum();
    System.out.printf(
        "%s,%.1f,%.1f,%s,%.0f,%.0f,%.3f,%.1f,%.1f,%d%n",
        name,
        firstMoveSeconds - startSeconds,
        lastMoveSeconds - startSeconds,
        formatRatios(Assignment.describe(admin)),
        copiedBytes / 1e6,
        leastBytes / 1e6,
        copiedBytes / leastBytes,
        movingLatencies.getValueAtPercentile(99) / 1e3,
        quietLatencies.getValueAtPercentile(99) / 1e3,
        kills.getKillCount());
  }

  /** The history's load has topics with one replica, which no move can rebuild after a loss. */
  private boolean isBalancerFinished(String step) {
    String status = nodes.runTool("balance", "status", "--json").output().toUpperCase(Locale.ROOT);
    return status.contains("\"IDLE\"")
        || (recordsHistory && step.equals("lose") && status.contains("\"BLOCKED\""));
  }

  /** Returns the bytes of each broker in the rack of {@code brokerId} if that rack is even. */
  private double computeRackMean(int brokerId, long[] sizesBytes) {
    int rackCount = workload.getInt("rack.count");
    long rackSize = brokerIds.stream().filter(id -> id % rackCount == brokerId % rackCount).count();
    double totalBytes =
        3.0 * IntStream.range(0, sizesBytes.length).mapToLong(index -> sizesBytes[index]).sum();
    return rackCount == 3 ? totalBytes / 3 / rackSize : totalBytes / brokerIds.size();
  }

  /** Formats the highest bytes over the mean and over the rack's mean, and that of the traffic. */
  private String formatRatios(Assignment assignment) {
    long[] sizesBytes = traffic.getSizesBytes();
    return "%.3f,%.3f,%.3f"
        .formatted(
            computeMaxRatio(id -> assignment.sumBytes(id, sizesBytes)),
            brokerIds.stream()
                .mapToDouble(
                    id -> assignment.sumBytes(id, sizesBytes) / computeRackMean(id, sizesBytes))
                .max()
                .orElseThrow(),
            computeMaxRatio(id -> assignment.sumLeaderWeights(id, traffic::getWeight)));
  }

  private double computeMaxRatio(ToDoubleFunction<Integer> load) {
    var statistics = brokerIds.stream().mapToDouble(load).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  private double takeP99Ms() {
    return traffic.takeLatenciesMicros().getValueAtPercentile(99) / 1e3;
  }

  private static double getSeconds() {
    return System.nanoTime() / 1e9;
  }
}
