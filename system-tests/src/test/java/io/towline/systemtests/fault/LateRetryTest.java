package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A producer's limit of five requests applies to each connection. While five batches wait on a
 * former leader, it can send any number to the next one, and retry the first five afterwards.
 */
class LateRetryTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final int BATCH_COUNT = 20;

  /** A retry repeats its timestamp. With a later one, it is a new record that reuses a sequence. */
  private final Map<Integer, Long> timestampsBySequence = new HashMap<>();

  @Test
  void confirmsRetryOfOldBatchWithoutStoringItAgain(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      Admin admin = cluster.getAdmin();
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      Node broker = cluster.getBrokers().getFirst();
      for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
        assertThat(produce(broker, sequence)).isEqualTo(ErrorCode.NONE);
      }
      // Clients take both as success. Any other error makes them resend under a new epoch.
      assertThat(produce(broker, 0)).isIn(ErrorCode.NONE, ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
      broker.kill();
      broker.start();
      cluster.waitUntilServing();
      assertThat(produce(broker, 1)).isIn(ErrorCode.NONE, ErrorCode.DUPLICATE_SEQUENCE_NUMBER);

      assertThat(produce(broker, BATCH_COUNT + 1))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
      var endOffset =
          admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest())).partitionResult(PARTITION);
      assertThat(endOffset.get().offset()).isEqualTo(BATCH_COUNT);
    }
  }

  /** No Towline node has run when stock refuses the retry, which clients would write again. */
  @Test
  void confirmsARetryThatARestartedStockBrokerRefuses(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.STOCK_4_4)
            .start()) {
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      Node broker = cluster.getBrokers().getFirst();
      for (int sequence : List.of(0, 1, 2, 1)) {
        assertThat(produce(broker, sequence)).isEqualTo(ErrorCode.NONE);
      }
      broker.swap(Distribution.STOCK_4_4);
      ErrorCode stockError = produce(broker, 1);
      assertThat(stockError).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
      // Expected to fail: journal/bugs/migration/M-040-stock-stores-retry-again.md
      assertThatThrownBy(() ->
              assertThat(stockError).isIn(ErrorCode.NONE, ErrorCode.DUPLICATE_SEQUENCE_NUMBER))
          .isInstanceOf(AssertionError.class);

      broker.swap(Distribution.TOWLINE);
      assertThat(produce(broker, 1)).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
      assertThat(produce(broker, 3)).isEqualTo(ErrorCode.NONE);
    }
  }

  @Test
  void refusesRetryOfBatchThatStockDeletedBeforeTheCopy(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      Admin admin = cluster.getAdmin();
      var topic = new NewTopic(PARTITION.topic(), Map.of(0, List.of(101)));
      cluster.createTopics(topic);
      assertThat(produce(cluster.getNode(101), 0)).isEqualTo(ErrorCode.NONE);
      admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(1))).all().get();
      var move = Optional.of(new NewPartitionReassignment(List.of(102)));
      admin.alterPartitionReassignments(Map.of(PARTITION, move)).all().get();
      Node copy = cluster.getNode(102);

      assertThat(produce(copy, 0)).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
      copy.swap(Distribution.TOWLINE);
      assertThat(produce(copy, 0)).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
      assertThat(produce(copy, 1)).isEqualTo(ErrorCode.NONE);
    }
  }

  @Test
  void confirmsTheLaterRetriesAfterStockHasStoredOneAgain(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("producer.id.expiration.check.interval.ms", "1000")
            .start()) {
      Admin admin = cluster.getAdmin();
      var topic = new NewTopic(PARTITION.topic(), Map.of(0, List.of(101, 102)));
      cluster.createTopics(topic);
      Node stock = cluster.getNode(101);
      for (int sequence = 0; sequence < 4; sequence++) {
        // Stock expires a producer by the timestamp of its last batch.
        timestampsBySequence.put(
            sequence, System.currentTimeMillis() - Duration.ofDays(2).toMillis());
        assertThat(produce(stock, sequence)).isEqualTo(ErrorCode.NONE);
      }
      waitUntilProducersExpire(cluster);
      assertThat(produce(stock, 1)).isEqualTo(ErrorCode.NONE);
      var move = Optional.of(new NewPartitionReassignment(List.of(102)));
      admin.alterPartitionReassignments(Map.of(PARTITION, move)).all().get();

      for (int sequence : List.of(1, 2, 3, 4, 3)) {
        assertThat(produce(cluster.getNode(102), sequence)).isEqualTo(ErrorCode.NONE);
      }
      cluster.waitUntilServing();
      var endOffset =
          admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest())).partitionResult(PARTITION);
      assertThat(endOffset.get().offset()).isEqualTo(6);
    }
  }

  @Test
  void confirmsRetryOfCompactedBatchOnNewReplica(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("log.cleaner.backoff.ms", "100")
            .start()) {
      Admin admin = cluster.getAdmin();
      var configs =
          Map.of(
              "cleanup.policy",
              "compact",
              "segment.ms",
              "200",
              "min.cleanable.dirty.ratio",
              "0.01");
      var topic = new NewTopic(PARTITION.topic(), Map.of(0, List.of(101))).configs(configs);
      cluster.createTopics(topic);
      Node first = cluster.getNode(101);
      for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
        assertThat(produce(first, sequence)).isEqualTo(ErrorCode.NONE);
      }
      var nextSequence = new AtomicInteger(BATCH_COUNT);
      cluster.waitUntil(
          "a compaction",
          () ->
              produce(first, nextSequence.getAndIncrement()) == ErrorCode.NONE
                  && first.readLog().contains("Compacted "));
      var move = Optional.of(new NewPartitionReassignment(List.of(102)));
      admin.alterPartitionReassignments(Map.of(PARTITION, move)).all().get();

      assertThat(produce(cluster.getNode(102), 1))
          .isIn(ErrorCode.NONE, ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    }
  }

  @Test
  void producerContinuesInOrderAfterItsStateHasExpired(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .setProperty("producer.id.expiration.ms", "1000")
                .start();
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      var record = new ProducerRecord<String, String>(PARTITION.topic(), "x".repeat(20_000));
      producer.send(record).get();
      waitUntilProducersExpire(cluster);

      // Each record fills a batch, so several are in flight.
      var results = IntStream.range(0, BATCH_COUNT).mapToObj(_ -> producer.send(record)).toList();
      for (int index = 0; index < BATCH_COUNT; index++) {
        assertThat(results.get(index).get().offset()).isEqualTo(index + 1);
      }
    }
  }

  /** After a failed reconnection, kafkajs repeats ApiVersions with its next correlation id. */
  @Test
  void confirmsTheRetryOfKafkajsAfterARepeatedHandshake(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      cluster.createTopics(new NewTopic(PARTITION.topic(), 1, (short) 1));
      Node broker = cluster.getBrokers().getFirst();
      assertThat(produce(broker, 0)).isEqualTo(ErrorCode.NONE);
      timestampsBySequence.merge(0, 1L, Long::sum);

      try (var connection = new WireConnection(broker)) {
        connection.send(new ApiVersionsRequest("", "", null, -1), 2);
        ProduceResponse response = connection.send(createRequest(0, /* leaderEpoch= */ 0), 7);
        var result = response.responses().getFirst().partitionResponses().getFirst();
        assertThat(ErrorCode.forCode(result.errorCode())).isEqualTo(ErrorCode.NONE);
        assertThat(result.baseOffset()).isZero();
      }
    }
  }

  private static void waitUntilProducersExpire(Cluster cluster) {
    cluster.waitUntil(
        "the expiry",
        () ->
            cluster
                .getAdmin()
                .describeProducers(List.of(PARTITION))
                .partitionResult(PARTITION)
                .get()
                .activeProducers()
                .isEmpty());
  }

  private ProduceRequest createRequest(int sequence, int leaderEpoch) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(7, (short) 0, sequence)
            .append(
                timestampsBySequence.computeIfAbsent(sequence, _ -> System.currentTimeMillis()),
                ByteBuffer.allocate(1),
                ByteBuffer.allocate(1))
            .build(0, leaderEpoch);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(batch));
    var topic = new ProduceRequest.Topic(PARTITION.topic(), Uuid.ZERO, List.of(partition));
    return new ProduceRequest(null, (short) -1, 30_000, List.of(topic));
  }

  /** Sends one record until the broker leads the partition, and returns the answer. */
  private ErrorCode produce(Node broker, int sequence) {
    ProduceRequest request = createRequest(sequence, /* leaderEpoch= */ -1);
    return Waits.retryUntilSuccess(
        "an answer to sequence " + sequence,
        () -> {
          try (var connection = new WireConnection(broker)) {
            ProduceResponse.Topic response = connection.send(request, 12).responses().getFirst();
            ErrorCode error =
                ErrorCode.forCode(response.partitionResponses().getFirst().errorCode());
            if (error.isRetriable()) {
              throw new IOException(error.name());
            }
            return error;
          }
        });
  }
}
