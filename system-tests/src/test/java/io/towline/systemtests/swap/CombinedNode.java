package io.towline.systemtests.swap;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A cluster whose node 1 has both roles and two log directories. */
final class CombinedNode {
  private CombinedNode() {}

  /** Formats the cluster. Node 101 is never started, and only reserves the address for clients. */
  static Cluster formatCluster(Path directory, Distribution stock) throws IOException {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, stock)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("log.cleaner.backoff.ms", "200")
            .setProperty("log.cleaner.dedupe.buffer.size", Integer.toString(4 << 20))
            .setProperty("log.initial.task.delay.ms", "0")
            .setProperty("log.flush.start.offset.checkpoint.interval.ms", "200")
            .setProperty("transaction.state.log.min.isr", "1")
            .setProperty("share.coordinator.state.topic.min.isr", "1");
    for (String prefix :
        List.of("offsets.topic", "transaction.state.log", "share.coordinator.state.topic")) {
      builder
          .setProperty(prefix + ".num.partitions", "2")
          .setProperty(prefix + ".replication.factor", "1");
    }
    Cluster cluster = builder.format();
    Node node = cluster.getNode(1);
    node.setProperty("process.roles", "broker,controller");
    node.setProperty(
        "listeners",
        "CONTROLLER://%s,BROKER://%s".formatted(node.getAddress(), cluster.getBootstrapServers()));
    node.setProperty("inter.broker.listener.name", "BROKER");
    node.setProperty(
        "log.dirs",
        listLogDirectories(node).stream().map(Path::toString).collect(Collectors.joining(",")));
    node.formatStorage("--ignore-formatted");
    return cluster;
  }

  /** Waits for the broker, and creates a topic with one partition. */
  static void createTopic(Cluster cluster, String name) throws Exception {
    cluster.waitUntil(
        "the broker", () -> !cluster.getAdmin().describeCluster().nodes().get().isEmpty());
    cluster.createTopics(new NewTopic(name, 1, (short) 1));
  }

  static KafkaProducer<String, String> createProducer(Cluster cluster) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.getBootstrapServers()),
        new StringSerializer(),
        new StringSerializer());
  }

  /** Returns the lines of stock's start offset files. */
  static List<String> readStartOffsets(Node node) throws IOException {
    var lines = new ArrayList<String>();
    for (Path directory : listLogDirectories(node)) {
      lines.addAll(Files.readAllLines(directory.resolve("log-start-offset-checkpoint")));
    }
    return lines;
  }

  private static List<Path> listLogDirectories(Node node) {
    return List.of(node.getDataDirectory(), node.getDirectory().resolve("data-2"));
  }
}
