package io.towline.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingSupplier;

/**
 * Swaps a stock cluster and rolls it back under a producer, and compares its decisions at each
 * stage.
 */
final class SwapScenario {
  private SwapScenario() {}

  /**
   * Formats a stock cluster, and starts it with {@code properties}, the JVM options and the class
   * path.
   */
  static Cluster startCluster(
      ClusterBuilder builder,
      Function<Node, Map<String, String>> properties,
      String javaOptions,
      String classPath)
      throws IOException {
    Cluster cluster =
        builder
            .setProperty("offsets.topic.replication.factor", "2")
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("transaction.state.log.replication.factor", "2")
            .setProperty("transaction.state.log.num.partitions", "1")
            .setProperty("transaction.state.log.min.isr", "1")
            .setProperty("group.initial.rebalance.delay.ms", "0")
            .setProperty("group.consumer.min.heartbeat.interval.ms", "200")
            .setProperty("group.consumer.heartbeat.interval.ms", "200")
            .setProperty("super.users", "User:" + Security.NODE_USER)
            .addBrokers(2, Distribution.STOCK_4_4)
            .format();
    try {
      for (Node node : cluster.getNodes()) {
        for (var entry : properties.apply(node).entrySet()) {
          node.setProperty(entry.getKey(), entry.getValue());
        }
        node.setCommandEditor(command -> {
          command.environment().put("CLASSPATH", classPath);
          List.of("TOWLINE_JAVA_OPTS", "STOCK_JAVA_OPTS")
              .forEach(
                  name -> command.environment().merge(name, " " + javaOptions, String::concat));
        });
        node.start();
      }
      cluster.waitUntilServing();
      return cluster;
    } catch (RuntimeException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  /**
   * {@code decisions} must equal {@code expected} at each stage. {@code towlineCheck} runs while no
   * node is stock.
   */
  static void swapAndRollBack(
      Cluster cluster,
      ThrowingSupplier<Map<String, String>> decisions,
      Map<String, String> expected,
      Executable towlineCheck)
      throws Throwable {
    try (var producer =
        ProducerWorkload.start(
            cluster.buildClientProperties(Security.NODE_USER),
            new NewTopic("load", 2, (short) 2))) {
      // A broker that lacks the new topics would omit them from a listing.
      cluster.waitUntilBrokersCaughtUp();
      assertThat(decisions.get()).as("on stock").isEqualTo(expected);
      swapNodes(cluster, cluster.getControllers(), Distribution.TOWLINE);
      assertThat(decisions.get()).as("with stock brokers").isEqualTo(expected);
      swapNodes(cluster, cluster.getBrokers(), Distribution.TOWLINE);
      assertThat(decisions.get()).as("on Towline").isEqualTo(expected);
      towlineCheck.execute();
      swapNodes(cluster, cluster.getControllers(), Distribution.STOCK_4_4);
      assertThat(decisions.get()).as("with stock controllers").isEqualTo(expected);
      swapNodes(cluster, cluster.getBrokers(), Distribution.STOCK_4_4);
      assertThat(decisions.get()).as("after the rollback").isEqualTo(expected);
      producer.stop();
      producer.verifyRecords();
    }
  }

  /** Returns the result of {@code action}, or the simple name of its exception. */
  static String describeOutcome(Callable<?> action) {
    try {
      return Objects.toString(action.call(), "done");
    } catch (Exception e) {
      Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
      return cause instanceof PolicyViolationException
          ? cause.getMessage()
          : cause.getClass().getSimpleName();
    }
  }

  static Admin createAdmin(Cluster cluster, Map<String, String> login) {
    var properties = new HashMap<String, Object>(login);
    properties.put("bootstrap.servers", cluster.getBootstrapServers());
    return Admin.create(properties);
  }

  static KafkaProducer<byte[], byte[]> createProducer(
      Cluster cluster, String user, Map<String, String> overrides) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(user));
    properties.putAll(overrides);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static Void waitUntilThrottled(Cluster cluster, String user, String topic) {
    try (var producer = createProducer(cluster, user, Map.of("enable.idempotence", "false"))) {
      cluster.waitUntil(
          "a throttled response",
          () -> {
            producer.send(new ProducerRecord<>(topic, new byte[100_000])).get();
            return producer.metrics().entrySet().stream()
                .anyMatch(metric ->
                    metric.getKey().name().equals("produce-throttle-time-max")
                        && (double) metric.getValue().metricValue() > 0);
          });
    }
    return null;
  }

  private static Map<String, String> readEnvironment(Node node) throws IOException {
    return Stream.of(
            Files.readString(Path.of("/proc", Long.toString(node.getPid()), "environ")).split("\0"))
        .map(variable -> variable.split("=", 2))
        .filter(fields -> fields[0].equals("CLASSPATH") || fields[0].equals("TOWLINE_JAVA_OPTS"))
        .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
  }

  private static void runCommand(String name, Node node, Map<String, String> environment) {
    ProcessBuilder command =
        Distribution.TOWLINE.createCommand(name, node.getConfigFile().toString());
    command.environment().putAll(environment);
    ChildProcess.run(command, node.getDirectory()).requireSuccess();
  }

  private static void swapNodes(Cluster cluster, List<Node> nodes, Distribution distribution)
      throws Exception {
    for (Node node : nodes) {
      Map<String, String> environment = readEnvironment(node);
      if (!distribution.isStock() && node.equals(nodes.getFirst())) {
        runCommand("preflight", node, environment);
      }
      node.terminate();
      if (distribution.isStock() && cluster.getBrokers().contains(node)) {
        runCommand("checkpoint", node, environment);
      }
      node.start(distribution);
      // A stock controller refuses all but super users until it has loaded its ACLs (M-990).
      Leadership.waitForStockReplay(cluster);
      cluster.waitUntilServing();
      cluster.waitUntil(
          "all replicas to be in sync",
          () -> {
            Admin admin = cluster.getAdmin();
            Set<String> topics =
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
            return admin.describeTopics(topics).allTopicNames().get().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> partition.isr().size() == partition.replicas().size());
          });
    }
  }
}
