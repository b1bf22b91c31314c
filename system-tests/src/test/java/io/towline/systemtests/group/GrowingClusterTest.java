package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.message.group.FindCoordinatorRequestBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowingClusterTest {
  @TempDir Path directory;

  @Test
  void replicatesTopicsThatClientsCreatedBeforeTheOtherBrokersStarted() throws Exception {
    try (Cluster cluster =
        GroupFixture.describeCluster(directory)
            .setProperty("num.partitions", Integer.toString(GroupFixture.PARTITION_COUNT))
            .setProperty("offsets.topic.num.partitions", "6")
            .format()) {
      Node first = cluster.getBrokers().getFirst();
      cluster.getControllers().forEach(Node::start);
      first.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic("single", 1, (short) 1));
      var group = new GroupFixture(cluster, "early");
      group.sendValues("value");
      try (var _ = PollingConsumer.start(group)) {
        group.waitUntilCommitted();
      }

      cluster.getBrokers().subList(1, 3).forEach(Node::start);
      for (String topic : List.of(GroupCoordinator.TOPIC, group.name())) {
        cluster.waitUntil(
            "three in-sync replicas of " + topic,
            () ->
                group.describePartitions(topic).stream()
                    .allMatch(partition -> partition.isr().size() == 3));
      }
      assertThat(group.describePartitions("single").getFirst().replicas()).hasSize(1);
      first.kill();
      group.waitUntilCommitted();
      assertThat(group.readEndOffsets()).hasSize(GroupFixture.PARTITION_COUNT);
    }
  }

  @Test
  void waitsForThreeBrokersUnderAStockController() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_4)
            .addBrokers(3, Distribution.TOWLINE)
            .setProperty("offsets.topic.num.partitions", "1")
            .format()) {
      Node first = cluster.getBrokers().getFirst();
      cluster.getControllers().forEach(Node::start);
      first.start();
      cluster.waitUntilServing();
      var group = new GroupFixture(cluster, "early");
      cluster.createTopics(new NewTopic(TransactionCoordinator.TOPIC, 1, (short) 1));
      try (var connection = new WireConnection(first)) {
        connection.send(new FindCoordinatorRequestBuilder().setKey(group.name()).build(), 0);
      }
      cluster.waitUntil(
          "a refused creation", () -> first.readLog().contains("INVALID_REPLICATION_FACTOR"));

      cluster.getBrokers().subList(1, 3).forEach(Node::start);
      cluster.waitUntil(
          "a refused expansion", () -> first.readLog().contains("Cannot add replicas"));
      assertThat(group.readCommittedOffsets()).isEmpty();
      assertThat(group.describePartitions(GroupCoordinator.TOPIC).getFirst().replicas()).hasSize(3);
      assertThat(group.describePartitions(TransactionCoordinator.TOPIC).getFirst().replicas())
          .hasSize(1);
    }
  }
}
