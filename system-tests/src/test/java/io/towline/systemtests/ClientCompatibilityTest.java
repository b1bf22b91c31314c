package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.systemtests.group.ClientProgram;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the unmodified Java clients and kcat against {@code towline up}. */
@Execution(ExecutionMode.SAME_THREAD)
@Tag("smoke")
class ClientCompatibilityTest {
  private static final List<String> VALUES =
      IntStream.range(0, 500).mapToObj(index -> "shipment-event-" + index).toList();

  @TempDir static Path directory;
  private static PortBlock ports;
  private static UpProcess cluster;
  private static Admin admin;

  @BeforeAll
  static void startCluster() throws IOException {
    ports = PortBlock.reserve();
    cluster = new UpProcess(directory, ports);
    admin = Admin.create(Map.copyOf(cluster.getClientProperties()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      admin.close(Duration.ZERO);
      cluster.close();
    }
    ports.close();
  }

  @Test
  void describesClusterAndQuorum() throws Exception {
    // A broker may lag, and a new leader lists only the observers that have fetched in its epoch.
    Waits.waitUntilAsserted("every node", ClientCompatibilityTest::assertEveryNodeIsListed);
  }

  private static void assertEveryNodeIsListed() throws Exception {
    assertThat(admin.describeCluster().nodes().get())
        .map(node -> node.id())
        .containsExactlyInAnyOrder(101, 102, 103);
    QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
    assertThat(quorum.voters())
        .map(QuorumInfo.ReplicaState::replicaId)
        .containsExactlyInAnyOrder(1, 2, 3);
    assertThat(quorum.observers())
        .map(QuorumInfo.ReplicaState::replicaId)
        .containsExactlyInAnyOrder(101, 102, 103);
  }

  @Test
  void createsGrowsConfiguresAndDeletesTopic() throws Exception {
    var topic = new NewTopic("manifests", Optional.of(2), Optional.empty());
    admin.createTopics(List.of(topic)).all().get();
    assertThatThrownBy(() -> admin.createTopics(List.of(topic)).all().get())
        .hasCauseInstanceOf(TopicExistsException.class);

    admin.createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(4))).all().get();
    Waits.waitUntilAsserted(
        "4 partitions with full ISRs",
        () ->
            assertThat(describePartitions(topic.name()))
                .hasSize(4)
                .allSatisfy(partition -> assertThat(partition.isr()).hasSize(3)));

    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    AdminOperations.setConfig(admin, resource, "retention.ms", "60000");
    Waits.waitUntil(
        "retention.ms=60000", () -> readConfig(resource, "retention.ms").equals("60000"));
    assertThat(readConfig(resource, "min.insync.replicas")).isEqualTo("2");

