package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.TopicNames;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.SwapLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replaces four stock brokers one at a time, and rolls one back, under load. */
class BrokerSwapTest {
  private static final int PARTITION_COUNT = 12;

  /** Has a replica on every broker, and loses its records while one is down. */
  private static final String TRIMMED_TOPIC = "trimmed";

  private static final int BROKER_COUNT = 4;

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource(StockReleases.SOURCE)
  void keepsEveryCommittedRecordOnEveryReplica(Distribution stock) throws Exception {
    try (Cluster cluster = formatCluster(stock)) {
      // With 4.0.2 the controller stays stock.
      cluster.getNode(1).start(stock == Distribution.STOCK_4_0 ? stock : Distribution.TOWLINE);
      cluster.getBrokers().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TRIMMED_TOPIC, BROKER_COUNT, (short) BROKER_COUNT));
      List<String> protocols =
          stock == Distribution.STOCK_3_9 ? List.of("classic") : List.of("classic", "consumer");
      try (var load = new SwapLoad(cluster, PARTITION_COUNT, protocols)) {
        swapBrokers(
            cluster,
            stock,
            () -> {
              electPreferredLeaders(cluster);
              load.waitForProgress();
            });
        load.stopProducers();
        for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
          rotateLeaders(cluster);
          load.verifyRecords();
        }
      }
      assertThat(cluster.findStockFaults()).isEmpty();
      for (Node broker : cluster.getBrokers()) {
        assertThat(broker.getDataDirectory()).isDirectoryNotContaining("glob:**-stray");
      }
    }
  }

  private void swapBrokers(Cluster cluster, Distribution stock, Runnable loadCheck)
      throws Exception {
    List<Node> brokers = cluster.getBrokers();
    loadCheck.run();
    for (Node broker : brokers.subList(0, 2)) {
      ProcessBuilder preflight =
          Distribution.TOWLINE.createCommand("preflight", broker.getConfigFile().toString());
      // It fails while a stock coordinator is loading.
      cluster.waitUntil(
          "the preflight of " + broker,
          () -> ChildProcess.run(preflight, directory).exitStatus() == 0);
      broker.swap(Distribution.TOWLINE);
      loadCheck.run();
      assertThat(broker.readLog()).contains("after a clean shutdown of stock Kafka");
    }
    for (Node broker : List.of(brokers.get(0), brokers.get(2))) {
      broker.kill();
      trimTopic(cluster);
      broker.start();
      loadCheck.run();
    }
    brokers.get(2).kill();
    trimTopic(cluster);
    brokers.get(2).start(Distribution.TOWLINE);
    loadCheck.run();
    assertThat(brokers.get(2).readLog()).contains("after a crash of stock Kafka");
    brokers.get(3).swap(Distribution.TOWLINE);
    loadCheck.run();
    brokers.get(1).swap(stock);
    loadCheck.run();
  }

  private Cluster formatCluster(Distribution stock) throws IOException {
    var builder = new ClusterBuilder(directory);
    if (stock == Distribution.STOCK_4_0) {
      builder.enableSecurity();
    }
    return builder
        .addControllers(1, stock)
        .addBrokers(BROKER_COUNT, stock)
        .setProperty("num.replica.fetchers", "3")
        .setProperty("min.insync.replicas", "2")
        .setProperty("offsets.topic.num.partitions", "4")
        .setProperty("transaction.state.log.num.partitions", "4")
        .setProperty("group.initial.rebalance.delay.ms", "0")
        .setProperty("log.cleaner.backoff.ms", "500")
        .format();
  }

  /** Moves the start offsets past the log end of a broker that is down. */
  private static void trimTopic(Cluster cluster) throws Exception {
    var deletions = new HashMap<TopicPartition, RecordsToDelete>();
    try (var producer =
        new KafkaProducer<>(
            Map.copyOf(cluster.buildClientProperties(Security.NODE_USER)),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < BROKER_COUNT; index++) {
        var record = new ProducerRecord<>(TRIMMED_TOPIC, index, "key", "value");
        producer.send(record).get();
        deletions.put(
            new TopicPartition(TRIMMED_TOPIC, index),
            RecordsToDelete.beforeOffset(producer.send(record).get().offset()));
      }
    }
    cluster.getAdmin().deleteRecords(deletions).all().get();
  }

  /** Makes the second replica of every partition its leader. */
  private static void rotateLeaders(Cluster cluster) throws Exception {
    var targets = new HashMap<TopicPartition, List<Integer>>();
    describePartitions(cluster)
        .forEach((partition, state) -> {
          var replicaIds = new ArrayList<>(getReplicaIds(state));
          Collections.rotate(replicaIds, -1);
          targets.put(partition, replicaIds);
        });
    cluster
        .getAdmin()
        .alterPartitionReassignments(
            targets.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey,
                        target -> Optional.of(new NewPartitionReassignment(target.getValue())))))
        .all()
        .get();
    cluster.waitUntil(
        "the new replica order",
        () ->
            describePartitions(cluster).entrySet().stream()
                .allMatch(
                    entry -> getReplicaIds(entry.getValue()).equals(targets.get(entry.getKey()))));
    electPreferredLeaders(cluster);
  }

  private static void electPreferredLeaders(Cluster cluster) {
    cluster.waitUntilServing();
    cluster.waitUntil(
        "preferred leaders with all replicas in sync",
        () -> {
          cluster.getAdmin().electLeaders(ElectionType.PREFERRED, null).partitions().get();
          Map<TopicPartition, TopicPartitionInfo> pending = describePartitions(cluster);
          pending
              .entrySet()
              .removeIf(entry ->
                  entry.getValue().isr().size() == entry.getValue().replicas().size()
                      && hasExpectedLeader(cluster, entry.getKey().topic(), entry.getValue()));
          if (!pending.isEmpty()) {
            throw new IllegalStateException("Pending partitions: " + pending);
          }
          return true;
        });
  }

  /** A Towline controller replaces no Towline transaction coordinator with a stock one. */
  private static boolean hasExpectedLeader(
      Cluster cluster, String topic, TopicPartitionInfo state) {
    return state.replicas().getFirst().equals(state.leader())
        || (topic.equals(TopicNames.TRANSACTION_STATE)
            && state.leader() != null
            && !cluster.getNode(1).getDistribution().isStock()
            && cluster.getNode(state.replicas().getFirst().id()).getDistribution().isStock()
            && !cluster.getNode(state.leader().id()).getDistribution().isStock());
  }

  private static List<Integer> getReplicaIds(TopicPartitionInfo state) {
    return state.replicas().stream().map(replica -> replica.id()).toList();
  }

  private static Map<TopicPartition, TopicPartitionInfo> describePartitions(Cluster cluster)
      throws Exception {
    Admin admin = cluster.getAdmin();
    var partitions = new HashMap<TopicPartition, TopicPartitionInfo>();
    admin
        .describeTopics(admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get())
        .allTopicNames()
        .get()
        .forEach((name, topic) ->
            topic
                .partitions()
                .forEach(
                    state -> partitions.put(new TopicPartition(name, state.partition()), state)));
    return partitions;
  }
}
