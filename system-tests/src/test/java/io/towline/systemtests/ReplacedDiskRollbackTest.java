package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("smoke")
class ReplacedDiskRollbackTest {
  @TempDir Path directory;

  @Test
  void olderStockStartsOnADiskThatTowlineFormatted() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(3, Distribution.STOCK_4_0).start()) {
      Node replaced = cluster.getControllers().getLast();
      replaced.terminate();
      Files.move(replaced.getDataDirectory(), directory.resolve("lost"));
      ChildProcess.run(
              Distribution.TOWLINE.createCommand(
                  "format",
                  "--config",
                  replaced.getConfigFile().toString(),
                  "--cluster-id",
                  cluster.getClusterId()),
              directory)
          .requireSuccess();
      replaced.start(Distribution.TOWLINE);
      Waits.waitUntil(
          "the replaced controller has recovered", () -> replaced.readLog().contains("Recovered"));
      cluster.waitUntilServing();

      replaced.swap(Distribution.STOCK_4_0);

      cluster.waitUntilServing();
      cluster.requireNoCrash();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }
}
