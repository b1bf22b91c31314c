package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metadata log passes from followers through two relays to two children, with TLS and ACLs. */
class RelayFetchTest {
  private int topicCount;

  @Test
  void childrenGetTheLogDespiteFailedSources(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(4, Distribution.TOWLINE)
            .enableSecurity()
            .setProperty("towline.metadata.delivery", "tree")
            .start()) {
      List<Node> relays = waitForRelays(cluster);
      var children = new ArrayList<>(cluster.getBrokers());
      children.removeAll(relays);
      assertThat(sendFetch(cluster, relays.getFirst(), Security.APPLICATION_USER))
          .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
      waitForDelivery(cluster, children);

      // A child has both relays, as its primary and its hedge.
      Node relay = relays.getFirst();
      for (Node child : children) {
        cluster.waitUntil(
            "a child that uses both relays",
            () ->
                child.readLog().contains("Fetching metadata from relay")
                    && relays.stream().noneMatch(source -> isAvoided(child, source)));
      }
      relay.pause();
      for (Node child : children) {
        cluster.waitUntil("a child that avoids the paused relay", () -> isAvoided(child, relay));
      }
      relay.resume();
      waitForDelivery(cluster, cluster.getBrokers());

      Node leader = cluster.findLeader();
      Node follower =
          cluster.getControllers().stream()
              .filter(node -> !node.equals(leader))
              .findFirst()
              .orElseThrow();
      follower.kill();
      cluster.waitUntil(
          "a relay that avoids the killed follower", () -> isAvoided(relays.getLast(), follower));
      waitForDelivery(cluster, children);

      follower.start();
      cluster.waitUntilCaughtUp();
      cluster.findLeader().kill();
      relay.kill();
      waitForDelivery(cluster, children);
    }
  }

  private static boolean isAvoided(Node broker, Node source) {
    String log = broker.readLog();
    String subject = " %d as a source of metadata".formatted(source.getId());
    return log.lastIndexOf(subject + ":") > log.lastIndexOf(subject + " again");
  }

  /** A relay refuses a sender that lacks its incarnation id, and any other broker refuses all. */
  private static List<Node> waitForRelays(Cluster cluster) {
    var relays = new ArrayList<Node>();
    cluster.waitUntil(
        "two relays",
        () -> {
          relays.clear();
          for (Node broker : cluster.getBrokers()) {
            ErrorCode error = sendFetch(cluster, broker, Security.NODE_USER);
            assertThat(error)
                .isIn(ErrorCode.BROKER_ID_NOT_REGISTERED, ErrorCode.NOT_LEADER_OR_FOLLOWER);
            if (error == ErrorCode.BROKER_ID_NOT_REGISTERED) {
              relays.add(broker);
            }
          }
          return relays.size() == 2;
        });
    return relays;
  }

  private static ErrorCode sendFetch(Cluster cluster, Node broker, String user) throws IOException {
    var topic =
        new FetchRequest.Topic(
            "", Uuid.METADATA_TOPIC_ID, List.of(new FetchRequestBuilder.Partition().build()));
    FetchRequest request =
        new FetchRequestBuilder()
            .setReplicaState(new FetchRequest.ReplicaState(broker.getId(), -1))
            .setTopics(List.of(topic))
            .build();
    try (var connection =
        new WireConnection(
            broker.getSocketAddress(),
            Waits.TIMEOUT,
            WireCredentials.load(cluster.buildSecurityProperties(user)))) {
      return ErrorCode.forCode(
          connection.send(FetchKind.COMMITTED.convertRequest(request, 0), 18).errorCode());
    }
  }

  /** Commits a change, and waits until the leader lists {@code brokers} as having it. */
  private void waitForDelivery(Cluster cluster, List<Node> brokers) throws Exception {
    AdminOperations.createTopics(
        cluster.getAdmin(), List.of(new NewTopic("topic-" + topicCount++, 1, (short) 1)));
    long highWatermark = cluster.describeQuorum().highWatermark();
    List<Integer> brokerIds = brokers.stream().map(Node::getId).toList();
    cluster.waitUntil(
        "offset %d on brokers %s".formatted(highWatermark, brokerIds),
        () ->
            cluster.describeQuorum().observers().stream()
                .filter(observer -> observer.logEndOffset() >= highWatermark)
                .map(QuorumInfo.ReplicaState::replicaId)
                .toList()
                .containsAll(brokerIds));
  }
}
