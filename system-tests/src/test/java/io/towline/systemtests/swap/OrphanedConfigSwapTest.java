package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stock node that replays a topic's creation and deletion together keeps the topic's configs. */
class OrphanedConfigSwapTest {
  private static final String RETENTION_MS = "123456789";

  @ParameterizedTest
  @CsvSource({"TOWLINE, false", "TOWLINE, true", "STOCK_4_4, false"})
  void recreatedTopicInheritsNoConfigFromAStockSnapshot(
      Distribution controller, boolean isRecreatedBeforeSwap, @TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, controller)
            .addBrokers(1, Distribution.STOCK_4_4)
            .start()) {
      Admin admin = cluster.getAdmin();
      var topic = new NewTopic("events", 1, (short) 1);
      cluster.createTopics(topic.configs(Map.of("retention.ms", RETENTION_MS)));
      cluster.deleteTopic("events");
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      broker.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      broker.start();
      cluster.waitUntilServing();
      cluster.waitUntil("a snapshot", () -> !broker.listMetadataFiles(".checkpoint").isEmpty());
      NewTopic recreated = topic.configs(Map.of());
      if (isRecreatedBeforeSwap) {
        cluster.createTopics(recreated);
        cluster.waitUntil("a snapshot with the topic", () -> hasTopicInSnapshot(broker));
      }
      broker.terminate();
      Path snapshot = broker.listMetadataFiles(".checkpoint").getLast();
      assertThat(Files.readString(snapshot, StandardCharsets.ISO_8859_1)).contains(RETENTION_MS);
      if (isRecreatedBeforeSwap) {
        cluster.getNode(1).terminate();
        broker.setProperty("initial.broker.registration.timeout.ms", "1000");
        broker.start(Distribution.TOWLINE);
        assertThat(broker.waitForExit()).contains("cannot read the quorum's metadata");
        broker.setProperty("initial.broker.registration.timeout.ms", "60000");
        cluster.getNode(1).start();
      }
      broker.start(Distribution.TOWLINE);
      cluster.waitUntilServing();

      if (!isRecreatedBeforeSwap) {
        cluster.createTopics(recreated);
      }

      cluster.waitUntil("the topic", () -> admin.listTopics().names().get().contains("events"));
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
      Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(config.get("retention.ms").value()).isEqualTo("604800000");
      Path stray = broker.getDataDirectory().resolve("__cluster_metadata-0.1-stray");
      Path keptSnapshot = stray.resolve(snapshot.getFileName());
      assertThat(keptSnapshot).exists();

      if (isRecreatedBeforeSwap) {
        broker.terminate();
        broker.start(Distribution.STOCK_4_4);
        cluster.waitUntilServing();
        assertThat(keptSnapshot).exists();
      }
    }
  }

  @Test
  void refusesAControllerWithAnOrphanedConfigUntilItIsDeleted(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      Node node = cluster.getNode(1);
      var topic = new NewTopic("events", 1, (short) 1);
      cluster.createTopics(topic.configs(Map.of("retention.ms", RETENTION_MS)));
      cluster.deleteTopic("events");
      cluster.waitUntilCaughtUp();
      node.terminate();
      node.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      node.start();
      cluster.waitUntil(
          "a snapshot after the one of formatting",
          () -> Node.parseOffset(node.listMetadataFiles(".checkpoint").getLast()) > 0);
      cluster.waitUntilCaughtUp();
      node.swap(Distribution.TOWLINE);
      assertThat(node.waitForExit()).contains("for topic events", "create that topic");

      node.start(Distribution.STOCK_4_4);
      cluster.waitUntilCaughtUp();
      cluster.createTopics(topic.configs(Map.of()));
      cluster.deleteTopic("events");
      cluster.waitUntilCaughtUp();
      node.swap(Distribution.TOWLINE);
      cluster.waitForLogText(node, "Started");
    }
  }

  @Test
  void refusesAVoterWithAnOrphanedConfigUntilItIsDeleted(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      // Node 101 is never started, and only reserves the address for clients.
      Node node = cluster.getNode(1);
      node.setProperty("process.roles", "broker,controller");
      node.setProperty(
          "listeners",
          "CONTROLLER://%s,BROKER://%s"
              .formatted(node.getAddress(), cluster.getBootstrapServers()));
      node.setProperty("inter.broker.listener.name", "BROKER");
      cluster.getControllers().forEach(Node::start);
      CombinedNode.createTopic(cluster, "first");
      Admin admin = cluster.getAdmin();
      var topic = new NewTopic("events", 1, (short) 1);
      cluster.createTopics(topic.configs(Map.of("retention.ms", RETENTION_MS)));
      cluster.deleteTopic("events");
      node.terminate();
      node.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      node.start();
      CombinedNode.createTopic(cluster, "events");
      cluster.waitUntil("a snapshot with the topic", () -> hasTopicInSnapshot(node));
      String finding = "retention.ms for topic events, which the quorum's lacks";
      assertThat(MissingSegmentSwapTest.runPreflight(node)).containsPattern("FAIL .*" + finding);
      node.terminate();
      node.start(Distribution.TOWLINE);
      assertThat(node.waitForExit()).contains(finding);

      node.start(Distribution.STOCK_4_4);
      CombinedNode.createTopic(cluster, "second");
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
      for (var type : List.of(AlterConfigOp.OpType.SET, AlterConfigOp.OpType.DELETE)) {
        var change = new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), type);
        admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
      }
      cluster.waitUntilCaughtUp();
      node.swap(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, "third");

      Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(config.get("retention.ms").value()).isEqualTo("604800000");
    }
  }

  @Test
  void admitsAControllerWhoseUncommittedTailSpansADeletion(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      Node node = cluster.getNode(1);
      node.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(
          new NewTopic("events", 1, (short) 1).configs(Map.of("retention.ms", RETENTION_MS)));
      cluster.waitUntil(
          "a snapshot with the config",
          () -> !node.listMetadataFiles(".checkpoint").isEmpty() && hasTopicInSnapshot(node));
      cluster.waitUntilCaughtUp();
      cluster.getControllers().forEach(Node::kill);
      int tailRecordCount = 40;
      appendNoOps(node.listMetadataFiles(".log").getLast(), tailRecordCount);
      cluster.getNode(2).start();
      cluster.getNode(3).start();
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
      var deletion =
          new AlterConfigOp(new ConfigEntry("retention.ms", null), AlterConfigOp.OpType.DELETE);
      AdminOperations.applyChange(() ->
          cluster.getAdmin().incrementalAlterConfigs(Map.of(resource, List.of(deletion))).all());
      for (int index = 1; index <= tailRecordCount; index++) {
        AdminOperations.setConfig(cluster.getAdmin(), resource, "flush.ms", String.valueOf(index));
      }

      node.start(Distribution.TOWLINE);

      cluster.waitForLogText(node, "Started");
      cluster.waitUntilCaughtUp();
    }
  }

  /** Appends what a leader without followers would, in the epoch of the last batch. */
  private static void appendNoOps(Path segment, int recordCount) throws IOException {
    RecordBatch last = RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(segment))).getLast();
    var builder = new MetadataBatchBuilder();
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.APPEND)) {
      for (int index = 0; index < recordCount; index++) {
        builder.append(new NoOpRecord(), MetadataVersion.MINIMUM, 0);
        RecordBatch batch = RecordBatch.wrap(builder.build());
        batch.setBaseOffset(last.endOffset() + index);
        batch.setLeaderEpoch(last.leaderEpoch());
        channel.write(batch.toBuffer());
      }
    }
  }

  /** The name occurs once in the orphaned config, and again in the TopicRecord. */
  private static boolean hasTopicInSnapshot(Node broker) throws IOException {
    String content =
        Files.readString(
            broker.listMetadataFiles(".checkpoint").getLast(), StandardCharsets.ISO_8859_1);
    return content.indexOf("events") != content.lastIndexOf("events");
  }
}
