package io.towline.systemtests.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.function.Executable;

/** One controller and one broker, each with a heap of 256 MiB and 2,048 file descriptors. */
final class SmallCluster {
  static final int DESCRIPTOR_COUNT = 2048;

  private SmallCluster() {}

  static Cluster format(Path directory) throws IOException {
    Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty(
                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
            .setProperty("super.users", "User:ANONYMOUS")
            .setProperty("offsets.topic.num.partitions", "1")
            // Otherwise the kernel takes several megabytes of each unread response.
            .setProperty("socket.send.buffer.bytes", "131072")
            .format();
    for (Node node : cluster.getNodes()) {
      node.setCommandEditor(command -> {
        command.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_COUNT));
        command.environment().merge("TOWLINE_JAVA_OPTS", " -Xmx256m", String::concat);
      });
    }
    return cluster;
  }

  /**
   * Runs {@code load} beside a producer, and fails if a node exits, the broker is fenced, a record
   * is lost, or memory stays reserved afterwards.
   */
  static void assertSurvives(Cluster cluster, String topic, Executable load) throws Throwable {
    try (var producer =
        ProducerWorkload.start(
            cluster.buildClientProperties(Security.NODE_USER), new NewTopic(topic, 1, (short) 1))) {
      try {
        load.execute();
      } finally {
        cluster.requireNoCrash();
      }
      long acknowledgedCount = producer.getAcknowledgedCount();
      cluster.waitUntil(
          "a further acknowledgement", () -> producer.getAcknowledgedCount() > acknowledgedCount);
      producer.stop();
      assertThat(producer.verifyRecords())
          .as("leader epochs, which fencing raises")
          .containsExactly(0);
    }
    for (Node node : cluster.getNodes()) {
      cluster.waitUntil(
          "no client memory in use on " + node, () -> readClientMemoryBytes(node, "used") == 0);
    }
  }

  /** Sends {@code batches} to partition 0 in one request, and returns the error of each. */
  static List<ErrorCode> produceBatches(Node broker, String topic, List<ByteBuffer> batches)
      throws IOException {
    try (var connection = new WireConnection(broker)) {
      return connection
          .send(HeavyRequests.createProduce(topic, 1, batches), HeavyRequests.TOPIC_NAME_VERSION)
          .responses()
          .getFirst()
          .partitionResponses()
          .stream()
          .map(partition -> ErrorCode.forCode(partition.errorCode()))
          .toList();
    }
  }

  /** {@code gauge} is {@code used} or {@code limit}. */
  static long readClientMemoryBytes(Node node, String gauge)
      throws IOException, InterruptedException {
    return readMemoryBytes(node, "client_traffic", gauge);
  }

  static long readMemoryBytes(Node node, String owner, String gauge)
      throws IOException, InterruptedException {
    return readMetric(node, "memory_%s_bytes{owner=\"%s\"}".formatted(gauge, owner));
  }

  static long readMetric(Node node, String series) throws IOException, InterruptedException {
    return (long) node.readMetric(series);
  }
}
