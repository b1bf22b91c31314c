package io.towline.testkit.fault;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.history.Event.Exit;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.TopicPartitionInfo;

/** Stops and starts nodes together with their proxies, and queries their state. */
record NodeControl(
    Cluster cluster, ProxyNetwork network, List<String> replicatedTopics, HistoryWriter history) {
  private static final int QUERY_TIMEOUT_MS = 4000;

  void stopNodes(List<Node> nodes, Consumer<Node> stop) throws IOException {
    for (Node node : nodes) {
      stop.accept(node);
      history.append(new Exit(node.getId(), history.getTimeMicros()));
      network.closeListeners(node);
    }
  }

  void startNodes(List<Node> nodes) throws IOException {
    nodes.forEach(Node::start);
    // A signal that arrives before the launcher has started the JVM would not test the node.
    for (Node node : nodes) {
      cluster.waitUntil(
          node + " to listen",
          () -> {
            new WireConnection(node).close();
            return true;
          });
      // A proxy that accepted earlier would make a dead broker look alive to a controller's probe.
      network.openListeners(node);
    }
  }

  /** Waits until {@code node} is ready and, if it is a broker, in the ISR of all its partitions. */
  void waitForRecovery(Node node) {
    URI uri = URI.create("http://" + node.getHttpAddress() + "/ready");
    cluster.waitUntil(
        node + " to be ready",
        () -> {
          if (!node.getDistribution().isStock()) {
            // Any status other than 200 throws.
            uri.toURL().openStream().close();
          }
          return isController(node) || isInSync(node);
        });
  }

  boolean isController(Node node) {
    return cluster.getControllers().contains(node);
  }

  private boolean isInSync(Node broker) throws ExecutionException, InterruptedException {
    return describePartitions(replicatedTopics).stream()
        .filter(partition ->
            partition.replicas().stream().anyMatch(replica -> replica.id() == broker.getId()))
        .allMatch(partition ->
            partition.isr().stream().anyMatch(replica -> replica.id() == broker.getId()));
  }

  private List<TopicPartitionInfo> describePartitions(List<String> topics)
      throws ExecutionException, InterruptedException {
    var options = new DescribeTopicsOptions().timeoutMs(QUERY_TIMEOUT_MS);
    return cluster
        .getAdmin()
        .describeTopics(topics, options)
        .allTopicNames()
        .get()
        .values()
        .stream()
        .flatMap(topic -> topic.partitions().stream())
        .toList();
  }
}
