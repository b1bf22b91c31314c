package io.towline.systemtests.release;

import static io.towline.systemtests.release.ReleasedFeatures.RECORDS_PER_TRANSACTION;
import static io.towline.systemtests.release.ReleasedFeatures.TIERED;
import static io.towline.systemtests.release.ReleasedFeatures.WORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.StreamsGroupDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads the tiered topic, share group, streams group and balancer state of each release. */
class ReleasedFeaturesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listArchiveNames")
  void servesEverythingThatAReleaseWrote(String archiveName) throws Exception {
    try (Cluster cluster =
        ReleasedFeatures.describeCluster(directory)
            .setProperty("towline.balance.enable.at.bootstrap", "false")
            .format()) {
      Archives.replaceData(cluster, ReleasedFeatures.ARCHIVE_DIRECTORY.resolve(archiveName));
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();

      assertTieredRecords(cluster);
      assertShareGroup(cluster);
      assertStreamsGroup(cluster);
      assertThat(ReleasedFeatures.runCommand(cluster, "balance", "status", "--json"))
          .contains("\"isEnabled\":true");
      assertThat(cluster.getBrokers().getFirst().readLog())
          .doesNotContain("Records may be missing", "-stray");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = Archives.RELEASE_PROPERTY, matches = ".+")
  void archivesTheDataOfANewRelease() throws Exception {
    String archiveName = System.getProperty(Archives.RELEASE_PROPERTY) + ".zip";
    ReleasedFeaturesWriter.writeArchive(
        directory.resolve("writer"), ReleasedFeatures.ARCHIVE_DIRECTORY.resolve(archiveName));
    servesEverythingThatAReleaseWrote(archiveName);
  }

  static List<String> listArchiveNames() throws IOException {
    return Archives.listNames(ReleasedFeatures.ARCHIVE_DIRECTORY);
  }

  private static void assertTieredRecords(Cluster cluster) throws Exception {
    assertThat(TopicAccess.readCommitted(cluster, TIERED))
        .extracting(ConsumerRecord::value)
        .isEqualTo(
            IntStream.range(0, ReleasedFeatures.TRANSACTION_COUNT)
                .filter(transaction -> transaction % 2 == 0)
                .boxed()
                .flatMap(transaction ->
                    IntStream.range(0, RECORDS_PER_TRANSACTION)
                        .mapToObj(index -> ReleasedFeatures.getTieredValue(transaction, index)))
                .toList());
    assertThat(ReleasedFeatures.listTieredOffset(cluster, OffsetSpec.earliestLocal()))
        .isGreaterThan(3L * (RECORDS_PER_TRANSACTION + 1));
  }

  private static void assertShareGroup(Cluster cluster) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer = ReleasedFeatures.createShareConsumer(cluster)) {
      cluster.waitUntil(
          "the released jobs",
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
              records.add(record);
              consumer.acknowledge(record);
            }
            return records.size() >= ReleasedFeatures.JOB_COUNT / 2;
          });
    }
    assertThat(records).extracting(ConsumerRecord::value).containsExactly("1", "3", "5");
    assertThat(records).allMatch(record -> record.deliveryCount().orElseThrow() > 1);
  }

  private static void assertStreamsGroup(Cluster cluster) {
    StreamsGroupDescription group =
        Waits.retryUntilSuccess(
            "the streams group",
            () -> cluster.getAdmin().describeStreamsGroups(List.of(WORDS)).all().get().get(WORDS));
    assertThat(group.subtopologies())
        .flatExtracting(subtopology -> subtopology.sourceTopics())
        .containsExactly(WORDS);
  }
}
