package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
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
      cluster
          .getAdmin()
          .createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1)))
          .all()
          .get();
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

  private static void moveEvenPartitions(Path source, Path target) throws IOException {
    for (int partition = 0; partition < PARTITION_COUNT; partition += 2) {
      Files.move(source.resolve(TOPIC + "-" + partition), target.resolve(TOPIC + "-" + partition));
    }
  }

  private static void writeToEachPartition(Cluster cluster, long expectedOffset) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getBootstrapServers());
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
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
