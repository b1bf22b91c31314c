package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters that use what only stock brokers serve. */
class StockFeatureTest {
  private static final String TOPIC = "jobs";
  private static final NewTopic TIERED_TOPIC =
      new NewTopic("archive", 1, (short) 1).configs(Map.of("remote.storage.enable", "true"));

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
      Admin admin = cluster.getAdmin();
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

      assertThatThrownBy(() -> admin.createTopics(List.of(TIERED_TOPIC)).all().get())
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining("Towline");
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private ChildProcess.Result runPreflight(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
        directory);
  }
}
