package io.towline.systemtests.group;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A topic and a group of the same name on a running cluster. */
record GroupFixture(Cluster cluster, String name) {
  static final int PARTITION_COUNT = 6;

  /** Describes three brokers whose groups react within seconds. */
  static ClusterBuilder describeCluster(Path directory) {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(3, Distribution.TOWLINE)
        .setProperty("group.initial.rebalance.delay.ms", "0")
        .setProperty("group.consumer.heartbeat.interval.ms", "500")
        .setProperty("group.consumer.session.timeout.ms", "10000");
  }

  static GroupFixture create(Cluster cluster, String name) throws Exception {
    cluster.createTopics(new NewTopic(name, PARTITION_COUNT, (short) 3));
    var fixture = new GroupFixture(cluster, name);
    Waits.retryUntilSuccess("leaders of " + name, fixture::readEndOffsets);
    return fixture;
  }

  /** Returns the super user's client properties with {@code overrides}, each {@code key=value}. */
  Map<String, Object> buildProperties(String... overrides) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    Arrays.stream(overrides)
        .map(override -> override.split("=", 2))
        .forEach(pair -> properties.put(pair[0], pair[1]));
    return properties;
  }

  KafkaConsumer<String, String> createConsumer(String... overrides) {
    Map<String, Object> properties = buildProperties(overrides);
    properties.putIfAbsent("group.id", name);
    properties.putIfAbsent("auto.offset.reset", "earliest");
    properties.putIfAbsent("auto.commit.interval.ms", "200");
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  /**
   * Makes {@code brokerId} the only replica of partition 0 of {@code topic}, and waits until it
   * leads.
   */
  void movePartition(String topic, int brokerId) throws Exception {
    AdminOperations.reassignPartition(cluster.getAdmin(), topic, 0, List.of(brokerId));
    cluster.waitUntil(
        topic + " on broker " + brokerId,
        () -> describePartitions(topic).getFirst().leader().id() == brokerId);
    cluster.waitUntilBrokersCaughtUp();
  }

  /** Returns an initialized producer whose transactional id is {@code name}. */
  KafkaProducer<String, String> createTransactionalProducer(String... overrides) {
    Map<String, Object> properties = buildProperties(overrides);
    properties.put("transactional.id", name);
    var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    try {
      producer.initTransactions();
      return producer;
    } catch (RuntimeException e) {
      producer.close(Duration.ZERO);
      throw e;
    }
  }

  /** Returns the committed records, once all transactions that are open now have ended. */
  List<ConsumerRecord<String, String>> readCommittedRecords() {
    Map<Integer, Long> endOffsets =
        Waits.retryUntilSuccess("end offsets of " + name, this::readEndOffsets);
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer =
        createConsumer(
            "isolation.level=read_committed", "enable.auto.commit=false", "group.id=verifier")) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(name, index))
              .toList());
      cluster.waitUntil(
          "the last stable offsets of " + name,
          () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(records::add);
            return consumer.assignment().stream()
                .allMatch(partition ->
                    consumer.position(partition)
                        >= endOffsets.getOrDefault(partition.partition(), 0L));
          });
    }
    return records;
  }

  /** Sends a few values that start with {@code prefix} to every partition, and returns them. */
  List<String> sendValues(String prefix) throws Exception {
    List<String> values =
        IntStream.range(0, 5 * PARTITION_COUNT).mapToObj(index -> prefix + "-" + index).toList();
    try (var producer =
        new KafkaProducer<>(buildProperties(), new StringSerializer(), new StringSerializer())) {
      for (Future<?> sent :
          IntStream.range(0, values.size())
              .mapToObj(index ->
                  producer.send(
                      new ProducerRecord<>(name, index % PARTITION_COUNT, null, values.get(index))))
              .toList()) {
        sent.get();
      }
    }
    return values;
  }

  ConsumerGroupDescription describeGroup() throws Exception {
    return cluster.getAdmin().describeConsumerGroups(List.of(name)).all().get().get(name);
  }

  List<TopicPartitionInfo> describePartitions(String topic) throws Exception {
    return AdminOperations.describePartitions(cluster.getAdmin(), topic);
  }

  Node findCoordinator() throws Exception {
    return cluster.getNode(describeGroup().coordinator().id());
  }

  /**
   * Waits until the group is stable, with all partitions spread over {@code memberCount} members.
   */
  void waitUntilBalanced(int memberCount) {
    cluster.waitUntil(
        memberCount + " balanced members in " + name,
        () -> {
          ConsumerGroupDescription group = describeGroup();
          return group.groupState() == GroupState.STABLE
              && group.members().size() == memberCount
              && group.members().stream()
                  .allMatch(member ->
                      member.assignment().topicPartitions().size()
                          == PARTITION_COUNT / memberCount);
        });
  }

  void waitUntilCommitted() {
    cluster.waitUntil(
        "offsets at the end of " + name, () -> readCommittedOffsets().equals(readEndOffsets()));
  }

  /** Returns the committed offsets above 0, except in the internal topics of Kafka Streams. */
  Map<Integer, Long> readCommittedOffsets() throws Exception {
    return cluster
        .getAdmin()
        .listConsumerGroupOffsets(name)
        .partitionsToOffsetAndMetadata()
        .get()
        .entrySet()
        .stream()
        .filter(entry -> !entry.getKey().topic().endsWith("-repartition"))
        .filter(entry -> entry.getValue() != null && entry.getValue().offset() > 0)
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().partition(), entry -> entry.getValue().offset()));
  }

  /** Returns the end offsets above 0. */
  Map<Integer, Long> readEndOffsets() throws Exception {
    Map<TopicPartition, OffsetSpec> query =
        IntStream.range(0, PARTITION_COUNT)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition(name, index), _ -> OffsetSpec.latest()));
    return cluster.getAdmin().listOffsets(query).all().get().entrySet().stream()
        .filter(entry -> entry.getValue().offset() > 0)
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().partition(), entry -> entry.getValue().offset()));
  }
}
