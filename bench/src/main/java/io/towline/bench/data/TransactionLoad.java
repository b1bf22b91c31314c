package io.towline.bench.data;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs back-to-back transactions on a running cluster, checks what they committed, and prints the
 * rate and latencies.
 */
public final class TransactionLoad {
  private static final int PARTITION_COUNT = 48;
  private static final int RECORD_BYTES = 100;

  private final String servers;
  private final String topic = "transaction-load-" + System.currentTimeMillis();
  private final int partitionsPerTransaction;
  private final Map<String, String> producerOverrides;
  private final Histogram latenciesUs = new ConcurrentHistogram(3);

  private TransactionLoad(
      String servers, int partitionsPerTransaction, Map<String, String> producerOverrides) {
    this.producerOverrides = producerOverrides;
    this.servers = servers;
    this.partitionsPerTransaction = partitionsPerTransaction;
  }

  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    Map<String, String> producerOverrides =
        Stream.of(arguments)
            .skip(4)
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    new TransactionLoad(
            arguments[0],
            arguments.length > 3 ? Integer.parseInt(arguments[3]) : 4,
            producerOverrides)
        .runLoad(
            Integer.parseInt(arguments[1]),
            Duration.ofSeconds(arguments.length > 2 ? Integer.parseInt(arguments[2]) : 20));
  }

  private void runLoad(int producerCount, Duration duration)
      throws InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        ExecutorService threads = Executors.newFixedThreadPool(producerCount)) {
      admin
          .createTopics(
              List.of(
                  new NewTopic(topic, PARTITION_COUNT, (short) 3)
                      .configs(Map.of("min.insync.replicas", "2"))))
          .all()
          .get();
      long startNanos = System.nanoTime() + duration.toNanos();
      List<Future<Integer>> results =
          IntStream.range(0, producerCount)
              .mapToObj(index ->
                  threads.submit(
                      () -> runProducer(index, startNanos, startNanos + duration.toNanos())))
              .toList();
      long commitCount = 0;
      for (Future<Integer> result : results) {
        commitCount += result.get();
      }
      checkRecords(commitCount * partitionsPerTransaction);
      admin.deleteTopics(List.of(topic)).all().get();
    }
    System.out.printf(
        Locale.ROOT,
        "producers=%d commits_per_second=%.0f p50_ms=%.1f p99_ms=%.1f max_ms=%.1f%n",
        producerCount,
        latenciesUs.getTotalCount() / (double) duration.toSeconds(),
        latenciesUs.getValueAtPercentile(50) / 1e3,
        latenciesUs.getValueAtPercentile(99) / 1e3,
        latenciesUs.getMaxValue() / 1e3);
  }

  /** Returns the number of commits, including those of the warm-up before {@code startNanos}. */
  private int runProducer(int producerIndex, long startNanos, long endNanos) {
    var properties = new HashMap<String, Object>(producerOverrides);
    properties.put("bootstrap.servers", servers);
    properties.put("transactional.id", topic + "-" + producerIndex);
    var random = new SplittableRandom();
    int commitCount = 0;
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      for (long beginNanos = System.nanoTime();
          beginNanos < endNanos;
          beginNanos = System.nanoTime()) {
        producer.beginTransaction();
        int firstPartition = random.nextInt(PARTITION_COUNT);
        for (int index = 0; index < partitionsPerTransaction; index++) {
          byte[] value =
              ByteBuffer.allocate(RECORD_BYTES)
                  .putInt(producerIndex)
                  .putInt(commitCount * partitionsPerTransaction + index)
                  .array();
          // The commit reports a failed send.
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      topic, (firstPartition + index) % PARTITION_COUNT, null, value));
        }
        producer.commitTransaction();
        commitCount++;
        if (beginNanos >= startNanos) {
          latenciesUs.recordValue((System.nanoTime() - beginNanos) / 1000);
        }
      }
    }
    return commitCount;
  }

  /**
   * Fails unless a {@code read_committed} consumer gets {@code expectedCount} distinct records and
   * no other.
   */
  private void checkRecords(long expectedCount) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            servers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    var recordIds = new HashSet<Long>();
    long readCount = 0;
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList());
      long progressNanos = System.nanoTime();
      while (System.nanoTime() - progressNanos
          < TimeUnit.SECONDS.toNanos(readCount < expectedCount ? 30 : 1)) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          recordIds.add(ByteBuffer.wrap(record.value()).getLong());
          readCount++;
          progressNanos = System.nanoTime();
        }
      }
    }
    if (readCount != expectedCount || recordIds.size() != expectedCount) {
      throw new IllegalStateException(
          "Read %d records, %d distinct, but expectedCount=%d"
              .formatted(readCount, recordIds.size(), expectedCount));
    }
  }
}
