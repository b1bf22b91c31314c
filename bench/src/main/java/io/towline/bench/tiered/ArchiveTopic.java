package io.towline.bench.tiered;

import io.towline.testkit.Cluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A topic of incompressible records, each of which starts with its offset. */
record ArchiveTopic(Cluster cluster, int partitionCount, int recordsPerPartition) {
  static final String NAME = "archive";
  static final int RECORD_BYTES = 1 << 10;

  private static final int THREAD_COUNT = 4;

  long getSizeBytes() {
    return (long) partitionCount * recordsPerPartition * RECORD_BYTES;
  }

  void createAndFill(List<Integer> replicaIds, Map<String, String> configs) throws Exception {
    Map<Integer, List<Integer>> assignments =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> replicaIds));
    cluster
        .getAdmin()
        .createTopics(List.of(new NewTopic(NAME, assignments).configs(configs)))
        .all()
        .get();
    // A stock leader that refuses only the first batch of a new partition never accepts it later.
    waitUntilTiered(1);
    runThreads(partitions -> {
      var properties =
          Map.<String, Object>of(
              "bootstrap.servers",
              cluster.getBootstrapServers(),
              "batch.size",
              64 << 10,
              "linger.ms",
              20);
      try (var producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
        var value = new byte[RECORD_BYTES];
        new Random(1).nextBytes(value);
        for (long offset = 0; offset < recordsPerPartition; offset++) {
          for (TopicPartition partition : partitions) {
            var _ =
                producer.send(
                    new ProducerRecord<>(
                        NAME,
                        partition.partition(),
                        null,
                        ByteBuffer.wrap(value.clone()).putLong(offset).array()));
          }
        }
      }
    });
  }

  /** Waits until the leaders keep at most {@code localShare} of the records. */
  void waitUntilTiered(double localShare) {
    Map<TopicPartition, OffsetSpec> queries =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition(NAME, index), _ -> OffsetSpec.earliestLocal()));
    cluster.waitUntil(
        "the local deletion",
        () ->
            cluster.getAdmin().listOffsets(queries).all().get().values().stream()
                .allMatch(info -> info.offset() >= recordsPerPartition * (1 - localShare)));
  }

  /**
   * Reads every record once, with the default settings of the consumer, and fails on a wrong one.
   */
  void readAll() {
    runThreads(partitions -> {
      var properties =
          Map.<String, Object>of(
              "bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", "none");
      try (var consumer =
          new KafkaConsumer<>(
              properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        var nextOffsets = new long[partitionCount];
        for (long count = 0; count < (long) partitions.size() * recordsPerPartition; ) {
          for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
            if (ByteBuffer.wrap(record.value()).getLong() != nextOffsets[record.partition()]++) {
              throw new IllegalStateException(
                  "Wrong value at offset=%d of partition %d"
                      .formatted(record.offset(), record.partition()));
            }
            count++;
          }
        }
      }
    });
  }

  private void runThreads(Consumer<List<TopicPartition>> task) {
    IntStream.range(0, THREAD_COUNT)
        .mapToObj(thread ->
            IntStream.range(0, partitionCount)
                .filter(index -> index % THREAD_COUNT == thread)
                .mapToObj(index -> new TopicPartition(NAME, index))
                .toList())
        .map(partitions ->
            CompletableFuture.runAsync(
                () -> task.accept(partitions),
                runnable -> Thread.ofPlatform().daemon().start(runnable)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
