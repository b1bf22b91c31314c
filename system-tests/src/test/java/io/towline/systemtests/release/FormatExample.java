package io.towline.systemtests.release;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The example of a stored format that only a fault or a limit produces. Its archive in {@code
 * fixtures/releases/formats} never changes, so neither may the values that it expects.
 */
interface FormatExample {
  String TOPIC = "events";

  /** Returns the cluster that writes the archive, and that later reads it. */
  default ClusterBuilder describeCluster(Path directory) {
    return ReleasedData.describeCluster(directory)
        .addBrokers(1, Distribution.TOWLINE)
        .disableBrokerTimeouts()
        .setProperty("auto.leader.rebalance.enable", "false");
  }

  /** Has the running cluster store the format. The caller then kills the remaining nodes. */
  void writeData(Cluster cluster) throws Exception;

  /** Asserts that the files of the stopped nodes have the format. */
  void assertStoredFormat(Cluster cluster) throws Exception;

  /** Starts nodes, and asserts a behavior that depends on the stored format. */
  void assertBehavior(Cluster cluster) throws Exception;

  /**
   * Starts the nodes of an archive with unfenced brokers. Another process can listen at their
   * archived addresses, and then only the session timeout ends their registrations.
   */
  static void startWithSessionTimeout(Cluster cluster) throws IOException {
    for (Node node : cluster.getNodes()) {
      node.setProperty("broker.session.timeout.ms", "9000");
      node.start();
    }
    cluster.waitUntilServing();
  }
}
