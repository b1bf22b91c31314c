package io.towline.systemtests.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/** Writes and deletes the records of a {@link FormatExample}. */
final class ExampleRecords {
  static final TopicPartition PARTITION = new TopicPartition(FormatExample.TOPIC, 0);
  static final long PRODUCER_ID = 1_000_001;
  static final long TIMESTAMP_MS = 1_700_000_000_000L;
  private static final int PRODUCE_VERSION = 12;

  private ExampleRecords() {}

  /** Returns a batch with one record at sequence 0. */
  static ByteBuffer buildBatch(long producerId, long timestampMs) {
    return new RecordBatchBuilder()
        .setProducer(producerId, (short) 0, 0)
        .append(timestampMs, UTF_8.encode("key"), UTF_8.encode("value"))
        .build(0, -1);
  }

  /** Sends {@code batch} to the topic's first partitions with acks=1, and returns their results. */
  static List<ProduceResponse.Partition> sendBatch(
      Node broker, String topic, int partitionCount, ByteBuffer batch) throws IOException {
    var partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index -> new ProduceRequest.Partition(index, new Records.Memory(batch.slice())))
            .toList();
    var topics = List.of(new ProduceRequest.Topic(topic, Uuid.ZERO, partitions));
    try (var connection = new WireConnection(broker)) {
      return connection
          .send(new ProduceRequest(null, (short) 1, 30_000, topics), PRODUCE_VERSION)
          .responses()
          .getFirst()
          .partitionResponses();
    }
  }

  /** Sends the batch of {@code producerId} until it is acknowledged, and returns its offset. */
  static long sendRecord(Node broker, long producerId, long timestampMs) {
    return Waits.retryUntilSuccess(
        "the batch of producerId=" + producerId,
        () -> {
          var result =
              sendBatch(broker, FormatExample.TOPIC, 1, buildBatch(producerId, timestampMs))
                  .getFirst();
          if (result.errorCode() != ErrorCode.NONE.code()) {
            throw new IOException(result.toString());
          }
          return result.baseOffset();
        });
  }

  /** Has broker 101 write one record of {@link #PRODUCER_ID}, and deletes it on every replica. */
  static void writeDeletedRecord(Cluster cluster) {
    sendRecord(cluster.getNode(101), PRODUCER_ID, TIMESTAMP_MS);
    var endOffsets = Map.of(PARTITION, RecordsToDelete.beforeOffset(1));
    Waits.retryUntilSuccess(
        "the deletion of offset 0",
        () -> cluster.getAdmin().deleteRecords(endOffsets).lowWatermarks().get(PARTITION).get());
  }

  /** Deletes the files with the producer state of a stopped broker's replica. */
  static void deleteProducerState(Node broker) throws IOException {
    Path directory = broker.getDataDirectory().resolve(PARTITION.toString());
    Files.deleteIfExists(directory.resolve("towline-state"));
    Files.delete(directory.resolve("towline-start-state"));
  }

  static void waitForFullIsr(Cluster cluster) {
    cluster.waitUntil(
        "every replica in the ISR",
        () -> {
          var partition =
              AdminOperations.describePartitions(cluster.getAdmin(), FormatExample.TOPIC)
                  .getFirst();
          return partition.leader() != null && partition.isr().containsAll(partition.replicas());
        });
  }

  /** Waits until a consumer reads exactly one record of {@link #buildBatch}, at offset 0. */
  static void waitForCommittedRecord(Cluster cluster) {
    cluster.waitUntil(
        "the record at offset 0",
        () ->
            ReleasedData.readRecords(cluster, FormatExample.TOPIC).equals(List.of("0:key=value")));
  }

  /** Waits until the partition has that leader and {@code isrSize} in-sync replicas. */
  static void waitForLeader(Cluster cluster, int leaderId, int isrSize) {
    cluster.waitUntil(
        "leaderId=%d and isrSize=%d".formatted(leaderId, isrSize),
        () -> {
          var partition =
              AdminOperations.describePartitions(cluster.getAdmin(), FormatExample.TOPIC)
                  .getFirst();
          return partition.leader() != null
              && partition.leader().id() == leaderId
              && partition.isr().size() == isrSize;
        });
  }
}
