package io.towline.systemtests.group;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** FindCoordinator on a coordinator that has lost other nodes, but not its clients. */
class IsolatedCoordinatorTest {
  private static final String GROUP = "group";

  @Test
  void namesItselfOnlyWhileItsLeadershipIsConfirmed(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .setProperty("offsets.topic.num.partitions", "1")
            // A busy machine must not move the coordinator.
            .disableBrokerTimeouts()
            .start()) {
      Node first = cluster.getBrokers().getFirst();
      cluster.waitUntil("a coordinator", () -> findCoordinatorId(first) >= 0);
      Node coordinator = cluster.getNode(findCoordinatorId(first));
      cluster.waitUntil("the group's state", () -> describeGroup(coordinator) == ErrorCode.NONE);
      List<Node> followers =
          cluster.getBrokers().stream().filter(node -> !node.equals(coordinator)).toList();
      cluster.getControllers().forEach(Node::pause);
      followers.forEach(Node::pause);
      cluster.waitUntil("a refusal", () -> describeGroup(coordinator) == ErrorCode.NOT_COORDINATOR);

      cluster.waitUntil("a closed connection", () -> closesLookup(coordinator));

      followers.forEach(Node::resume);
      cluster.waitUntil(
          "a lookup without a quorum",
          () ->
              !closesLookup(coordinator) && findCoordinatorId(coordinator) == coordinator.getId());
    }
  }

  private static boolean closesLookup(Node broker) throws IOException {
    try {
      findCoordinatorId(broker);
      return false;
    } catch (EOFException _) {
      return true;
    }
  }

  private static int findCoordinatorId(Node broker) throws IOException {
    try (var connection = new WireConnection(broker)) {
      return connection.send(new FindCoordinatorRequest(GROUP, (byte) 0, List.of()), 2).nodeId();
    }
  }

  private static ErrorCode describeGroup(Node broker) throws IOException {
    try (var connection = new WireConnection(broker)) {
      var response = connection.send(new DescribeGroupsRequest(List.of(GROUP), false), 3);
      return ErrorCode.forCode(response.groups().getFirst().errorCode());
    }
  }
}
