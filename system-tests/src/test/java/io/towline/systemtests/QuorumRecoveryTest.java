package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The runbooks of docs/operations/recovery.md that use {@code towline quorum recover}, on real
 * processes.
 */
class QuorumRecoveryTest {
  private static final byte MATCH_ANY = 1;

  @TempDir Path directory;

  @Test
  void restoresDynamicQuorumFromItsBestSurvivor() throws Exception {
    try (Cluster cluster = createBuilder(5).enableDynamicQuorum().start()) {
      Node best = cluster.getNode(1);
      Node lagging = cluster.getNode(2);
      Node broker = cluster.getNode(101);
      cluster.waitUntilCaughtUp();
      assertThat(recover(best, "--execute").output()).containsIgnoringCase("lock");
      lagging.kill();
      assertThat(recover(lagging, "--compare", broker.getDataDirectory().toString()).output())
          .contains(broker.getDataDirectory() + " is locked by another process");
      createTopic(cluster, "before");
      stopQuorumAfterCatchUp(cluster, best);
      Map<Path, String> files = readFiles(lagging);

      String dryRun =
          recover(lagging, "--compare", best.getDataDirectory().toString()).requireSuccess();
      var refused = recover(lagging, "--compare", best.getDataDirectory().toString(), "--execute");

      assertThat(dryRun)
          .containsPattern("loses \\d+ records of node 1")
          .contains("loses no record", "Nothing was changed");
      assertThat(refused.output()).contains("node 1 has a later log");
      assertThat(refused.exitStatus()).isNotZero();
      assertThat(readFiles(lagging)).isEqualTo(files);

      recover(
              best,
              "--compare",
              broker.getDataDirectory().toString(),
              "--voters",
              "1@" + best.getAddress(),
              "--execute")
          .requireSuccess();
      best.start();
      lagging.start();
      broker.start();

      assertKeepsTopics(cluster);
      QuorumInfo quorum = cluster.describeQuorum();
      assertThat(quorum.voters()).extracting(QuorumInfo.ReplicaState::replicaId).containsExactly(1);
      cluster.waitUntil(
          "the other survivor observes",
          () ->
              cluster.describeQuorum().observers().stream()
                  .anyMatch(observer -> observer.replicaId() == 2));
    }
  }

  @Test
  void restoresStaticQuorumWithReformattedVoters() throws Exception {
    try (Cluster cluster = createBuilder(3).start()) {
      Node survivor = cluster.getNode(1);
      createTopic(cluster, "before");
      // A reformatted leader would learn of its loss from the survivor, and log another message.
      run("quorum", "transfer", "1", "--bootstrap-controller", survivor.getAddress())
          .requireSuccess();
      stopQuorumAfterCatchUp(cluster, survivor);

      for (Node lost : List.of(cluster.getNode(2), cluster.getNode(3))) {
        Files.move(lost.getDataDirectory(), lost.getDirectory().resolve("lost"));
        run(
                "format",
                "--config",
                lost.getConfigFile().toString(),
                "--cluster-id",
                cluster.getClusterId())
            .requireSuccess();
      }
      Node reformatted = cluster.getNode(2);
      assertThat(recover(reformatted, "--execute").output()).contains("node 2 has no records");
      cluster.getControllers().forEach(Node::start);
      Waits.waitUntil(
          "the quorum waits for an operator",
          () -> reformatted.readLog().contains("committed ones may be lost"));
      try (var connection = new WireConnection(reformatted)) {
        var request =
            new DescribeAclsRequest(MATCH_ANY, null, MATCH_ANY, null, null, MATCH_ANY, MATCH_ANY);
        assertThatIOException().isThrownBy(() -> connection.send(request, 3));
      }

      survivor.kill();
      assertThat(recover(survivor, "--execute").output())
          .contains("Nothing was changed", "Add --compare", "--trust-clock");
      Path emptyDirectory = Files.createDirectory(directory.resolve("without-log"));
      Files.copy(
          reformatted.getDataDirectory().resolve("meta.properties"),
          emptyDirectory.resolve("meta.properties"));
      assertThat(recover(survivor, "--execute", "--compare", emptyDirectory.toString()).output())
          .contains("Nothing was changed", "that has a metadata log");
      recover(survivor, "--execute", "--trust-clock").requireSuccess();
      survivor.start();
      cluster.getNode(101).start();

      assertKeepsTopics(cluster);
      cluster.waitUntilCaughtUp();
    }
  }

