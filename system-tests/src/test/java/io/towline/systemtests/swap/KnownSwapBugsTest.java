package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownSwapBugsTest {
  private static final String TOPIC = "events";
  private static final String INDEX_ERROR = "Attempt to append to a full";

  @TempDir Path directory;

  // journal/bugs/storage/D-024-stock-exits-after-checkpoint.md
  @Test
  void stockLoadsASegmentFromBeforeItsIndexSizeWasLowered() throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_4_4)) {
      Node node = cluster.getNode(1);
      node.start(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, TOPIC);
      try (var producer = CombinedNode.createProducer(cluster)) {
        for (int count = 0; count < 20; count++) {
          producer.send(new ProducerRecord<>(TOPIC, "v".repeat(5_000))).get();
        }
      }
      var change =
          new AlterConfigOp(new ConfigEntry("segment.index.bytes", "48"), AlterConfigOp.OpType.SET);
      cluster
          .getAdmin()
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(change)))
          .all()
          .get();
      node.swap(Distribution.STOCK_4_4);
      Waits.waitUntil(
          "the end of stock's recovery",
          () ->
              node.readLog().contains("Kafka Server started")
                  || node.readLog().contains(INDEX_ERROR));
      String output = node.readLog();

      assertThatThrownBy(() -> assertThat(output).doesNotContain(INDEX_ERROR))
          .isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/migration/M-023-timestamp-limits.md
  @Test
  void newBrokerOfA39ClusterAcceptsATimestampTwoHoursAhead() throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_3_9)) {
      cluster.getNode(1).start(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, TOPIC);
      long timestamp = System.currentTimeMillis() + Duration.ofHours(2).toMillis();
      try (var producer = CombinedNode.createProducer(cluster)) {
        producer.send(new ProducerRecord<>(TOPIC, "current")).get();
        Throwable failure =
            catchThrowable(() ->
                producer.send(new ProducerRecord<>(TOPIC, 0, timestamp, "key", "value")).get());

        assertThatThrownBy(() -> assertThat(failure).isNull())
            .isInstanceOf(AssertionError.class)
            .hasMessageContaining("InvalidTimestampException");
      }
    }
  }

  // journal/bugs/migration/M-032-offset-commit-version-1.md
  @Test
  void successorOfA39BrokerServesVersion0OfListOffsets() throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_3_9)) {
      Node node = cluster.getNode(1);
      node.start();
      CombinedNode.createTopic(cluster, TOPIC);
      assertThat(answersListOffsets(cluster)).isTrue();
      node.swap(Distribution.TOWLINE);
      CombinedNode.createTopic(cluster, "later");
      boolean isAnswered = answersListOffsets(cluster);

      assertThatThrownBy(() -> assertThat(isAnswered).isTrue()).isInstanceOf(AssertionError.class);
    }
  }

  private static boolean answersListOffsets(Cluster cluster) throws IOException {
    String header = "0002" + "0000" + "00000001" + "ffff";
    String bodyWithoutTopics = "ffffffff" + "00000000";
    InetSocketAddress address = cluster.getNode(101).getSocketAddress();
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      socket
          .getOutputStream()
          .write(HexFormat.of().parseHex("00000012" + header + bodyWithoutTopics));
      return socket.getInputStream().read() >= 0;
    }
  }
}
