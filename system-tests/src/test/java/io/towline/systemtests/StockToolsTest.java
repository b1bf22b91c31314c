package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PropertiesFile;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs stock 4.4.0's command-line tools against Towline controllers and their files. */
@Execution(ExecutionMode.SAME_THREAD)
class StockToolsTest {
  @TempDir static Path directory;
  private static Cluster cluster;
  private static String commandConfig;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(2, Distribution.STOCK_4_4)
            .enableDynamicQuorum()
            .enableSecurity()
            .addFormatArguments("--release-version", "4.1-IV1")
            .setProperty("metadata.log.max.record.bytes.between.snapshots", "1000")
            .start();
    commandConfig =
        PropertiesFile.write(
                directory.resolve("client.properties"),
                cluster.buildSecurityProperties(Security.NODE_USER))
            .toString();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void describesAndChangesVotersWithMetadataQuorum() throws IOException {
    assertThat(runOnBrokers("metadata-quorum", "describe --status"))
        .containsPattern("ClusterId: +" + cluster.getClusterId())
        .containsPattern("LeaderId: +" + cluster.findLeader().getId());
    assertThat(runOnControllers("metadata-quorum", "describe --replication"))
        .contains("Leader", "Follower", "Observer");

    QuorumInfo quorum = cluster.describeQuorum();
    var voter =
        quorum.voters().stream()
            .filter(state -> state.replicaId() != quorum.leaderId())
            .findFirst()
            .orElseThrow();
    runOnControllers(
        "metadata-quorum",
        "remove-controller --controller-id %d --controller-directory-id %s"
            .formatted(voter.replicaId(), voter.replicaDirectoryId()));
    assertThat(cluster.describeQuorum().voters()).hasSize(2);

    // The tool takes the new voter's identity and the client settings from one file.
    Path voterConfig = directory.resolve("add-controller.properties");
    Files.writeString(
        voterConfig,
        Files.readString(cluster.getNode(voter.replicaId()).getConfigFile())
            + Files.readString(Path.of(commandConfig)));
    runTool(
        "metadata-quorum",
        "add-controller",
        "--bootstrap-controller",
        cluster.getBootstrapControllers(),
        "--command-config",
        voterConfig.toString());
    assertThat(cluster.describeQuorum().voters()).hasSize(3);
  }

  @Test
  void upgradesMetadataVersionWithFeatures() {
    assertThat(runOnControllers("features", "describe"))
        .containsPattern("metadata.version.*FinalizedVersionLevel: 4.1-IV1");
    assertThat(runOnBrokers("features", "upgrade --release-version 4.2-IV1"))
        .contains("metadata.version was upgraded");
    cluster.waitUntilCaughtUp();
    assertThat(runOnControllers("features", "describe"))
        .containsPattern("metadata.version.*FinalizedVersionLevel: 4.2-IV1");
  }

  @Test
  void printsIdAndEndpointsWithCluster() {
    String[] options = {
      "--bootstrap-controller", cluster.getBootstrapControllers(), "--command-config", commandConfig
    };
    assertThat(runSubcommand("cluster", "cluster-id", options))
        .contains("Cluster ID: " + cluster.getClusterId());
    assertThat(runSubcommand("cluster", "list-endpoints", options))
        .contains(
            cluster.getControllers().stream()
                .map(node -> Integer.toString(node.getPort()))
                .toList());
  }

  @Test
  void createsGrowsAndDeletesWithTopics() {
    runOnBrokers(
        "topics",
        "--create --topic invoices --partitions 2 --replication-factor 2 --config cleanup.policy=compact");
    runOnBrokers("topics", "--alter --topic invoices --partitions 3");
    assertThat(runOnBrokers("topics", "--describe --topic invoices"))
        .contains("PartitionCount: 3", "cleanup.policy=compact");
    runOnBrokers("topics", "--delete --topic invoices");
    assertThat(runOnBrokers("topics", "--list")).doesNotContain("invoices");
  }

  @Test
  void changesConfigsQuotasAndCredentialsWithConfigs() {
    runOnControllers(
        "configs",
        "--entity-type brokers --entity-default --alter --add-config log.retention.ms=86400000");
    assertThat(runOnBrokers("configs", "--entity-type brokers --entity-default --describe"))
        .contains("log.retention.ms=86400000");
    runOnBrokers("configs", "--user carrier --alter --add-config producer_byte_rate=1024");
    runOnBrokers(
        "configs",
        "--user carrier --alter --add-config SCRAM-SHA-256=[iterations=8192,password=secret]");
    assertThat(runOnBrokers("configs", "--user carrier --describe"))
        .contains("producer_byte_rate=1024", "SCRAM-SHA-256=iterations=8192");
  }

