package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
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
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client whose only connection is to a leader that reaches no controller. */
@NeedsCompiler
class SuccessorLookupTest {
  private static final String TOPIC = "events";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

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
      network.addImpairment(createIsolation(cluster, former));
      cluster.waitUntil("a successor", () -> fetchLeaderId(cluster.getNode(102)) > former.getId());
      int leaderId = fetchLeaderId(former);

      assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(former.getId()))
          .isInstanceOf(AssertionError.class);
    }
  }

  // Expected to fail: journal/bugs/transactions/T-1322-consumer-stalls-after-isolation.md
  @Test
  void consumerWithASuccessorsEpochResumesAfterTheIsolation(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = formatCluster(directory);
        var network = new ProxyNetwork(cluster)) {
      startWithTopic(cluster);
      Node former = cluster.getNode(101);
      Node peer = cluster.getNode(102);
      cluster.waitUntil("the first leader", () -> fetchLeaderId(former) == former.getId());
      try (var consumer = createConsumer(former)) {
        // This opens its only connection, which it then prefers for Metadata requests.
        consumer.endOffsets(List.of(PARTITION));
        ProxyNetwork.Impairment isolation = createIsolation(cluster, former);
        network.addImpairment(isolation);
        cluster.waitUntil("a successor", () -> fetchLeaderId(peer) > former.getId());
        var position =
            new OffsetAndMetadata(0, Optional.of(fetchPartition(peer).leaderEpoch()), "");
        consumer.assign(List.of(PARTITION));
        // Only the second call leaves the position without a leader, as a committed offset does.
        consumer.seek(PARTITION, position);
        consumer.seek(PARTITION, position);
        for (int count = 0; count < 10; count++) {
          consumer.poll(Duration.ofMillis(100));
          // Its response follows that of any pending Metadata request on the connection.
          consumer.listTopics();
        }

        network.removeImpairment(isolation);
        cluster.waitUntil(
            "the successor's epoch",
            () -> fetchPartition(former).leaderEpoch() >= position.leaderEpoch().orElseThrow());
        try (var producer = createProducer(peer);
            var control = createConsumer(former)) {
          producer.send(new ProducerRecord<>(TOPIC, "first")).get();
          control.assign(List.of(PARTITION));
          control.seek(PARTITION, position);
          cluster.waitUntil("a record", () -> !control.poll(Duration.ofMillis(100)).isEmpty());
        }
        int recordCount = consumer.poll(Duration.ofSeconds(3)).count();

        assertThatThrownBy(() -> assertThat(recordCount).isOne())
            .isInstanceOf(AssertionError.class);
      }
    }
  }

  private static ProxyNetwork.Impairment createIsolation(Cluster cluster, Node broker) {
    var links = new HashSet<ProxyNetwork.Link>();
    for (Node node : cluster.getNodes()) {
      links.add(new ProxyNetwork.Link(node, broker));
      links.add(new ProxyNetwork.Link(broker, node));
    }
    return new ProxyNetwork.Impairment(links, Optional.empty());
  }

  private static KafkaConsumer<String, String> createConsumer(Node broker) {
    return new KafkaConsumer<>(
        // Telemetry could open a connection to another broker.
        Map.<String, Object>of(
            "bootstrap.servers", broker.getAddress(), "enable.metrics.push", false),
        new StringDeserializer(),
        new StringDeserializer());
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
    return fetchPartition(broker).leaderId();
  }

  private static MetadataResponse.Partition fetchPartition(Node broker) throws IOException {
    var request =
        new MetadataRequest(
            List.of(new MetadataRequest.Topic(Uuid.ZERO, TOPIC)), false, false, false);
    try (var connection = new WireConnection(broker)) {
      return connection.send(request, 12).topics().getFirst().partitions().getFirst();
    }
  }
}
