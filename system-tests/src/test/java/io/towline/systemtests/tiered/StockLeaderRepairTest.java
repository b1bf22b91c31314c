package io.towline.systemtests.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.TieredClusters;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.Waits;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Towline replica keeps every tiered record readable on a stock replica that leads. */
class StockLeaderRepairTest {
  private static final String TOPIC = "archive";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final TopicPartition METADATA = new TopicPartition("__remote_log_metadata", 0);
  private static final int RECORDS_PER_SEGMENT = 4;

  // The positions in a metadata record of TOPIC. Only the start of an upload has an end offset.
  private static final int SEGMENT_ID_INDEX = 25 + TOPIC.length();
  private static final int LAST_OFFSET_INDEX = SEGMENT_ID_INDEX + 25;
  private static final byte DELETE_STARTED = 2;

  @TempDir Path directory;

  private Cluster cluster;
  private Path store;
  private int recordCount;

  @Test
  void withdrawsALateShorterCopyAndUploadsWhatStockSkips() throws Exception {
    try (var _ = startCluster();
        var producer = createProducer()) {
      cluster.createTopics(
          new NewTopic(TOPIC, Map.of(0, List.of(101, 102)))
              .configs(
                  Map.of(
                      "remote.storage.enable", "true",
                      "local.retention.bytes", "1",
                      "internal.segment.bytes", "5000")));
      produceRecords(producer, RECORDS_PER_SEGMENT + 1);
      waitForOffset(OffsetSpec.earliestLocal(), RECORDS_PER_SEGMENT);
      electStockLeader();

      finishShorterCopy(producer);
      // Stock has applied all earlier metadata once it finishes an upload.
      produceRecords(producer, RECORDS_PER_SEGMENT);
      waitForOffset(OffsetSpec.earliestLocal(), 2 * RECORDS_PER_SEGMENT);
      assertRecordsFrom(0);

      setConfig("local.retention.bytes", "1000000");
      produceRecords(producer, RECORDS_PER_SEGMENT);
      waitForOffset(OffsetSpec.latestTiered(), 3 * RECORDS_PER_SEGMENT - 1);
      setConfig("remote.log.delete.on.disable", "true");
      setConfig("remote.storage.enable", "false");
      cluster.waitUntil("the deletion of the objects", () -> !Files.exists(store.resolve(TOPIC)));
      setConfig("remote.storage.enable", "true");
      setConfig("local.retention.bytes", "1");
      produceRecords(producer, RECORDS_PER_SEGMENT);
      waitForOffset(OffsetSpec.earliestLocal(), 4 * RECORDS_PER_SEGMENT);
      assertRecordsFrom(2 * RECORDS_PER_SEGMENT);
    }
  }

  @Test
  void startsAtAStockFollowersFirstLocalRecordOnceTieringIsOff() throws Exception {
    try (var _ = startCluster();
        var producer = createProducer()) {
      AdminOperations.setConfig(
          cluster.getAdmin(),
          new ConfigResource(ConfigResource.Type.BROKER, "102"),
          "log.local.retention.bytes",
          "1");
      cluster.createTopics(
          new NewTopic(TOPIC, Map.of(0, List.of(101, 102)))
              .configs(Map.of("remote.storage.enable", "true", "internal.segment.bytes", "5000")));
      produceRecords(producer, 2 * RECORDS_PER_SEGMENT + 1);
      waitForOffset(OffsetSpec.latestTiered(), 2 * RECORDS_PER_SEGMENT - 1);
      cluster.waitUntil(
          "the stock follower's local retention",
          () ->
              cluster
                  .getAdmin()
                  .describeLogDirs(List.of(102))
                  .allDescriptions()
                  .get()
                  .get(102)
                  .values()
                  .stream()
                  .map(description -> description.replicaInfos().get(PARTITION))
                  .anyMatch(replica -> replica != null && replica.size() < 2_000));
      assertRecordsFrom(0);

      setConfig("remote.log.delete.on.disable", "true");
      setConfig("remote.storage.enable", "false");
      cluster.waitUntil("the deletion of the objects", () -> !Files.exists(store.resolve(TOPIC)));
      assertRecordsFrom(2 * RECORDS_PER_SEGMENT);
      electStockLeader();
      assertRecordsFrom(2 * RECORDS_PER_SEGMENT);
    }
  }

