package io.towline.systemtests.share;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareEpochValue;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.protocol.Uuid;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStockShareBugsTest {
  private static final int FIRST_BROKER_ID = 101;
  private static final int FOLLOWER_ID = 102;
  private static final int STOCK_BROKER_ID = 103;
  private static final String NAME = "jobs";

  @TempDir Path directory;

  // journal/bugs/transactions/T-540-restart-of-share-position.md
  @Test
  void deliversTheRecordsThatReplaceLostOnesOfEpochZero() throws Exception {
    try (Cluster cluster =
        ShareFixture.describeCluster(directory, Distribution.TOWLINE, 2, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("min.insync.replicas", "1")
            .setProperty("unclean.leader.election.enable", "true")
            // Stock hashes a key by these counts if it starts before the topics exist.
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("share.coordinator.state.topic.num.partitions", "1")
            .start()) {
      cluster.createTopics(
          new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(STOCK_BROKER_ID))),
          new NewTopic(ShareCoordinator.TOPIC, Map.of(0, List.of(STOCK_BROKER_ID))),
          new NewTopic(NAME, Map.of(0, List.of(FIRST_BROKER_ID, FOLLOWER_ID))));
      var jobs = new ShareFixture(cluster, NAME);
      cluster.getNode(FOLLOWER_ID).terminate();
      jobs.sendValues(0, "lost");
      Waits.retryUntilSuccess(
          "the reset",
          () -> {
            cluster
                .getAdmin()
                .alterShareGroupOffsets(NAME, Map.of(new TopicPartition(NAME, 0), 1L))
                .all()
                .get();
            return true;
          });
      cluster.getNode(FIRST_BROKER_ID).terminate();
      cluster.getNode(FOLLOWER_ID).start();
      jobs.sendValues(0, "first", "second");

      var values = new ArrayList<String>();
      try (var consumer = jobs.createConsumer(Security.NODE_USER)) {
        cluster.waitUntil(
            "the second record",
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(record -> {
                    values.add(record.value());
                    consumer.acknowledge(record);
                  });
              return values.contains("second");
            });
      }

      assertThatThrownBy(() -> assertThat(values).contains("first"))
          .isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/transactions/T-388-share-group-id-stops-stock-coordinator.md
  @Test
  void rollsBackAShareGroupThatRelease04CreatedUnderAReusedId() throws Exception {
    try (Cluster cluster =
        ShareFixture.describeCluster(directory, Distribution.TOWLINE, 1, Distribution.STOCK_4_4)
            .start()) {
      cluster.createTopics(
          new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(FIRST_BROKER_ID))));
      // Stock lets this client id write the records of 0.4.0 to an internal topic.
      Map<String, Object> properties =
          Map.of(
              "bootstrap.servers",
              cluster.getBootstrapServers(),
              "client.id",
              "__admin_client",
              "enable.idempotence",
              false);
      try (var producer =
          new KafkaProducer<>(properties, new ByteBufferSerializer(), new ByteBufferSerializer())) {
        var key = new OffsetKey(NAME, "deleted", 0);
        producer
            .send(
                createRecord(RecordType.OFFSET, key, new OffsetValue(0, -1, "", 0, -1, Uuid.ZERO)))
            .get();
        producer.send(createRecord(RecordType.OFFSET, key, null)).get();
        producer
            .send(
                createRecord(RecordType.SHARE_EPOCH, new GroupKey(NAME), new ShareEpochValue(1, 0)))
            .get();
      }
      Node broker = cluster.getNode(FIRST_BROKER_ID);
      broker.terminate();
      broker.start(Distribution.TOWLINE);
      Waits.retryUntilSuccess(
          "the load",
          () ->
              cluster
                  .getAdmin()
                  .listConsumerGroupOffsets("other")
                  .partitionsToOffsetAndMetadata()
                  .get());
      broker.terminate();
      long loadCount = countStockLoads(broker);
      broker.start(Distribution.STOCK_4_4);
      cluster.waitUntil("the end of stock's load", () -> countStockLoads(broker) > loadCount);
      String logs = broker.readStockLogs().collect(Collectors.joining("\n"));

      assertThatThrownBy(() -> assertThat(logs).doesNotContain("is not a share group"))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static long countStockLoads(Node broker) {
    return broker
        .readStockLogs()
        .flatMap(String::lines)
        .filter(line ->
            line.contains("Finished loading of metadata from")
                || line.contains("Failed to load metadata from"))
        .count();
  }

  private static <K, V> ProducerRecord<ByteBuffer, ByteBuffer> createRecord(
      RecordType<K, V> type, K key, @Nullable V value) {
    return new ProducerRecord<>(
        GroupCoordinator.TOPIC,
        0,
        type.encodeKey(key),
        value == null ? null : type.encodeValue(value));
  }
}
