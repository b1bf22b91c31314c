package io.towline.systemtests.release;

import static io.towline.systemtests.release.ReleasedData.EVENTS;
import static io.towline.systemtests.release.ReleasedData.EVENTS_END_OFFSET;
import static io.towline.systemtests.release.ReleasedData.EVENTS_START_OFFSET;
import static io.towline.systemtests.release.ReleasedData.LEDGER;
import static io.towline.systemtests.release.ReleasedData.RECENT;
import static io.towline.systemtests.release.ReleasedData.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("smoke")
class ReleasedDataTest {
  private static final TopicPartition EVENTS_PARTITION = new TopicPartition(EVENTS, 0);

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listArchiveNames")
  void servesEverythingThatAReleaseWrote(String archiveName) throws Exception {
    try (Cluster cluster = ReleasedData.describeCluster(directory).format()) {
      Archives.replaceData(cluster, ReleasedData.ARCHIVE_DIRECTORY.resolve(archiveName));
      // The second start reads whatever the first one has rewritten.
      for (int startCount = 0; startCount < 2; startCount++) {
        cluster.getNodes().forEach(Node::start);
        cluster.waitUntilServing();
        assertNoLossReported(cluster, startCount == 0);
        boolean hasTransactions = !archiveName.startsWith("0.1.0");
        assertMetadata(
            cluster.getAdmin(),
            hasTransactions
                ? List.of(EVENTS, TABLE, RECENT, LEDGER)
                : List.of(EVENTS, TABLE, RECENT));
        assertRecords(cluster);
        assertProducerState(cluster);
        assertGroups(cluster.getAdmin());
        if (hasTransactions) {
          assertTransactions(cluster);
        }
        cluster.getNodes().reversed().forEach(Node::terminate);
      }
    }
  }

  /**
   * Expected to fail: journal/bugs/migration/M-016-stock-cleaner-fails.md. Stock's cleaner cannot
   * rebuild a producer's batch without a sequence, and only {@code towline checkpoint} adds one.
   */
  @Test
  void leavesNoTransactionalOffsetWithoutASequence() throws Exception {
    try (Cluster cluster = ReleasedData.describeCluster(directory).format()) {
      Archives.replaceData(cluster, ReleasedData.ARCHIVE_DIRECTORY.resolve("0.2.0.zip"));
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      assertGroups(cluster.getAdmin());
      cluster.getNodes().reversed().forEach(Node::terminate);
      Node broker = cluster.getBrokers().getFirst();
      List<Integer> sequences = listOffsetSequences(broker);

      ChildProcess.run(
              Distribution.TOWLINE.createCommand("checkpoint", broker.getConfigFile().toString()),
              directory)
          .requireSuccess();
      assertThat(listOffsetSequences(broker)).hasSameSizeAs(sequences).containsOnly(0);
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      assertGroups(cluster.getAdmin());

      assertThatThrownBy(() -> assertThat(sequences).doesNotContain(RecordBatch.NO_SEQUENCE))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static List<Integer> listOffsetSequences(Node broker) throws IOException {
    Path segment =
        broker.getDataDirectory().resolve("__consumer_offsets-0/00000000000000000000.log");
    return RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(segment))).stream()
        .filter(batch -> batch.isValid() && batch.isTransactional() && !batch.isControl())
        .map(RecordBatch::baseSequence)
        .toList();
  }

  @Test
  @EnabledIfSystemProperty(named = Archives.RELEASE_PROPERTY, matches = ".+")
  void archivesTheDataOfANewRelease() throws Exception {
    String archiveName = System.getProperty(Archives.RELEASE_PROPERTY) + ".zip";
    ReleasedDataWriter.writeArchive(
        directory.resolve("writer"), ReleasedData.ARCHIVE_DIRECTORY.resolve(archiveName));
    servesEverythingThatAReleaseWrote(archiveName);
  }

  static List<String> listArchiveNames() throws IOException {
    return Archives.listNames(ReleasedData.ARCHIVE_DIRECTORY);
  }

