package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingSegmentSwapTest {
  @Test
  void refusesASoleReplicaWithoutASegmentUntilItsGapIsAccepted(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_4_4)) {
      Node node = cluster.getNode(1);
      node.start();
      CombinedNode.createTopic(cluster, "before");
      var topic = new NewTopic("events", 1, (short) 1).configs(Map.of("segment.bytes", "1048576"));
      cluster.createTopics(topic);
      try (var producer = CombinedNode.createProducer(cluster)) {
        for (int index = 0; index < 5; index++) {
          producer.send(new ProducerRecord<>("events", "v".repeat(400_000))).get();
        }
      }
      Path partition;
      try (var paths = Files.find(node.getDirectory(), 2, (path, _) -> path.endsWith("events-0"))) {
        partition = paths.findFirst().orElseThrow();
      }
      assertThat(runPreflight(node)).doesNotContain("lacks offsets");
      node.terminate();
      for (String suffix : List.of(".log", ".index", ".timeindex")) {
        Files.delete(partition.resolve("%020d%s".formatted(2, suffix)));
      }

      assertThat(runPreflight(node)).containsPattern("FAIL +logs .*events-0 lacks offsets 2 to 3");
      node.start(Distribution.TOWLINE);
      assertThat(node.waitForExit())
          .contains("events-0 lacks offsets 2 to 3", "towline-accept-gaps");
      assertThat(partition.resolveSibling(".kafka_cleanshutdown")).exists();

      Files.createFile(partition.resolve("towline-accept-gaps"));
      node.start(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, "after");
      var offsets = new ArrayList<Long>();
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", "earliest");
      try (var consumer =
          new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(List.of(new TopicPartition("events", 0)));
        cluster.waitUntil(
            "the last record",
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
              return offsets.contains(4L);
            });
      }
      assertThat(offsets).containsExactly(0L, 1L, 4L);
    }
  }

  static String runPreflight(Node node) {
    return ChildProcess.run(
            Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
            node.getDirectory())
        .output();
  }
}
