package io.towline.systemtests.swap;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterKindTest {
  @Test
  void tellsTheKindOfVotersThatDoNotRegister(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_4)
            .addControllers(2, Distribution.TOWLINE)
            .addFormatArguments("--release-version", "3.6")
            .format()) {
      cluster.getNodes().forEach(Node::start);
      String configFile = cluster.getNode(2).getConfigFile().toString();

      cluster.waitUntil(
          "the kind of every voter",
          () -> {
            String output =
                ChildProcess.run(
                        Distribution.TOWLINE.createCommand(
                            "status", "--json", "--config", configFile),
                        directory)
                    .output();
            return Pattern.compile("\"kind\": ?\"(\\w+)\"")
                .matcher(output)
                .results()
                .map(match -> match.group(1))
                .toList()
                .equals(List.of("stock", "towline", "towline"));
          });
    }
  }
}
