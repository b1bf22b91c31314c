package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs and kafka-python fail when a leadership moves, so their brokers are not suspected. */
class SuspicionExemptionTest {
  private static final int KAFKAJS_PRODUCE_VERSION = 7;
  private static final int KAFKA_PYTHON_COMMIT_VERSION = 2;
  private static final int SARAMA_INIT_VERSION = 2;

  /** Many heartbeat intervals, and several suspicion timeouts. */
  private static final long PAUSE_MS = 2_000;

  @Test
  void suspectsOnlyTheBrokerWithoutSuchClients(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .setProperty("broker.session.timeout.ms", "3600000")
            .start()) {
      try (var kafkajs = new WireConnection(cluster.getNode(101));
          var kafkaPython = new WireConnection(cluster.getNode(102));
          var lookalike = new WireConnection(cluster.getNode(103))) {
        // These producers can send the bytes of kafkajs, but survive a leadership move.
        for (String clientId : List.of("sarama", "kafka-python-producer-1")) {
          lookalike.setClientId(clientId);
          lookalike.send(createKafkajsRequest(), KAFKAJS_PRODUCE_VERSION);
        }
        lookalike.setClientId("orders");
        lookalike.send(
            new InitProducerIdRequest("orders", 60_000, -1, (short) -1), SARAMA_INIT_VERSION);
        kafkajs.send(createKafkajsRequest(), KAFKAJS_PRODUCE_VERSION);
        var offsets =
            new TxnOffsetCommitRequest.Topic(
                "events", Uuid.ZERO, List.of(new TxnOffsetCommitRequest.Partition(0, 1, -1, null)));
        kafkaPython.send(
            new TxnOffsetCommitRequest(
                "billing", "billing", 1, (short) 0, -1, "", null, List.of(offsets)),
            KAFKA_PYTHON_COMMIT_VERSION);
        Thread.sleep(PAUSE_MS);
      }
      Node controller = cluster.getControllers().getFirst();
      int logLength = controller.readLog().length();

      for (int brokerId : List.of(101, 102)) {
        cluster.getNode(brokerId).pause();
        Thread.sleep(PAUSE_MS);
        cluster.getNode(brokerId).resume();
      }
      cluster.getNode(103).pause();
      cluster.waitUntil(
          "a suspicion of broker 103",
          () -> controller.readLog().contains("Suspecting broker 103"));
      cluster.getNode(103).resume();

      assertThat(controller.readLog().substring(logLength))
          .doesNotContain("Suspecting broker 101", "Suspecting broker 102");
    }
  }

  private static ProduceRequest createKafkajsRequest() {
    var builder = new RecordBatchBuilder().setProducer(-1, (short) 0, 0).append(1, null, null);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(builder.build(0, 0)));
    return new ProduceRequest(
        null,
        (short) -1,
        1_000,
        List.of(new ProduceRequest.Topic("events", Uuid.ZERO, List.of(partition))));
  }
}
