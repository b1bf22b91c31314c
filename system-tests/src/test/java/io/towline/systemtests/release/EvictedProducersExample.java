package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;

/** Row -11 of the producer state: the partition has evicted the producer of its first batch. */
final class EvictedProducersExample implements FormatExample {
  private static final long ROW_ID = -11;

  /** Fills the broker's memory, and is deleted to keep the archive small. */
  private static final String LOAD_TOPIC = "load";

  private static final int LOAD_PARTITION_COUNT = 100;

  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return ReleasedData.describeCluster(directory).disableBrokerTimeouts();
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    Node broker = cluster.getNode(101);
    broker.terminate();
    broker.setCommandEditor(
        command -> command.environment().merge("TOWLINE_JAVA_OPTS", " -Xmx64m", String::concat));
    broker.start();
    cluster.waitUntilServing();
    cluster.createTopics(
        new NewTopic(TOPIC, 1, (short) 1),
        new NewTopic(LOAD_TOPIC, LOAD_PARTITION_COUNT, (short) 1));
    long producerId = ExampleRecords.PRODUCER_ID;
    long deadlineNs = System.nanoTime() + Waits.TIMEOUT.toNanos();
    for (; !broker.readLog().contains("forget their least recent ones"); producerId++) {
      assertThat(deadlineNs - System.nanoTime()).as("the time left for an eviction").isPositive();
      ExampleRecords.sendRecord(broker, producerId, ExampleRecords.TIMESTAMP_MS);
      ExampleRecords.sendBatch(
          broker,
          LOAD_TOPIC,
          LOAD_PARTITION_COUNT,
          ExampleRecords.buildBatch(producerId, ExampleRecords.TIMESTAMP_MS));
      // The broker checks its memory periodically, and keeps only the latest evictions.
      Waits.sleep(Duration.ofMillis(50));
    }
    // A checkpoint saves the producer state only after enough appended bytes.
    ByteBuffer largeBatch =
        new RecordBatchBuilder()
            .append(ExampleRecords.TIMESTAMP_MS, null, ByteBuffer.allocate(200_000))
            .build(0, -1);
    assertThat(ExampleRecords.sendBatch(broker, TOPIC, 1, largeBatch).getFirst().errorCode())
        .isZero();
    cluster.deleteTopic(LOAD_TOPIC);
    cluster.waitUntil(
        "the removal of the deleted partitions' directories",
        () -> {
          try (Stream<Path> paths = Files.list(broker.getDataDirectory())) {
            return paths.noneMatch(path -> path.toFile().getName().startsWith(LOAD_TOPIC));
          }
        });
    broker.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    Map<Long, long[]> rows = StoredData.readProducerRows(cluster.getNode(101), TOPIC);
    assertThat(rows).doesNotContainKey(ExampleRecords.PRODUCER_ID);
    assertThat(rows.get(ROW_ID)).contains(ExampleRecords.PRODUCER_ID);
  }

  /** The retry has a later timestamp, so the bounds in row -2 do not identify it. */
  @Override
  public void assertBehavior(Cluster cluster) {
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();

    assertThat(
            ExampleRecords.sendRecord(
                cluster.getNode(101), ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS + 1))
        .isZero();
  }
}
