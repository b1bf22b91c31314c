package io.towline.bench.fleet;

import io.towline.testkit.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Open-loop Java producers, whose acknowledged records are all read back at the end. */
final class Producers {
  private static final int PARTITIONS_PER_PRODUCER = 8;
  private static final int RECORD_BYTES = 200;

  /** A prime, which spreads the busiest ranks over the topics. */
  private static final long RANK_STRIDE = 7919;

  final Samples latencies = new Samples();

  private final Target target;
  private final LoadTopics topics;
  private final ObjLongConsumer<TopicPartition> completionListener;
  private final Threads threads = new Threads();
  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();

  /** The acknowledged offset of each record id, or -1 if the broker gave none. */
  private final Map<TopicPartition, Map<Long, Long>> expectedOffsets = new ConcurrentHashMap<>();

  /** Starts the producers. {@code completionListener} gets each acknowledged record's due time. */
  Producers(Target target, LoadTopics topics, ObjLongConsumer<TopicPartition> completionListener) {
    this.completionListener = completionListener;
    this.target = target;
    this.topics = topics;
    threads.startThreads(target.workload.getInt("producer.count"), _ -> runProducer());
  }

  void stopProducers() throws InterruptedException {
    threads.stopThreads();
  }

  /** Throws if a send has failed, or an acknowledged record is not at its offset. */
  void verifyRecords() {
    long acknowledgedCount = countExpectedRecords();
    try (var consumer = target.createConsumer()) {
      consumer.assign(List.copyOf(expectedOffsets.keySet()));
      consumer.seekToBeginning(List.of());
      long deadlineMs = System.currentTimeMillis() + Waits.TIMEOUT.toMillis();
      while (countExpectedRecords() > 0 && System.currentTimeMillis() < deadlineMs) {
        var records = consumer.poll(Duration.ofMillis(200));
        for (TopicPartition partition : records.partitions()) {
          deadlineMs = System.currentTimeMillis() + Waits.TIMEOUT.toMillis();
          Map<Long, Long> offsets = Objects.requireNonNull(expectedOffsets.get(partition));
          for (var record : records.records(partition)) {
            long recordId = ByteBuffer.wrap(record.value()).getLong();
            offsets.remove(recordId, record.offset());
            offsets.remove(recordId, -1L);
          }
        }
      }
    }
    String result =
        "records: acknowledged=%d failed=%d missing=%d"
            .formatted(acknowledgedCount, failures.size(), countExpectedRecords());
    if (!failures.isEmpty() || countExpectedRecords() > 0) {
      throw new IllegalStateException(result, failures.peek());
    }
    System.out.println("  " + result);
  }

  private long countExpectedRecords() {
    return expectedOffsets.values().stream().mapToLong(Map::size).sum();
  }

  private void runProducer() {
    var random = new Random();
    int partitionCount = topics.getPartitionCount();
    List<TopicPartition> partitions =
        random
            .doubles(PARTITIONS_PER_PRODUCER)
            .mapToLong(draw -> (long) (partitionCount * Math.pow(draw, 3)))
            .mapToObj(rank -> topics.getPartition((int) (rank * RANK_STRIDE % partitionCount)))
            .toList();
    double initialRate = target.workload.getDouble("records.per.producer.second");
    double rateIncreasePerMs = target.workload.getDouble("rate.increase.per.second") / 1000;
    try (var producer = target.createProducer(target.workload.getSection("producer.set."))) {
      partitions.forEach(partition -> producer.partitionsFor(partition.topic()));
      double startMs = (double) System.currentTimeMillis();
      for (double dueMs = startMs;
          !threads.isStopping();
          dueMs +=
              random.nextExponential()
                  * 1000
                  / (initialRate + rateIncreasePerMs * (dueMs - startMs))) {
        long intendedMs = (long) dueMs;
        long recordId = random.nextLong();
        Threads.sleepUntil(intendedMs);
        TopicPartition partition =
            partitions.get((int) (PARTITIONS_PER_PRODUCER * Math.pow(random.nextDouble(), 2)));
        byte[] value = ByteBuffer.allocate(RECORD_BYTES).putLong(recordId).array();
        var _ =
            producer.send(
                new ProducerRecord<>(partition.topic(), partition.partition(), null, value),
                (metadata, failure) -> {
                  if (failure != null) {
                    failures.add(failure);
                    return;
                  }
                  latencies.addCompletion(intendedMs);
                  completionListener.accept(partition, intendedMs);
                  expectedOffsets
                      .computeIfAbsent(partition, _ -> new ConcurrentHashMap<>())
                      .put(recordId, metadata.offset());
                });
      }
    }
  }
}
