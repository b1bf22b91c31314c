package io.towline.systemtests.replica;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Towline controller stops while a stock broker's election waits for its heartbeat. */
class DeferredElectionHandoverTest {
  private static final String KEY = "min.insync.replicas";

  @Test
  void stockSuccessorInheritsALeader(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.STOCK_4_4)
            .setProperty("auto.leader.rebalance.enable", "false")
            .addFormatArguments(
                "--release-version", "4.0-IV3", "--feature", "eligible.leader.replicas.version=1")
            .start()) {
      var topic =
          new TopicFixture(
              cluster,
              new NewTopic("events", Map.of(0, List.of(101, 102))).configs(Map.of(KEY, "1")));
      topic.waitForIsrSize(2);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
      var operation = new AlterConfigOp(new ConfigEntry(KEY, "2"), AlterConfigOp.OpType.SET);
      cluster.getAdmin().incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
      cluster.getNode(102).terminate();
      Node controller = cluster.getControllers().getFirst();

      controller.terminate();
      controller.start(Distribution.STOCK_4_4);

      topic.waitForIsrSize(1);
      cluster.waitUntil("a leader", () -> topic.describePartition().leader() != null);
    }
  }
}
