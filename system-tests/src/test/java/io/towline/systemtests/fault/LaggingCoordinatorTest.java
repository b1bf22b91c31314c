package io.towline.systemtests.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Re-creates a topic on a stock broker while its coordinators' broker reaches no controller. */
@NeedsCompiler
class LaggingCoordinatorTest {
  private static final int COORDINATOR_ID = 101;
  private static final int STOCK_BROKER_ID = 102;
  private static final String NAME = "recreated";
  private static final int VERSION = 3;

  @TempDir Path directory;

  @Test
  void acknowledgesNothingForTheDeletedTopic() throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("auto.create.topics.enable", "false")
            .setProperty("min.insync.replicas", "1")
            .setProperty("transaction.state.log.num.partitions", "1")
            .setProperty("broker.session.timeout.ms", "120000");
    try (Cluster cluster = builder.format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getControllers().getFirst().start();
      cluster.getNode(COORDINATOR_ID).start();
      cluster.waitUntilServing();
      cluster.getNode(STOCK_BROKER_ID).start();
      cluster.waitUntilServing();
      try (var coordinator = new WireConnection(cluster.getNode(COORDINATOR_ID));
          var leader = new WireConnection(cluster.getNode(STOCK_BROKER_ID))) {
        coordinator.send(ApiVersionsRequest.DEFAULT, 0);
        for (String topic : List.of(GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC, NAME)) {
          createTopic(leader, topic, COORDINATOR_ID);
        }
        cluster.waitUntil(
            "the first commit", () -> commitOffset(coordinator, 10) == ErrorCode.NONE);
        InitProducerIdResponse producer = beginTransaction(coordinator);

        var cut =
            new ProxyNetwork.Impairment(
                Set.of(
                    new ProxyNetwork.Link(
                        cluster.getControllers().getFirst(), cluster.getNode(COORDINATOR_ID))),
                Optional.empty());
        network.addImpairment(cut);
        leader.send(
            new DeleteTopicsRequestBuilder()
                .setTopicNames(List.of(NAME))
                .setTimeoutMs(30_000)
                .build(),
            VERSION);
        createTopic(leader, NAME, STOCK_BROKER_ID);

        ErrorCode produceError =
            Waits.retryUntilSuccess(
                "the stock leader's verification",
                () ->
                    Optional.of(writeRecord(leader, producer))
                        .filter(error ->
                            error == ErrorCode.NONE || error == ErrorCode.NOT_ENOUGH_REPLICAS)
                        .orElseThrow());
        assertThat(produceError).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
        // A busy machine can delay the first relayed query beyond its timeout.
        cluster.waitUntil("a refused commit", () -> commitOffset(coordinator, 15).isRetriable());

        network.removeImpairment(cut);
        cluster.waitUntil("the record", () -> writeRecord(leader, producer) == ErrorCode.NONE);
        cluster.waitUntil("the commit", () -> commitOffset(coordinator, 15) == ErrorCode.NONE);
      }
    }
  }

  private static void createTopic(WireConnection connection, String name, int brokerId)
      throws IOException {
    var topic =
        new CreateTopicsRequest.Topic(
            name,
            -1,
            (short) -1,
            List.of(new CreateTopicsRequest.Assignment(0, new int[] {brokerId})),
            List.of());
    assertThat(
            connection
                .send(new CreateTopicsRequest(List.of(topic), 30_000, false), VERSION)
                .topics()
                .getFirst()
                .errorCode())
        .isZero();
  }

  private static InitProducerIdResponse beginTransaction(WireConnection connection)
      throws IOException {
    InitProducerIdResponse producer =
        Waits.retryUntilSuccess(
            "a producer id",
            () ->
                Optional.of(
                        connection.send(
                            new InitProducerIdRequest(NAME, 600_000, -1, (short) -1), VERSION))
                    .filter(response -> response.errorCode() == 0)
                    .orElseThrow());
    var addition =
        new AddPartitionsToTxnRequest(
            List.of(),
            NAME,
            producer.producerId(),
            producer.producerEpoch(),
            List.of(new AddPartitionsToTxnRequest.Topic(NAME, new int[] {0})));
    assertThat(
            connection
                .send(addition, VERSION)
                .resultsByTopicV3AndBelow()
                .getFirst()
                .resultsByPartition()
                .getFirst()
                .partitionErrorCode())
        .isZero();
    return producer;
  }

  private static ErrorCode writeRecord(WireConnection connection, InitProducerIdResponse producer)
      throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setTransactional(true)
            .setProducer(producer.producerId(), producer.producerEpoch(), 0)
            .append(System.currentTimeMillis(), null, UTF_8.encode("value"))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            NAME, Uuid.ZERO, List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    var response =
        connection.send(new ProduceRequest(NAME, (short) -1, 30_000, List.of(topic)), VERSION);
    return ErrorCode.forCode(
        response.responses().getFirst().partitionResponses().getFirst().errorCode());
  }

  private static ErrorCode commitOffset(WireConnection connection, long offset) throws IOException {
    var topic =
        new OffsetCommitRequest.Topic(
            NAME, Uuid.ZERO, List.of(new OffsetCommitRequest.Partition(0, offset, -1, "")));
    var response =
        connection.send(new OffsetCommitRequest(NAME, -1, "", null, -1, List.of(topic)), VERSION);
    return ErrorCode.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
