package io.towline.systemtests.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Settings and environments that work with stock, on real processes. */
class StockSetupTest {
  private static final ConfigResource BROKER =
      new ConfigResource(ConfigResource.Type.BROKER, "101");
  private static final ConfigResource CLUSTER_DEFAULT =
      new ConfigResource(ConfigResource.Type.BROKER, "");
  private static final ConfigResource TOPIC =
      new ConfigResource(ConfigResource.Type.TOPIC, "orders");

  @TempDir Path directory;

  @Test
  void topicsOfOldStockBrokersKeepTheirKeysAndRanges() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_3_9)
            .addFormatArguments("--release-version", "3.9")
            .start()) {
      Admin admin = cluster.getAdmin();
      createTopic(
          admin, Map.of("segment.bytes", "524288", "message.timestamp.difference.max.ms", "60000"));

      AdminOperations.setConfig(admin, TOPIC, "retention.ms", "1234567");

      cluster.waitUntil(
          "the new retention",
          () ->
              admin
                  .describeConfigs(List.of(TOPIC))
                  .all()
                  .get()
                  .get(TOPIC)
                  .get("retention.ms")
                  .value()
                  .equals("1234567"));
      assertThatThrownBy(() -> sendRecord(cluster, "none", 1))
          .hasCauseInstanceOf(InvalidTimestampException.class);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @Test
  void brokerRefusesOrReportsDynamicKeysThatItCannotApply() throws Exception {
    try (Cluster cluster =
        describeTowlineCluster().setProperty("remote.log.storage.system.enable", "false").start()) {
      Admin admin = cluster.getAdmin();
      assertAll(
          () -> assertWarningForKeysWithoutEffect(cluster),
          () -> assertRefused(admin, "metric.reporters", "com.example.Missing"),
          () -> assertRefused(admin, "log.retention.ms", "0"),
          () -> assertRefused(admin, "ssl.client.auth", "required"));
    }
  }

  @Test
  void nodesLoadEveryNativeLibraryWithoutATemporaryDirectory() throws Exception {
    // Mounting a noexec file system needs privileges. A path below a file is as unusable.
    Path unusableDirectory = Files.createFile(directory.resolve("file")).resolve("tmp");
    try (Cluster cluster = describeTowlineCluster().format()) {
      for (Node node : cluster.getNodes()) {
        node.setCommandEditor(command ->
            command
                .environment()
                .merge(
                    "TOWLINE_JAVA_OPTS", " -Djava.io.tmpdir=" + unusableDirectory, String::concat));
        node.start();
      }
      cluster.waitUntilServing();
      createTopic(cluster.getAdmin(), Map.of());

      var offsets = new ArrayList<Long>();
      for (String codec : List.of("lz4", "snappy", "zstd")) {
        offsets.add(sendRecord(cluster, codec, System.currentTimeMillis()));
      }

      assertThat(offsets).containsExactly(0L, 1L, 2L);
    }
  }

  private static void assertWarningForKeysWithoutEffect(Cluster cluster) throws Exception {
    Admin admin = cluster.getAdmin();
    Node broker = cluster.getNode(101);
    AdminOperations.setConfig(admin, BROKER, "sasl.kerberos.min.time.before.relogin", "1000");
    AdminOperations.setConfig(admin, CLUSTER_DEFAULT, "num.io.threads", "9");
    String expectedWarning =
        "no effect in Towline: num.io.threads, sasl.kerberos.min.time.before.relogin";
    cluster.waitUntil("the warning", () -> broker.readLog().contains(expectedWarning));
    assertThat(broker.readLog()).doesNotContain("remote.log.storage.system.enable");
  }

  private static void assertRefused(Admin admin, String key, String value) {
    assertThatThrownBy(
            () -> AdminOperations.setConfig(admin, BROKER, key, value), "%s=%s", key, value)
        .hasCauseInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(key);
  }

  private ClusterBuilder describeTowlineCluster() {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE);
  }

  private static void createTopic(Admin admin, Map<String, String> configs) throws Exception {
    AdminOperations.createTopics(
        admin, List.of(new NewTopic(TOPIC.name(), 1, (short) 1).configs(configs)));
  }

  private static long sendRecord(Cluster cluster, String codec, long timestampMs) throws Exception {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "compression.type", codec);
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      return producer
          .send(new ProducerRecord<>(TOPIC.name(), 0, timestampMs, "key", "value"))
          .get()
          .offset();
    }
  }
}
