package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.TransactionValue;
import io.towline.coordinator.record.TransactionValueBuilder;
import io.towline.coordinator.record.TransactionValueCodec;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the responses and the stored records of a stock and a Towline transaction coordinator.
 */
class TransactionDifferentialTest {
  @TempDir Path directory;

  @Test
  void answersAndStoresAsStockDoes() throws Exception {
    var stockRun = new FutureTask<>(() -> runScripts(Distribution.STOCK_4_4));
    List<String> actual;
    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.execute(stockRun);
      actual = runScripts(Distribution.TOWLINE);
    }
    assertThat(Files.write(directory.resolve("towline.txt"), actual))
        .hasSameTextualContentAs(Files.write(directory.resolve("stock.txt"), stockRun.get()));
  }

  private List<String> runScripts(Distribution distribution) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(Files.createDirectory(directory.resolve(distribution.name())))
                .addControllers(1, distribution)
                .addBrokers(1, distribution)
                .setProperty("offsets.topic.replication.factor", "1")
                .setProperty("offsets.topic.num.partitions", "1")
                .setProperty("transaction.state.log.replication.factor", "1")
                .setProperty("transaction.state.log.min.isr", "1")
                .setProperty("transaction.state.log.num.partitions", "1")
                .start();
        var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      Admin admin = cluster.getAdmin();
      Uuid topicId =
          Uuid.parse(
              admin
                  .createTopics(List.of(new NewTopic(TransactionScript.TOPIC, 3, (short) 1)))
                  .topicId(TransactionScript.TOPIC)
                  .get()
                  .toString());
      Waits.retryUntilSuccess(
          "a group coordinator", () -> admin.listConsumerGroupOffsets("any").all().get());
      admin.fenceProducers(List.of("any")).all().get();
      var transcript = new ArrayList<String>();
      for (short level : new short[] {2, 0}) {
        TransactionTest.setTransactionVersion(cluster, level);

        transcript.addAll(
            new TransactionScript(connection, topicId, level, distribution != Distribution.TOWLINE)
                .runSteps());
      }
      transcript.addAll(readStoredRecords(cluster));
      return transcript;
    }
  }

  private static List<String> readStoredRecords(Cluster cluster) {
    var partition = new TopicPartition(TransactionCoordinator.TOPIC, 0);
    var lines = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      cluster.waitUntil(
          "the records of " + partition,
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(200))) {
              ByteBuffer value = removeContinuation(record.key(), ByteBuffer.wrap(record.value()));
              var reader = new WireReader(value.duplicate());
              lines.add(
                  "%s %d bytes %s"
                      .formatted(
                          HexFormat.of().formatHex(record.key()),
                          value.remaining(),
                          TransactionScript.formatMessage(
                              TransactionValueCodec.INSTANCE.read(reader, reader.readShort()))));
            }
            return lines.size() == endOffset;
          });
    }
    return lines;
  }

  /** Returns the record without the previous producer id -2, which only Towline writes. */
  private static ByteBuffer removeContinuation(byte[] key, ByteBuffer encoded) {
    var reader = new WireReader(encoded.duplicate());
    TransactionValue value = TransactionValueCodec.INSTANCE.read(reader, reader.readShort());
    if (value.previousProducerId() != -2) {
      return encoded;
    }
    boolean hasTags = !new String(key, StandardCharsets.UTF_8).endsWith("script-0");
    return (hasTags ? RecordType.TRANSACTION : RecordType.UNTAGGED_TRANSACTION)
        .encodeValue(
            new TransactionValueBuilder(value).setPreviousProducerId(value.producerId()).build());
  }
}
