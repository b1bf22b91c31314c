package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final String TOPIC = "events";
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final int PARTITION_COUNT = 1250;

  @TempDir Path directory;

  @Test
  void servesMorePartitionsThanItHasDescriptorsAfterTheirDirectoriesWereMoved() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      Node broker = cluster.getBrokers().getFirst();
      broker.setCommandEditor(command ->
          command.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT)));
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1));
      writeToEachPartition(cluster, 0);
      broker.terminate();

      Path first = broker.getDataDirectory();
      Path second = first.resolveSibling("second");
      broker.setProperty("metadata.log.dir", first.toString());
      broker.setProperty("log.dirs", second + "," + first);
      broker.formatStorage("--ignore-formatted");
      moveEvenPartitions(first, second);
      broker.start();
      writeToEachPartition(cluster, 1);

      // The second records are only in the write-ahead logs.
      broker.kill();
      moveEvenPartitions(second, first);
      broker.start();
      writeToEachPartition(cluster, 2);
      broker.terminate();

      broker.setProperty(
          "log.dirs", first + "," + Files.move(second, first.resolveSibling("renamed")));
      broker.start();
      writeToEachPartition(cluster, 3);
      assertThat(broker.readLog()).doesNotContain("Too many open files", "-stray");
    }
  }

  @Test
  void keepsAKeyDeletedThroughAReplicaThatWasOfflineUntilItsTombstoneExpired() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(2, Distribution.TOWLINE)
                .setProperty("log.cleaner.backoff.ms", "100")
                .start();
        var producer = createProducer(cluster)) {
      Node leader = cluster.getBrokers().getFirst();
      Node follower = cluster.getBrokers().getLast();
      NewTopic topic =
          new NewTopic(TOPIC, Map.of(0, List.of(leader.getId(), follower.getId())))
              .configs(
                  Map.of(
                      "cleanup.policy",
                      "compact",
                      "delete.retention.ms",
                      "100",
                      "max.compaction.lag.ms",
                      "100",
                      "min.insync.replicas",
                      "1"));
      cluster.createTopics(topic);
      producer.send(new ProducerRecord<>(TOPIC, "deleted", "value")).get();
      follower.terminate();
      producer.send(new ProducerRecord<>(TOPIC, "deleted", null)).get();
      producer.send(new ProducerRecord<>(TOPIC, "kept", "value")).get();
      cluster.waitUntil("the tombstone's expiry", () -> readKeys(leader).equals(List.of("kept")));

      follower.start();
      cluster.waitUntil(
          "two in-sync replicas",
          () ->
              AdminOperations.describePartitions(cluster.getAdmin(), TOPIC).getFirst().isr().size()
                  == 2);
      leader.terminate();
      assertThat(readKeys(follower)).containsExactly("kept");
    }
  }

  private static KafkaProducer<String, String> createProducer(Cluster cluster) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.getBootstrapServers()),
        new StringSerializer(),
        new StringSerializer());
  }

  private static List<String> readKeys(Node broker) {
    var partition = new TopicPartition(TOPIC, 0);
    var keys = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", broker.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      Waits.waitUntil(
          "the last record",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
            return keys.contains("kept");
          });
    }
    return keys;
  }

  private static void moveEvenPartitions(Path source, Path target) throws IOException {
    for (int partition = 0; partition < PARTITION_COUNT; partition += 2) {
      Files.move(source.resolve(TOPIC + "-" + partition), target.resolve(TOPIC + "-" + partition));
    }
  }

  private static void writeToEachPartition(Cluster cluster, long expectedOffset) throws Exception {
    try (var producer = createProducer(cluster)) {
      var results =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(partition ->
                  producer.send(new ProducerRecord<>(TOPIC, partition, "key", "value")))
              .toList();
      for (var result : results) {
        assertThat(result.get().offset()).isEqualTo(expectedOffset);
      }
    }
  }
}
