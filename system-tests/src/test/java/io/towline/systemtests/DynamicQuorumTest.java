package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DynamicQuorumTest {
  @TempDir Path directory;

  @Test
  void upgradesAStaticQuorumAndLetsAReplacedDiskJoinByItself() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      assertThat(readDirectoryIds(cluster).values()).containsOnly(Uuid.ZERO_UUID);
      // The leader refuses until every voter has registered and reported its directory.
      cluster.waitUntil(
          "the upgrade",
          () ->
              ChildProcess.run(
                      Distribution.STOCK_4_4.createCommand(
                          "features",
                          "--bootstrap-server",
                          cluster.getBootstrapServers(),
                          "upgrade",
                          "--feature",
                          "kraft.version=1"),
                      directory)
                  .output()
                  .contains("kraft.version was upgraded to 1"));
      cluster.waitUntil(
          "directory ids", () -> !readDirectoryIds(cluster).containsValue(Uuid.ZERO_UUID));
      cluster.waitUntil(
          "kraft.version=1 on the broker",
          () ->
              cluster
                      .getAdmin()
                      .describeFeatures()
                      .featureMetadata()
                      .get()
                      .finalizedFeatures()
                      .get("kraft.version")
                      .maxVersionLevel()
                  == 1);

      Node replaced = cluster.findLeader();
      Uuid oldDirectoryId = readDirectoryIds(cluster).get(replaced.getId());
      replaced.kill();
      formatForAutoJoin(cluster, replaced);
      replaced.start();
      cluster.waitUntil(
          "the new directory as a voter",
          () -> {
            Map<Integer, Uuid> voters = readDirectoryIds(cluster);
            return voters.size() == 3 && !voters.containsValue(oldDirectoryId);
          });
      cluster.waitUntilCaughtUp();

      // With another voter down, a commit needs the new one.
      cluster.getControllers().stream()
          .filter(node -> !node.equals(replaced))
          .findFirst()
          .orElseThrow()
          .kill();
      cluster.createTopics(new NewTopic("after", 1, (short) 1));
      cluster.requireNoCrash();
    }
  }

  private void formatForAutoJoin(Cluster cluster, Node node) throws IOException {
    Files.move(node.getDataDirectory(), directory.resolve("old-disk"));
    Files.writeString(
        node.getConfigFile(),
        Files.readString(node.getConfigFile())
            .replaceFirst(
                "controller.quorum.voters=.*",
                "controller.quorum.auto.join.enable=true\ncontroller.quorum.bootstrap.servers="
                    + cluster.getBootstrapControllers()));
    node.formatStorage("--no-initial-controllers");
  }

  private static Map<Integer, Uuid> readDirectoryIds(Cluster cluster) {
    return cluster.describeQuorum().voters().stream()
        .collect(
            Collectors.toMap(
                QuorumInfo.ReplicaState::replicaId, QuorumInfo.ReplicaState::replicaDirectoryId));
  }
}