  /** A node that cannot read its witness or checkpoint still serves, so only its log shows it. */
  private static void assertNoLossReported(Cluster cluster, boolean isFirstStart) {
    // The archived witnesses share the data's device, so the first start does not trust them.
    assertThat(cluster.getBrokers().getFirst().readLog())
        .doesNotContain("Records may be missing", "-stray")
        .containsPattern(isFirstStart ? "previous epoch -1" : "previous epoch \\d+");
    assertThat(cluster.getControllers().getFirst().readLog().lines())
        .filteredOn(line -> line.contains("Recovering before voting"))
        .hasSize(isFirstStart ? 1 : 0)
        .allMatch(line -> line.endsWith("the witness has status UNVERIFIED"));
  }

  private static void assertMetadata(Admin admin, List<String> expectedTopics) throws Exception {
    assertThat(admin.listTopics().names().get())
        .containsExactlyInAnyOrderElementsOf(expectedTopics);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, EVENTS);
    assertThat(admin.describeConfigs(List.of(resource)).all().get().values())
        .extracting(config -> config.get("max.message.bytes").value())
        .containsExactly("123456");
  }

  private static void assertRecords(Cluster cluster) throws Exception {
    assertThat(ReleasedData.readRecords(cluster, EVENTS))
        .isEqualTo(
            IntStream.range(EVENTS_START_OFFSET, EVENTS_END_OFFSET)
                .mapToObj(offset -> offset + ":event=" + ReleasedData.getEventValue(offset))
                .toList());
    assertThat(ReleasedData.readRecords(cluster, TABLE))
        .containsExactly("2:c=1", "3:a=2", "4:b=null");
    assertThat(ReleasedData.readRecords(cluster, RECENT)).containsExactly("0:a=1", "1:b=2");
    OffsetSpec search = OffsetSpec.forTimestamp(ReleasedData.getEventTimestampMs(15));
    assertThat(
            cluster
                .getAdmin()
                .listOffsets(Map.of(EVENTS_PARTITION, search))
                .partitionResult(EVENTS_PARTITION)
                .get()
                .offset())
        .isEqualTo(15);
  }

  private static void assertProducerState(Cluster cluster) throws IOException {
    assertThat(ReleasedData.sendEvent(cluster, 0)).isZero();
    assertThat(ReleasedData.sendEvent(cluster, EVENTS_END_OFFSET - 2))
        .isEqualTo(EVENTS_END_OFFSET - 2);
  }

  private static void assertTransactions(Cluster cluster) throws Exception {
    var partition = new TopicPartition(LEDGER, 0);
    Admin admin = cluster.getAdmin();
    var options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    cluster.waitUntil(
        "the abort of the open transaction at its timeout",
        () ->
            admin
                    .listOffsets(Map.of(partition, OffsetSpec.latest()), options)
                    .partitionResult(partition)
                    .get()
                    .offset()
                >= 8);
    assertThat(ReleasedData.readRecords(cluster, LEDGER))
        .map(record -> record.substring(record.indexOf(':') + 1))
        .containsExactly("a=1", "c=1");
    assertThat(admin.listConsumerGroupOffsets(LEDGER).partitionsToOffsetAndMetadata().get())
        .containsExactly(Map.entry(partition, new OffsetAndMetadata(1)));
  }

  private static void assertGroups(Admin admin) throws Exception {
    for (String protocol : ReleasedData.GROUP_PROTOCOLS) {
      assertThat(admin.listConsumerGroupOffsets(protocol).partitionsToOffsetAndMetadata().get())
          .hasEntrySatisfying(
              EVENTS_PARTITION,
              committed -> assertThat(committed.offset()).isEqualTo(EVENTS_END_OFFSET));
      assertThat(admin.describeConsumerGroups(List.of(protocol)).all().get().values())
          .extracting(group -> group.type().toString().toLowerCase(Locale.ROOT))
          .containsExactly(protocol);
    }
  }
}
