package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker is killed after the leader has appended its registration, and before the response. */
class InterruptedRegistrationTest {
  @TempDir Path directory;

  @Test
  void doesNotTakeTheNextStartForALossOfRecords() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("controller.quorum.fetch.timeout.ms", "120000")
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      Node leader = cluster.findLeader();
      List<Node> followers =
          cluster.getControllers().stream().filter(node -> !node.equals(leader)).toList();
      broker.terminate();
      // Release 0.2.0 kept the pending registration there.
      Files.write(broker.getDataDirectory().resolve("towline-registration"), new byte[24]);
      followers.forEach(Node::pause);
      broker.start();
      cluster.waitUntil("the registration", () -> leader.readLog().contains(": clean restart"));
      assertThat(broker.readLog()).doesNotContain("Registered broker");

      broker.kill();
      try (Stream<Path> files = Files.walk(directory)) {
        assertThat(
                files.filter(
                    file -> file.getFileName().toString().startsWith("towline-registration")))
            .as("pending registrations that a backup of a log directory would contain")
            .noneMatch(file -> Files.exists(file.resolveSibling("meta.properties")));
      }
      followers.forEach(Node::resume);
      broker.start();
      cluster.waitUntilServing();

      assertThat(cluster.getControllers())
          .noneMatch(controller -> controller.readLog().contains("unclean restart"));
    }
  }
}
