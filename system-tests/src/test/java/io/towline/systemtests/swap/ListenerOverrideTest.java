package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** journal/bugs/network/N-040-swap-drops-dynamic-authentication.md */
class ListenerOverrideTest {
  private static final String KEY = "ssl.client.auth";

  @TempDir Path directory;

  @Test
  void refusesASwapUntilTheFileHasTheDynamicValue() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      var resource = new ConfigResource(ConfigResource.Type.BROKER, String.valueOf(broker.getId()));
      AdminOperations.setConfig(cluster.getAdmin(), resource, KEY, "required");
      cluster.waitUntilBrokersCaughtUp();
      broker.terminate();

      ChildProcess.Result preflight = runPreflight(broker);
      assertThat(preflight.output()).contains("dynamic values of " + KEY);
      assertThat(preflight.exitStatus()).isOne();
      broker.start(Distribution.TOWLINE);
      assertThat(broker.waitForExit()).contains("dynamic values of " + KEY).doesNotContain("\tat ");
      assertThat(broker.getDataDirectory().resolve(".kafka_cleanshutdown")).exists();

      broker.setProperty(KEY, "required");
      runPreflight(broker).requireSuccess();
      broker.start(Distribution.TOWLINE);
      cluster.waitUntilServing();
    }
  }

  private ChildProcess.Result runPreflight(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
        directory);
  }
}