  /** KAFKA-20427. A port stands in for the host name: the old addresses refuse connections. */
  @Test
  void restoresDynamicQuorumAfterEveryAddressChanged() throws Exception {
    try (Cluster cluster = createBuilder(3).enableDynamicQuorum().start();
        var ports = PortBlock.reserve()) {
      Node first = cluster.getNode(1);
      createTopic(cluster, "before");
      stopQuorumAfterCatchUp(cluster, first);
      Function<Node, String> getAddress =
          node -> PortBlock.HOST + ":" + ports.getPort(node.getId());
      List<Node> controllers = cluster.getControllers();
      for (Node node : cluster.getNodes()) {
        String lines =
            "controller.quorum.bootstrap.servers="
                + controllers.stream().map(getAddress).collect(Collectors.joining(","))
                + "\n";
        if (controllers.contains(node)) {
          lines += "listeners=CONTROLLER://" + getAddress.apply(node) + "\n";
        }
        Files.writeString(node.getConfigFile(), lines, StandardOpenOption.APPEND);
      }
      first.start();
      Waits.waitUntil(
          "the log names a stale address",
          () -> first.readLog().contains("2=" + cluster.getNode(2).getAddress() + " REFUSED"));
      first.kill();

      String voters =
          controllers.stream()
              .map(node -> node.getId() + "@" + getAddress.apply(node))
              .collect(Collectors.joining(","));
      recover(first, "--voters", voters, "--execute", "--trust-clock").requireSuccess();
      cluster.getNodes().forEach(Node::start);

      assertKeepsTopics(cluster);
    }
  }

  private ClusterBuilder createBuilder(int controllerCount) {
    return new ClusterBuilder(directory)
        .addControllers(controllerCount, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE);
  }

  /** Stops every node once {@code survivor} has all that the broker has applied. */
  private static void stopQuorumAfterCatchUp(Cluster cluster, Node survivor) {
    cluster.getNode(101).terminate();
    try (Admin admin = cluster.createControllerAdmin(survivor.getAddress())) {
      Callable<QuorumInfo> describe = () -> admin.describeMetadataQuorum().quorumInfo().get();
      long commitOffset = Waits.retryUntilSuccess("a quorum leader", describe).highWatermark();
      cluster.waitUntil(
          survivor + " has the committed log",
          () ->
              describe.call().voters().stream()
                  .anyMatch(voter ->
                      voter.replicaId() == survivor.getId()
                          && voter.logEndOffset() >= commitOffset));
    }
    cluster.getControllers().stream().filter(Node::isStarted).forEach(Node::kill);
  }

  private static void createTopic(Cluster cluster, String name) throws Exception {
    cluster.createTopics(new NewTopic(name, 1, (short) 1));
  }

  private static void assertKeepsTopics(Cluster cluster) throws Exception {
    createTopic(cluster, "after");
    assertThat(cluster.getAdmin().listTopics().names().get()).contains("before", "after");
  }

  private static Map<Path, String> readFiles(Node node) throws IOException {
    var contents = new HashMap<Path, String>();
    for (Path file : node.listMetadataFiles("")) {
      contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
    }
    return contents;
  }

  private ChildProcess.Result recover(Node node, String... options) {
    return run(
        "quorum",
        Stream.concat(
                Stream.of("recover", "--config", node.getConfigFile().toString()),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private ChildProcess.Result run(String tool, String... arguments) {
    return ChildProcess.run(Distribution.TOWLINE.createCommand(tool, arguments), directory);
  }
}
