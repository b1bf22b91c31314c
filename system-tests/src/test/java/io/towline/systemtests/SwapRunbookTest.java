package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/operations/swap.md that {@link ControllerSwapTest} does not. */
class SwapRunbookTest {
  private static final Distribution STOCK = Distribution.STOCK_4_4;

  @TempDir Path directory;

  @Test
  void transfersLeadershipBetweenKindsWithoutRestart() throws IOException {
    try (var cluster =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.TOWLINE)
            .addControllers(3, STOCK)
            .start()) {
      // The quorum serves once a majority has started, and a transfer needs its target.
      cluster.waitUntilCaughtUp();
      for (int targetId : List.of(1, 2, 3, 1, 4)) {
        runTransfer(cluster, targetId).requireSuccess();
        assertThat(cluster.findLeader().getId()).isEqualTo(targetId);
        cluster.waitUntilCaughtUp();
      }
      ChildProcess.Result refusal = runTransfer(cluster, 5);
      assertThat(refusal.exitStatus()).isEqualTo(1);
      assertThat(refusal.output()).contains("both run stock");
      assertThat(cluster.findLeader().getId()).isEqualTo(4);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void refusesToStopVoterThatTheMajorityNeeds() throws IOException {
    try (var cluster =
        new ClusterBuilder(directory).addControllers(3, Distribution.TOWLINE).start()) {
      String configFile = cluster.getNode(1).getConfigFile().toString();
      cluster.getNode(3).kill();
      cluster.waitUntilCaughtUp();
      ChildProcess.Result refusal =
          runTowline("quorum", "safe-to-stop", "1", "--config", configFile);
      assertThat(refusal.exitStatus()).isEqualTo(1);
      assertThat(refusal.output()).contains("Not safe to stop node 1");
      runTowline("quorum", "safe-to-stop", "3", "--config", configFile).requireSuccess();
    }
  }

  @Test
  void takesOverCombinedNodeAfterItsRolesAreSeparated() throws Exception {
    try (var brokerPorts = PortBlock.reserve();
        var cluster =
            new ClusterBuilder(directory).addControllers(3, STOCK).addBrokers(1, STOCK).format()) {
      Node node = cluster.getNode(1);
      String controllerConfig = Files.readString(node.getConfigFile());
      Files.writeString(
          node.getConfigFile(),
          controllerConfig
              + """
              process.roles=broker,controller
              listeners=CONTROLLER://%s,BROKER://%s:%d
              inter.broker.listener.name=BROKER
              """
                  .formatted(node.getAddress(), PortBlock.HOST, brokerPorts.getPort(0)));
      cluster.getNodes().forEach(Node::start);
      Admin admin = cluster.getAdmin();
      cluster.waitUntil("2 brokers", () -> admin.describeCluster().nodes().get().size() == 2);
      var partition = new TopicPartition("shipments", 0);
      AdminOperations.createTopics(
          admin,
          List.of(new NewTopic(partition.topic(), Map.of(0, List.of(1)))),
          cluster::hasStockNode);
      AdminOperations.reassignPartition(admin, partition.topic(), 0, List.of(101));
      cluster.waitUntil(
          "reassignment", () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      node.terminate();

      Files.writeString(node.getConfigFile(), controllerConfig);
      node.start();
      cluster.waitUntilServing();
      AdminOperations.unregisterBroker(admin, node.getId(), cluster::hasStockNode);
      // Stock reports a fatal fault if SIGTERM closes its log during its start-up.
      cluster.waitUntil(
          "the end of the start-up", () -> node.readLog().contains("Kafka Server started"));
      node.swap(Distribution.TOWLINE);
      Leadership.moveTo(cluster, node::equals);
      assertThatThrownBy(() ->
              admin
                  .createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1)))
                  .all()
                  .get())
          .hasMessageContaining("already exists");
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private ChildProcess.Result runTransfer(Cluster cluster, int targetId) {
    return runTowline(
        "quorum",
        "transfer",
        Integer.toString(targetId),
        "--bootstrap-controller",
        cluster.getBootstrapControllers());
  }

  private ChildProcess.Result runTowline(String command, String... arguments) {
    return ChildProcess.run(Distribution.TOWLINE.createCommand(command, arguments), directory);
  }
}
