package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownIsolationBugsTest {
  private static final String GROUP = "group";

  // T-7
  @Test
  void cutOffCoordinatorDoesNotNameItself(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .setProperty("offsets.topic.num.partitions", "1")
            // A busy machine must not move the coordinator.
            .setProperty("towline.controller.suspicion.timeout.ms", "0")
            .setProperty("broker.session.timeout.ms", "600000")
            .start()) {
      Node first = cluster.getBrokers().getFirst();
      cluster.waitUntil("a coordinator", () -> findCoordinatorId(first) >= 0);
      Node coordinator = cluster.getNode(findCoordinatorId(first));
      cluster.waitUntil("the group's state", () -> describeGroup(coordinator) == ErrorCode.NONE);
      cluster.getNodes().stream().filter(node -> !node.equals(coordinator)).forEach(Node::pause);
      cluster.waitUntil("a refusal", () -> describeGroup(coordinator) == ErrorCode.NOT_COORDINATOR);

      int namedId = findCoordinatorId(coordinator);

      assertThatThrownBy(() -> assertThat(namedId).isNotEqualTo(coordinator.getId()))
          .isInstanceOf(AssertionError.class);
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
