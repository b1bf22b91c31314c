package io.towline.bench.share;

import static java.util.Objects.requireNonNull;

import io.towline.bench.data.SystemComparison;
import io.towline.bench.harness.ProcessUsage;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The entry point of {@code bench/share-load}. It fails if a record is lost, repeated or wrong. */
public final class ShareLoad {
  private static final String TOPIC = "jobs";

  private final WorkloadProperties workload;
  private final Cluster cluster;
  private final int recordCount;

  private ShareLoad(WorkloadProperties workload, Cluster cluster) {
    this.workload = workload;
    this.cluster = cluster;
    recordCount = workload.getInt("record.count");
  }

  public static void main(String[] arguments) throws Exception {
    SystemComparison.compareSystems(
        "share.properties",
        arguments,
        (workload, cluster) -> new ShareLoad(workload, cluster).run());
  }

  private Map<String, Double> run() throws Exception {
    Admin admin = cluster.getAdmin();
    int warmupCount = workload.getInt("warmup.count");
    for (int index = 0; index <= warmupCount; index++) {
      AdminOperations.setConfig(
          admin,
          new ConfigResource(ConfigResource.Type.GROUP, "group-" + index),
          "share.auto.offset.reset",
          "earliest");
    }
    admin
        .createTopics(List.of(new NewTopic(TOPIC, workload.getInt("partition.count"), (short) 3)))
        .all()
        .get();
    fillTopic();
    for (int index = 0; index < warmupCount; index++) {
      drainTopic("group-" + index);
    }
    return drainTopic("group-" + warmupCount);
  }

  private void fillTopic() {
    int partitionCount = workload.getInt("partition.count");
    boolean isSkewed = workload.getBoolean("skewed");
    var random = new SplittableRandom();
    var value = new byte[workload.getInt("record.bytes")];
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (int number = 0; number < recordCount; number++) {
        random.nextBytes(value);
        int partition =
            !isSkewed
                ? random.nextInt(partitionCount)
                : random.nextBoolean() ? 0 : random.nextInt(1, partitionCount);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TOPIC, partition, null, ByteBuffer.wrap(value.clone()).putInt(number).array()));
      }
    }
  }

  /** The time runs from when every consumer has its assignment to the last record. */
  private Map<String, Double> drainTopic(String groupId) throws Exception {
    int consumerCount = workload.getInt("consumer.count");
    var progress = new Progress(recordCount);
    try (ExecutorService executor = Executors.newFixedThreadPool(consumerCount)) {
      List<Future<?>> consumers =
          IntStream.range(0, consumerCount)
              .<Future<?>>mapToObj(_ -> executor.submit(() -> consumeRecords(groupId, progress)))
              .toList();
      cluster.waitUntil(
          "every member's assignment",
          () -> {
            var members =
                requireNonNull(
                        cluster
                            .getAdmin()
                            .describeShareGroups(List.of(groupId))
                            .all()
                            .get()
                            .get(groupId))
                    .members();
            return members.stream()
                    .filter(member -> !member.assignment().topicPartitions().isEmpty())
                    .count()
                == consumerCount;
          });
      double startCpuSeconds = sumBrokerCpuSeconds();
      progress.start();
      for (Future<?> consumer : consumers) {
        consumer.get();
      }
      var figures = new LinkedHashMap<String, Double>();
      figures.put("records_per_second", progress.computeRate());
      figures.put(
          "broker_cpu_us_per_record",
          1e6 * (sumBrokerCpuSeconds() - startCpuSeconds) / recordCount);
      return figures;
    }
  }

  private boolean consumeRecords(String groupId, Progress progress) throws InterruptedException {
    int processingMs = workload.getInt("processing.ms");
    try (var consumer =
        new KafkaShareConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers", cluster.getBootstrapServers(), "group.id", groupId),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(TOPIC));
      progress.waitForStart(() -> consumer.poll(Duration.ofMillis(100)));
      while (!progress.isComplete()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(200));
        if (!records.isEmpty()) {
          Thread.sleep(processingMs);
          progress.recordNumbers(records);
        }
      }
      // Closing would release the records of the last poll.
      consumer.commitSync();
      return true;
    }
  }

  private double sumBrokerCpuSeconds() {
    return cluster.getBrokers().stream()
        .mapToDouble(broker -> ProcessUsage.getCpuSeconds(broker.getPid()))
        .sum();
  }
}
