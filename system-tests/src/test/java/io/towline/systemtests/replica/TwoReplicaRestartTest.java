package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Topics with two replicas and no minimum ISR of their own, as MirrorMaker 2 creates them. */
class TwoReplicaRestartTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void acceptsWritesDuringARollingRestartOnlyIfTheOperatorLowersTheMinimum(
      Distribution distribution) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, distribution)
            .start()) {
      var topic = new TopicFixture(cluster, new NewTopic("mirrored", 1, (short) 2));
      topic.waitForIsrSize(2);
      ChildProcess.Result refusal = runSafeToStop(cluster.getNode(101));
      assertThat(refusal.exitStatus()).isEqualTo(4);
      assertThat(refusal.output()).contains("waiting does not help", "[mirrored-0]");

      AdminOperations.setConfig(
          cluster.getAdmin(),
          new ConfigResource(ConfigResource.Type.TOPIC, "mirrored"),
          "min.insync.replicas",
          "1");
      assertThat(runSafeToStop(cluster.getControllers().getFirst()).exitStatus())
          .as("the only voter")
          .isEqualTo(4);
      cluster.getNode(102).pause();
      assertThat(runSafeToStop(cluster.getNode(101)).exitStatus())
          .as("beside a hung replica")
          .isEqualTo(1);
      cluster.getNode(102).resume();
      for (Node broker : cluster.getBrokers()) {
        cluster.waitUntil("safe-to-stop " + broker, () -> runSafeToStop(broker).exitStatus() == 0);
        broker.terminate();
        topic.sendRecords(5);
        broker.start();
        cluster.waitUntilServing();
      }
      assertWritableWhileOnlyReplicaMoves(cluster, distribution);
      topic.waitForIsrSize(2);
      topic.assertRecords();

      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  /** The target broker is stopped, so the copy lasts as long as one of a large log. */
  private static void assertWritableWhileOnlyReplicaMoves(
      Cluster cluster, Distribution distribution) throws Exception {
    // A stock leader counts the adding replica toward the minimum's cap.
    Map<String, String> configs =
        distribution == Distribution.TOWLINE ? Map.of() : Map.of("min.insync.replicas", "1");
    var topic =
        new TopicFixture(cluster, new NewTopic("single", Map.of(0, List.of(101))).configs(configs));
    cluster.getNode(102).terminate();
    AdminOperations.reassignPartition(cluster.getAdmin(), "single", 0, List.of(102));
    cluster.waitUntil(
        "the start of the move", () -> topic.describePartition().replicas().size() == 2);

    topic.sendRecords(5);

    cluster.getNode(102).start();
    cluster.waitUntil(
        "the end of the move", () -> topic.describePartition().replicas().size() == 1);
    topic.assertRecords();
  }

  private ChildProcess.Result runSafeToStop(Node broker) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand(
            "quorum",
            "safe-to-stop",
            Integer.toString(broker.getId()),
            "--config",
            broker.getConfigFile().toString()),
        directory);
  }
}
