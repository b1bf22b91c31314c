package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStreamsRollbackBugsTest {
  private static final String NAME = "words";
  private static final TopicPartition PARTITION = new TopicPartition(NAME, 0);

  @TempDir Path directory;

  // journal/bugs/transactions/T-1100-second-swap-revives-groups.md
  @Test
  void kafka40ListsTheOffsetsOfAFormerStreamsGroup() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addFormatArguments("--release-version", "4.0")
            .disableBrokerTimeouts()
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("group.streams.initial.rebalance.delay.ms", "0")
            .start()) {
      cluster.createTopics(new NewTopic(NAME, 1, (short) 1));
      var offsets = Map.of(PARTITION, new OffsetAndMetadata(0));
      AdminOperations.applyChange(
          () -> cluster.getAdmin().alterConsumerGroupOffsets(NAME, offsets).all());
      setStreamsVersion(cluster, 1, FeatureUpdate.UpgradeType.UPGRADE);
      joinStreamsGroup(cluster);
      setStreamsVersion(cluster, 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      assertThat(listOffsets(cluster)).containsKey(PARTITION);

      cluster.getBrokers().getFirst().swap(Distribution.STOCK_4_0);
      cluster.waitUntilServing();
      var stockOffsets = listOffsets(cluster);

      assertThatThrownBy(() -> assertThat(stockOffsets).containsKey(PARTITION))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static void setStreamsVersion(Cluster cluster, int level, FeatureUpdate.UpgradeType type)
      throws Exception {
    var updates = Map.of("streams.version", new FeatureUpdate((short) level, type));
    AdminOperations.applyChange(() -> cluster.getAdmin().updateFeatures(updates).all());
    cluster.waitUntilBrokersCaughtUp();
  }

  /** The topic is empty, so the application commits nothing. */
  private void joinStreamsGroup(Cluster cluster) {
    var topology = new StreamsBuilder();
    topology.stream(NAME, Consumed.with(Serdes.String(), Serdes.String()));
    var config =
        new StreamsConfig(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                NAME,
                "state.dir",
                directory.resolve("streams").toString(),
                "group.protocol",
                "streams"));
    try (var streams = new KafkaStreams(topology.build(), config)) {
      streams.start();
      cluster.waitUntil("a running task", () -> streams.state() == KafkaStreams.State.RUNNING);
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> listOffsets(Cluster cluster) {
    return Waits.retryUntilSuccess(
        "the offsets of group " + NAME,
        () ->
            cluster
                .getAdmin()
                .listConsumerGroupOffsets(NAME)
                .partitionsToOffsetAndMetadata()
                .get());
  }
}
