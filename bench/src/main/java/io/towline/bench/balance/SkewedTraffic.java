package io.towline.bench.balance;

import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends records with {@code acks=all} to Zipf-distributed partitions. Each holds its offset. */
final class SkewedTraffic implements AutoCloseable {
  static final String TOPIC = "skewed";

  private final String servers;
  private final int recordBytes;
  private final double[] cumulativeWeights;
  private final AtomicLongArray sentCounts;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Recorder latenciesMicros = new Recorder(2);
  private final LongAdder failureCount = new LongAdder();
  private final Thread sender;
  private volatile boolean isStopped;

  SkewedTraffic(WorkloadProperties workload, String servers) {
    this.servers = servers;
    recordBytes = workload.getInt("record.bytes");
    cumulativeWeights = new double[workload.getInt("partition.count")];
    Arrays.setAll(
        cumulativeWeights, index -> Math.pow(index + 1, -workload.getDouble("zipf.exponent")));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    sentCounts = new AtomicLongArray(cumulativeWeights.length);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", servers, "acks", "all", "linger.ms", "5"),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    long intervalNanos = TimeUnit.SECONDS.toNanos(1) / workload.getInt("records.per.second");
    sender =
        Thread.ofPlatform().name("traffic").daemon().unstarted(() -> sendSteadily(intervalNanos));
  }

  /** Sends {@code sizeBytes} as fast as possible, and then starts the steady rate. */
  void start(long sizeBytes) {
    for (long count = sizeBytes / recordBytes; count > 0; count--) {
      sendRecord(System.nanoTime());
    }
    producer.flush();
    sender.start();
  }

  /** Returns the partition's share of the traffic, in any unit. */
  double getWeight(int index) {
    return cumulativeWeights[index] - (index == 0 ? 0 : cumulativeWeights[index - 1]);
  }

  long[] getSizesBytes() {
    return IntStream.range(0, sentCounts.length())
        .mapToLong(index -> sentCounts.get(index) * recordBytes)
        .toArray();
  }

  /** Returns the latencies since the last call, each from the record's intended send time. */
  Histogram takeLatenciesMicros() {
    return latenciesMicros.getIntervalHistogram();
  }

  /** Stops, reads every record back, and returns their count. Throws if one is wrong or missing. */
  long verifyRecords() throws InterruptedException {
    isStopped = true;
    sender.join();
    producer.flush();
    if (failureCount.sum() > 0) {
      throw new IllegalStateException(failureCount.sum() + " sends failed or got a wrong offset");
    }
    long[] readCounts = new long[sentCounts.length()];
    List<TopicPartition> partitions =
        IntStream.range(0, readCounts.length)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                servers,
                "auto.offset.reset",
                "none",
                "max.poll.records",
                Integer.MAX_VALUE),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      Waits.waitUntil(
          "every record is read",
          () -> {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(200))) {
              long expected = readCounts[record.partition()]++;
              if (record.offset() != expected
                  || ByteBuffer.wrap(record.value()).getLong() != expected) {
                throw new AssertionError(
                    "Expected offset and value %d, found %s".formatted(expected, record));
              }
            }
            return IntStream.range(0, readCounts.length)
                .allMatch(index -> readCounts[index] == sentCounts.get(index));
          });
    }
    return Arrays.stream(readCounts).sum();
  }

  @Override
  public void close() {
    isStopped = true;
    producer.close(Duration.ZERO);
  }

  private void sendSteadily(long intervalNanos) {
    for (long dueNanos = System.nanoTime(); !isStopped; dueNanos += intervalNanos) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      sendRecord(dueNanos);
    }
  }

  private void sendRecord(long dueNanos) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    int index = position < 0 ? -position - 1 : position;
    long offset = sentCounts.getAndIncrement(index);
    byte[] value = new byte[recordBytes];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(offset);
    var _ =
        producer.send(
            new ProducerRecord<>(TOPIC, index, null, value),
            (metadata, failure) -> {
              if (failure != null || (metadata.hasOffset() && metadata.offset() != offset)) {
                failureCount.increment();
              }
              latenciesMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
            });
  }
}
