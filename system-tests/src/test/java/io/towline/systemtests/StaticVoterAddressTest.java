package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters of a static quorum advertise addresses at which nothing listens. */
class StaticVoterAddressTest {
  @TempDir Path directory;

  @Test
  void nodesAndToolsUseTheConfiguredAddresses() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      for (Node voter : cluster.getControllers()) {
        voter.setProperty("advertised.listeners", "CONTROLLER://127.0.0.2:" + voter.getPort());
      }
      cluster.getNodes().forEach(Node::start);
      for (Node node : cluster.getNodes()) {
        cluster.waitUntil(node + " is ready", () -> node.fetchHttp("/ready").statusCode() == 200);
      }
      String configFile = cluster.getBrokers().getFirst().getConfigFile().toString();
      ChildProcess.Result status =
          ChildProcess.run(
              Distribution.TOWLINE.createCommand("status", "--config", configFile), directory);
      assertThat(status.exitStatus()).as(status.output()).isZero();
    }
  }
}
