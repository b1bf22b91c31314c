package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A producer whose only connection is to a leader that reaches no controller. */
@NeedsCompiler
class SuccessorLookupTest {
  private static final String TOPIC = "events";

  @Test
  void isolatedLeaderReportsItsSuccessor(@TempDir Path directory) throws Exception {
    try (Cluster cluster = formatCluster(directory);
        var network = new ProxyNetwork(cluster)) {
      startWithTopic(cluster);
      Node former = cluster.getNode(101);
      try (var producer = createProducer(former)) {
        producer.send(new ProducerRecord<>(TOPIC, "first")).get();

        Node controller = cluster.getControllers().getFirst();
        network.addImpairment(
            new ProxyNetwork.Impairment(
                Set.of(
                    new ProxyNetwork.Link(controller, former),
                    new ProxyNetwork.Link(former, controller)),
                Optional.empty()));
        cluster.waitUntil("a successor in Metadata", () -> fetchLeaderId(former) > former.getId());

        assertThat(produceWithoutTimeout(former)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
        assertThat(producer.send(new ProducerRecord<>(TOPIC, "second")).get().offset()).isOne();
      }
    }
  }

  @Test
  void successorOutlastsTheReturnOfTheLease(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .setProperty("towline.controller.suspicion.timeout.ms", "0")
                .setProperty("auto.leader.rebalance.enable", "false")
                .format();
        var network = new ProxyNetwork(cluster)) {
      startWithTopic(cluster);
      Node former = cluster.getNode(101);
      try (var producer = createProducer(former)) {
        producer.send(new ProducerRecord<>(TOPIC, "first")).get();
      }
      Set<ProxyNetwork.Link> links = Set.of(new ProxyNetwork.Link(former, cluster.getNode(1)));
      var fetches = new ProxyNetwork.Impairment(links, Optional.empty(), Optional.of(ApiKey.FETCH));
      var allRequests = new ProxyNetwork.Impairment(links, Optional.empty());
      network.addImpairment(fetches);
      network.addImpairment(allRequests);
      cluster.waitUntil("a successor in Metadata", () -> fetchLeaderId(former) > former.getId());

      network.removeImpairment(allRequests);

      for (int count = 0; count < 100; count++) {
        assertThat(fetchLeaderId(former)).isNotEqualTo(former.getId());
        Waits.sleep(Duration.ofMillis(50));
      }
    }
  }

  // Expected to fail: journal/bugs/replication/R-062-isolated-leader-names-itself.md
  @Test
  void leaderThatReachesNoNodeDoesNotNameItself(@TempDir Path directory) throws Exception {
    try (Cluster cluster = formatCluster(directory);
        var network = new ProxyNetwork(cluster)) {
      startWithTopic(cluster);
      Node former = cluster.getNode(101);
      cluster.waitUntil("the first leader", () -> fetchLeaderId(former) == former.getId());
      var links = new HashSet<ProxyNetwork.Link>();
      for (Node node : cluster.getNodes()) {
        links.add(new ProxyNetwork.Link(node, former));
        links.add(new ProxyNetwork.Link(former, node));
      }
      network.addImpairment(new ProxyNetwork.Impairment(links, Optional.empty()));
      cluster.waitUntil("a successor", () -> fetchLeaderId(cluster.getNode(102)) > former.getId());
      int leaderId = fetchLeaderId(former);

      assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(former.getId()))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static KafkaProducer<String, String> createProducer(Node broker) {
    return new KafkaProducer<>(
        Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
        new StringSerializer(),
        new StringSerializer());
  }

  private static Cluster formatCluster(Path directory) throws IOException {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(3, Distribution.TOWLINE)
        .format();
  }

  private static void startWithTopic(Cluster cluster) throws Exception {
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
    var topic = new NewTopic(TOPIC, Map.of(0, List.of(101, 102, 103)));
    cluster.createTopics(topic);
  }

  private static ErrorCode produceWithoutTimeout(Node broker) throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(System.currentTimeMillis(), null, ByteBuffer.allocate(1))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            TOPIC, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    var request = new ProduceRequest(null, (short) -1, Integer.MAX_VALUE, List.of(topic));
    try (var connection = new WireConnection(broker)) {
      var response = connection.send(request, 12).responses().getFirst();
      return ErrorCode.forCode(response.partitionResponses().getFirst().errorCode());
    }
  }

  private static int fetchLeaderId(Node broker) throws IOException {
    var request =
        new MetadataRequest(
            List.of(new MetadataRequest.Topic(Uuid.ZERO, TOPIC)), false, false, false);
    try (var connection = new WireConnection(broker)) {
      return connection.send(request, 12).topics().getFirst().partitions().getFirst().leaderId();
    }
  }
}
