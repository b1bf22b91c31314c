package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code towline checkpoint} refuses the dynamic configs and directories that stock rejects. */
class BrokerRollbackCheckTest {
  private static final ConfigResource DEFAULTS = new ConfigResource(ConfigResource.Type.BROKER, "");

  @Test
  void refusesABrokerUntilStockAcceptsItsConfigsAndDirectories(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = startCluster(directory);
        Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      Node broker = cluster.getBrokers().getFirst();
      broker.kill();
      AdminOperations.setConfig(admin, DEFAULTS, "num.replica.fetchers", "4");
      AdminOperations.setConfig(admin, DEFAULTS, "log.retention.ms", "-1");
      Path foreign = Files.createDirectory(broker.getDataDirectory().resolve("lost+found"));
      Path deleted =
          Files.createDirectory(broker.getDataDirectory().resolve("t-0.1-stray.1-towline-delete"));

      ChildProcess.Result refusal = runCheckpoint(broker);

      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.output())
          .contains("num.replica.fetchers=4 (expected 1 to 2)", "Kafka would exit at " + foreign);
      assertThat(deleted).doesNotExist();

      Files.delete(foreign);
      AdminOperations.setConfig(admin, DEFAULTS, "num.replica.fetchers", "2");
      ChildProcess.Result retentionRefusal = runCheckpoint(broker);

      assertThat(retentionRefusal.exitStatus()).isNotZero();
      assertThat(retentionRefusal.output()).contains("into the file: log.retention.ms=-1");

      broker.setProperty("log.retention.ms", "-1");
      runCheckpoint(broker).requireSuccess();
    }
  }

  // Expected to fail: journal/bugs/migration/M-1372-checkpoint-misses-later-default.md
  @Test
  void refusesAStaleBrokerWithoutAQuorum(@TempDir Path directory) throws Exception {
    try (Cluster cluster = startCluster(directory);
        Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      Node broker = cluster.getBrokers().getFirst();
      broker.kill();
      AdminOperations.setConfig(admin, DEFAULTS, "num.replica.fetchers", "4");
      cluster.getControllers().getFirst().kill();

      ChildProcess.Result result = runCheckpoint(broker);

      assertThat(result.output()).contains("latest dynamic broker configs were not checked");
      assertThatThrownBy(() -> assertThat(result.exitStatus()).isNotZero())
          .isInstanceOf(AssertionError.class);
    }
  }

  private static Cluster startCluster(Path directory) throws Exception {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .start();
  }

  private static ChildProcess.Result runCheckpoint(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("checkpoint", node.getConfigFile().toString()),
        node.getDirectory());
  }
}
