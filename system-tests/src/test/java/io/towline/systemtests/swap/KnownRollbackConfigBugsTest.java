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
import java.nio.file.StandardOpenOption;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRollbackConfigBugsTest {
  private static final ConfigResource DEFAULTS = new ConfigResource(ConfigResource.Type.BROKER, "");

  @TempDir Path directory;

  // journal/bugs/migration/M-1371-stock-ignores-other-configs.md
  @Test
  void refusesAReferenceThatStockCannotResolve() throws Exception {
    Path values = Files.writeString(directory.resolve("values"), "bytes=2000000\n");
    try (Cluster cluster = startCluster();
        Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      Node broker = cluster.getBrokers().getFirst();
      broker.kill();
      Files.writeString(
          broker.getConfigFile(),
          "\nconfig.providers=file\nconfig.providers.file.class=org.apache.kafka.common.config.provider.FileConfigProvider\n",
          StandardOpenOption.APPEND);
      AdminOperations.setConfig(
          admin, DEFAULTS, "message.max.bytes", "${file:%s:bytes}".formatted(values));
      int exitStatus = runCheckpoint(broker);

      assertThatThrownBy(() -> assertThat(exitStatus).isNotZero())
          .isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/migration/M-1372-checkpoint-misses-later-default.md
  @Test
  void refusesARetentionThatOnlyAStoppedQuorumHas() throws Exception {
    try (Cluster cluster = startCluster()) {
      Node broker = cluster.getBrokers().getFirst();
      broker.kill();
      try (Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
        AdminOperations.setConfig(admin, DEFAULTS, "log.retention.ms", "-1");
      }
      cluster.getControllers().getFirst().kill();
      int exitStatus = runCheckpoint(broker);

      assertThatThrownBy(() -> assertThat(exitStatus).isNotZero())
          .isInstanceOf(AssertionError.class);
    }
  }

  private Cluster startCluster() throws Exception {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .start();
  }

  private static int runCheckpoint(Node node) {
    return ChildProcess.run(
            Distribution.TOWLINE.createCommand("checkpoint", node.getConfigFile().toString()),
            node.getDirectory())
        .exitStatus();
  }
}
