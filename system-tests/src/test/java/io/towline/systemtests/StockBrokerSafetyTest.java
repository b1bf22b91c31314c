package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Situations in which a Towline node could harm stock brokers or their data. */
class StockBrokerSafetyTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  @TempDir Path directory;

  @Test
  void pausedStockLeaderDeletesTheReplicaThatItLostDuringALargeBurst() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(2, Distribution.STOCK_4_4)
                .setProperty("metadata.log.max.record.bytes.between.snapshots", "1000000")
                .start();
        Admin admin =
            Admin.create(Map.of("bootstrap.servers", cluster.getNode(102).getAddress()))) {
      Node paused = cluster.getNode(101);
      Path replicaDirectory = paused.getDataDirectory().resolve(PARTITION.toString());
      createTopic(admin, List.of(101, 102));
      cluster.waitUntil("the replica's directory", () -> Files.exists(replicaDirectory));

      paused.pause();
      try (var controller = new WireConnection(cluster.getNode(1))) {
        // The first change answers the Fetch that the broker sent before the pause.
        writeQuotaRecords(controller, 1);
        var target = new AlterPartitionReassignmentsRequest.Partition(0, new int[] {102});
        var topic =
            new AlterPartitionReassignmentsRequest.Topic(PARTITION.topic(), List.of(target));
        assertThat(
                controller
                    .send(new AlterPartitionReassignmentsRequest(60_000, true, List.of(topic)), 0)
                    .errorCode())
            .isZero();
        writeQuotaRecords(controller, 100);
      }
      paused.resume();

      cluster.waitUntil("the deletion of the replica", () -> !Files.exists(replicaDirectory));
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void pausedTowlineBrokerStillCatchesUpFromASnapshot() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .setProperty("metadata.log.max.record.bytes.between.snapshots", "1000000")
                .setProperty("metadata.max.retention.bytes", "-1")
                .start();
        var controller = new WireConnection(cluster.getNode(1))) {
      Node paused = cluster.getNode(101);

      paused.pause();
      writeQuotaRecords(controller, 300);
      paused.resume();

      cluster.waitUntil(
          "a log that starts at a snapshot",
          () -> Node.parseOffset(paused.listMetadataFiles(".log").getFirst()) > 100_000);
    }
  }

  @Test
  void towlineBrokersCopyAStockBrokersTransactionsButDoNotJoinIt() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("min.insync.replicas", "1")
            .setProperty("replica.lag.time.max.ms", "3000")
            .setProperty("transaction.state.log.num.partitions", "1")
            .format()) {
      Node member = cluster.getNode(101);
      Node newBroker = cluster.getNode(102);
      cluster.getNode(1).start();
      member.start();
      cluster.waitUntilServing();
      cluster.getNode(103).start();
      cluster.waitUntilServing();
      Admin admin = cluster.getAdmin();

      var preflight =
          ChildProcess.run(
              Distribution.TOWLINE.createCommand("preflight", newBroker.getConfigFile().toString()),
              directory);
      assertThat(preflight.output()).contains("stock brokers [103]");
      assertThat(preflight.exitStatus()).isOne();
      newBroker.start();
      assertThat(newBroker.waitForExit()).contains("stock brokers [103]").doesNotContain("\tat ");
      assertThat(
              admin
                  .describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                  .nodes()
                  .get())
          .map(node -> node.id())
          .containsExactlyInAnyOrder(101, 103);

      admin
          .createTopics(List.of(new NewTopic("__transaction_state", Map.of(0, List.of(103)))))
          .all()
          .get();
      createTopic(admin, List.of(103, 101));
      commitTransaction(cluster);
      assertThat(AdminOperations.describePartitions(admin, PARTITION.topic()).getFirst().isr())
          .hasSize(2);

      // A member must be able to restart while its partitions move to stock brokers.
      member.kill();
      member.start();
      cluster.waitUntil("the restart", () -> member.readLog().contains("Broker 101 is serving"));
    }
  }

  private static void createTopic(Admin admin, List<Integer> replicaIds) throws Exception {
    admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, replicaIds)))).all().get();
  }

  private static void commitTransaction(Cluster cluster) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            cluster.getNode(103).getAddress(),
            "transactional.id",
            "billing",
            "max.block.ms",
            "20000");
    // A producer fails if it happens to ask the Towline broker for its coordinator.
    cluster.waitUntil(
        "a committed transaction",
        () -> {
          try (var producer =
              new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(PARTITION.topic(), "key", "value")).get();
            producer.commitTransaction();
            return true;
          }
        });
  }

  private static void writeQuotaRecords(WireConnection controller, int requestCount)
      throws IOException {
    for (int index = 1; index <= requestCount; index++) {
      var operations =
          List.of(new AlterClientQuotasRequest.Operation("producer_byte_rate", index, false));
      List<AlterClientQuotasRequest.Entry> entries =
          IntStream.range(0, 1000)
              .mapToObj(id -> List.of(new QuotaEntityPart("client-id", "client-" + id)))
              .map(entity -> new AlterClientQuotasRequest.Entry(entity, operations))
              .toList();
      assertThat(controller.send(new AlterClientQuotasRequest(entries, false), 1).entries())
          .allMatch(entry -> entry.errorCode() == 0);
    }
  }
}
