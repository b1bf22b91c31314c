package io.towline.systemtests.overload;

import static io.towline.systemtests.overload.RequestShape.RESOURCE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.StalledClients;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the largest requests of every API that a node advertises. It names no API itself. */
class EveryApiOverloadTest {
  private static final int PARTITION_COUNT = 200;
  private static final int SAMPLE_ELEMENT_COUNT = 1000;
  private static final int MIN_ANSWERED_ELEMENT_COUNT = 1000;
  private static final int STALLED_CONNECTION_COUNT = 4;
  private static final int OVERLAPPING_SHAPE_COUNT = 2;
  private static final int PIPELINED_REQUEST_COUNT = 2000;

  @ParameterizedTest
  @ValueSource(strings = {"broker", "controller"})
  void survivesTheLargestRequestsAndClientsThatNeverRead(String role, @TempDir Path directory)
      throws Throwable {
    try (Cluster cluster = SmallCluster.format(directory)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node node =
          (role.equals("broker") ? cluster.getBrokers() : cluster.getControllers()).getFirst();
      Uuid topicId = createResources(cluster);
      List<RequestShape> shapes = listShapes(node);
      assertThat(shapes).hasSizeGreaterThan(50);
      SmallCluster.assertSurvives(
          cluster,
          "bystander",
          () -> {
            try (var stalled = new StalledClients()) {
              var recentFrames = new ArrayDeque<byte[]>();
              for (RequestShape shape : shapes) {
                byte[] frame = sendLargestRequest(cluster, node, shape, topicId);
                var writes = new ArrayList<CompletableFuture<Void>>();
                for (byte[] earlierFrame : recentFrames) {
                  writes.add(stalled.addConnections(node.getSocketAddress(), 1, earlierFrame));
                }
                writes.add(
                    stalled.addConnections(
                        node.getSocketAddress(), STALLED_CONNECTION_COUNT, frame));
                writes.forEach(CompletableFuture::join);
                assertThat(isAnswered(node, shape.encodeFrame(1, topicId)))
                    .as("small %s beside the largest requests", shape)
                    .isTrue();
                // Requests in progress cannot be evicted, and would lower the limit for the next
                // shape.
                stalled.waitUntilAnswered();
                recentFrames.addLast(frame);
                if (recentFrames.size() > OVERLAPPING_SHAPE_COUNT) {
                  recentFrames.removeFirst();
                }
              }
              var shapesByApi = new LinkedHashMap<Api<?, ?>, RequestShape>();
              shapes.forEach(shape -> shapesByApi.putIfAbsent(shape.api(), shape));
              for (RequestShape shape : shapesByApi.values()) {
                // This write may never end, since the node stops reading.
                var _ =
                    stalled.addConnections(
                        node.getSocketAddress(), 1, repeatFrame(shape.encodeFrame(10, topicId)));
              }
              for (RequestShape shape : shapesByApi.values()) {
                assertThat(isAnswered(node, shape.encodeFrame(1, topicId)))
                    .as("small %s", shape)
                    .isTrue();
              }
            }
          });
    }
  }

  /** Creates a topic and a group with enough state that repeating their names multiplies it. */
  private static Uuid createResources(Cluster cluster) throws Exception {
    var topicId =
        cluster
            .getAdmin()
            .createTopics(List.of(new NewTopic(RESOURCE_NAME, PARTITION_COUNT, (short) 1)))
            .topicId(RESOURCE_NAME)
            .get();
    Map<TopicPartition, OffsetAndMetadata> offsets =
        IntStream.range(0, PARTITION_COUNT)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition(RESOURCE_NAME, index),
                    _ -> new OffsetAndMetadata(0)));
    Waits.waitUntil(
        "the offsets to be committed",
        () -> {
          cluster.getAdmin().alterConsumerGroupOffsets(RESOURCE_NAME, offsets).all().get();
          return true;
        });
    return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }

  /** Returns the shapes of all advertised APIs, with those that may delete the resources last. */
  private static List<RequestShape> listShapes(Node node) throws IOException {
    try (var connection = new WireConnection(node)) {
      return connection.send(ApiVersionsRequest.DEFAULT, 3).apiKeys().stream()
          .flatMap(
              api -> RequestShape.listShapes(Api.findById(api.apiKey()), api.maxVersion()).stream())
          .sorted(Comparator.comparing(shape -> shape.api().key().name().contains("DELETE")))
          .toList();
    }
  }

  /** Starts above the node's limit, shrinks the request until it is answered, and returns it. */
  private static byte[] sendLargestRequest(
      Cluster cluster, Node node, RequestShape shape, Uuid topicId) throws Exception {
    long sampleBytes =
        measureMemoryBytes(shape, shape.encodeFrame(SAMPLE_ELEMENT_COUNT, topicId))
            - measureMemoryBytes(shape, shape.encodeFrame(0, topicId));
    long limitBytes = SmallCluster.readClientMemoryBytes(node, "limit");
    long firstCount =
        sampleBytes == 0
            ? 2 * MIN_ANSWERED_ELEMENT_COUNT
            : limitBytes * SAMPLE_ELEMENT_COUNT / sampleBytes;
    // The second count is just below the 7/8 of the limit that one connection may fill.
    for (long count = firstCount;
        count >= MIN_ANSWERED_ELEMENT_COUNT;
        count = count == firstCount ? count * 86 / 100 : count * 3 / 4) {
      byte[] frame = shape.encodeFrame((int) count, topicId);
      if (isAnswered(node, frame)) {
        return frame;
      }
      cluster.requireNoCrash();
    }
    throw new AssertionError(
        "%s refuses %s with %d elements".formatted(node, shape, MIN_ANSWERED_ELEMENT_COUNT));
  }

  private static long measureMemoryBytes(RequestShape shape, byte[] frame) {
    var sizeBytes = new AtomicLong(frame.length);
    var reader =
        new WireReader(ByteBuffer.wrap(frame).position(Integer.BYTES))
            .setMeter(sizeBytes::addAndGet);
    shape.api().requestCodec().read(reader, RequestHeader.read(reader).apiVersion());
    reader.flushMeter();
    return sizeBytes.get();
  }

  private static byte[] repeatFrame(byte[] frame) {
    ByteBuffer frames = ByteBuffer.allocate(frame.length * PIPELINED_REQUEST_COUNT);
    while (frames.hasRemaining()) {
      frames.put(frame);
    }
    return frames.array();
  }

  /** Returns false if the node closes the connection instead. */
  private static boolean isAnswered(Node node, byte[] frame) throws IOException {
    try (var connection = new WireConnection(node)) {
      connection.writeBytes(frame);
      return connection.readFrame().hasRemaining();
    } catch (EOFException | SocketException _) {
      return false;
    }
  }
}
