package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters that use what only stock brokers serve. */
class StockFeatureTest {
  private static final String TOPIC = "jobs";
  private static final NewTopic TIERED_TOPIC =
      new NewTopic("archive", 1, (short) 1).configs(Map.of("remote.storage.enable", "true"));

  private static final String DISABLE_ARGUMENTS =
      "disable --feature share.version --feature streams.version";

  @TempDir Path directory;

  @Test
  void refusesUntilShareGroupsStreamsGroupsAndTieredTopicsAreDeleted() throws Exception {
    try (Cluster cluster = describeCluster(Distribution.TOWLINE, 1).format();
        Admin controllerAdmin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      Node broker = cluster.getNode(101);
      Node newBroker = cluster.getNode(102);
      Admin admin = cluster.getAdmin();
      cluster.getNode(1).setProperty("remote.log.storage.system.enable", "true");
      cluster.getNode(1).start();
      broker.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));
      createGroups(cluster);

      List<String> groups = List.of("the share group 'workers'", "the streams group 'counts'");
      var preflight = runPreflight(broker);
      assertThat(preflight.output()).contains(groups);
      assertThat(preflight.exitStatus()).isOne();
      newBroker.start();
      assertThat(newBroker.waitForExit()).contains(groups).doesNotContain("\tat ");
      cluster.waitUntil(
          "the deletion of the groups",
          () -> {
            admin.deleteShareGroups(List.of("workers"));
            admin.deleteStreamsGroups(List.of("counts"));
            return admin.listGroups().all().get().isEmpty();
          });

