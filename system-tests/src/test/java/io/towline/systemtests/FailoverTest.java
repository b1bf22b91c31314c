package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.AdminWorkload;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fails controllers and brokers under load. No acknowledged record or change may be lost. */
class FailoverTest {
  private static final NewTopic TOPIC =
      new NewTopic("shipments", 6, (short) 3).configs(Map.of("min.insync.replicas", "2"));
  private static final int RECORDS_PER_STEP = 1000;
  private static final int CHANGES_PER_STEP = 4;

  @TempDir Path directory;

  @ParameterizedTest(name = "controllers={0} brokers={1}")
  @CsvSource({"TOWLINE, TOWLINE", "TOWLINE, STOCK_4_4", "STOCK_4_4, TOWLINE"})
  void keepsEveryRecordWhenLeadingControllerAndBrokerAreKilled(
      Distribution controllers, Distribution brokers) throws Exception {
    runUnderLoad(
        new ClusterBuilder(directory).addControllers(3, controllers).addBrokers(3, brokers),
        List.of(
            cluster -> cluster.findLeader().kill(),
            cluster -> cluster.getNode(101).kill(),
            FailoverTest::restartStoppedNodes,
            // The restarted broker must now hold every record, and serve some of them.
            cluster -> cluster.getNode(102).kill()));
  }

  @Test
  void keepsEveryRecordThroughRollingRestart() throws Exception {
    runUnderLoad(
        createTowlineCluster(),
        List.of(cluster -> {
          for (Node node : cluster.getNodes()) {
            node.terminate();
            restartStoppedNodes(cluster);
          }
        }));
  }

  @Test
  void keepsEveryRecordWhenAllNodesAreKilled() throws Exception {
    runUnderLoad(
        createTowlineCluster(),
        List.of(cluster -> {
          cluster.getNodes().forEach(Node::kill);
          restartStoppedNodes(cluster);
        }));
  }

  private ClusterBuilder createTowlineCluster() {
    return new ClusterBuilder(directory)
        .addControllers(3, Distribution.TOWLINE)
        .addBrokers(3, Distribution.TOWLINE);
  }

  private static void runUnderLoad(ClusterBuilder builder, List<Consumer<Cluster>> faults)
      throws Exception {
    try (Cluster cluster = builder.start();
        var producer =
            ProducerWorkload.start(cluster.buildClientProperties(Security.NODE_USER), TOPIC);
        var changes = AdminWorkload.start(cluster, Security.NODE_USER)) {
      producer.waitForProgress(RECORDS_PER_STEP);
      for (Consumer<Cluster> fault : faults) {
        fault.accept(cluster);
        producer.waitForProgress(RECORDS_PER_STEP);
        changes.waitForProgress(CHANGES_PER_STEP);
      }
      producer.stop();
      assertThat(producer.verifyRecords()).as("leader epochs").hasSizeGreaterThan(1);
      changes.stopAndVerify();
      cluster.requireNoCrash();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private static void restartStoppedNodes(Cluster cluster) {
    // Until a stopped broker is fenced, it still appears in the in-sync replicas.
    if (cluster.getBrokers().stream().anyMatch(Node::isStarted)) {
      cluster.waitUntilServing();
    }
    cluster.getNodes().stream().filter(node -> !node.isStarted()).forEach(Node::start);
    cluster.waitUntilServing();
    cluster.waitUntil(
        "3 in-sync replicas of every partition",
        () ->
            AdminOperations.describePartitions(cluster.getAdmin(), TOPIC.name()).stream()
                .allMatch(partition -> partition.isr().size() == 3));
  }
}
