package io.towline.systemtests.overload;

import static io.towline.testkit.overload.HeavyRequests.TOPIC_NAME_VERSION;
import static io.towline.testkit.overload.HeavyRequests.createBatch;
import static io.towline.testkit.overload.HeavyRequests.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import io.towline.testkit.overload.StalledClients;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadFetchTest {
  private static final String TOPIC = "backlog";
  private static final int BATCH_VALUE_BYTES = 1_000_000;

  @Test
  void sendsAFollowerFullResponsesWhileConsumersDoNotRead(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(2, Distribution.TOWLINE)
                .setProperty("socket.send.buffer.bytes", "131072")
                .start();
        var stalled = new StalledClients()) {
      Node leader = cluster.getBrokers().getFirst();
      Node follower = cluster.getBrokers().getLast();
      NewTopic topic =
          new NewTopic(TOPIC, Map.of(0, List.of(leader.getId(), follower.getId())))
              .configs(Map.of("min.insync.replicas", "1"));
      cluster.createTopics(topic);
      // The test then fetches with this follower's replica id.
      follower.terminate();
      List<ByteBuffer> batches = List.of(createBatch(Compression.NONE, BATCH_VALUE_BYTES));
      for (int index = 0; index < 60; index++) {
        cluster.waitUntil(
            "an append",
            () -> SmallCluster.produceBatches(leader, TOPIC, batches).contains(ErrorCode.NONE));
      }
      int expectedBytes = fetchAsFollower(leader, follower);
      assertThat(expectedBytes).isGreaterThan(5 * BATCH_VALUE_BYTES);

      byte[] frame = encodeFrame(HeavyRequests.createFullFetch(TOPIC), TOPIC_NAME_VERSION);
      for (int index = 0; index < 20; index++) {
        stalled.addConnections(leader.getSocketAddress(), 1, frame).join();
        stalled.waitUntilAnswered();
      }
      assertThat(fetchAsFollower(leader, follower))
          .as("record bytes in the follower's response")
          .isEqualTo(expectedBytes);
    }
  }

  private static int fetchAsFollower(Node leader, Node follower) throws IOException {
    FetchRequest request =
        new FetchRequestBuilder()
            .setReplicaId(follower.getId())
            .setMaxBytes(5 << 20)
            .setTopics(HeavyRequests.createFullFetch(TOPIC).topics())
            .build();
    try (var connection = new WireConnection(leader)) {
      return connection.send(request, TOPIC_NAME_VERSION).countRecordBytes();
    }
  }
}
