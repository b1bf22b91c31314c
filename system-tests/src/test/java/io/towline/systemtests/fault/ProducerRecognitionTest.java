package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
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
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules for franz-go and librdkafka also apply with a custom client id or software name. */
class ProducerRecognitionTest {
  private static final String TOPIC = "events";
  private static final int BATCH_COUNT = 10;

  private final long timestamp = System.currentTimeMillis();

  @Test
  void recognizesClientsWithCustomNames(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));
      Node broker = cluster.getBrokers().getFirst();
      for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
        ProduceRequest request = createRequest(sequence, /* leaderEpoch= */ -1);
        cluster.waitUntil(
            "the append of sequence " + sequence,
            () -> sendAsClient(broker, "other", "", request) == ErrorCode.NONE);
      }
      // franz-go restarts its sequences after a purge. Its second connection has no ApiVersions.
      ProduceRequest restart = createRequest(0, /* leaderEpoch= */ -1);
      for (String softwareName : List.of("kgo", "billing")) {
        String clientId = "client-of-" + softwareName;
        assertThat(sendAsClient(broker, clientId, softwareName, restart))
            .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(sendAsClient(broker, clientId, "", restart))
            .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
      }
      // franz-go sends null records for a batch that fails while the request is being written.
      assertThat(sendAsClient(broker, "client-of-kgo", "kgo", prependNullRecords(restart)))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(sendAsClient(broker, "client-of-kgo", "apache-kafka-java", restart))
          .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
      assertThat(sendAsClient(broker, "other", "", restart))
          .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);

      // librdkafka sends the leader epoch 0.
      assertThat(sendAsClient(broker, "other", "billing", createRequest(0, /* leaderEpoch= */ 0)))
          .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
      ProduceRequest afterGap = createRequest(BATCH_COUNT + 1, /* leaderEpoch= */ 0);
      for (String softwareName : List.of("librdkafka", "billing")) {
        assertThat(sendAsClient(broker, "other", softwareName, afterGap))
            .isEqualTo(ErrorCode.LEADER_NOT_AVAILABLE);
      }
    }
  }

  /** Sends no ApiVersions if {@code softwareName} is empty. */
  private static ErrorCode sendAsClient(
      Node broker, String clientId, String softwareName, ProduceRequest request)
      throws IOException {
    try (var connection = new WireConnection(broker)) {
      connection.setClientId(clientId);
      if (!softwareName.isEmpty()) {
        connection.send(new ApiVersionsRequest(softwareName, "1.0", null, -1), 3);
      }
      ProduceResponse.Topic response = connection.send(request, 12).responses().getLast();
      return ErrorCode.forCode(response.partitionResponses().getFirst().errorCode());
    }
  }

  private static ProduceRequest prependNullRecords(ProduceRequest request) {
    var topic =
        new ProduceRequest.Topic(
            "other", Uuid.ZERO, List.of(new ProduceRequest.Partition(0, null)));
    return new ProduceRequest(
        null, request.acks(), request.timeoutMs(), List.of(topic, request.topicData().getFirst()));
  }

  private ProduceRequest createRequest(int sequence, int leaderEpoch) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(7, (short) 0, sequence)
            .append(timestamp, null, ByteBuffer.allocate(1))
            .build(0, leaderEpoch);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(batch));
    var topic = new ProduceRequest.Topic(TOPIC, Uuid.ZERO, List.of(partition));
    return new ProduceRequest(null, (short) -1, 30_000, List.of(topic));
  }
}
