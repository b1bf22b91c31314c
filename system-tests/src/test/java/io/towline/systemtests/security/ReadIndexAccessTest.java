package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.ClientIds;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

class ReadIndexAccessTest {
  @Test
  void clusterActionAllowsOnlyABrokersQueryOfTheQuorum(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .start()) {
      String queryClientId = ClientIds.formatQuery(7);
      assertThat(describeQuorum(cluster, queryClientId))
          .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);

      cluster.createAcls(
          List.of(
              new AclBinding(
                  new ResourcePattern(
                      ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
                  new AccessControlEntry(
                      "User:" + Security.APPLICATION_USER,
                      "*",
                      AclOperation.CLUSTER_ACTION,
                      AclPermissionType.ALLOW))));

      Waits.waitUntil(
          "an allowed query", () -> describeQuorum(cluster, queryClientId) == ErrorCode.NONE);
      assertThat(describeQuorum(cluster, "tool")).isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    }
  }

  private static ErrorCode describeQuorum(Cluster cluster, String clientId) throws IOException {
    try (var connection =
        new WireConnection(
            cluster.getControllers().getFirst().getSocketAddress(),
            Waits.TIMEOUT,
            WireCredentials.load(cluster.buildSecurityProperties(Security.APPLICATION_USER)))) {
      connection.setClientId(clientId);
      return ErrorCode.forCode(connection.send(QuorumRequests.DESCRIBE_QUORUM, 2).errorCode());
    }
  }
}
