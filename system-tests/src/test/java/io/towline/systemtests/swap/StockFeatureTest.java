package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker without a usable remote store stays out of a cluster with tiered topics. */
class StockFeatureTest {
  private static final String TOPIC = "jobs";

  @TempDir Path directory;

  @Test
  void refusesUntilNoTopicIsTiered() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.STOCK_4_4)
                .addBrokers(1, Distribution.TOWLINE)
                .format();
        Admin controllerAdmin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      Node broker = cluster.getNode(101);
      Node newBroker = cluster.getNode(102);
      cluster.getNode(1).setProperty("remote.log.storage.system.enable", "true");
      cluster.getNode(1).start();
      broker.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));

      // The stock broker has no remote storage plug-in, so a topic is tiered only while it is
      // stopped.
      broker.terminate();
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.storage.enable",
          "true");
      assertThat(runPreflight(broker).output()).contains("the tiered topic " + TOPIC);
      newBroker.start();
      assertThat(newBroker.waitForExit())
          .contains("the tiered topic " + TOPIC)
          .doesNotContain("\tat ");
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.log.delete.on.disable",
          "true");
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.storage.enable",
          "false");

      broker.start(Distribution.STOCK_4_4);
      cluster.waitUntilServing();
      runPreflight(broker).requireSuccess();
      newBroker.start();
      cluster.waitUntilServing();
      broker.swap(Distribution.TOWLINE);
      cluster.waitUntilServing();

      newBroker.terminate();
      newBroker.setProperty("remote.log.storage.system.enable", "true");
      newBroker.setProperty("remote.log.storage.manager.class.name", "example.AbsentStore");
      newBroker.start();
      assertThat(newBroker.waitForExit()).contains("cannot load it as a RemoteStorageManager");
      assertThat(runPreflight(newBroker).output())
          .contains("cannot load it as a RemoteStorageManager");
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private ChildProcess.Result runPreflight(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
        directory);
  }
}
