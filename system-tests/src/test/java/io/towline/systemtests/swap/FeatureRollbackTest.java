package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.FeatureUpdate.UpgradeType;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Share groups are used and disabled again in a cluster that Kafka 4.0 has formatted. */
class FeatureRollbackTest {
  @Test
  void rollsBackAControllerAndRefusesACoordinator(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_0)
            .addBrokers(1, Distribution.TOWLINE)
            .disableBrokerTimeouts()
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("share.coordinator.state.topic.num.partitions", "1")
            .setProperty("share.coordinator.state.topic.replication.factor", "1")
            .setProperty("share.coordinator.state.topic.min.isr", "1")
            .format()) {
      Node controller = cluster.getNode(1);
      Node broker = cluster.getBrokers().getFirst();
      controller.start(Distribution.TOWLINE);
      broker.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic("events", 1, (short) 1));
      setShareVersion(cluster, 2, UpgradeType.UPGRADE);
      Map<TopicPartition, Long> offsets = Map.of(new TopicPartition("events", 0), 0L);
      AdminOperations.applyChange(
          () -> cluster.getAdmin().alterShareGroupOffsets("readers", offsets).all());
      controller.terminate();
      assertThat(runCheckpoint(controller).output())
          .contains("Kafka 4.0 supports share.version up to level 0", "--release");
      runCheckpoint(controller, "--release", "4.4.0").requireSuccess();

      controller.start();
      setShareVersion(cluster, 0, UpgradeType.SAFE_DOWNGRADE);
      cluster.waitForLogText(controller, "Wrote snapshot");
      broker.terminate();
      ChildProcess.Result refusal = runCheckpoint(broker);
      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.output()).contains("Kafka 4.0 cannot load __consumer_offsets-0");
      runCheckpoint(broker, "--release", "4.4").requireSuccess();
      broker.start();
      cluster.waitUntilServing();

      controller.terminate();
      Path snapshot = controller.listMetadataFiles(".checkpoint").getLast();
      Path moved = Files.move(snapshot, directory.resolve("snapshot"));
      assertThat(runCheckpoint(controller).output()).contains("a former feature level");
      Files.move(moved, snapshot);
      runCheckpoint(controller).requireSuccess();
      controller.start(Distribution.STOCK_4_0);
      cluster.createTopics(new NewTopic("later", 1, (short) 1));
    }
  }

  @Test
  void refusesAControllerThatWouldFetchAFormerLevel(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.STOCK_4_0)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      cluster.getControllers().forEach(node -> node.start(Distribution.TOWLINE));
      cluster.getBrokers().getFirst().start();
      cluster.waitUntilServing();
      cluster.waitUntilCaughtUp();
      Node controller = cluster.getNode(3);
      controller.terminate();
      setShareVersion(cluster, 1, UpgradeType.UPGRADE);
      setShareVersion(cluster, 0, UpgradeType.SAFE_DOWNGRADE);

      ChildProcess.Result refusal = runCheckpoint(controller);
      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.output()).contains("a former feature level");

      controller.start();
      cluster.waitUntilCaughtUp();
      cluster.waitForLogText(controller, "Wrote snapshot");
      controller.terminate();
      runCheckpoint(controller).requireSuccess();
      controller.start(Distribution.STOCK_4_0);
      cluster.waitUntilCaughtUp();
    }
  }

  @Test
  void damagedOffsetsDoNotPreventARollback(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_0)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("offsets.topic.num.partitions", "1")
            .setProperty("offsets.topic.replication.factor", "1")
            .setProperty("offsets.topic.segment.bytes", "1048576")
            .setProperty("log.cleaner.min.compaction.lag.ms", "3600000")
            .start()) {
      cluster.createTopics(new NewTopic("events", 1, (short) 1));
      var offsets =
          Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(0, "m".repeat(4_000)));
      for (int index = 0; index < 300; index++) {
        AdminOperations.applyChange(
            () -> cluster.getAdmin().alterConsumerGroupOffsets("readers", offsets).all());
      }
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      Path segment =
          broker.getDataDirectory().resolve("__consumer_offsets-0/00000000000000000000.log");
      byte[] content = Files.readAllBytes(segment);
      int position =
          RecordBatch.split(ByteBuffer.wrap(content)).stream()
              .limit(100)
              .mapToInt(RecordBatch::sizeBytes)
              .sum();
      content[position + RecordBatch.HEADER_BYTES] ^= 1;
      Files.write(segment, content);

      ChildProcess.Result result = runCheckpoint(broker);

      result.requireSuccess();
      assertThat(result.output()).contains("__consumer_offsets-0 was not checked");
    }
  }

  private static void setShareVersion(Cluster cluster, int level, UpgradeType type)
      throws ExecutionException, InterruptedException {
    var updates = Map.of("share.version", new FeatureUpdate((short) level, type));
    AdminOperations.applyChange(
        () -> cluster.getAdmin().updateFeatures(updates, new UpdateFeaturesOptions()).all());
    cluster.waitUntilBrokersCaughtUp();
  }

  private static ChildProcess.Result runCheckpoint(Node node, String... options) {
    var arguments = new ArrayList<>(List.of(options));
    arguments.add(node.getConfigFile().toString());
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("checkpoint", arguments), node.getDirectory());
  }
}
