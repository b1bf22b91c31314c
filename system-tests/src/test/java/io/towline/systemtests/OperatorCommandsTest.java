package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the inspection and leadership commands against a mixed quorum with TLS, SASL and ACLs. */
class OperatorCommandsTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;
  private Cluster cluster;

  @Test
  void inspectsASecuredMixedQuorumAndTransfersLeadership() throws Exception {
    try (Cluster started =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.STOCK_4_4)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .disableBrokerTimeouts()
            .enableSecurity()
            .addFormatArguments("--add-scram", "SCRAM-SHA-256=[name=auditor,password=secret]")
            .start()) {
      cluster = started;
      // The cluster's default is 1 if a stock controller happens to be the first leader.
      var topic =
          new NewTopic("shipments", 4, (short) 3).configs(Map.of("min.insync.replicas", "2"));
      cluster.createTopics(topic);
      checkStatus();
      checkLogDump();
      checkPreflight();
      checkTransfer();
      checkSafeToStop();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void transferFromAStockLeaderSparesAnotherClusterAtTheTargetsAddress() throws Exception {
    try (Cluster own =
            new ClusterBuilder(Files.createDirectory(directory.resolve("own")))
                .addControllers(2, Distribution.STOCK_4_4)
                .addControllers(1, Distribution.TOWLINE)
                .start();
        Cluster other =
            new ClusterBuilder(Files.createDirectory(directory.resolve("other")))
                .addControllers(1, Distribution.TOWLINE)
                .format()) {
      cluster = own;
      for (String targetId : List.of("3", "2")) {
        own.waitUntilCaughtUp();
        runAsNode("quorum", "transfer", targetId).requireSuccess();
      }
      // The two nodes exchange their ports. The target still fetches from its leader.
      Node target = own.getNode(3);
      Node foreign = other.getNode(1);
      target.terminate();
      target.setProperty("listeners", "CONTROLLER://" + foreign.getAddress());
      foreign.setProperty("listeners", "CONTROLLER://" + target.getAddress());
      foreign.setProperty("controller.quorum.voters", "1@" + target.getAddress());
      foreign.start();
      target.start();

      String leaderAddress = own.getNode(2).getAddress();
      own.waitUntil(
          "the transfer is refused",
          () ->
              run("quorum", "transfer", "3", "--bootstrap-controller", leaderAddress)
                  .output()
                  .contains(target.getAddress() + " names leader 1 of epoch 1, expected"));
    }
  }

  private void checkStatus() throws IOException {
    cluster.waitUntil(
        "status shows each voter's kind",
        () ->
            readStatus()
                .get("voters")
                .findValuesAsText("kind")
                .equals(List.of("stock", "stock", "towline")));
    JsonNode status = readStatus();
    assertThat(status.get("brokers").findValuesAsText("state"))
        .containsExactly("active", "active", "active");
    assertThat(status.at("/partitions/total").asInt()).isEqualTo(4);

    var clientProperties = new Properties();
    clientProperties.putAll(cluster.buildSecurityProperties(Security.NODE_USER));
    Path clientFile = directory.resolve("client.properties");
    try (OutputStream output = Files.newOutputStream(clientFile)) {
      clientProperties.store(output, null);
    }
    String address = cluster.getNode(1).getAddress();
    assertThat(
            run(
                    "status",
                    "--bootstrap-controller",
                    address,
                    "--command-config",
                    clientFile.toString())
                .requireSuccess())
        .contains("Brokers: 3 registered", "Partitions: 4 in 1 topics, 0 offline");
    assertThat(run("status", "--bootstrap-controller", address).exitStatus())
        .as("without credentials")
        .isEqualTo(1);
  }

  private void checkLogDump() throws IOException {
    String fromQuorum = runAsNode("log", "dump").requireSuccess();
    String fromLockedDirectory =
        run("log", "dump", cluster.findLeader().getDataDirectory().toString()).requireSuccess();
    assertThat(fromLockedDirectory).startsWith(fromQuorum);
    var records = new HashMap<String, JsonNode>();
    for (String line : fromQuorum.lines().toList()) {
      records.put(JSON.readTree(line).get("type").asText(), JSON.readTree(line).get("data"));
    }
    assertThat(records.get("TopicRecord").get("name").asText()).isEqualTo("shipments");
    assertThat(records.get("UserScramCredentialRecord").get("storedKey").asText())
        .isEqualTo("[hidden]");
  }

  private void checkPreflight() throws IOException {
    Path configFile = cluster.getNode(1).getConfigFile();
    assertThat(run("preflight", configFile.toString()).requireSuccess())
        .contains("3 brokers, 1 topics, 4 partitions", "fdatasync", "leads epoch", "0 failures");

    assertThat(run("preflight", configFile.toString()).output())
        .contains("can query all 3 active brokers");

    Path otherNodeFile =
        Files.writeString(
            directory.resolve("wrong-node.properties"),
            Files.readString(configFile) + "\nnode.id=2\n");
    ChildProcess.Result result = run("preflight", otherNodeFile.toString());
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains("FAIL", "is formatted for node.id=1");

    // A formatted first entry of log.dirs would hide the metadata log in the second.
    Path dataDirectory = cluster.getNode(1).getDataDirectory();
    Path firstDirectory = Files.createDirectory(directory.resolve("first"));
    Files.writeString(
        firstDirectory.resolve("meta.properties"),
        "version=1\nnode.id=1\ncluster.id=" + cluster.getClusterId() + "\n");
    Path reorderedFile =
        Files.writeString(
            directory.resolve("reordered.properties"),
            "%s%nlog.dirs=%s,%s%n"
                .formatted(Files.readString(configFile), firstDirectory, dataDirectory));
    assertThat(run("preflight", reorderedFile.toString()).output())
        .containsPattern("FAIL +directories .* has a metadata log in");

    // No user, not even root, can create a directory under a regular file.
    Path badWitnessFile =
        Files.writeString(
            directory.resolve("bad-witness.properties"),
            Files.readString(configFile) + "\ntowline.witness.dir=" + configFile + "/witness\n");
    ChildProcess.Result preflightResult = run("preflight", badWitnessFile.toString());
    assertThat(preflightResult.exitStatus()).isEqualTo(1);
    assertThat(preflightResult.output()).containsPattern("FAIL +witness .* cannot write");
    assertThat(run("server", badWitnessFile.toString()).exitStatus()).isEqualTo(2);
  }

  private void checkTransfer() {
    for (int targetId : List.of(3, 1, 3, 2)) {
      cluster.waitUntilCaughtUp();
      runAsNode("quorum", "transfer", Integer.toString(targetId)).requireSuccess();
      assertThat(cluster.findLeader().getId()).isEqualTo(targetId);
    }
    cluster.waitUntilCaughtUp();
    assertThat(runAsNode("quorum", "transfer", "1").output()).contains("both run stock Kafka");
  }

  private void checkSafeToStop() {
    assertThat(runAsNode("quorum", "safe-to-stop", "2").exitStatus()).isZero();
    assertThat(runAsNode("quorum", "safe-to-stop", "102").exitStatus()).isZero();
    assertThat(runAsNode("quorum", "safe-to-stop", "7").exitStatus())
        .as("an unknown node")
        .isEqualTo(2);

    cluster.getNode(1).kill();
    assertThat(runAsNode("quorum", "safe-to-stop", "3").exitStatus())
        .as("right after another voter died")
        .isEqualTo(1);
    assertThat(runAsNode("quorum", "safe-to-stop", "1").exitStatus()).as("the dead voter").isZero();

    cluster.getNode(101).terminate();
    cluster.waitUntil(
        "status shows the stopped broker",
        () -> readStatus().at("/partitions/underReplicated").asInt() == 4);
    ChildProcess.Result result = runAsNode("quorum", "safe-to-stop", "102");
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains("4 partitions would refuse acks=all");
  }

  private JsonNode readStatus() throws IOException {
    return JSON.readTree(runAsNode("status", "--json").requireSuccess());
  }

  private ChildProcess.Result runAsNode(String tool, String... arguments) {
    Node node = cluster.getNode(3);
    return run(
        tool,
        Stream.concat(Stream.of(arguments), Stream.of("--config", node.getConfigFile().toString()))
            .toArray(String[]::new));
  }

  private ChildProcess.Result run(String tool, String... arguments) {
    return ChildProcess.run(Distribution.TOWLINE.createCommand(tool, arguments), directory);
  }
}
