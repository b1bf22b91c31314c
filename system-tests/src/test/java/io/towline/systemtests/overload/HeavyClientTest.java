package io.towline.systemtests.overload;

import static io.towline.testkit.overload.HeavyRequests.TOPIC_NAME_VERSION;
import static io.towline.testkit.overload.HeavyRequests.createBatch;
import static io.towline.testkit.overload.HeavyRequests.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import io.towline.testkit.overload.StalledClients;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Clients whose cost depends on stored records or ACLs, which the generated requests lack. */
@Execution(ExecutionMode.SAME_THREAD)
class HeavyClientTest {
  private static final String TOPIC = "backlog";
  private static final ByteBuffer LARGE_BATCH = createBatch(Compression.NONE, 1_000_000);

  private static Cluster cluster;
  private static Node broker;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = SmallCluster.format(directory);
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
    broker = cluster.getBrokers().getFirst();
    cluster.createTopics(
        new NewTopic(TOPIC, 1, (short) 1).configs(Map.of("max.message.bytes", "50000000")));
    for (int index = 0; index < 60; index++) {
      cluster.waitUntil(
          "an append", () -> produceBatches(List.of(LARGE_BATCH)).contains(ErrorCode.NONE));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void servesOthersWhileFetchResponsesAreUnread() throws Throwable {
    // A new batch is in the tail cache, so each response holds a copy instead of a file region.
    String topic = "cached";
    cluster.createTopics(new NewTopic(topic, 1, (short) 1));
    cluster.waitUntil(
        "an append",
        () ->
            SmallCluster.produceBatches(broker, topic, List.of(LARGE_BATCH))
                .contains(ErrorCode.NONE));
    FetchRequest request = HeavyRequests.createFullFetch(topic);
    assertServesOthers("unread", 600, encodeFrame(request, TOPIC_NAME_VERSION));
  }

  @Test
  void servesOthersWhileResponsesFromSegmentsAreUnread() throws Throwable {
    byte[] frame = encodeFrame(HeavyRequests.createFullFetch(TOPIC), TOPIC_NAME_VERSION);
    SmallCluster.assertSurvives(
        cluster,
        "unread-segments",
        () -> {
          try (var stalled = new StalledClients()) {
            stalled.addConnections(broker.getSocketAddress(), 600, frame).join();
            stalled.waitUntilAnswered();
            assertServesLargeRequests();
          }
        });
  }

  // journal/bugs/storage/D-161-unread-response-holds-deleted-segment.md
  @Test
  void freesDeletedSegmentsWhileFileRegionsAreUnread() throws Throwable {
    String topic = "deleted";
    cluster.createTopics(new NewTopic(topic, 1, (short) 1));
    for (int index = 0; index < 60; index++) {
      cluster.waitUntil(
          "an append",
          () ->
              SmallCluster.produceBatches(broker, topic, List.of(LARGE_BATCH))
                  .contains(ErrorCode.NONE));
    }
    try (var stalled = new StalledClients()) {
      byte[] frame = encodeFrame(HeavyRequests.createFullFetch(topic), TOPIC_NAME_VERSION);
      stalled.addConnections(broker.getSocketAddress(), 1, frame).join();
      stalled.waitUntilAnswered();
      assertThat(hasOpenSegment(topic)).isTrue();

      cluster.deleteTopic(topic);

      cluster.waitUntil("the broker to close the deleted segments", () -> !hasOpenSegment(topic));
    }
  }

  @Test
  void closesNoConnectionWhileFileRegionsAreUnread() throws Throwable {
    int connectionCount = 100;
    byte[] frame = encodeFrame(HeavyRequests.createFullFetch(TOPIC), TOPIC_NAME_VERSION);
    cluster.waitUntil(
        "the connections of other tests to close",
        () -> SmallCluster.readMetric(broker, "connections") < connectionCount / 2);
    SmallCluster.assertSurvives(
        cluster,
        "unread-regions",
        () -> {
          try (var stalled = new StalledClients()) {
            for (int index = 0; index < connectionCount; index++) {
              stalled.addConnections(broker.getSocketAddress(), 1, frame).join();
              Thread.sleep(10);
            }
            assertThat(produceBatches(List.of(LARGE_BATCH, LARGE_BATCH)))
                .containsOnly(ErrorCode.NONE);
            // The broker may not have accepted all yet. A closed one would never be replaced.
            cluster.waitUntil(
                "all connections to be open",
                () -> SmallCluster.readMetric(broker, "connections") >= connectionCount);
          }
        });
  }

  @Test
  void servesOthersWhileRequestsAreIncomplete() throws Throwable {
    assertServesOthers("incomplete", 600, HeavyRequests.createPartialFrame(1 << 20, 270_000));
  }

  @Test
  void servesOthersWhileLargeFetchesWait() throws Throwable {
    FetchRequest.Topic topic = HeavyRequests.createFullFetch("waiting").topics().getFirst();
    FetchRequest request =
        new FetchRequestBuilder()
            .setTopics(Collections.nCopies(500, topic))
            .setMinBytes(Integer.MAX_VALUE)
            .setMaxWaitMs(30_000)
            .build();
    assertServesOthers("waiting", 600, encodeFrame(request, TOPIC_NAME_VERSION));
  }

  @Test
  void servesOthersWhileIdleConnectionsExceedTheFileDescriptors() throws Throwable {
    assertServesOthers("idle", SmallCluster.DESCRIPTOR_COUNT + 100, new byte[0]);
  }

  @Test
  void startsWithADescriptorTableThatNoConnectionEnlarges() throws IOException {
    long pid = cluster.getControllers().getFirst().getPid();
    assertThat(Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")))
        .filteredOn(line -> line.startsWith("FDSize:"))
        .map(line -> Integer.parseInt(line.replaceAll("\\D", "")))
        .singleElement()
        // A process inherits a larger table from a test JVM with more open descriptors.
        .matches(tableSize -> tableSize >= SmallCluster.DESCRIPTOR_COUNT);
  }

  @Test
  void enlargesTheDescriptorTableToExactlyTheLimit(@TempDir Path javaHome) throws Exception {
    Files.copy(Path.of(System.getProperty("java.home"), "release"), javaHome.resolve("release"));
    Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\ngrep FDSize /proc/$$/status\n");
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    // The shell forks, so that the launcher does not inherit the table of this JVM.
    ProcessBuilder command = Distribution.TOWLINE.createCommand("server");
    command
        .command()
        .addAll(
            0,
            List.of(
                "sh",
                "-c",
                "\"$@\"; exit",
                "sh",
                "prlimit",
                "--nofile=" + SmallCluster.DESCRIPTOR_COUNT));
    command.environment().put("JAVA_HOME", javaHome.toString());

    assertThat(command.redirectErrorStream(true).start().getInputStream())
        .hasContent("FDSize:\t" + SmallCluster.DESCRIPTOR_COUNT);
  }

  @Test
  void refusesBatchesThatExpandBeyondTheLimit() throws Throwable {
    SmallCluster.assertSurvives(
        cluster,
        "expansion",
        () -> {
          assertThat(
                  produceBatches(
                      Collections.nCopies(200, createBatch(Compression.ZSTD, 129 << 20))))
              .startsWith(ErrorCode.MESSAGE_TOO_LARGE)
              .endsWith(ErrorCode.REQUEST_TIMED_OUT)
              .doesNotContain(ErrorCode.NONE);
          assertThat(
                  produceBatches(Collections.nCopies(3, createBatch(Compression.GZIP, 200 << 20))))
              .containsOnly(ErrorCode.MESSAGE_TOO_LARGE);
          assertThat(produceBatches(List.of(createBatch(Compression.NONE, 17 << 20))))
              .containsOnly(ErrorCode.MESSAGE_TOO_LARGE);
          for (Compression compression :
              List.of(Compression.GZIP, Compression.SNAPPY, Compression.LZ4, Compression.ZSTD)) {
            assertThat(produceBatches(Collections.nCopies(3, createBatch(compression, 10 << 20))))
                .containsOnly(ErrorCode.NONE);
          }
        });
  }

  @Test
  void boundsFetchSessionsByTheHeap() throws Throwable {
    List<FetchRequest.Partition> partitions =
        IntStream.range(0, 20_000)
            .mapToObj(index -> new FetchRequestBuilder.Partition().setPartition(index).build())
            .toList();
    FetchRequest request =
        new FetchRequestBuilder()
            .setSessionEpoch(0)
            .setTopics(List.of(new FetchRequest.Topic("unknown", Uuid.ZERO, partitions)))
            .build();
    SmallCluster.assertSurvives(
        cluster,
        "sessions",
        () -> {
          try (var connection = new WireConnection(broker)) {
            int sessionCount = 0;
            for (int index = 0; index < 20; index++) {
              sessionCount += connection.send(request, TOPIC_NAME_VERSION).sessionId() == 0 ? 0 : 1;
            }
            assertThat(sessionCount).isBetween(1, 4);
          }
        });
  }

  @Test
  void refusesADescribeConfigsWhoseResponseExceedsTheMemory() throws Throwable {
    SmallCluster.assertSurvives(
        cluster,
        "configs",
        () -> {
          for (Node node : cluster.getNodes()) {
            try (var connection = new WireConnection(node)) {
              assertThat(
                      connection
                          .send(HeavyRequests.createRepeatedDescribeConfigs(node.getId(), 100), 4)
                          .results())
                  .hasSize(100);
              connection.writeBytes(
                  encodeFrame(
                      HeavyRequests.createRepeatedDescribeConfigs(node.getId(), 100_000), 4));
              assertThat(connection.waitForClose()).isTrue();
            }
          }
        });
  }

  @Test
  void refusesADeleteAclsWithManyOverlappingFilters() throws Throwable {
    SmallCluster.assertSurvives(
        cluster,
        "acls",
        () -> {
          try (var connection = new WireConnection(broker)) {
            for (int firstIndex = 0; firstIndex < 30_000; firstIndex += 5000) {
              assertThat(connection.send(HeavyRequests.createAcls(firstIndex, 5000), 3).results())
                  .allMatch(result -> result.errorCode() == 0);
            }
            assertThat(
                    connection
                        .send(HeavyRequests.createOverlappingDeleteAcls(500), 3)
                        .filterResults())
                .extracting(DeleteAclsResponse.FilterResult::errorCode)
                .hasSize(500)
                .containsOnly(ErrorCode.INVALID_REQUEST.code());
          }
        });
  }

  /** Once the broker has had to close some stalled clients, large requests must still be served. */
  private static void assertServesOthers(String topic, int connectionCount, byte[] bytes)
      throws Throwable {
    SmallCluster.assertSurvives(
        cluster,
        topic,
        () -> {
          try (var stalled = new StalledClients()) {
            long acceptedCount = countConnectionAttempts();
            stalled.addConnections(broker.getSocketAddress(), connectionCount, bytes).join();
            cluster.waitUntil(
                "the broker to close some connections",
                () ->
                    countConnectionAttempts() >= acceptedCount + connectionCount
                        && SmallCluster.readMetric(broker, "connections") < connectionCount);
            assertServesLargeRequests();
          }
        });
  }

  private static void assertServesLargeRequests() throws IOException, InterruptedException {
    // A connection counts as stalled after 100 ms.
    Thread.sleep(500);
    try (var connection = new WireConnection(broker)) {
      for (int index = 0; index < 5; index++) {
        assertThat(produceBatches(List.of(LARGE_BATCH, LARGE_BATCH))).containsOnly(ErrorCode.NONE);
        assertThat(
                connection
                    .send(HeavyRequests.createFullFetch(TOPIC), TOPIC_NAME_VERSION)
                    .countRecordBytes())
            .isPositive();
      }
    }
  }

  private static boolean hasOpenSegment(String topic) throws IOException {
    try (var descriptors =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(broker.getPid()), "fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).toString().contains("/%s-0".formatted(topic))) {
            return true;
          }
        } catch (NoSuchFileException _) {
          // The broker has closed the descriptor since the listing.
        }
      }
    }
    return false;
  }

  private static long countConnectionAttempts() throws IOException, InterruptedException {
    return SmallCluster.readMetric(broker, "accepted_connections_total")
        + SmallCluster.readMetric(broker, "rejected_connections_total");
  }

  private static List<ErrorCode> produceBatches(List<ByteBuffer> batches) throws IOException {
    return SmallCluster.produceBatches(broker, TOPIC, batches);
  }
}
