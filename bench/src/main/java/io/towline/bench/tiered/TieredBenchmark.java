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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The main class of {@code bench/tiered}, which describes its arguments. */
public final class TieredBenchmark {
  private static final double MIB = 1 << 20;
  private static final int THROTTLE_BYTES_PER_SECOND = 100 << 20;
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(4);
  private static final String JAVA_OPTIONS = "-Xms4g -Xmx4g";

  private TieredBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0])).toAbsolutePath();
    String mode = arguments[1];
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
        .skip(2)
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
                case "catch-up", "catch-up-stock" -> measureCatchUp(cluster);
                case "drain", "drain-untiered" -> measureDrain(cluster, mode.equals("drain"));
                default -> throw new IllegalArgumentException("Unknown mode=" + mode);
              });
    }
  }

  private static String measureCatchUp(Cluster cluster) throws Exception {
    var topic = new ArchiveTopic(cluster, 32, 128 << 10);
    var configs = new HashMap<>(TieredClusters.TOPIC_CONFIGS);
    configs.put("segment.bytes", Integer.toString(32 << 20));
    topic.createAndFill(List.of(101), configs);
    topic.waitUntilTiered(0);
    cluster.getAdmin().createTopics(List.of(new NewTopic("tail", 1, (short) 1))).all().get();
    var properties =
        Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers(), "linger.ms", 0);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      // The first of each is a warm-up. The topic is eight times as large as Towline's cache.
      topic.readAll();
      measureProduceP99Ms(producer, CompletableFuture.runAsync(() -> Waits.sleep(QUIET_PERIOD)));
      double quietMs =
          measureProduceP99Ms(
              producer, CompletableFuture.runAsync(() -> Waits.sleep(QUIET_PERIOD)));
      long startNanos = System.nanoTime();
      double busyMs = measureProduceP99Ms(producer, CompletableFuture.runAsync(topic::readAll));
      return "mib_per_second=%.0f quiet_produce_p99_ms=%.2f busy_produce_p99_ms=%.2f"
          .formatted(topic.getSizeBytes() / MIB / getSecondsSince(startNanos), quietMs, busyMs);
    }
  }

  /** Sends one record each millisecond until {@code load} ends. */
  private static double measureProduceP99Ms(
      KafkaProducer<byte[], byte[]> producer, CompletableFuture<Void> load) {
    var latencies = new ConcurrentHistogram(3);
    while (!load.isDone()) {
      long startNanos = System.nanoTime();
      var _ =
          producer.send(
              new ProducerRecord<>("tail", new byte[ArchiveTopic.RECORD_BYTES]),
              (_, _) -> latencies.recordValue(System.nanoTime() - startNanos));
      Waits.sleep(Duration.ofMillis(1));
    }
    load.join();
    producer.flush();
    return latencies.getValueAtPercentile(99) / 1e6;
  }

  private static String measureDrain(Cluster cluster, boolean isTiered) throws Exception {
    var topic = new ArchiveTopic(cluster, 16, 192 << 10);
    var configs =
        new HashMap<>(
            Map.of(
                "segment.bytes",
                Integer.toString(4 << 20),
                "min.insync.replicas",
                "1",
                "leader.replication.throttled.replicas",
                "*",
                "follower.replication.throttled.replicas",
                "*"));
    if (isTiered) {
      configs.putAll(
          Map.of(
              "remote.storage.enable", "true", "local.retention.bytes", Integer.toString(8 << 20)));
    }
    topic.createAndFill(List.of(101, 102), configs);
    if (isTiered) {
      topic.waitUntilTiered(0.065);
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
            Integer.toString(THROTTLE_BYTES_PER_SECOND));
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
