package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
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
  void towlineBrokerServesOnlyTheCommittedRecordsOfAMovedPartition() throws Exception {
    try (Cluster cluster = describeMixedCluster().format()) {
      cluster.getNode(1).start();
      cluster.getNode(101).start();
      cluster.waitUntilServing();
      Admin admin = cluster.getAdmin();
      createTopic(admin, List.of(101));
      try (var producer = TopicAccess.createTransactionalProducer(cluster, "writer")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(PARTITION.topic(), "key", "committed")).get();
        producer.commitTransaction();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(PARTITION.topic(), "key", "aborted")).get();
        producer.abortTransaction();
      }

      cluster.getNode(102).start();
      cluster.waitUntilServing();
      AdminOperations.reassignPartition(admin, PARTITION.topic(), 0, List.of(102));
      cluster.waitUntil(
          "the move",
          () ->
              AdminOperations.describePartitions(admin, PARTITION.topic()).getFirst().leader().id()
                  == 102);

      assertThat(TopicAccess.readCommitted(cluster, PARTITION.topic()))
          .map(ConsumerRecord::value)
          .containsExactly("committed");
    }
  }

  @Test
  void towlineBrokerRefusesAClusterDefaultThatAStockBrokerCannotApply() throws Exception {
    try (Cluster cluster = describeMixedCluster().start();
        var connection = new WireConnection(cluster.getNode(102))) {
      Admin admin = cluster.getAdmin();
      // The response also shows that broker 102 has the registration of broker 101.
      assertThat(setClusterDefault(connection, "num.io.threads", "16")).isEqualTo(ErrorCode.NONE);

      // Stock at most doubles a thread pool, and applies no default while one is invalid.
      ErrorCode error = setClusterDefault(connection, "num.io.threads", "64");
      assertThat(setClusterDefault(connection, "log.retention.ms", "1234567"))
          .isEqualTo(ErrorCode.NONE);

      var stockBroker = new ConfigResource(ConfigResource.Type.BROKER, "101");
      cluster.waitUntil(
          "log.retention.ms on the stock broker",
          () ->
              "1234567"
                  .equals(
                      admin
                          .describeConfigs(List.of(stockBroker))
                          .all()
                          .get()
                          .get(stockBroker)
                          .get("log.retention.ms")
                          .value()));
      assertThat(error).isEqualTo(ErrorCode.INVALID_REQUEST);
    }
  }

  private ClusterBuilder describeMixedCluster() {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.STOCK_4_4)
        .addBrokers(1, Distribution.TOWLINE)
        .setProperty("transaction.state.log.num.partitions", "1")
        .setProperty("transaction.state.log.replication.factor", "1");
  }

  private static ErrorCode setClusterDefault(WireConnection broker, String key, String value)
      throws IOException {
    var operation =
        new IncrementalAlterConfigsRequest.Operation(
            key, IncrementalAlterConfigsRequest.SET, value);
    var resource =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.Type.BROKER.id(), "", List.of(operation));
    var request = new IncrementalAlterConfigsRequest(List.of(resource), false);
    return ErrorCode.forCode(broker.send(request, 1).responses().getFirst().errorCode());
  }

  private static void createTopic(Admin admin, List<Integer> replicaIds) throws Exception {
    AdminOperations.createTopics(
        admin, List.of(new NewTopic(PARTITION.topic(), Map.of(0, replicaIds))));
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
