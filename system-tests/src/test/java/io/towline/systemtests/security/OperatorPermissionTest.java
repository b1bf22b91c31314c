package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

// journal/bugs/other/U-426-operator-commands-need-cluster-action.md
class OperatorPermissionTest {
  private static final int EXIT_USAGE = 2;

  @TempDir Path directory;
  private Cluster cluster;

  @Test
  void commandsNeedOnlyDescribeAndAlterOnTheCluster() throws Exception {
    try (Cluster started =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .enableSecurity()
            .start()) {
      cluster = started;
      cluster.createTopics(
          new NewTopic("orders", 1, (short) 1).configs(Map.of("min.insync.replicas", "1")));
      Node broker = cluster.getBrokers().getLast();
      String safetyCheck = "quorum safe-to-stop " + broker.getId();

      ChildProcess.Result denial = runCommand(Security.APPLICATION_USER, safetyCheck);
      assertThat(denial.exitStatus()).as(denial.output()).isEqualTo(EXIT_USAGE);
      assertThat(denial.output()).contains("CLUSTER_AUTHORIZATION_FAILED", "Waiting does not help");
      ChildProcess.Result failedLogin = runCommand("unknown", safetyCheck);
      assertThat(failedLogin.exitStatus()).as(failedLogin.output()).isEqualTo(EXIT_USAGE);

      allowOperation(AclOperation.DESCRIBE);
      assertThat(waitForSuccess("status --json")).contains("\"id\":" + broker.getId());
      waitForSuccess("balance status");

      allowOperation(AclOperation.ALTER);
      waitForSuccess("topic set-replication-factor orders 2");
      assertThat(waitForSuccess(safetyCheck)).contains("Safe to stop");
      waitForSuccess("topic set-replication-factor orders 1");
      waitForSuccess("broker drain " + broker.getId());
      assertThat(runCommand(Security.APPLICATION_USER, "broker remove " + broker.getId()).output())
          .contains("a running broker cannot be unregistered");
      broker.terminate();
      assertThat(waitForSuccess("broker remove " + broker.getId())).contains("Removed broker");

      assertThat(runCommand(Security.APPLICATION_USER, "log dump").output())
          .contains("CLUSTER_AUTHORIZATION_FAILED");
    }
  }

  /** An ACL takes time to reach a follower, and a loaded cluster may not be safe to stop yet. */
  private String waitForSuccess(String command) {
    return Waits.retryUntilSuccess(
        command,
        () -> {
          ChildProcess.Result result = runCommand(Security.APPLICATION_USER, command);
          if (result.exitStatus() != 0) {
            throw new IOException(result.output());
          }
          return result.output();
        });
  }

  /** Names only a follower, from which the tool must find the leader. */
  private ChildProcess.Result runCommand(String user, String command) throws IOException {
    var properties = new Properties();
    properties.putAll(cluster.buildSecurityProperties(user));
    Path file = directory.resolve("operator.properties");
    try (var output = Files.newOutputStream(file)) {
      properties.store(output, null);
    }
    Node leader = cluster.findLeader();
    Node follower =
        cluster.getControllers().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();
    var words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.addAll(
        List.of(
            "--bootstrap-controller", follower.getAddress(), "--command-config", file.toString()));
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand(words.getFirst(), words.subList(1, words.size())),
        directory);
  }

  private void allowOperation(AclOperation operation) throws Exception {
    cluster.createAcls(
        List.of(
            new AclBinding(
                new ResourcePattern(
                    ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
                new AccessControlEntry(
                    "User:" + Security.APPLICATION_USER,
                    "*",
                    operation,
                    AclPermissionType.ALLOW))));
  }
}
