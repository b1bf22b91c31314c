package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Moves both coordinators between a stock and a Towline broker while a transaction is open on
 * partitions of both.
 */
class TransactionTakeoverTest {
  private static final int TOWLINE_ID = 101;
  private static final int STOCK_ID = 102;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"STOCK_4_4, 4.4", "STOCK_4_0, 4.0", "STOCK_3_9, 3.9"})
  void endsTransactionsThatTheOtherKindStarted(Distribution stock, String releaseVersion)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, stock)
            .addFormatArguments("--release-version", releaseVersion)
            .setProperty("min.insync.replicas", "1")
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("transaction.state.log.num.partitions", "1")
            .format()) {
      cluster.getControllers().forEach(Node::start);
      for (Node broker : cluster.getBrokers()) {
        broker.start();
        cluster.waitUntilServing();
      }
      var group = new GroupFixture(cluster, "ledger");
      cluster.createTopics(
          new NewTopic(group.name(), GroupFixture.PARTITION_COUNT, (short) 1),
          new NewTopic(TransactionCoordinator.TOPIC, Map.of(0, List.of(STOCK_ID))),
          new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(STOCK_ID))));
      Waits.retryUntilSuccess("leaders", group::readEndOffsets);
      assertThat(group.describePartitions(group.name()))
          .map(partition -> partition.leader().id())
          .contains(TOWLINE_ID, STOCK_ID);
      List<String> committed = runTransactions(group);
      assertThat(group.readCommittedRecords())
          .map(ConsumerRecord::value)
          .containsExactlyInAnyOrderElementsOf(committed);
      assertThat(cluster.findStockFaults()).isEmpty();
      for (String topic : List.of(TransactionCoordinator.TOPIC, GroupCoordinator.TOPIC)) {
        assertThat(group.describePartitions(topic).getFirst().replicas()).hasSize(1);
      }
      assertFormerCoordinatorLists(group);

      cluster.getNode(STOCK_ID).terminate();
      try (var connection = new WireConnection(cluster.getNode(TOWLINE_ID))) {
        cluster.waitUntil(
            "a listing to report the missing coordinator",
            () ->
                connection.send(new ListTransactionsRequestBuilder().build(), 0).errorCode()
                    == ErrorCode.COORDINATOR_LOAD_IN_PROGRESS.code());
      }
    }
  }

  /**
   * Commits four transactions and aborts four, each across another move. Returns the committed
   * values.
   */
  private static List<String> runTransactions(GroupFixture group) throws Exception {
    var partition = new TopicPartition(group.name(), 0);
    var committed = new ArrayList<String>();
    try (var producer = group.createTransactionalProducer();
        var consumer = group.createConsumer("enable.auto.commit=false")) {
      for (int index = 0; index < 8; index++) {
        List<String> values = TransactionTest.beginTransaction(group, producer, "value" + index);
        producer.sendOffsetsToTransaction(
            Map.of(partition, new OffsetAndMetadata(index)), consumer.groupMetadata());
        group.movePartition(
            index % 2 == 0 ? TransactionCoordinator.TOPIC : GroupCoordinator.TOPIC,
            index % 4 < 2 ? TOWLINE_ID : STOCK_ID);
        if (index < 4) {
          producer.commitTransaction();
          committed.addAll(values);
        } else {
          producer.abortTransaction();
        }
        assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
            .isEqualTo(Math.min(index, 3));
      }
    }
    return committed;
  }

  /** The stock broker may have answered its part of a listing before it became the coordinator. */
  private static void assertFormerCoordinatorLists(GroupFixture group) throws Exception {
    try (var connection = new WireConnection(group.cluster().getNode(TOWLINE_ID))) {
      assertThat(connection.send(new ListGroupsRequest(List.of(), List.of()), 0).groups())
          .map(ListGroupsResponse.Group::groupId)
          .contains(group.name());
      assertThat(
              connection.send(new ListTransactionsRequestBuilder().build(), 0).transactionStates())
          .map(ListTransactionsResponse.Transaction::transactionalId)
          .containsExactly(group.name());
    }
  }
}
