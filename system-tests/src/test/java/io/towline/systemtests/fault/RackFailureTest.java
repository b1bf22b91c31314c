package io.towline.systemtests.fault;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Six brokers and three controllers are in three racks, by {@code id % 3}. */
class RackFailureTest {
  private static final String TOPIC = "shipments";
  private static final int PARTITION_COUNT = 18;
  private static final int RACK_COUNT = 3;

  @Test
  void keepsEveryRecordAndRebalancesAfterTheLeadersRackIsPausedAndKilled(@TempDir Path directory)
      throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(RACK_COUNT, Distribution.TOWLINE)
            .addBrokers(2 * RACK_COUNT, Distribution.TOWLINE)
            .setProperty("min.insync.replicas", "2")
            .setProperty("broker.session.timeout.ms", "4000");
    try (Cluster cluster = builder.format()) {
      for (Node broker : cluster.getBrokers()) {
        broker.setProperty("broker.rack", "rack-" + broker.getId() % RACK_COUNT);
      }
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      var properties = new HashMap<String, String>();
      properties.put("bootstrap.servers", cluster.getBootstrapServers());
      properties.put("request.timeout.ms", "1000");
      try (var load =
          ProducerWorkload.start(properties, new NewTopic(TOPIC, PARTITION_COUNT, (short) 3))) {
        failRack(cluster, load, Node::pause, Node::resume);
        failRack(cluster, load, Node::kill, Node::start);
        load.stop();
        load.verifyRecords();
      }
    }
  }

  private static void failRack(
      Cluster cluster, ProducerWorkload load, Consumer<Node> fault, Consumer<Node> repair)
      throws Exception {
    load.waitForProgress(10 * PARTITION_COUNT);
    int rack = cluster.findLeader().getId() % RACK_COUNT;
    List<Node> nodes =
        cluster.getNodes().stream().filter(node -> node.getId() % RACK_COUNT == rack).toList();
    List<Node> survivors =
        cluster.getControllers().stream().filter(node -> !nodes.contains(node)).toList();
    long expectedCount = countFences(survivors) + 2;

    nodes.forEach(fault);
    cluster.waitUntil("the fences of rack " + rack, () -> countFences(survivors) >= expectedCount);
    load.waitForProgress(100 * PARTITION_COUNT);

    nodes.forEach(repair);
    cluster.waitUntil(
        "full ISRs and preferred leaders",
        () ->
            AdminOperations.describePartitions(cluster.getAdmin(), TOPIC).stream()
                .allMatch(partition ->
                    partition.isr().size() == 3
                        && partition.replicas().getFirst().equals(partition.leader())));
  }

  private static long countFences(List<Node> controllers) {
    return controllers.stream()
        .flatMap(node -> node.readLog().lines())
        .filter(line -> line.contains("Fencing broker"))
        .count();
  }
}
