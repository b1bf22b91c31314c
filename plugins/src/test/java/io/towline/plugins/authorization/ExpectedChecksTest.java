package io.towline.plugins.authorization;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.Exchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.streams.Topology;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpectedChecksTest {
  // journal/bugs/network/N-145-streams-join-closes-connection.md
  @Test
  void listsTheCreationOfAJoiningMembersInternalTopics() {
    var changelog = new InternalTopic("changelog", 0, (short) 1, List.of());
    var part =
        new Topology.Subtopology(
            "0", List.of("events"), List.of(), List.of(changelog), List.of(), List.of(), List.of());
    Map<String, Object> results =
        Map.of(
            "api",
            ApiKey.STREAMS_GROUP_HEARTBEAT,
            "request",
            new StreamsGroupHeartbeatRequestBuilder()
                .setGroupId("application")
                .setTopology(new Topology(0, List.of(part)))
                .build());
    Exchange<?, ?> exchange = createExchange(results);

    assertThat(ExpectedChecks.listChecks(exchange, NodeSettings.Role.BROKER, MetadataImage.EMPTY))
        .containsEntry(Check.onCluster(AclOperation.CREATE), false)
        .containsEntry(new Check(AclOperation.CREATE, ResourceType.TOPIC, "changelog"), false);
  }

  // journal/bugs/network/N-429-hung-authorizer-stops-retention.md
  @Test
  void listsOnlyClusterActionForABrokersReadIndex() {
    Exchange<?, ?> exchange =
        createExchange(
            Map.of(
                "api",
                ApiKey.DESCRIBE_QUORUM,
                "request",
                new DescribeQuorumRequest(List.of()),
                "isForwarded",
                false,
                "clientId",
                ClientIds.formatQuery(7)));

    assertThat(
            ExpectedChecks.listChecks(exchange, NodeSettings.Role.CONTROLLER, MetadataImage.EMPTY))
        .containsOnlyKeys(Check.CLUSTER_ACTION);
  }

  private static Exchange<?, ?> createExchange(Map<String, Object> results) {
    return (Exchange<?, ?>)
        Proxy.newProxyInstance(
            Exchange.class.getClassLoader(),
            new Class<?>[] {Exchange.class},
            (_, method, _) -> results.get(method.getName()));
  }
}
