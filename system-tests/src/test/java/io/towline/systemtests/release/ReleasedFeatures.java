package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.TieredClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * What every archive in {@code fixtures/releases/features} holds. Released archives never change,
 * so neither may these values.
 */
final class ReleasedFeatures {
  static final Path ARCHIVE_DIRECTORY = ReleasedData.ARCHIVE_DIRECTORY.resolve("features");

  /**
   * Is tiered, with a manual assignment. Of its transactions, which span segments, the first and
   * the third are committed. The last two follow the last checkpoint.
   */
  static final String TIERED = "tiered";

  static final int TRANSACTION_COUNT = 4;
  static final int RECORDS_PER_TRANSACTION = 7;

  /** A topic, and the share group that has accepted its even values and released the others. */
  static final String JOBS = "jobs";

  static final int JOB_COUNT = 6;

  /** A topic with one record, and the streams group that has read it. */
  static final String WORDS = "words";

  private ReleasedFeatures() {}

  static ClusterBuilder describeCluster(Path directory) throws IOException {
    ClusterBuilder builder = describeShareCluster(directory);
    TieredClusters.useDirectoryStore(builder, directory, 1);
    return builder;
  }

  static ClusterBuilder describeShareCluster(Path directory) {
    return ReleasedData.describeCluster(directory)
        .setProperty("share.coordinator.state.topic.num.partitions", "1")
        .setProperty("share.coordinator.state.topic.replication.factor", "1")
        .setProperty("share.coordinator.state.topic.min.isr", "1")
        .setProperty("group.share.min.heartbeat.interval.ms", "200")
        .setProperty("group.share.heartbeat.interval.ms", "200");
  }

  static String getTieredValue(int transaction, int index) {
    return transaction + "-" + index + "-" + "x".repeat(3_000);
  }

  static long listTieredOffset(Cluster cluster, OffsetSpec spec) throws Exception {
    var partition = new TopicPartition(TIERED, 0);
    return cluster
        .getAdmin()
        .listOffsets(Map.of(partition, spec))
        .partitionResult(partition)
        .get()
        .offset();
  }

  static KafkaShareConsumer<String, String> createShareConsumer(Cluster cluster) {
    var consumer =
        new KafkaShareConsumer<>(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "group.id",
                JOBS,
                "share.acknowledgement.mode",
                "explicit"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(JOBS));
    return consumer;
  }

  /** Runs a command with the controller's properties file, and returns its output. */
  static String runCommand(Cluster cluster, String name, String... arguments) {
    ProcessBuilder command = Distribution.TOWLINE.createCommand(name, arguments);
    command.command().add("--config=" + cluster.getControllers().getFirst().getConfigFile());
    ChildProcess.Result result = ChildProcess.run(command, cluster.getDirectory());
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }
}
