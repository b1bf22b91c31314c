package io.towline.systemtests.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/** The file {@code towline-checksums}: compaction has emptied a producer's only batch. */
final class CompactedChecksumsExample implements FormatExample {
  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return ReleasedData.describeCluster(directory)
        .disableBrokerTimeouts()
        .setProperty("log.cleaner.backoff.ms", "100");
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(
        new NewTopic(TOPIC, 1, (short) 1)
            .configs(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100")));
    Node broker = cluster.getNode(101);
    ExampleRecords.sendRecord(broker, ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS);
    ExampleRecords.sendRecord(broker, ExampleRecords.PRODUCER_ID + 1, ExampleRecords.TIMESTAMP_MS);
    cluster.waitUntil(
        "compaction",
        () -> ReleasedData.readRecords(cluster, TOPIC).equals(List.of("1:key=value")));
    broker.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) {
    Path directory = cluster.getNode(101).getDataDirectory().resolve(TOPIC + "-0");
    assertThat(directory.resolve("towline-checksums")).isNotEmptyFile();
    assertThat(directory.resolve("towline-state")).doesNotExist();
  }

  /** Only the checksum tells the batch's retry from other records with its sequence. */
  @Override
  public void assertBehavior(Cluster cluster) throws Exception {
    cluster.getNodes().forEach(Node::start);
    Node broker = cluster.getNode(101);
    assertThat(
            ExampleRecords.sendRecord(
                broker, ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS))
        .isZero();

    ByteBuffer otherBatch =
        new RecordBatchBuilder()
            .setProducer(ExampleRecords.PRODUCER_ID, (short) 0, 0)
            .append(ExampleRecords.TIMESTAMP_MS, UTF_8.encode("key"), UTF_8.encode("other"))
            .build(0, -1);
    assertThat(ExampleRecords.sendBatch(broker, TOPIC, 1, otherBatch).getFirst().errorCode())
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
  }
}
