package io.towline.systemtests.fault;

import static io.towline.testkit.Distribution.TOWLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Voters that have one volume each, for their data and for {@code towline.witness.dir}. */
class VoterVolumeTest {
  private static final ConfigResource CLUSTER_DEFAULTS =
      new ConfigResource(ConfigResource.Type.BROKER, "");
  private static final String KEY = "log.retention.bytes";

  @TempDir Path directory;

  @Test
  void voterOnRestoredVolumeDoesNotElectLaggingOne() throws Exception {
    try (Cluster cluster = new ClusterBuilder(directory).addControllers(3, TOWLINE).start()) {
      waitUntilReady(cluster);
      Node leader = cluster.findLeader();
      List<Node> followers =
          cluster.getControllers().stream().filter(node -> !node.equals(leader)).toList();
      Node restored = followers.getFirst();
      restored.kill();
      runShell(restored, "mkdir -p witness backup && cp -a data witness backup");
      restored.start();
      waitUntilReady(cluster);
      followers.getLast().kill();
      writeValue(cluster, "1000001");

      leader.pause();
      restored.kill();
      runShell(restored, "rm -r data witness && mv backup/* .");
      restored.deleteMemoryWitnesses();
      followers.forEach(Node::start);
      assertNoElection(cluster, followers);

      leader.resume();
      waitUntilReady(cluster);
      assertThat(readValue(cluster)).isEqualTo("1000001");
    }
  }

  @Test
  void twoOfThreeResumeAfterRestartAndNeedTheOperatorAfterReboot() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(3, TOWLINE).enableDynamicQuorum().start()) {
      waitUntilReady(cluster);
      List<Node> survivors = cluster.getControllers().subList(0, 2);
      cluster.waitForLogText(survivors.getFirst(), "once all voters run");
      cluster.getControllers().forEach(Node::kill);
      survivors.forEach(Node::start);
      writeValue(cluster, "1000002");

      rebootNodes(survivors);
      assertNoElection(cluster, survivors);
      cluster.waitForLogText(survivors.getFirst(), "towline quorum trust");

      for (Node node : survivors) {
        node.terminate();
        String configFile = node.getConfigFile().toString();
        ChildProcess.run(
                TOWLINE.createCommand("quorum", "trust", "--config", configFile), directory)
            .requireSuccess();
        node.start();
      }
      waitUntilReady(cluster);
      assertThat(readValue(cluster)).isEqualTo("1000002");
    }
  }

  private static void rebootNodes(List<Node> nodes) throws IOException {
    nodes.forEach(Node::kill);
    for (Node node : nodes) {
      node.deleteMemoryWitnesses();
      node.start();
    }
  }

  /** The first of {@code nodes} must still be recovering when it logs its first warning. */
  private static void assertNoElection(Cluster cluster, List<Node> nodes) {
    cluster.waitUntil(
        "a recovery warning",
        () -> {
          assertThat(nodes).noneMatch(node -> node.readLog().contains("Elected leader"));
          return nodes.getFirst().readLog().contains("Still recovering");
        });
  }

  private static void waitUntilReady(Cluster cluster) {
    for (Node node : cluster.getControllers()) {
      cluster.waitUntil(
          node + " to be ready",
          () -> !node.isStarted() || node.fetchHttp("/ready").statusCode() == 200);
    }
  }

  private static void writeValue(Cluster cluster, String value) {
    var operation = new AlterConfigOp(new ConfigEntry(KEY, value), AlterConfigOp.OpType.SET);
    Waits.retryUntilSuccess(
        KEY + "=" + value,
        () -> {
          cluster
              .getAdmin()
              .incrementalAlterConfigs(Map.of(CLUSTER_DEFAULTS, List.of(operation)))
              .all()
              .get();
          return true;
        });
  }

  private static String readValue(Cluster cluster) throws Exception {
    return cluster
        .getAdmin()
        .describeConfigs(List.of(CLUSTER_DEFAULTS))
        .all()
        .get()
        .get(CLUSTER_DEFAULTS)
        .get(KEY)
        .value();
  }

  private static void runShell(Node node, String script) {
    ChildProcess.run(
            new ProcessBuilder("sh", "-c", script).directory(node.getDirectory().toFile()),
            node.getDirectory())
        .requireSuccess();
  }
}