    admin.deleteTopics(List.of(topic.name())).all().get();
    Waits.waitUntil(
        "topic deletion", () -> !admin.listTopics().names().get().contains(topic.name()));
  }

  @Test
  void keepsRecordsWhenPartitionMovesToOtherBrokers() throws Exception {
    var partition = new TopicPartition("moved", 0);
    AdminOperations.createTopics(
        admin, List.of(new NewTopic(partition.topic(), Map.of(0, List.of(101)))));
    produceValues(partition, Map.of());
    var target = Optional.of(new NewPartitionReassignment(List.of(102, 103)));
    admin.alterPartitionReassignments(Map.of(partition, target)).all().get();
    Waits.waitUntil(
        "reassignment",
        () -> describePartitions(partition.topic()).getFirst().replicas().size() == 2);
    assertThat(consumeValues(partition)).isEqualTo(VALUES);
  }

  @ParameterizedTest
  @CsvSource({
    "none, 0",
    "none, 1",
    "none, all",
    "gzip, all",
    "snappy, all",
    "lz4, all",
    "zstd, all"
  })
  void deliversJavaProducerRecordsToBothConsumers(String compression, String acks)
      throws Exception {
    TopicPartition partition = createTopic("java-" + compression + "-" + acks);
    produceValues(partition, Map.of("compression.type", compression, "acks", acks));
    assertThat(consumeValues(partition)).isEqualTo(VALUES);
    assertThat(consumeValuesWithKcat(partition)).isEqualTo(VALUES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void deliversKcatRecordsToBothConsumers(String compression) throws Exception {
    TopicPartition partition = createTopic("kcat-" + compression);
    Path input = Files.write(directory.resolve(partition.topic() + ".txt"), VALUES);
    runKcat(
        "-P",
        "-t",
        partition.topic(),
        "-z",
        compression,
        "-X",
        "enable.idempotence=true",
        "-l",
        input.toString());
    assertThat(consumeValues(partition)).isEqualTo(VALUES);
    assertThat(consumeValuesWithKcat(partition)).isEqualTo(VALUES);
  }

  // KAFKA-18646: librdkafka rejects null records.
  @Test
  void letsKcatListBrokersAndReadEmptyPartition() throws Exception {
    assertThat(consumeValuesWithKcat(createTopic("empty"))).isEmpty();
    assertThat(runKcat("-L")).contains("3 brokers", "topic \"empty\" with 1 partitions");
  }

  @Test
  void findsOffsetsByTimestamp() throws Exception {
    TopicPartition partition = createTopic("timestamps");
    long baseTimestamp = produceValues(partition, Map.of());
    assertThat(consumeValues(partition)).isEqualTo(VALUES);
    assertThat(listOffset(partition, OffsetSpec.earliest())).isZero();
    assertThat(listOffset(partition, OffsetSpec.latest())).isEqualTo(VALUES.size());
    assertThat(listOffset(partition, OffsetSpec.forTimestamp(baseTimestamp + 123))).isEqualTo(123);
    assertThat(listOffset(partition, OffsetSpec.maxTimestamp())).isEqualTo(VALUES.size() - 1);
  }

  /** Returns once the leader serves the partition, as a send with acks=0 requires. */
  private static TopicPartition createTopic(String name) throws Exception {
    AdminOperations.createTopics(admin, List.of(new NewTopic(name, 1, (short) 3)));
    var partition = new TopicPartition(name, 0);
    Waits.waitUntil("a leader of " + name, () -> listOffset(partition, OffsetSpec.latest()) == 0);
    return partition;
  }

  private static long listOffset(TopicPartition partition, OffsetSpec spec) throws Exception {
    return admin.listOffsets(Map.of(partition, spec)).partitionResult(partition).get().offset();
  }

  private static List<TopicPartitionInfo> describePartitions(String topic) throws Exception {
    return AdminOperations.describePartitions(admin, topic);
  }

  private static String readConfig(ConfigResource resource, String key) throws Exception {
    return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(key).value();
  }

  /** Sends {@link #VALUES} with consecutive timestamps, and returns the first timestamp. */
  private static long produceValues(TopicPartition partition, Map<String, String> overrides)
      throws Exception {
    var properties = new HashMap<String, Object>(cluster.getClientProperties());
    properties.putAll(overrides);
    long baseTimestamp = System.currentTimeMillis();
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      var results = new ArrayList<Future<?>>();
      for (String value : VALUES) {
        results.add(
            producer.send(
                new ProducerRecord<>(
                    partition.topic(), 0, baseTimestamp + results.size(), "key", value)));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
    return baseTimestamp;
  }

  private static List<String> consumeValues(TopicPartition partition) {
    var values = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>copyOf(cluster.getClientProperties()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      Waits.waitUntil(
          "the records of " + partition,
          () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
            return values.size() >= VALUES.size();
          });
    }
    return values;
  }

  private static List<String> consumeValuesWithKcat(TopicPartition partition) {
    return runKcat("-C", "-t", partition.topic(), "-o", "beginning", "-e", "-X", "check.crcs=true")
        .lines()
        .toList();
  }

  private static String runKcat(String... arguments) {
    ClientProgram.KCAT.requireInstalled();
    var command = new ProcessBuilder("kcat", "-q", "-b", cluster.getBootstrapServers());
    command.command().addAll(List.of(arguments));
    return ChildProcess.run(command, directory).requireSuccess();
  }
}