      // The stock broker has no remote storage plug-in, so a topic is tiered only while it is
      // stopped.
      broker.terminate();
      broker.start(Distribution.TOWLINE);
      assertThat(broker.waitForExit()).contains("__share_group_state").doesNotContain("\tat ");
      assertThat(broker.getDataDirectory().resolve(".kafka_cleanshutdown")).exists();
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.storage.enable",
          "true");
      assertThat(runPreflight(broker).output()).contains("the tiered topic " + TOPIC);
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.log.delete.on.disable",
          "true");
      AdminOperations.setConfig(
          controllerAdmin,
          new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
          "remote.storage.enable",
          "false");

      broker.start(Distribution.STOCK_4_4);
      cluster.waitUntilServing();
      cluster.deleteTopic("__share_group_state");
      runPreflight(broker).requireSuccess();
      runFeatureTool(cluster, DISABLE_ARGUMENTS);
      newBroker.start();
      cluster.waitUntilServing();
      assertThatThrownBy(() -> validateShareUpgrade(cluster))
          .hasMessageContaining("Upgrade the other features with --feature");
      runFeatureTool(cluster, "upgrade --feature group.version=1");
      assertShareConsumerFails(cluster);
      broker.swap(Distribution.TOWLINE);
      cluster.waitUntilServing();

      assertThatThrownBy(() -> admin.createTopics(List.of(TIERED_TOPIC)).all().get())
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining("Towline");
      assertShareConsumerFails(cluster);
      assertStreamsGroupFails(cluster);
      validateShareUpgrade(cluster);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void refusesAFirstStartUntilTheFeaturesAreDisabledAndNeverARestart() throws Exception {
    try (Cluster cluster = describeCluster(Distribution.STOCK_4_4, 2).format()) {
      Node broker = cluster.getNode(101);
      Node newBroker = cluster.getNode(103);
      List.of(1, 101, 102).forEach(id -> cluster.getNode(id).start());
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(101))));
      assertThat(produceRecord(cluster)).isZero();
      assertThat(readStatus(cluster)).doesNotContain(DISABLE_ARGUMENTS);

      var preflight = runPreflight(broker);
      assertThat(preflight.output()).contains(DISABLE_ARGUMENTS);
      assertThat(preflight.exitStatus()).isOne();
      newBroker.start();
      assertThat(newBroker.waitForExit()).contains(DISABLE_ARGUMENTS).doesNotContain("\tat ");
      broker.terminate();
      broker.start(Distribution.TOWLINE);
      assertThat(broker.waitForExit()).contains(DISABLE_ARGUMENTS).doesNotContain("\tat ");
      assertThat(broker.getDataDirectory().resolve(".kafka_cleanshutdown")).exists();

      runFeatureTool(cluster, DISABLE_ARGUMENTS);
      broker.start(Distribution.TOWLINE);
      newBroker.start();
      cluster.waitUntilServing();
      runPreflight(cluster.getNode(102)).requireSuccess();
      assertThat(readStatus(cluster)).doesNotContain(DISABLE_ARGUMENTS);
      assertShareConsumerFails(cluster);
      assertStreamsGroupFails(cluster);

      // Expected to fail: journal/bugs/transactions/T-113-features-enabled-again.md
      assertThatThrownBy(() -> assertThatThrownBy(() -> validateShareUpgrade(cluster)))
          .isInstanceOf(AssertionError.class);
      runFeatureTool(cluster, "upgrade --feature share.version=2 --feature streams.version=1");
      broker.swap(Distribution.TOWLINE);
      cluster.waitUntilServing();
      assertThat(readStatus(cluster)).contains(DISABLE_ARGUMENTS);
      assertThat(produceRecord(cluster)).isOne();
    }
  }

  private static void validateShareUpgrade(Cluster cluster) throws Exception {
    var update = new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.UPGRADE);
    cluster
        .getAdmin()
        .updateFeatures(
            Map.of("share.version", update), new UpdateFeaturesOptions().validateOnly(true))
        .all()
        .get();
  }

  /** Returns the record's offset. */
  private static long produceRecord(Cluster cluster) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      return producer.send(new ProducerRecord<>(TOPIC, "job")).get().offset();
    }
  }

  private void runFeatureTool(Cluster cluster, String arguments) {
    ProcessBuilder command =
        Distribution.STOCK_4_4.createCommand(
            "features", "--bootstrap-server", cluster.getBootstrapServers());
    command.command().addAll(List.of(arguments.split(" ", -1)));
    ChildProcess.run(command, directory).requireSuccess();
  }

  private String readStatus(Cluster cluster) {
    ChildProcess.Result result =
        ChildProcess.run(
            Distribution.TOWLINE.createCommand(
                "status", "--bootstrap-controller", cluster.getBootstrapControllers()),
            directory);
    result.requireSuccess();
    return result.output();
  }

  /** Has the default feature levels of stock 4.4.0, and one Towline broker after the stock ones. */
  private ClusterBuilder describeCluster(Distribution controller, int stockBrokerCount) {
    return new ClusterBuilder(directory)
        .addFormatArguments("--feature", "share.version=2", "--feature", "streams.version=1")
        .addControllers(1, controller)
        .addBrokers(stockBrokerCount, Distribution.STOCK_4_4)
        .addBrokers(1, Distribution.TOWLINE)
        .setProperty("offsets.topic.num.partitions", "1")
        .setProperty("offsets.topic.replication.factor", "1")
        .setProperty("share.coordinator.state.topic.num.partitions", "1")
        .setProperty("share.coordinator.state.topic.replication.factor", "1")
        .setProperty("share.coordinator.state.topic.min.isr", "1");
  }

  private static void createGroups(Cluster cluster) {
    try (var consumer = createShareConsumer(cluster);
        var streams = createStreams(cluster)) {
      streams.start();
      cluster.waitUntil(
          "both groups",
          () -> {
            consumer.poll(Duration.ofMillis(100));
            AdminOperations.describePartitions(cluster.getAdmin(), "__share_group_state");
            return cluster.getAdmin().listGroups().all().get().size() == 2;
          });
      streams.close(
          CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP));
    }
  }

  private static void assertShareConsumerFails(Cluster cluster) {
    try (var consumer = createShareConsumer(cluster)) {
      cluster.waitUntil(
          "the share consumer's error",
          () ->
              catchThrowable(() -> consumer.poll(Duration.ofMillis(100)))
                  instanceof UnsupportedVersionException);
    }
  }

  private static void assertStreamsGroupFails(Cluster cluster) {
    var failure = new CompletableFuture<Throwable>();
    try (var streams = createStreams(cluster)) {
      streams.setUncaughtExceptionHandler(error -> {
        failure.complete(error);
        return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
      });
      streams.start();
      cluster.waitUntil("the streams application's error", failure::isDone);
    }
    assertThat(failure.join()).hasRootCauseInstanceOf(UnsupportedVersionException.class);
  }

  private static KafkaStreams createStreams(Cluster cluster) {
    var topology = new StreamsBuilder();
    topology.stream(TOPIC);
    var config =
        new StreamsConfig(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                "counts",
                "group.protocol",
                "streams"));
    return new KafkaStreams(topology.build(), config);
  }

  private static KafkaShareConsumer<String, String> createShareConsumer(Cluster cluster) {
    var consumer =
        new KafkaShareConsumer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers(), "group.id", "workers"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(TOPIC));
    return consumer;
  }

  private ChildProcess.Result runPreflight(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
        directory);
  }
}
