package io.towline.systemtests.overload;

import io.towline.protocol.ErrorCode;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.overload.HeavyRequests;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyProducersTest {
  private static final String TOPIC = "events";
  private static final int PRODUCER_COUNT = 2_000_000;
  private static final int PRODUCERS_PER_REQUEST = 10_000;

  @Test
  void survivesAndRestartsWithMoreProducersThanItsHeapHolds(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = SmallCluster.format(directory)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));
      for (int firstId = 0; firstId < PRODUCER_COUNT; firstId += PRODUCERS_PER_REQUEST) {
        writeFirstBatches(cluster, firstId);
      }
      Node broker = cluster.getBrokers().getFirst();
      broker.kill();
      broker.start();
      writeFirstBatches(cluster, PRODUCER_COUNT);
    }
  }

  private static void writeFirstBatches(Cluster cluster, int firstProducerId) throws Exception {
    List<ByteBuffer> batches =
        IntStream.range(firstProducerId, firstProducerId + PRODUCERS_PER_REQUEST)
            .mapToObj(HeavyRequests::createFirstBatch)
            .toList();
    Node broker = cluster.getBrokers().getFirst();
    cluster.waitUntil(
        "the batches from producerId=" + firstProducerId,
        () ->
            SmallCluster.produceBatches(broker, TOPIC, batches).stream()
                .allMatch(ErrorCode.NONE::equals));
  }
}