  @Test
  void changesALogLevelWithConfigs() {
    // The tool sends the request to the controller that --entity-name names.
    String logger = "--entity-type broker-loggers --entity-name 1 ";
    runOnControllers("configs", logger + "--alter --add-config io.towline.raft=DEBUG");
    assertThat(runOnControllers("configs", logger + "--describe"))
        .contains("io.towline.raft=DEBUG", "root=INFO");
    runOnControllers("configs", logger + "--alter --delete-config io.towline.raft");
    assertThat(runOnControllers("configs", logger + "--describe")).doesNotContain("=DEBUG");
  }

  @Test
  void addsListsAndRemovesWithAcls() {
    String acl = "--allow-principal User:auditor --operation Read --topic ledger";
    runOnBrokers("acls", "--add " + acl);
    assertThat(runOnControllers("acls", "--list"))
        .contains("name=ledger", "principal=User:auditor");
    runOnControllers("acls", "--remove --force " + acl);
    assertThat(runOnBrokers("acls", "--list")).doesNotContain("auditor");
  }

  @Test
  void movesReplicaAndLeaderWithReassignPartitionsAndLeaderElection() throws Exception {
    cluster.createTopics(new NewTopic("routes", Map.of(0, List.of(101))));
    String plan =
        "{\"version\":1,\"partitions\":[{\"topic\":\"routes\",\"partition\":0,\"replicas\":[102,101]}]}";
    String planFile = Files.writeString(directory.resolve("plan.json"), plan).toString();
    String[] options = {
      "--bootstrap-server",
      cluster.getBootstrapServers(),
      "--command-config",
      commandConfig,
      "--reassignment-json-file",
      planFile
    };
    runTool("reassign-partitions", "--execute", options);
    cluster.waitUntil(
        "reassignment",
        () ->
            runTool("reassign-partitions", "--verify", options).contains("routes-0 is completed"));
    assertThat(
            runOnBrokers(
                "leader-election", "--election-type preferred --topic routes --partition 0"))
        .contains("routes-0");
    assertThat(runOnBrokers("topics", "--describe --topic routes")).contains("Leader: 102");
  }

  @Test
  void readsLogAndSnapshotWithDumpLogAndMetadataShell() throws Exception {
    cluster.createTopics(new NewTopic("archive", 30, (short) 1));
    Node leader = cluster.findLeader();
    long endOffset = cluster.describeQuorum().highWatermark();
    Node follower =
        cluster.getControllers().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();
    cluster.waitUntil(
        "a snapshot past offset " + endOffset,
        () -> Node.parseOffset(follower.listMetadataFiles(".checkpoint").getLast()) >= endOffset);
    // The shell takes the directory's lock.
    follower.terminate();
    try {
      String segments =
          follower.listMetadataFiles(".log").stream()
              .map(Path::toString)
              .collect(Collectors.joining(","));
      String snapshot = follower.listMetadataFiles(".checkpoint").getLast().toString();
      for (String files : List.of(segments, snapshot)) {
        assertThat(runTool("dump-log", "--cluster-metadata-decoder", "--files", files))
            .contains("REGISTER_BROKER_RECORD", "\"name\":\"archive\"")
            .doesNotContain("isvalid: false", "invalid bytes", "Error at");
      }
      assertShellListsTopic(snapshot, "archive");
    } finally {
      follower.start();
      cluster.waitUntilCaughtUp();
    }
  }

  /**
   * The shell runs commands on an empty image until another of its threads has published the
   * snapshot, so a command on its command line can miss the snapshot.
   */
  private static void assertShellListsTopic(String snapshot, String topic) throws IOException {
    try (var shell =
        ChildProcess.start(
            Distribution.STOCK_4_4.createCommand("metadata-shell", List.of("--snapshot", snapshot)),
            directory.resolve("metadata-shell.log"))) {
      Waits.waitUntil(
          "topic " + topic + " in the output of the shell",
          () -> {
            shell.requireAlive();
            shell.writeInputLine("ls /image/topics/byName");
            return shell.readOutput().contains(topic);
          });
      shell.writeInputLine("exit");
      assertThat(shell.waitForExit()).isZero();
    }
  }

  private static String runOnBrokers(String tool, String words) {
    cluster.waitUntilBrokersCaughtUp();
    return runTool(
        tool,
        words,
        "--bootstrap-server",
        cluster.getBootstrapServers(),
        "--command-config",
        commandConfig);
  }

  private static String runOnControllers(String tool, String words) {
    return runTool(
        tool,
        words,
        "--bootstrap-controller",
        cluster.getBootstrapControllers(),
        "--command-config",
        commandConfig);
  }

  /** Runs {@code tool} with {@code options}, followed by the space-separated {@code words}. */
  private static String runTool(String tool, String words, String... options) {
    return runArguments(tool, Stream.concat(Stream.of(options), Stream.of(words.split(" "))));
  }

  private static String runSubcommand(String tool, String subcommand, String... options) {
    return runArguments(tool, Stream.concat(Stream.of(subcommand), Stream.of(options)));
  }

  private static String runArguments(String tool, Stream<String> arguments) {
    return ChildProcess.run(
            Distribution.STOCK_4_4.createCommand(tool, arguments.toList()), directory)
        .requireSuccess();
  }
}
