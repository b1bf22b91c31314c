package io.towline.bench.tiered;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TieredClusters;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** The main class of {@code bench/tiered}, which describes its arguments. */
public final class TieredBenchmark {
  private static final double MIB = 1 << 20;

  /** The throttle allows a copy of the whole topic in this time. */
  private static final int THROTTLED_SECONDS = 30;

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(6);
  private static final int SMALL_SEGMENT_BYTES = 4 << 20;
  private static final int READ_PASS_COUNT = 2;
  private static final String JAVA_OPTIONS = "-Xms4g -Xmx4g";

  private TieredBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0])).toAbsolutePath();
    String mode = arguments[1];
    int recordCount = Integer.parseInt(arguments[2]) * ((1 << 30) / ArchiveTopic.RECORD_BYTES);
    boolean isCatchUp = mode.startsWith("catch-up");
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(
                isCatchUp ? 1 : 3,
                mode.equals("catch-up-stock") ? Distribution.STOCK_4_4 : Distribution.TOWLINE);
    TieredClusters.useDirectoryStore(builder, directory, 1);
    builder
        .setProperty("remote.log.storage.manager.class.name", DelayedStore.class.getName())
        .setProperty(
            "remote.log.storage.manager.class.path",
            TieredClusters.findPluginJar()
                + ":"
                + Distribution.getOutputDirectory("bench").resolve("classes")
                + "/");
    Stream.of(arguments)
        .skip(3)
        .map(setting -> setting.split("=", 2))
        .forEach(pair -> builder.setProperty(pair[0], pair[1]));
    try (Cluster cluster = builder.format()) {
      for (Node node : cluster.getNodes()) {
        node.setCommandEditor(command ->
            command
                .environment()
                .putAll(
                    Map.of(
                        "TOWLINE_JAVA_OPTS",
                        JAVA_OPTIONS,
                        "STOCK_JAVA_OPTS",
                        JAVA_OPTIONS + " -XX:+UseG1GC -XX:MaxGCPauseMillis=20")));
        node.start();
      }
      cluster.waitUntilServing();
      System.out.println(
          mode
              + " "
              + switch (mode) {
                case "catch-up", "catch-up-stock" -> measureCatchUp(cluster, recordCount);
                case "drain", "drain-untiered" ->
                    measureDrain(cluster, recordCount, mode.equals("drain"));
                default -> throw new IllegalArgumentException("Unknown mode=" + mode);
              });
    }
  }

  private static String measureCatchUp(Cluster cluster, int recordCount) throws Exception {
    var topic = new ArchiveTopic(cluster, 32, recordCount / 32);
    var configs = new HashMap<>(TieredClusters.TOPIC_CONFIGS);
    configs.put("segment.bytes", Integer.toString(32 << 20));
    topic.createAndFill(List.of(101), configs);
    topic.waitUntilTiered(0);
    cluster
        .getAdmin()
        .createTopics(List.of(new NewTopic(ProduceProbe.TOPIC, 1, (short) 1)))
        .all()
        .get();
    try (var probe = new ProduceProbe(cluster.getBootstrapServers())) {
      // The warm-up. A topic of 4 GiB is eight times as large as Towline's cache.
      topic.readAll();
      Waits.sleep(QUIET_PERIOD);
      String quiet = probe.measureLatencies(() -> Waits.sleep(QUIET_PERIOD));
      long startNanos = System.nanoTime();
      String busy =
          probe.measureLatencies(
              () -> IntStream.range(0, READ_PASS_COUNT).forEach(_ -> topic.readAll()));
      return "mib_per_second=%.0f quiet_produce_ms: %s busy_produce_ms: %s"
          .formatted(
              READ_PASS_COUNT * topic.getSizeBytes() / MIB / getSecondsSince(startNanos),
              quiet,
              busy);
    }
  }

  private static String measureDrain(Cluster cluster, int recordCount, boolean isTiered)
      throws Exception {
    var topic = new ArchiveTopic(cluster, 16, recordCount / 16);
    var configs =
        new HashMap<>(
            Map.of(
                "segment.bytes",
                Integer.toString(SMALL_SEGMENT_BYTES),
                "min.insync.replicas",
                "1",
                "leader.replication.throttled.replicas",
                "*",
                "follower.replication.throttled.replicas",
                "*"));
    // The local share then lies between 5% and one segment more.
    long localRetentionBytes = topic.getSizeBytes() / topic.partitionCount() / 20;
    if (isTiered) {
      configs.putAll(
          Map.of(
              "remote.storage.enable",
              "true",
              "local.retention.bytes",
              Long.toString(localRetentionBytes)));
    }
    topic.createAndFill(List.of(101, 102), configs);
    if (isTiered) {
      topic.waitUntilTiered(
          0.05 + (double) SMALL_SEGMENT_BYTES * topic.partitionCount() / topic.getSizeBytes());
    }
    long localBytes =
        cluster.getAdmin().describeLogDirs(List.of(101)).allDescriptions().get().values().stream()
            .flatMap(directories -> directories.values().stream())
            .flatMap(directory -> directory.replicaInfos().values().stream())
            .mapToLong(replica -> replica.size())
            .sum();
    double unthrottledSeconds = measureMoveSeconds(topic, List.of(101, 103));
    for (String role : List.of("leader", "follower")) {
      for (Node broker : cluster.getBrokers()) {
        AdminOperations.setConfig(
            cluster.getAdmin(),
            new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(broker.getId())),
            role + ".replication.throttled.rate",
            Long.toString(topic.getSizeBytes() / THROTTLED_SECONDS));
      }
    }
    double throttledSeconds = measureMoveSeconds(topic, List.of(102, 103));
    topic.readAll();
    return "local_share=%.3f unthrottled_seconds=%.2f throttled_seconds=%.2f"
        .formatted(
            (double) localBytes / topic.getSizeBytes(), unthrottledSeconds, throttledSeconds);
  }

  private static double measureMoveSeconds(ArchiveTopic topic, List<Integer> replicaIds)
      throws Exception {
    Admin admin = topic.cluster().getAdmin();
    long startNanos = System.nanoTime();
    admin
        .alterPartitionReassignments(
            IntStream.range(0, topic.partitionCount())
                .boxed()
                .collect(
                    Collectors.toMap(
                        index -> new TopicPartition(ArchiveTopic.NAME, index),
                        _ -> Optional.of(new NewPartitionReassignment(replicaIds)))))
        .all()
        .get();
    while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
      Waits.sleep(Duration.ofMillis(10));
    }
    return getSecondsSince(startNanos);
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
