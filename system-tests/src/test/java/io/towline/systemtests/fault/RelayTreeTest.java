package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A tree of two relays and three children, with TLS and ACLs. The session timeout outlasts the
 * test, so only the detection of an exit fences a broker.
 */
class RelayTreeTest {
  private static final String TOPIC = "shipments";
  private static final int PARTITION_COUNT = 10;

  @Test
  void childrenOutliveAPausedAndAKilledRelay(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(5, Distribution.TOWLINE)
            .enableSecurity()
            .setProperty("towline.metadata.delivery", "tree")
            .setProperty("towline.controller.suspicion.timeout.ms", "3000")
            .setProperty("broker.session.timeout.ms", "3600000")
            .start()) {
      Node controller = cluster.getControllers().getFirst();
      ProducerWorkload producer =
          ProducerWorkload.start(
              cluster.buildClientProperties(Security.NODE_USER),
              new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
      List<Node> relays = waitForRelays(cluster);
      var children = new ArrayList<>(cluster.getBrokers());
      children.removeAll(relays);
      assertOnlyChildrenAreServed(cluster, relays.getFirst());

      double proposalCount = countProposals(relays);
      relays.getFirst().pause();
      cluster.waitForLogText(controller, "Suspecting broker " + relays.getFirst().getId());
      relays.getFirst().resume();
      waitUntilInSync(cluster);
      assertThat(countProposals(relays)).isGreaterThan(proposalCount);

      relays.getLast().kill();
      cluster.waitForLogText(controller, "Fencing broker " + relays.getLast().getId());
      relays.getLast().start();
      waitUntilInSync(cluster);
      for (Node child : children) {
        assertThat(controller.readLog()).doesNotContain("Suspecting broker " + child.getId());
      }

      children.getFirst().kill();
      cluster.waitForLogText(controller, "Fencing broker " + children.getFirst().getId());
      producer.stop();
      producer.verifyRecords();
    }
  }

  /** Brokers that relayed only while the others started have too few heartbeats to count. */
  private static List<Node> waitForRelays(Cluster cluster) throws Exception {
    var startCounts = new ArrayList<Double>();
    for (Node broker : cluster.getBrokers()) {
      startCounts.add(countRequests(broker, ApiKey.BROKER_HEARTBEAT));
    }
    var relays = new ArrayList<Node>();
    cluster.waitUntil(
        "two brokers that relay heartbeats",
        () -> {
          relays.clear();
          for (int index = 0; index < startCounts.size(); index++) {
            Node broker = cluster.getBrokers().get(index);
            if (countRequests(broker, ApiKey.BROKER_HEARTBEAT) > startCounts.get(index) + 20) {
              relays.add(broker);
            }
          }
          return relays.size() == 2;
        });
    return relays;
  }

  private static void assertOnlyChildrenAreServed(Cluster cluster, Node relay) throws IOException {
    var request = new AlterPartitionRequest(relay.getId(), -1, List.of());
    try (WireConnection connection = connect(cluster, relay, Security.APPLICATION_USER)) {
      connection.setClientId(
          new RelayClientId(1, RelayClientId.Hop.CHILD, RelayClientId.Lane.URGENT).encode(1));
      assertThat(connection.send(ApiVersionsRequest.DEFAULT, 0).apiKeys())
          .extracting(api -> api.apiKey())
          .doesNotContain(ApiKey.BROKER_HEARTBEAT.id(), ApiKey.ALTER_PARTITION.id());
      assertThat(connection.send(request, 3).errorCode())
          .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code());
    }
    try (WireConnection connection = connect(cluster, relay, Security.NODE_USER)) {
      assertThatThrownBy(() -> connection.send(request, 3)).isInstanceOf(IOException.class);
    }
  }

  private static WireConnection connect(Cluster cluster, Node node, String user)
      throws IOException {
    return new WireConnection(
        node.getSocketAddress(),
        Waits.TIMEOUT,
        WireCredentials.load(cluster.buildSecurityProperties(user)));
  }

  private static double countProposals(List<Node> relays) throws Exception {
    return countRequests(relays.getFirst(), ApiKey.ALTER_PARTITION)
        + countRequests(relays.getLast(), ApiKey.ALTER_PARTITION);
  }

  private static double countRequests(Node node, ApiKey api) throws Exception {
    String series = "requests_total{api=\"%s\"}".formatted(api);
    return node.fetchHttp("/metrics").body().contains(series) ? node.readMetric(series) : 0;
  }

  private static void waitUntilInSync(Cluster cluster) {
    Node controller = cluster.getControllers().getFirst();
    cluster.waitUntil(
        "full ISRs without a suspect",
        () ->
            !controller.fetchHttp("/metrics").body().contains("towline_broker_suspected")
                && AdminOperations.describePartitions(cluster.getAdmin(), TOPIC).stream()
                    .allMatch(partition -> partition.isr().size() == 3));
  }
}
