package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

// journal/bugs/network/N-872-preflight-omissions.md
class PreflightSecurityTest {
  @TempDir Path directory;

  @Test
  void reportsAMissingPermissionAndAnUnusableHttpPort() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.STOCK_4_4)
            .enableSecurity()
            .start()) {
      cluster.createTopics(
          new NewTopic("allowed", 1, (short) 2), new NewTopic("denied", 1, (short) 2));
      cluster.createAcls(
          List.of(
              new AclBinding(
                  new ResourcePattern(ResourceType.TOPIC, "allowed", PatternType.LITERAL),
                  new AccessControlEntry(
                      "User:" + Security.APPLICATION_USER,
                      "*",
                      AclOperation.DESCRIBE,
                      AclPermissionType.ALLOW))));
      Node broker = cluster.getBrokers().getFirst();
      assertThat(runCommand("preflight", broker).output())
          .contains("this broker may describe its topics")
          .doesNotContain("cannot listen");

      broker.setProperty(
          "listener.name.broker.plain.sasl.jaas.config",
          cluster.buildSecurityProperties(Security.APPLICATION_USER).get("sasl.jaas.config"));
      broker.setProperty(
          "towline.http.listener", cluster.getControllers().getFirst().getHttpAddress());
      assertThat(runCommand("preflight", broker).output())
          .contains("lacks Describe on 1 of its topics, such as denied", "cannot listen");

      broker.terminate();
      ChildProcess.Result start = runCommand("server", broker);
      assertThat(start.exitStatus()).as(start.output()).isEqualTo(2);
      assertThat(start.output()).contains("cannot listen").doesNotContain("Starting node");
    }
  }

  private ChildProcess.Result runCommand(String name, Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand(name, node.getConfigFile().toString()), directory);
  }
}
