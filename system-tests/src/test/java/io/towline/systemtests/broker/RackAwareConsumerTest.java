package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.replica.RackAwareReplicaSelector;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stock {@code read_committed} consumer with {@code client.rack}. */
class RackAwareConsumerTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  private final List<String> values = new ArrayList<>();

  @Test
  void readsFromItsFollowerPastAnOperatorsAbortAndReturnsToTheLeader(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .disableBrokerTimeouts()
            .setProperty("replica.selector.class", RackAwareReplicaSelector.class.getName())
            .format()) {
      for (Node node : cluster.getNodes()) {
        node.setProperty("broker.rack", "rack-" + node.getId());
        node.start();
      }
      cluster.waitUntilServing();
      Admin admin = cluster.getAdmin();
      cluster.createTopics(new NewTopic(PARTITION.topic(), Map.of(0, List.of(101, 102, 103))));
      String address = cluster.getNode(101).getAddress();
      try (var producer =
              new KafkaProducer<>(
                  Map.<String, Object>of("bootstrap.servers", address),
                  new StringSerializer(),
                  new StringSerializer());
          var transactional =
              new KafkaProducer<>(
                  Map.<String, Object>of(
                      "bootstrap.servers",
                      address,
                      "transactional.id",
                      "billing",
                      "transaction.timeout.ms",
                      "900000"),
                  new StringSerializer(),
                  new StringSerializer());
          var consumer =
              new KafkaConsumer<>(
                  Map.<String, Object>of(
                      "bootstrap.servers",
                      address,
                      "client.rack",
                      "rack-102",
                      "isolation.level",
                      "read_committed",
                      "auto.offset.reset",
                      "none"),
                  new StringDeserializer(),
                  new StringDeserializer())) {
        consumer.assign(List.of(PARTITION));
        consumer.seek(PARTITION, 0);
        producer.send(new ProducerRecord<>(PARTITION.topic(), "first")).get();
        transactional.initTransactions();
        transactional.beginTransaction();
        transactional.send(new ProducerRecord<>(PARTITION.topic(), "aborted")).get();
        producer.send(new ProducerRecord<>(PARTITION.topic(), "second")).get();
        readUntil(cluster, consumer, "first");
        assertThat(values).containsExactly("first");

        abortOpenTransaction(admin);
        readUntil(cluster, consumer, "second");
        assertThat(consumer.metrics().entrySet())
            .filteredOn(metric -> metric.getKey().name().equals("preferred-read-replica"))
            .map(metric -> metric.getValue().metricValue())
            .containsExactly(102);

        cluster.getNode(102).kill();
        producer.send(new ProducerRecord<>(PARTITION.topic(), "third")).get();
        readUntil(cluster, consumer, "third");
        assertThat(values).containsExactly("first", "second", "third");
        transactional.close(Duration.ZERO);
      }
    }
  }

  private void readUntil(Cluster cluster, KafkaConsumer<String, String> consumer, String value) {
    cluster.waitUntil(
        "the record " + value,
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.contains(value);
        });
  }

  /** Does what {@code kafka-transactions abort} does. */
  private static void abortOpenTransaction(Admin admin) throws Exception {
    ProducerState open =
        admin
            .describeProducers(List.of(PARTITION))
            .partitionResult(PARTITION)
            .get()
            .activeProducers()
            .stream()
            .filter(state -> state.currentTransactionStartOffset().isPresent())
            .findAny()
            .orElseThrow();
    admin
        .abortTransaction(
            new AbortTransactionSpec(
                PARTITION,
                open.producerId(),
                (short) open.producerEpoch(),
                open.coordinatorEpoch().orElse(0)))
        .all()
        .get();
  }
}
