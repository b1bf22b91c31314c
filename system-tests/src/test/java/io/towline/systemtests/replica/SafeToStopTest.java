package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.systemtests.fault.NeedsCompiler;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.fault.FaultShim;
import io.towline.testkit.fault.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SafeToStopTest {
  @TempDir Path directory;

  @Test
  void restartedBrokerDoesNotCountWhileItsPredecessorIsInTheIsr() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("towline.controller.fast.fencing.enable", "false")
            .disableBrokerTimeouts()
            .start()) {
      var topic =
          new TopicFixture(
              cluster,
              new NewTopic("orders", 1, (short) 2).configs(Map.of("min.insync.replicas", "1")));
      topic.waitForIsrSize(2);
      Node restarted = cluster.getNode(102);
      restarted.kill();
      restarted.start();
      cluster.waitUntil(
          "the refused registration",
          () ->
              cluster
                  .getControllers()
                  .getFirst()
                  .readLog()
                  .contains("Refusing the registration of broker 102"));

      ChildProcess.Result result = runSafeToStop(cluster);

      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.output()).contains("[orders-0]", "brokers [102]");
    }
  }

  @Test
  void brokerBelowItsReserveFailsPreflightAndDoesNotCount() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .start()) {
      var topic =
          new TopicFixture(
              cluster,
              new NewTopic("orders", 1, (short) 2).configs(Map.of("min.insync.replicas", "1")));
      topic.waitForIsrSize(2);
      cluster.waitUntil("exit status 0", () -> runSafeToStop(cluster).exitStatus() == 0);
      Node peer = cluster.getNode(102);
      // The directory is below this reserve, but above the half at which its followers pause.
      long reserveBytes = Files.getFileStore(directory).getUsableSpace() / 2 * 3;
      peer.setProperty("towline.log.reserve.bytes", Long.toString(reserveBytes));

      ChildProcess.Result preflight =
          ChildProcess.run(
              Distribution.TOWLINE.createCommand("preflight", peer.getConfigFile().toString()),
              directory);
      assertThat(preflight.exitStatus()).isOne();
      assertThat(preflight.output()).contains("refuses producers below");

      peer.swap(Distribution.TOWLINE);
      cluster.waitUntilServing();
      topic.waitForIsrSize(2);
      assertThat(runSafeToStop(cluster).exitStatus()).isOne();
      cluster.waitForLogText(peer, "has less free space than its reserve");
    }
  }

  @Test
  void saslListenerProbesItsDisksOnlyAfterAuthentication() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .enableSecurity()
            .start()) {
      new TopicFixture(
              cluster,
              new NewTopic("orders", 1, (short) 2).configs(Map.of("min.insync.replicas", "1")))
          .waitForIsrSize(2);

      cluster.waitUntil("exit status 0", () -> runSafeToStop(cluster).exitStatus() == 0);

      // A directory in place of the probe's file makes each probe fail.
      Node peer = cluster.getNode(102);
      Files.createDirectory(peer.getDataDirectory().resolve("towline-probe"));
      cluster.waitUntil("exit status 1", () -> runSafeToStop(cluster).exitStatus() == 1);
      cluster.waitForLogText(peer, "The disk probe for safe-to-stop failed");

      // The login follows an ApiVersions request, at which a probe would close the connection.
      var properties = new HashMap<String, Object>(cluster.buildClientProperties("unknown"));
      properties.put("bootstrap.servers", peer.getAddress());
      properties.put("client.id", "towline-disk-probe");
      try (Admin admin = Admin.create(properties)) {
        assertThatThrownBy(() -> admin.listTopics().names().get())
            .hasCauseInstanceOf(SaslAuthenticationException.class);
      }
    }
  }

  @Test
  @NeedsCompiler
  void idleBrokerDoesNotCountWhileItsDiskIsStalled() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(2, Distribution.TOWLINE)
                .format();
        var _ = new ProxyNetwork(cluster)) {
      for (Node node : cluster.getNodes()) {
        node.start();
      }
      cluster.waitUntilServing();
      new TopicFixture(
              cluster,
              new NewTopic("orders", 1, (short) 2).configs(Map.of("min.insync.replicas", "1")))
          .waitForIsrSize(2);

      Path stallFile = Files.createFile(FaultShim.getStallFile(cluster.getNode(102)));
      ChildProcess.Result result = runSafeToStop(cluster);
      Files.delete(stallFile);

      assertThat(result.exitStatus()).as(result.output()).isEqualTo(1);
      cluster.waitUntil("exit status 0", () -> runSafeToStop(cluster).exitStatus() == 0);
    }
  }

  @Test
  void checksAllBrokersOfARackTogether() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .format()) {
      for (Node broker : cluster.getBrokers()) {
        broker.setProperty("broker.rack", broker.getId() == 103 ? "b" : "a");
      }
      for (Node node : cluster.getNodes()) {
        node.start();
      }
      cluster.waitUntil(
          "3 brokers", () -> cluster.getAdmin().describeCluster().nodes().get().size() == 3);
      new TopicFixture(
              cluster,
              new NewTopic("orders", 1, (short) 3).configs(Map.of("min.insync.replicas", "2")))
          .waitForIsrSize(3);

      cluster.waitUntil(
          "exit status 0", () -> runSafeToStop(cluster, "--rack=b").exitStatus() == 0);
      ChildProcess.Result result = runSafeToStop(cluster, "--rack=a");
      assertThat(result.exitStatus()).isEqualTo(4);
      assertThat(result.output()).contains("nodes 101 102", "1 partitions", "[orders-0]");
      result = runSafeToStop(cluster, "--rack=c");
      assertThat(result.exitStatus()).isEqualTo(2);
      assertThat(result.output()).contains("The racks are [a, b]");

      cluster.getNode(101).kill();
      assertThat(runSafeToStop(cluster, "--rack=b").exitStatus()).isEqualTo(1);
    }
  }

  private ChildProcess.Result runSafeToStop(Cluster cluster) {
    return runSafeToStop(cluster, "101");
  }

  private ChildProcess.Result runSafeToStop(Cluster cluster, String nodes) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand(
            "quorum",
            "safe-to-stop",
            nodes,
            "--config",
            cluster.getNode(101).getConfigFile().toString()),
        directory);
  }
}
