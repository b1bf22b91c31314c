package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Controllers find each other by names, which each JVM resolves from a file of the test. */
class NameResolutionTest {
  private static final int READY = 200;

  @TempDir Path directory;

  @Test // strimzi-kafka-operator#12760
  void quorumFormsOnceNamesResolveAndFollowsChangedAddress() throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "");
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(2, Distribution.TOWLINE).format()) {
      List<Node> nodes = cluster.getControllers();
      String voters =
          nodes.stream()
              .map(node -> node.getId() + "@" + getNamedAddress(node))
              .collect(Collectors.joining(","));
      for (Node node : nodes) {
        node.setProperty("controller.quorum.voters", voters);
        node.setProperty("advertised.listeners", "CONTROLLER://" + getNamedAddress(node));
        node.setCommandEditor(command ->
            command
                .environment()
                .merge("TOWLINE_JAVA_OPTS", " -Djdk.net.hosts.file=" + hostsFile, String::concat));
        node.start();
      }
      cluster.waitUntil(
          "no node is ready",
          () -> getReadiness(nodes.getFirst()) != READY && getReadiness(nodes.getLast()) != READY);

      Files.writeString(hostsFile, "127.0.0.1 voter-1.test\n127.0.0.1 voter-2.test\n");
      cluster.waitUntil(
          "the quorum forms",
          () -> getReadiness(nodes.getFirst()) == READY && getReadiness(nodes.getLast()) == READY);

      // With two voters, an election needs a connection from each to the other.
      Node moved = nodes.getLast();
      moved.kill();
      cluster.waitUntil(
          "the remaining node is not ready", () -> getReadiness(nodes.getFirst()) != READY);
      Files.writeString(hostsFile, "127.0.0.1 voter-1.test\n127.0.0.2 voter-2.test\n");
      moved.setProperty("listeners", "CONTROLLER://127.0.0.2:" + moved.getPort());
      moved.start();
      cluster.waitUntil(
          "the quorum forms again",
          () -> getReadiness(nodes.getFirst()) == READY && getReadiness(moved) == READY);
      assertThat(nodes.getFirst().readLog()).containsOnlyOnce("Starting node");
    }
  }

  private static String getNamedAddress(Node node) {
    return "voter-%d.test:%d".formatted(node.getId(), node.getPort());
  }

  private static int getReadiness(Node node) throws IOException, InterruptedException {
    return node.fetchHttp("/ready").statusCode();
  }
}
