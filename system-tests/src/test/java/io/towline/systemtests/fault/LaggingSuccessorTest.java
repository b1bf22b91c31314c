package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lists groups and transactions whose new coordinator is stock and has not seen its election. */
@NeedsCompiler
class LaggingSuccessorTest {
  private static final int FORMER_ID = 101;
  private static final int SUCCESSOR_ID = 102;

  @Test
  void failsAListingUntilTheStockSuccessorHasLoaded(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                // A Towline controller would keep the transaction coordinator on Towline.
                .addControllers(1, Distribution.STOCK_4_4)
                .addBrokers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.STOCK_4_4)
                .setProperty("min.insync.replicas", "1")
                .setProperty("offsets.topic.num.partitions", "1")
                .setProperty("transaction.state.log.num.partitions", "1")
                .setProperty("transaction.state.log.min.isr", "1")
                .disableBrokerTimeouts()
                .setProperty("auto.leader.rebalance.enable", "false")
                .format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Admin admin = cluster.getAdmin();
      Map<Integer, List<Integer>> assignment = Map.of(0, List.of(FORMER_ID, SUCCESSOR_ID));
      cluster.createTopics(
          new NewTopic(GroupCoordinator.TOPIC, assignment),
          new NewTopic(TransactionCoordinator.TOPIC, assignment));
      Node former = cluster.getNode(FORMER_ID);
      cluster.waitUntil("the coordinators", () -> hasCoordinators(former, FORMER_ID));
      for (String topic : List.of(GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC)) {
        AdminOperations.reassignPartition(admin, topic, 0, List.of(SUCCESSOR_ID, FORMER_ID));
      }
      var link =
          new ProxyNetwork.Link(cluster.getControllers().getFirst(), cluster.getNode(SUCCESSOR_ID));
      var cut = new ProxyNetwork.Impairment(Set.of(link), Optional.empty());
      network.addImpairment(cut);
      try (var connection = new WireConnection(former)) {
        // A preferred election of all partitions.
        connection.send(new ElectLeadersRequest((byte) 0, null, 30_000), 1);
      }
      cluster.waitUntil("the move", () -> hasCoordinators(former, SUCCESSOR_ID));

      assertThat(listErrors(former)).allMatch(ErrorCode::isRetriable);

      network.removeImpairment(cut);
      cluster.waitUntil(
          "both listings", () -> listErrors(former).stream().allMatch(ErrorCode.NONE::equals));
    }
  }

  private static boolean hasCoordinators(Node broker, int expectedId) throws IOException {
    try (var connection = new WireConnection(broker)) {
      for (byte keyType = 0; keyType <= 1; keyType++) {
        var request = new FindCoordinatorRequest("key", keyType, List.of());
        if (connection.send(request, 2).nodeId() != expectedId) {
          return false;
        }
      }
      return true;
    }
  }

  private static List<ErrorCode> listErrors(Node broker) throws IOException {
    try (var connection = new WireConnection(broker)) {
      return List.of(
          ErrorCode.forCode(
              connection.send(new ListGroupsRequest(List.of(), List.of()), 2).errorCode()),
          ErrorCode.forCode(
              connection.send(new ListTransactionsRequestBuilder().build(), 0).errorCode()));
    }
  }
}
