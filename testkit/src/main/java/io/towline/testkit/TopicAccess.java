package io.towline.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Transactional writes and reads with stock's clients. */
public final class TopicAccess {
  /** The settings of a topic that rolls and compacts its segments within seconds. */
  public static final Map<String, String> FREQUENT_COMPACTION =
      Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01");

  private TopicAccess() {}

  /** Returns an initialized producer whose transactions outlast several restarts of a broker. */
  public static KafkaProducer<String, String> createTransactionalProducer(
      ClientAccess cluster, String transactionalId) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.put("transactional.id", transactionalId);
    properties.put("transaction.timeout.ms", 900_000);
    properties.put("max.block.ms", Waits.TIMEOUT.toMillis());
    var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  /**
   * Returns the committed records of {@code topic}, once all transactions that are open now have
   * ended.
   */
  public static List<ConsumerRecord<String, String>> readCommitted(
      ClientAccess cluster, String topic) {
    return readRecords(cluster, topic, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns the committed records of {@code topic} below the current last stable offsets. */
  public static List<ConsumerRecord<String, String>> readStable(
      ClientAccess cluster, String topic) {
    return readRecords(cluster, topic, IsolationLevel.READ_COMMITTED);
  }

  private static List<ConsumerRecord<String, String>> readRecords(
      ClientAccess cluster, String topic, IsolationLevel endLevel) {
    var endOffsets =
        Waits.retryUntilSuccess(
            "the end offsets of " + topic,
            () -> {
              Map<TopicPartition, OffsetSpec> queries =
                  AdminOperations.describePartitions(cluster.getAdmin(), topic).stream()
                      .collect(
                          Collectors.toMap(
                              partition -> new TopicPartition(topic, partition.partition()),
                              _ -> OffsetSpec.latest()));
              return cluster
                  .getAdmin()
                  .listOffsets(queries, new ListOffsetsOptions(endLevel))
                  .all()
                  .get();
            });
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            "50"));
    // waitUntil sleeps between polls, so the default of 500 would time out on a large topic.
    properties.put("max.poll.records", Integer.MAX_VALUE);
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(endOffsets.keySet());
      Waits.waitUntil(
          "the records of " + topic,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            return endOffsets.entrySet().stream()
                .allMatch(end -> consumer.position(end.getKey()) >= end.getValue().offset());
          });
    }
    return records;
  }
}
