package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStockCoordinatorBugsTest {
  private static final int LEADER_ID = 101;
  private static final int STOCK_BROKER_ID = 102;
  private static final String NAME = "events";

  @TempDir Path directory;

  // journal/bugs/transactions/T-036-stock-skips-marker.md
  @Test
  void keepsARecordThatCommittedWhileItsPartitionHadNoLeader() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("min.insync.replicas", "1")
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("transaction.state.log.num.partitions", "1")
            .start()) {
      var group = new GroupFixture(cluster, NAME);
      List<NewTopic> topics =
          List.of(
              new NewTopic(TransactionCoordinator.TOPIC, Map.of(0, List.of(STOCK_BROKER_ID))),
              new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(STOCK_BROKER_ID))),
              new NewTopic(
                  NAME,
                  IntStream.range(0, GroupFixture.PARTITION_COUNT)
                      .boxed()
                      .collect(Collectors.toMap(index -> index, _ -> List.of(LEADER_ID)))));
      cluster.createTopics(topics.toArray(NewTopic[]::new));
      try (var producer = group.createTransactionalProducer("transaction.timeout.ms=600000")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(NAME, 0, null, "committed")).get();
        cluster.getNode(LEADER_ID).terminate();
        cluster.waitUntil(
            "no leader", () -> group.describePartitions(NAME).getFirst().leader() == null);
        producer.commitTransaction();
        cluster.waitUntil(
            "the skipped marker",
            () ->
                cluster
                        .getAdmin()
                        .describeTransactions(List.of(NAME))
                        .description(NAME)
                        .get()
                        .state()
                    == TransactionState.COMPLETE_COMMIT);
        cluster.getNode(LEADER_ID).start();
        cluster.waitUntilServing();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(NAME, 0, null, "aborted")).get();
        producer.abortTransaction();
      }

      List<String> values =
          group.readCommittedRecords().stream().map(ConsumerRecord::value).toList();

      assertThatThrownBy(() -> assertThat(values).containsExactly("committed"))
          .isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/transactions/T-006-inherited-offsets.md
  @Test
  void dropsAnOffsetWhoseTopicWasRecreatedBeforeTheStockCoordinatorLoadedIt() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("min.insync.replicas", "1")
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("offsets.topic.replication.factor", "1")
            .start()) {
      Admin admin = cluster.getAdmin();
      var topic = new NewTopic(NAME, Map.of(0, List.of(LEADER_ID)));
      var offsetsTopic = new NewTopic(GroupCoordinator.TOPIC, Map.of(0, List.of(STOCK_BROKER_ID)));
      cluster.createTopics(topic, offsetsTopic);
      var offsets = Map.of(new TopicPartition(NAME, 0), new OffsetAndMetadata(7));
      Waits.retryUntilSuccess(
          "the commit",
          () -> {
            admin.alterConsumerGroupOffsets(NAME, offsets).all().get();
            return true;
          });
      cluster.getNode(STOCK_BROKER_ID).terminate();
      cluster.deleteTopic(NAME);
      cluster.createTopics(topic);
      cluster.getNode(STOCK_BROKER_ID).start(Distribution.STOCK_4_4);
      Map<TopicPartition, OffsetAndMetadata> inherited =
          Waits.retryUntilSuccess(
              "the group's offsets",
              () -> admin.listConsumerGroupOffsets(NAME).partitionsToOffsetAndMetadata().get());

      assertThatThrownBy(() -> assertThat(inherited).isEmpty()).isInstanceOf(AssertionError.class);
    }
  }
}
