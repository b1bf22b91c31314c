package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.VersionRange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Forwarding, controlled shutdown and the combined role, on real processes. */
final class ControlPlaneTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0} controllers")
  @EnumSource(names = {"TOWLINE", "STOCK_4_4", "STOCK_3_9"})
  void answersAForwardedChangeOnceTheBrokerHasIt(Distribution controllers) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, controllers)
                .addBrokers(1, Distribution.TOWLINE)
                .start();
        var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      for (int index = 0; index < 10; index++) {
        String name = "topic-" + index;
        var query =
            new MetadataRequest(
                List.of(new MetadataRequest.Topic(Uuid.ZERO, name)), false, false, false);
        connection.send(
            new CreateTopicsRequest(
                List.of(ControlPlaneScenario.createTopic(name, 1)), 10_000, false),
            7);
        assertThat(connection.send(query, 12).topics().getFirst().partitions()).hasSize(3);
        connection.send(
            new DeleteTopicsRequestBuilder()
                .setTopicNames(List.of(name))
                .setTimeoutMs(10_000)
                .build(),
            5);
        assertThat(connection.send(query, 12).topics().getFirst().errorCode())
            .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION.code());
      }
      Set<ApiKey> advertised =
          VersionRange.readRanges(connection.send(ApiVersionsRequest.DEFAULT, 4)).keySet();
      assertThat(advertised.contains(ApiKey.UNREGISTER_CONTROLLER))
          .as("an API that only 4.4 controllers have")
          .isEqualTo(controllers != Distribution.STOCK_3_9);
    }
  }

  @ParameterizedTest(name = "{0} controllers")
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void handsOverItsPartitionsBeforeItStops(Distribution controllers) throws Exception {
    // With this lease, nothing but a controlled shutdown can move the leaders.
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, controllers)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("broker.session.timeout.ms", "3600000")
            .setProperty("towline.controller.fast.fencing.enable", "false");
    try (Cluster cluster = builder.start()) {
      cluster.createTopics(new NewTopic("orders", 6, (short) 2));
      cluster.getBrokers().getFirst().terminate();
      cluster.waitUntil(
          "leaders on the other broker",
          () ->
              AdminOperations.describePartitions(cluster.getAdmin(), "orders").stream()
                  .allMatch(partition ->
                      partition.leader().id() == cluster.getBrokers().getLast().getId()));
    }
  }

  @Test
  void keepsAcknowledgedRecordsWhenNodesWithBothRolesFailOrRestart() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(3, Distribution.TOWLINE).format()) {
      for (Node node : cluster.getNodes()) {
        // The broker's listener takes the port that the cluster has reserved for HTTP.
        Files.writeString(
            node.getConfigFile(),
            """
            process.roles=broker,controller
            listeners=CONTROLLER://%s,BROKER://%s
            inter.broker.listener.name=BROKER
            towline.http.listener=
            """
                .formatted(node.getAddress(), node.getHttpAddress()),
            StandardOpenOption.APPEND);
        node.start();
      }
      Map<String, Object> client =
          Map.of(
              "bootstrap.servers",
              cluster.getNodes().stream()
                  .map(Node::getHttpAddress)
                  .collect(Collectors.joining(",")));
      try (Admin admin = Admin.create(client);
          var producer =
              new KafkaProducer<>(client, new StringSerializer(), new StringSerializer())) {
        cluster.waitUntil("three brokers", () -> admin.describeCluster().nodes().get().size() == 3);
        AdminOperations.createTopics(admin, List.of(new NewTopic("orders", 1, (short) 3)));
        long expectedOffset = 0;
        for (Consumer<Node> fault : List.<Consumer<Node>>of(Node::kill, Node::terminate)) {
          assertThat(producer.send(new ProducerRecord<>("orders", "before")).get().offset())
              .isEqualTo(expectedOffset++);
          Node leader =
              cluster.getNode(admin.describeMetadataQuorum().quorumInfo().get().leaderId());
          fault.accept(leader);
          assertThat(producer.send(new ProducerRecord<>("orders", "after")).get().offset())
              .isEqualTo(expectedOffset++);
          leader.start();
          cluster.waitUntil(
              "a full ISR",
              () ->
                  AdminOperations.describePartitions(admin, "orders").getFirst().isr().size() == 3);
        }
      }
    }
  }
}
