package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock's search by timestamp in a log that Towline has compacted. */
class RollbackTimestampTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  @Test
  void stockFindsARecordAfterASegmentThatEndsWithAnEmptyBatch(@TempDir Path directory)
      throws Exception {
    assertThat(findOffset(directory, /* runsCheckpoint= */ false, 2_000, "a", "b", "b", "c", "d"))
        .isEqualTo(2);
  }

  @Test
  void stockFindsARecordAfterASegmentWithoutRecords(@TempDir Path directory) throws Exception {
    assertThat(findOffset(directory, /* runsCheckpoint= */ true, 1_000, "a", "b", "a", "b", "c"))
        .isEqualTo(2);
  }

  /**
   * Writes five {@code keys}, two to a segment, compacts them and rolls back. Returns stock's
   * offset for {@code targetTimestamp}. The records have timestamps 1,000 to 5,000.
   */
  private static long findOffset(
      Path directory, boolean runsCheckpoint, long targetTimestamp, String... keys)
      throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_4_4)) {
      Node node = cluster.getNode(1);
      node.start(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, "before");
      var topic =
          new NewTopic(PARTITION.topic(), 1, (short) 1)
              .configs(
                  Map.of(
                      "cleanup.policy", "compact",
                      "segment.bytes", "1048576",
                      "min.cleanable.dirty.ratio", "0"));
      cluster.createTopics(topic);
      // The header of an idempotent producer's cached batch keeps its timestamp.
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              cluster.getBootstrapServers(),
              "enable.idempotence",
              runsCheckpoint);
      var serializer = new StringSerializer();
      try (var producer = new KafkaProducer<>(settings, serializer, serializer)) {
        long timestamp = 0;
        for (String key : keys) {
          timestamp += 1_000;
          producer
              .send(new ProducerRecord<>(PARTITION.topic(), 0, timestamp, key, "v".repeat(400_000)))
              .get();
        }
      }
      Waits.waitUntil(
          "the compaction", () -> node.readLog().contains(PARTITION + " up to offset 4"));
      // The first pass of stock's cleaner would merge the segments.
      node.setProperty("log.cleaner.enable", "false");
      node.terminate();
      if (runsCheckpoint) {
        ChildProcess.run(
                Distribution.TOWLINE.createCommand("checkpoint", node.getConfigFile().toString()),
                directory)
            .requireSuccess();
      }
      node.start(Distribution.STOCK_4_4);
      CombinedNode.createTopic(cluster, "after");
      return cluster
          .getAdmin()
          .listOffsets(Map.of(PARTITION, OffsetSpec.forTimestamp(targetTimestamp)))
          .partitionResult(PARTITION)
          .get()
          .offset();
    }
  }
}