  private Cluster startCluster() throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .disableBrokerTimeouts();
    store = TieredClusters.useDirectoryStore(builder, directory, 2);
    builder.setProperty("rlmm.config.remote.log.metadata.topic.num.partitions", "1");
    cluster = builder.start();
    return cluster;
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(
        Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** Writes what a former leader's delayed requests would, and waits for that copy's withdrawal. */
  private void finishShorterCopy(KafkaProducer<byte[], byte[]> producer) throws Exception {
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(METADATA));
      consumer.seek(METADATA, 0);
      var states = new ArrayList<byte[]>();
      Runnable poll =
          () -> consumer.poll(Duration.ofMillis(100)).forEach(record -> states.add(record.value()));
      cluster.waitUntil(
          "the first upload's metadata",
          () -> {
            poll.run();
            return states.size() >= 2;
          });
      assertThat(ByteBuffer.wrap(states.getFirst()).getLong(LAST_OFFSET_INDEX))
          .isEqualTo(RECORDS_PER_SEGMENT - 1);
      ByteBuffer.wrap(states.getFirst()).putLong(LAST_OFFSET_INDEX, 0);
      for (byte[] state : states.subList(0, 2)) {
        ByteBuffer.wrap(state).putLong(SEGMENT_ID_INDEX, 1);
        producer.send(new ProducerRecord<>(METADATA.topic(), 0, null, state)).get();
      }
      cluster.waitUntil(
          "the shorter copy's withdrawal",
          () -> {
            poll.run();
            return states.stream()
                .anyMatch(state ->
                    ByteBuffer.wrap(state).getLong(SEGMENT_ID_INDEX) == 1
                        && state[state.length - 2] == DELETE_STARTED);
          });
    }
  }

  private void electStockLeader() throws Exception {
    AdminOperations.reassignPartition(cluster.getAdmin(), TOPIC, 0, List.of(102, 101));
    cluster.waitUntil(
        "a stock leader",
        () -> {
          cluster
              .getAdmin()
              .electLeaders(ElectionType.PREFERRED, Set.of(PARTITION))
              .partitions()
              .get();
          return AdminOperations.describePartitions(cluster.getAdmin(), TOPIC)
                  .getFirst()
                  .leader()
                  .id()
              == 102;
        });
    cluster.waitUntilBrokersCaughtUp();
  }

  private void produceRecords(KafkaProducer<byte[], byte[]> producer, int count) throws Exception {
    for (int endCount = recordCount + count; recordCount < endCount; recordCount++) {
      producer.send(new ProducerRecord<>(TOPIC, new byte[1_000])).get();
    }
  }

  private void setConfig(String key, String value) throws Exception {
    AdminOperations.setConfig(
        cluster.getAdmin(), new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), key, value);
    cluster.waitUntilBrokersCaughtUp();
  }

  private void waitForOffset(OffsetSpec spec, long minOffset) {
    cluster.waitUntil(
        "offset " + minOffset,
        () ->
            cluster
                    .getAdmin()
                    .listOffsets(Map.of(PARTITION, spec))
                    .partitionResult(PARTITION)
                    .get()
                    .offset()
                >= minOffset);
  }

  private void assertRecordsFrom(int startOffset) {
    Waits.waitUntilAsserted(
        "the records from offset " + startOffset,
        () ->
            assertThat(TopicAccess.readCommitted(cluster, TOPIC))
                .extracting(ConsumerRecord::offset)
                .containsExactlyElementsOf(
                    IntStream.range(startOffset, recordCount).mapToObj(Long::valueOf).toList()));
  }
}
