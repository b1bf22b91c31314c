package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The whole quorum is restored from a backup that is older than the brokers' logs. */
class RestoredMetadataTest {
  @TempDir Path directory;

  @Test
  void stockBrokerDropsLostMetadataUnderAFormattedStockLeader() throws Exception {
    Set<String> topics =
        StaleStockBroker.listTopicsAfterRestore(
            directory,
            1,
            cluster ->
                StaleStockBroker.runTool(
                    cluster,
                    "transfer",
                    "2",
                    "--bootstrap-controller",
                    cluster.getBootstrapControllers()));

    assertThat(topics).containsExactly("acknowledged");
  }

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4", "STOCK_3_9"})
  void topicsKeepTheirRecordsAndAcceptWrites(Distribution distribution) throws Exception {
    ClusterBuilder builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, distribution);
    if (distribution == Distribution.STOCK_3_9) {
      builder.addFormatArguments("--release-version", "3.9-IV0");
    }
    try (Cluster cluster = builder.start()) {
      Node controller = cluster.getNode(1);
      var topic = TopicFixture.create(cluster, "events");
      var singleReplicaTopic =
          new TopicFixture(cluster, new NewTopic("single", Map.of(0, List.of(103))));
      controller.pause();
      VolumeSnapshot backup = VolumeSnapshot.create(controller);
      controller.resume();

      // The backup lacks these producer ids and leader epochs, and its leader misses a record.
      topic.sendRecords(1);
      cluster.getNode(103).swap(distribution);
      topic.waitForIsrSize(3);
      singleReplicaTopic.sendRecords(1);
      cluster.getNode(101).terminate();
      topic.sendRecords(1);
      for (int count = 0; count < 6; count++) {
        // The removal of a replica raises the leader epoch.
        AdminOperations.reassignPartition(cluster.getAdmin(), "single", 0, List.of(103, 101));
        AdminOperations.reassignPartition(cluster.getAdmin(), "single", 0, List.of(103));
      }
      singleReplicaTopic.sendRecords(1);
      restoreQuorum(cluster, backup);

      topic.waitForIsrSize(3);
      // With a reused producer id, this first batch would be dropped as a duplicate.
      topic.sendRecords(1);
      // The second batch is no duplicate, so its append needs a leader epoch above the log's.
      singleReplicaTopic.sendRecords(2);
      topic.assertRecords();
      singleReplicaTopic.assertRecords();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void swappedBrokerReportsLostMetadataThatIncludesATopicConfig() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .start()) {
      Node controller = cluster.getNode(1);
      Node broker = cluster.getNode(101);
      cluster.createTopics(new NewTopic("events", 1, (short) 1));
      controller.pause();
      VolumeSnapshot backup = VolumeSnapshot.create(controller);
      controller.resume();
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
      AdminOperations.setConfig(cluster.getAdmin(), resource, "retention.ms", "-1");
      cluster.waitUntilBrokersCaughtUp();
      long lostEndOffset = cluster.describeQuorum().highWatermark();
      broker.terminate();
      recoverBackup(cluster, backup);
      controller.start();
      // The broker's shutdown has written fewer than 20 records.
      try (Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
        cluster.waitUntil(
            "a longer log than the broker's",
            () ->
                admin.describeMetadataQuorum().quorumInfo().get().highWatermark()
                    > lostEndOffset + 20);
      }

      broker.start(Distribution.TOWLINE);

      cluster.waitUntil(
          "the report", () -> broker.readLog().contains("may have discarded committed records"));
      assertThat(broker.getDataDirectory().resolve("__cluster_metadata-0.1-stray")).exists();
    }
  }

  @Test
  void outdatedConfigsDeleteNoRecordsUntilRetentionResumes() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("log.retention.check.interval.ms", "100")
            .setProperty("log.initial.task.delay.ms", "100")
            .start()) {
      var topic =
          new TopicFixture(
              cluster, new NewTopic("events", 1, (short) 1).configs(Map.of("retention.ms", "1")));
      cluster.getNode(1).pause();
      VolumeSnapshot backup = VolumeSnapshot.create(cluster.getNode(1));
      cluster.getNode(1).resume();
      AdminOperations.setConfig(
          cluster.getAdmin(),
          new ConfigResource(ConfigResource.Type.TOPIC, "events"),
          "retention.ms",
          "-1");
      topic.sendRecords(2);

      restoreQuorum(cluster, backup);
      topic.waitForIsrSize(1);
      Thread.sleep(3_000);
      assertThat(readStartOffset(cluster)).isZero();
      topic.assertRecords();

      AdminOperations.setConfig(
          cluster.getAdmin(),
          new ConfigResource(ConfigResource.Type.BROKER, ""),
          "towline.retention.paused",
          null);
      cluster.waitUntil("retention", () -> readStartOffset(cluster) == 2);
    }
  }

  @Test
  void toolAbortsATransactionWhoseCoordinatorStateIsLost() throws Exception {
    try (Cluster cluster = startTransactionCluster(directory)) {
      restoreDuringTransaction(cluster);

      assertThat(
              runTransactionsTool(
                  cluster, "find-hanging --broker-id 101 --max-transaction-timeout 0"))
          .containsPattern("events\\s+0\\s");
      runTransactionsTool(cluster, "abort --topic events --partition 0 --start-offset 0");

      assertThat(TopicAccess.readCommitted(cluster, "events"))
          .extracting(ConsumerRecord::value)
          .containsExactly("value-0");
    }
  }

  static Cluster startTransactionCluster(Path directory) throws Exception {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .setProperty("transaction.state.log.num.partitions", "1")
        .setProperty("transaction.state.log.replication.factor", "1")
        .setProperty("transaction.state.log.min.isr", "1")
        .start();
  }

  /**
   * Restores a backup without {@code __transaction_state} while the id {@code writer} has an open
   * transaction in the topic {@code events}, and then appends a record outside a transaction.
   */
  static void restoreDuringTransaction(Cluster cluster) throws Exception {
    var topic = TopicFixture.create(cluster, "events");
    cluster.getNode(1).pause();
    VolumeSnapshot backup = VolumeSnapshot.create(cluster.getNode(1));
    cluster.getNode(1).resume();
    var producer = TopicAccess.createTransactionalProducer(cluster, "writer");
    try {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("events", "open")).get();
    } finally {
      // A graceful close would abort the transaction.
      producer.close(Duration.ZERO);
    }
    restoreQuorum(cluster, backup);
    topic.waitForIsrSize(1);
    topic.sendRecords(1);
  }

  private String runTransactionsTool(Cluster cluster, String arguments) {
    String line = "--bootstrap-server " + cluster.getBootstrapServers() + " " + arguments;
    return ChildProcess.run(
            Distribution.STOCK_4_4.createCommand(
                "org.apache.kafka.tools.TransactionsCommand", line.split(" ")),
            directory)
        .requireSuccess();
  }

  private static long readStartOffset(Cluster cluster) throws Exception {
    var partition = new TopicPartition("events", 0);
    return cluster
        .getAdmin()
        .listOffsets(Map.of(partition, OffsetSpec.earliest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private static void recoverBackup(Cluster cluster, VolumeSnapshot backup) throws Exception {
    cluster.getNodes().stream().filter(Node::isStarted).forEach(Node::kill);

    backup.restore();
    ChildProcess.run(
            Distribution.TOWLINE.createCommand(
                "quorum",
                "recover",
                "--config",
                cluster.getNode(1).getConfigFile().toString(),
                "--execute",
                "--trust-clock"),
            cluster.getDirectory())
        .requireSuccess();
  }

  private static void restoreQuorum(Cluster cluster, VolumeSnapshot backup) throws Exception {
    recoverBackup(cluster, backup);
    for (Node broker : cluster.getBrokers()) {
      Files.move(
          broker.getDataDirectory().resolve("__cluster_metadata-0"),
          broker.getDirectory().resolve("lost"));
    }
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
  }
}
