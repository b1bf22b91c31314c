package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsRequestBuilder;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real producers and a partition leader that has not learned of its successor. */
class DeposedLeaderTest {
  private static final String TOPIC = "events";

  @Test
  void keepsFirstBatchesInOrderAndGivesOnlyRetriableErrors(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .start();
        var softly = new AutoCloseableSoftAssertions();
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of(
                    "bootstrap.servers", cluster.getNode(102).getAddress(),
                    "metadata.max.age.ms", 200,
                    "request.timeout.ms", 15_000),
                new StringSerializer(),
                new StringSerializer())) {
      var topic =
          new NewTopic(
              TOPIC,
              Map.of(
                  0, List.of(101, 102, 103), 1, List.of(101, 102, 103), 2, List.of(102, 103, 101)));
      cluster.createTopics(topic);
      Node former = cluster.getNode(101);
      Node successor = cluster.getNode(102);
      // Opens connections to both, so that the producer has an idle one for metadata.
      producer.send(new ProducerRecord<>(TOPIC, 2, null, "other")).get();
      producer.send(new ProducerRecord<>(TOPIC, 1, null, "other")).get();

      former.pause();
      var first = producer.send(new ProducerRecord<>(TOPIC, 0, null, "first"));
      cluster.waitUntil(
          "the producer to know the successor",
          () ->
              producer.partitionsFor(TOPIC).stream()
                  .allMatch(info -> info.leader().id() == successor.getId()));
      var second = producer.send(new ProducerRecord<>(TOPIC, 0, null, "second"));
      softly.assertThat(second.get().offset()).as("offset of the second batch").isEqualTo(1);
      softly
          .assertThatCode(() -> assertThat(first.get().offset()).isZero())
          .doesNotThrowAnyException();

      assertThat(produceBatch(successor, 0)).isEqualTo(ErrorCode.NONE);
      cluster.getNodes().stream().filter(node -> !node.equals(former)).forEach(Node::pause);
      former.resume();
      // An empty response would be an end of file for librdkafka.
      softly.assertThat(fetchRecords(former, 0)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      softly.assertThat(listEndOffset(former)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      softly.assertThat(fetchRecords(former, 2)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      softly.assertThat(produceBatch(former, 0).isRetriable()).isTrue();
      softly.assertThat(produceBatch(former, 2)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4", "STOCK_3_9"})
  void controllerConfirmsALeaderWhoseFollowerIsSilent(
      Distribution controller, @TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, controller)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("broker.session.timeout.ms", "600000")
            .start()) {
      var topic =
          new NewTopic(TOPIC, Map.of(0, List.of(101, 102)))
              .configs(Map.of("min.insync.replicas", "2"));
      cluster.createTopics(topic);
      cluster.getNode(102).pause();
      cluster.waitUntil(
          "an end offset", () -> listEndOffset(cluster.getNode(101)) == ErrorCode.NONE);
      cluster.getControllers().getFirst().pause();
      assertThat(listEndOffset(cluster.getNode(101))).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private static ErrorCode listEndOffset(Node broker) throws IOException {
    var lookup =
        new ListOffsetsRequestBuilder.Partition().setTimestamp(ListOffsetsRequest.LATEST).build();
    var request =
        new ListOffsetsRequestBuilder()
            .setReplicaId(-1)
            .setTopics(List.of(new ListOffsetsRequest.Topic(TOPIC, List.of(lookup))))
            .build();
    try (var connection = new WireConnection(broker)) {
      return ErrorCode.forCode(
          connection.send(request, 7).topics().getFirst().partitions().getFirst().errorCode());
    }
  }

  private static ErrorCode fetchRecords(Node broker, long offset) throws IOException {
    var position = new FetchRequestBuilder.Partition().setFetchOffset(offset).build();
    var request =
        new FetchRequestBuilder()
            .setTopics(List.of(new FetchRequest.Topic(TOPIC, Uuid.ZERO, List.of(position))))
            .build();
    try (var connection = new WireConnection(broker)) {
      return ErrorCode.forCode(
          connection.send(request, 12).responses().getFirst().partitions().getFirst().errorCode());
    }
  }

  private static ErrorCode produceBatch(Node broker, int sequence) throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(999_999, (short) 0, sequence)
            .append(System.currentTimeMillis(), null, ByteBuffer.allocate(1))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            TOPIC, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    try (var connection = new WireConnection(broker)) {
      var response =
          connection.send(new ProduceRequest(null, (short) -1, 3_000, List.of(topic)), 12);
      return ErrorCode.forCode(
          response.responses().getFirst().partitionResponses().getFirst().errorCode());
    }
  }
}
