package io.towline.systemtests.release;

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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Share groups and streams groups beside brokers of release 0.3.0, which serve neither. */
class GroupFeatureUpgradeTest {
  private static final String TOPIC = "jobs";
  private static final String SHARE_GROUP_ID = "workers";
  private static final String REMEDY =
      "Upgrade those brokers, or run 'kafka-features.sh --bootstrap-server HOST:PORT disable --feature share.version --feature streams.version'";

  @TempDir Path directory;

  private final Path earlierLauncher = EarlierReleases.requireLauncher("0.3.0");

  @Test
  void refusesBothGroupTypesUntilTheLastBrokerIsUpgraded() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .setLauncher(earlierLauncher)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty("share.coordinator.state.topic.num.partitions", "2")
            .setProperty("group.streams.initial.rebalance.delay.ms", "0")
            .start()) {
      // The group coordinator is on the broker that is upgraded first.
      cluster.createTopics(
          new NewTopic("__consumer_offsets", Map.of(0, List.of(101))),
          new NewTopic(TOPIC, Map.of(0, List.of(102))));
      AdminOperations.setConfig(
          cluster.getAdmin(),
          new ConfigResource(ConfigResource.Type.GROUP, SHARE_GROUP_ID),
          "share.auto.offset.reset",
          "earliest");
      produceRecord(cluster);

      upgradeBroker(cluster, 101);
      assertThat(readStatus(cluster)).contains(REMEDY);
      assertBothGroupTypesFail(cluster);

      upgradeBroker(cluster, 102);
      assertThat(readStatus(cluster)).doesNotContain(REMEDY);
      try (var consumer = createShareConsumer(cluster)) {
        cluster.waitUntil("the record", () -> consumer.poll(Duration.ofMillis(100)).count() == 1);
      }
      try (var streams = createStreams(cluster)) {
        streams.start();
        cluster.waitUntil("a running task", () -> streams.state() == KafkaStreams.State.RUNNING);
      }

      updateFeatures(cluster, 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      assertBothGroupTypesFail(cluster);
    }
  }

  @Test
  void refusesASwapAndTheFeaturesBesideAnEarlierRelease() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .addBrokers(2, Distribution.TOWLINE)
            .format()) {
      Node stockBroker = cluster.getNode(101);
      Node earlierBroker = cluster.getNode(102);
      Node newBroker = cluster.getNode(103);
      earlierBroker.setLauncher(Optional.of(earlierLauncher));
      List.of(cluster.getNode(1), stockBroker, earlierBroker).forEach(Node::start);
      cluster.waitUntilServing();

      newBroker.start();
      assertThat(newBroker.waitForExit()).contains(REMEDY).doesNotContain("\tat ");
      assertThat(runPreflight(stockBroker).output()).contains("beside the brokers [102]", REMEDY);
      stockBroker.terminate();
      stockBroker.start(Distribution.TOWLINE);
      assertThat(stockBroker.waitForExit()).contains(REMEDY).doesNotContain("\tat ");
      assertThat(stockBroker.getDataDirectory().resolve(".kafka_cleanshutdown")).exists();
      stockBroker.start(Distribution.STOCK_4_4);
      cluster.waitUntilServing();

      updateFeatures(cluster, 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      runPreflight(stockBroker).requireSuccess();
      newBroker.start();
      cluster.waitUntilServing();
      assertThatThrownBy(() -> updateFeatures(cluster, 1, FeatureUpdate.UpgradeType.UPGRADE))
          .hasMessageContaining("the brokers [102] of Towline 0.3.0");

      upgradeBroker(cluster, 102);
      updateFeatures(cluster, 1, FeatureUpdate.UpgradeType.UPGRADE);
      runPreflight(stockBroker).requireSuccess();
    }
  }

  private static void upgradeBroker(Cluster cluster, int brokerId) {
    Node broker = cluster.getNode(brokerId);
    broker.setLauncher(Optional.empty());
    broker.swap(Distribution.TOWLINE);
    cluster.waitUntilServing();
    cluster.waitUntilBrokersCaughtUp();
  }

  private static void updateFeatures(Cluster cluster, int level, FeatureUpdate.UpgradeType type)
      throws Exception {
    var update = new FeatureUpdate((short) level, type);
    cluster
        .getAdmin()
        .updateFeatures(Map.of("share.version", update, "streams.version", update))
        .all()
        .get();
    cluster.waitUntilBrokersCaughtUp();
  }

  private static void produceRecord(Cluster cluster) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>(TOPIC, "job")).get();
    }
  }

  private void assertBothGroupTypesFail(Cluster cluster) {
    try (var consumer = createShareConsumer(cluster)) {
      cluster.waitUntil(
          "the share consumer's error",
          () ->
              catchThrowable(() -> consumer.poll(Duration.ofMillis(100)))
                  instanceof UnsupportedVersionException);
    }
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

  private KafkaStreams createStreams(Cluster cluster) {
    var topology = new StreamsBuilder();
    topology.stream(TOPIC, Consumed.with(Serdes.String(), Serdes.String()));
    var config =
        new StreamsConfig(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                "counts",
                "state.dir",
                directory.resolve("streams").toString(),
                "group.protocol",
                "streams"));
    return new KafkaStreams(topology.build(), config);
  }

  private static KafkaShareConsumer<String, String> createShareConsumer(Cluster cluster) {
    var consumer =
        new KafkaShareConsumer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers(), "group.id", SHARE_GROUP_ID),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(TOPIC));
    return consumer;
  }

  private String readStatus(Cluster cluster) {
    return ChildProcess.run(
            Distribution.TOWLINE.createCommand(
                "status", "--bootstrap-controller", cluster.getBootstrapControllers()),
            directory)
        .requireSuccess();
  }

  private ChildProcess.Result runPreflight(Node node) {
    return ChildProcess.run(
        Distribution.TOWLINE.createCommand("preflight", node.getConfigFile().toString()),
        directory);
  }
}
