package io.towline.systemtests;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A dead broker is fenced long before its lease, which outlasts every wait of this test, ends. */
@Tag("smoke")
class FastFencingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void fencesAKilledBrokerAlsoDuringAFailover(Distribution brokerDistribution) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(3, brokerDistribution)
            .setProperty("broker.session.timeout.ms", "3600000")
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      waitUntilProbed(cluster, broker);
      broker.kill();
      waitForBrokerCount(cluster, 2);
      broker.start();
      waitForBrokerCount(cluster, 3);

      broker = cluster.getBrokers().getLast();
      waitUntilProbed(cluster, broker);
      cluster.findLeader().pause();
      broker.kill();
      waitForBrokerCount(cluster, 2);
    }
  }

  @Test
  void registersABrokerThatDiedTogetherWithEveryController() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("broker.session.timeout.ms", "3600000")
            .start()) {
      cluster.getNodes().forEach(Node::kill);
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.waitForLogText(cluster.getNode(101), "Registered broker 101");
    }
  }

  private static void waitUntilProbed(Cluster cluster, Node broker) {
    String line = "Broker %d accepts connections".formatted(broker.getId());
    cluster.waitUntil(
        line,
        () ->
            cluster.getControllers().stream()
                .allMatch(controller -> controller.readLog().contains(line)));
  }

  private static void waitForBrokerCount(Cluster cluster, int expectedCount) {
    cluster.waitUntil(
        expectedCount + " unfenced brokers",
        () -> cluster.getAdmin().describeCluster().nodes().get().size() == expectedCount);
  }
}
