package io.towline.testkit;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends numbered records with {@code acks=all} and idempotence to every partition of a new topic.
 * The record with value N must get, and keep, offset N.
 */
public final class ProducerWorkload extends Workload {
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final Map<String, String> clientProperties;
  private final List<TopicPartition> partitions;
  private final KafkaProducer<String, String> producer;
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private volatile int sentCountPerPartition;

  private ProducerWorkload(Map<String, String> clientProperties, NewTopic topic) {
    super(INTERVAL);
    this.clientProperties = clientProperties;
    partitions = listPartitions(topic);
    var properties = new HashMap<String, Object>(clientProperties);
    properties.put("acks", "all");
    properties.put("enable.idempotence", "true");
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Creates {@code topic} and starts sending. */
  public static ProducerWorkload start(Map<String, String> clientProperties, NewTopic topic)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.copyOf(clientProperties))) {
      AdminOperations.createTopics(admin, List.of(topic));
      // A stock broker that refuses a first batch, because it does not lead yet, may accept the
      // second.
      Map<TopicPartition, OffsetSpec> queries =
          listPartitions(topic).stream()
              .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
      Waits.retryUntilSuccess(
          "the leaders of " + topic.name(), () -> admin.listOffsets(queries).all().get());
    }
    var workload = new ProducerWorkload(clientProperties, topic);
    workload.startSteps();
    return workload;
  }

  @Override
  public long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Stops sending, and fails unless every record was acknowledged. */
  public void stop() throws InterruptedException {
    stopSteps();
    producer.flush();
    requireNoFailure();
  }

  /**
   * Reads the topic after {@link #stop}, and fails unless it has each record once and in order.
   *
   * @return the leader epochs that the records were written in
   */
  public Set<Integer> verifyRecords() {
    var properties = new HashMap<String, Object>(clientProperties);
    properties.put("auto.offset.reset", "none");
    // waitUntil sleeps between polls, so the default of 500 would time out on a large topic.
    properties.put("max.poll.records", Integer.MAX_VALUE);
    var leaderEpochs = new TreeSet<Integer>();
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      long[] foundCounts = new long[partitions.size()];
      Waits.waitUntil(
          sentCountPerPartition + " records in each of " + partitions,
          () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
              long expected = foundCounts[record.partition()]++;
              if (record.offset() != expected || !record.value().equals(Long.toString(expected))) {
                throw new AssertionError(
                    "Expected offset and value " + expected + ", found " + record);
              }
              leaderEpochs.add(record.leaderEpoch().orElseThrow());
            }
            return LongStream.of(foundCounts).allMatch(count -> count >= sentCountPerPartition);
          });
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      if (!Set.copyOf(endOffsets.values()).equals(Set.of((long) sentCountPerPartition))) {
        throw new AssertionError(
            "Sent %d records to each partition, found endOffsets=%s"
                .formatted(sentCountPerPartition, endOffsets));
      }
    }
    return leaderEpochs;
  }

  @Override
  void runStep(int index) {
    for (TopicPartition partition : partitions) {
      var record =
          new ProducerRecord<>(
              partition.topic(), partition.partition(), "key", Integer.toString(index));
      var _ =
          producer.send(
              record,
              (metadata, exception) -> {
                if (exception != null) {
                  reportFailure(exception);
                } else if (metadata.hasOffset() && metadata.offset() != index) {
                  reportFailure(
                      new AssertionError("Record " + index + " was acknowledged at " + metadata));
                } else {
                  acknowledgedCount.incrementAndGet();
                }
              });
    }
    sentCountPerPartition = index + 1;
  }

  @Override
  void closeClient() {
    producer.close(Duration.ZERO);
  }

  private static List<TopicPartition> listPartitions(NewTopic topic) {
    return IntStream.range(0, topic.numPartitions())
        .mapToObj(index -> new TopicPartition(topic.name(), index))
        .toList();
  }
}
