package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimestampLimitTest {
  @Test
  void successorOfA39BrokerAcceptsATimestampTwoHoursAhead(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, Distribution.STOCK_3_9)) {
      Node node = cluster.getNode(1);
      node.start();
      CombinedNode.createTopic(cluster, "events");
      // The second start of Towline no longer finds the registration of 3.9.
      for (int count = 0; count < 2; count++) {
        node.swap(Distribution.TOWLINE);
        long timestamp = System.currentTimeMillis() + Duration.ofHours(2).toMillis();
        var record = new ProducerRecord<>("events", 0, timestamp, "key", "value");
        try (var producer = CombinedNode.createProducer(cluster)) {
          assertThatCode(() -> producer.send(record).get()).doesNotThrowAnyException();
        }
      }
    }
  }
}
