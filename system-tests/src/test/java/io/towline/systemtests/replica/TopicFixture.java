package io.towline.systemtests.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A topic of one partition, and the values that it has acknowledged. */
public final class TopicFixture {
  private final Cluster cluster;
  private final TopicPartition partition;
  private final List<String> acknowledgedValues = new ArrayList<>();

  TopicFixture(Cluster cluster, NewTopic topic) throws Exception {
    this.cluster = cluster;
    partition = new TopicPartition(topic.name(), 0);
    cluster.createTopics(topic);
  }

  /** Creates a topic on every broker, which the first one leads. */
  public static TopicFixture create(Cluster cluster, String name) throws Exception {
    List<Integer> brokerIds = cluster.getBrokers().stream().map(Node::getId).toList();
    return new TopicFixture(cluster, new NewTopic(name, Map.of(0, brokerIds)));
  }

  /** Sends with {@code acks=all} from a new idempotent producer. */
  public void sendRecords(int recordCount) throws Exception {
    try (var producer =
        new KafkaProducer<>(buildProperties(), new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < recordCount; index++) {
        String value = "value-" + acknowledgedValues.size();
        producer.send(new ProducerRecord<>(partition.topic(), value)).get();
        acknowledgedValues.add(value);
      }
    }
  }

  /** Asserts that a consumer reads exactly the acknowledged values. */
  void assertRecords() {
    assertThat(readValues()).isEqualTo(acknowledgedValues);
  }

  List<String> readValues() {
    var values = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            buildProperties(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
      cluster.waitUntil(
          "the records below offset " + endOffset,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return consumer.position(partition) >= endOffset;
          });
    }
    return values;
  }

  TopicPartitionInfo describePartition() throws Exception {
    return AdminOperations.describePartitions(cluster.getAdmin(), partition.topic()).getFirst();
  }

  public void waitForIsrSize(int expectedSize) {
    cluster.waitUntil(
        "a leader and %d in-sync replicas of %s".formatted(expectedSize, partition),
        () -> {
          TopicPartitionInfo description = describePartition();
          return description.leader() != null && description.isr().size() == expectedSize;
        });
  }

  private Map<String, Object> buildProperties() {
    return new HashMap<>(cluster.buildClientProperties(Security.NODE_USER));
  }
}
