package io.towline.systemtests.broker;

import static io.towline.testkit.AdminOperations.describePartitions;
import static io.towline.testkit.AdminOperations.setConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Grows and drains a cluster under {@code acks=all} load, without a reassignment by hand. */
class BalancerTest {
  private static final String TOPIC = "shipments";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void fillsNewBrokerAndDrainsCordonedOne(Distribution brokers) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, brokers)
                .format();
        QuorumClient quorum = openQuorum(cluster)) {
      List.of(1, 101, 102).forEach(id -> cluster.getNode(id).start());
      cluster.waitUntilServing();
      var balancer = new BalanceClient(quorum, Waits.TIMEOUT);
      try (var producer =
          ProducerWorkload.start(
              cluster.buildClientProperties(Security.NODE_USER),
              new NewTopic(TOPIC, 12, (short) 2))) {
        Node newBroker = cluster.getNode(103);
        newBroker.start();
        waitForReplicaCounts(cluster, balancer, List.of(8, 8, 8));
        assertThat(balancer.getStatus().brokers())
            .allMatch(broker -> broker.usage().sizeBytes() > 0);
        assertThat(balancer.getHotspots().topics().getFirst().name()).isEqualTo(TOPIC);
        assertThat(
                balancer.computePlan(new BalanceCommand.Drain(List.of(101))).copiedReplicaCount())
            .isEqualTo(8);

        setConfig(
            cluster.getAdmin(),
            new ConfigResource(ConfigResource.Type.BROKER, "101"),
            "cordoned.log.dirs",
            "*");
        waitForReplicaCounts(cluster, balancer, List.of(0, 12, 12));
        balancer.sendCommand(new BalanceCommand.SetEnabled(false));
        assertThat(balancer.getStatus().isEnabled()).isFalse();
        producer.waitForProgress(100);
        producer.stop();
        producer.verifyRecords();
      }
      Waits.waitUntilAsserted(
          "full ISRs",
          () ->
              assertThat(describePartitions(cluster.getAdmin(), TOPIC))
                  .allMatch(partition -> partition.isr().size() == 2));
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void keepsAcksOneRecordsWhileItChangesLeaders() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                // The failover from a suspected leader may lose records with acks=1.
                .disableBrokerTimeouts()
                // Short delays for the balancer, and followers that are always somewhat behind.
                .setProperty("towline.balance.absence.timeout.ms", "4000")
                .setProperty("replica.fetch.response.max.bytes", "1")
                .start();
        QuorumClient quorum = openQuorum(cluster)) {
      int partitionCount = 24;
      Map<Integer, List<Integer>> assignments =
          IntStream.range(0, partitionCount)
              .boxed()
              .collect(Collectors.toMap(index -> index, _ -> List.of(101, 102, 103)));
      cluster.createTopics(new NewTopic(TOPIC, assignments));
      var properties =
          new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
      var balancer = new BalanceClient(quorum, Waits.TIMEOUT);
      Set<String> missingValues = ConcurrentHashMap.newKeySet();
      var producerProperties = new HashMap<>(properties);
      producerProperties.putAll(
          Map.of("acks", "1", "enable.idempotence", "false", "linger.ms", "0"));
      try (var producer =
          new KafkaProducer<>(producerProperties, new StringSerializer(), new StringSerializer())) {
        balancer.sendCommand(new BalanceCommand.Start(true));
        long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
        for (int round = 0;
            round % 20 > 0 || balancer.getStatus().activity() != BalanceStatus.Activity.IDLE;
            round++) {
          assertThat(deadlineNanos - System.nanoTime())
              .as("the time left for the rebalance")
              .isPositive();
          for (int index = 0; index < partitionCount; index++) {
            String value = index + "/" + round;
            var _ =
                producer.send(
                    new ProducerRecord<>(TOPIC, index, null, value),
                    (_, failure) -> {
                      if (failure == null) {
                        missingValues.add(value);
                      }
                    });
          }
          Waits.sleep(Duration.ofMillis(5));
        }
      }
      cluster.waitUntilBrokersCaughtUp();
      List<TopicPartitionInfo> partitions = describePartitions(cluster.getAdmin(), TOPIC);
      assertThat(partitions).allMatch(partition -> partition.replicas().size() == 3);
      assertThat(partitions)
          .filteredOn(partition -> partition.leader().id() == 101)
          .hasSizeLessThan(partitionCount / 2);
      assertThat(missingValues).isNotEmpty();
      properties.putAll(
          Map.of("auto.offset.reset", "earliest", "max.poll.records", Integer.MAX_VALUE));
      try (var consumer =
          new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(
            assignments.keySet().stream().map(index -> new TopicPartition(TOPIC, index)).toList());
        Waits.waitUntilAsserted(
            "every acknowledged record",
            () -> {
              consumer
                  .poll(Duration.ofSeconds(1))
                  .forEach(record -> missingValues.remove(record.value()));
              assertThat(missingValues.stream().count())
                  .as("acknowledged records that are lost")
                  .isZero();
            });
      }
    }
  }

  @Test
  void fillsNewLogDirectoryOnCommand() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .start();
        QuorumClient quorum = openQuorum(cluster)) {
      Admin admin = cluster.getAdmin();
      cluster.createTopics(new NewTopic(TOPIC, 4, (short) 1));
      try (var producer =
          new KafkaProducer<>(
              Map.<String, Object>copyOf(cluster.buildClientProperties(Security.NODE_USER)),
              new ByteArraySerializer(),
              new ByteArraySerializer())) {
        for (int index = 0; index < 200; index++) {
          producer.send(new ProducerRecord<>(TOPIC, index % 4, null, new byte[500_000])).get();
        }
      }
      Node broker = cluster.getNode(101);
      broker.terminate();
      ReplicaPlacementTest.addLogDirectory(broker, broker.getDirectory().resolve("second"));
      broker.start();
      cluster.waitUntilServing();
      new BalanceClient(quorum, Waits.TIMEOUT).sendCommand(new BalanceCommand.Start(false));
      cluster.waitUntil(
          "two replicas in each directory",
          () ->
              admin.describeLogDirs(List.of(101)).descriptions().get(101).get().values().stream()
                  .allMatch(logs -> logs.replicaInfos().size() == 2));
    }
  }

  private static QuorumClient openQuorum(Cluster cluster) {
    return new QuorumClient(
        ToolClient.openPlaintext(), List.of(cluster.getNode(1).getSocketAddress()));
  }

  private static void waitForReplicaCounts(
      Cluster cluster, BalanceClient balancer, List<Integer> expectedCounts) {
    cluster.waitUntil(
        "an idle balancer and the replica counts " + expectedCounts,
        () -> {
          BalanceStatus status = balancer.getStatus();
          return status.activity() == BalanceStatus.Activity.IDLE
              && status.brokers().stream()
                  .map(broker -> broker.usage().replicaCount())
                  .toList()
                  .equals(expectedCounts);
        });
  }
}
