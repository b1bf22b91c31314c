package io.towline.controller.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Without the ELR feature and after a failover, the metadata shows nothing about the replicas, so
 * only their matched epochs decide. Each epoch is a number, with an L if the replica led it.
 */
class MatchedEpochComparisonTest {
  private final ControllerFixture controller =
      new ControllerFixture(MetadataVersion.V4_0_IV3, Map.of()).startBrokers(1, 2, 3);

  MatchedEpochComparisonTest() {
    controller.createTopic("a", 1, 2, 3);
    MetadataRecord election =
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setLeader(1)
            .build();
    controller.commitRecords(Collections.nCopies(5, election).toArray(MetadataRecord[]::new));
  }

  // journal/bugs/replication/R-008-diverged-tail-wins.md
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the earlier tail was led last, 2L, 1L, 0, 1",
    "the later tail was led last, 0L, 1L, 0, 2",
    "the leader of the earlier tail is restored, 2, 1L, 0, 1",
    "a follower without a tail may have been catching up, 2L, 1L, 3, 1",
    "the later tail may have been committed by release 0.4.0, 2L, -1, 0, -1",
    "the earlier tail may have been committed by release 0.4.0, -1, 1L, 0, -1",
    "the quorum has lost the epoch, 99L, 1L, 0, -1"
  })
  void tailThatALaterLeaderLackedLoses(
      String name, String first, String second, String third, int expectedLeaderId) {
    setDivergedLogs();
    killBrokersAndFailOver();
    startBrokers(first, second, third);

    assertThat(controller.compareLogs("a")).as(name).isEqualTo(expectedLeaderId);
  }

  @Test
  void stockReplicaMayHaveLostACommittedTail() {
    setDivergedLogs();
    killBrokersAndFailOver();
    startBrokers("2L", "1L");
    controller.startBrokers(3);

    assertThat(controller.compareLogs("a")).isEqualTo(Partition.NO_LEADER);
  }

  // journal/bugs/replication/R-046-emptied-log-waits.md
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the emptied log led later, 0L, 1L, 3",
    "the emptied log may have been catching up, 0L, 1, -1",
    "the emptied log is of release 0.4.0, 1L, -1, -1"
  })
  void emptiedLogOfUnknownLastEpochIsCompared(
      String name, String longer, String emptied, int expectedLeaderId) {
    controller.brokerLogs.setLog(1, 0, 1, 0, 0, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 2, 2);
    killBrokersAndFailOver();
    startBrokers(longer, "0", emptied);
    int leaderId = controller.compareLogs("a");

    assertThat(leaderId).as(name).isEqualTo(expectedLeaderId);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, -1", "-1, -1"})
  void completeLogThatMatchedAsLateAsAnEmptiedOneHasItsRecords(
      String emptied, int expectedLeaderId) {
    // The ISR of brokers 1 and 3 fails together, so both are complete.
    controller.alterIsr(controller.buildIsrChange("a", 1, 3));
    controller.runFor(10_000);
    controller.brokerLogs.setLog(1, 0, 1, 0, 0, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 2, 2);
    startBrokers("1L", "0", emptied);

    assertThat(controller.compareLogs("a")).isEqualTo(expectedLeaderId);
  }

  // journal/bugs/replication/R-047-comparison-undoes-deletion.md
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a later leader has deleted, 0L, 1L, 1, 2",
    "the longest log led last, 2L, 1L, 1, -1",
    "the later logs may have been catching up, 0L, 1, 1, -1",
    "the longest log is of release 0.4.0, -1, 1L, 1, -1"
  })
  void longestLogThatMissedADeletionLoses(
      String name, String first, String second, String third, int expectedLeaderId) {
    controller.brokerLogs.setLog(1, 0, 3, 0, 0, 0, 0);
    controller.brokerLogs.setLog(2, 2, 3, 0);
    controller.brokerLogs.setLog(3, 2, 3, 0);
    killBrokersAndFailOver();
    startBrokers(first, second, third);

    assertThat(controller.compareLogs("a")).as(name).isEqualTo(expectedLeaderId);
  }

  private void killBrokersAndFailOver() {
    controller.killBrokers(1, 3, 2);
    controller.startNewEpoch();
  }

  private void setDivergedLogs() {
    controller.brokerLogs.setLog(1, 0, 1, 0, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0, 1);
    controller.brokerLogs.setLog(3, 0, 1, 0);
  }

  /** Starts one Towline broker for each of {@code matchedEpochs}, from id 1 on. */
  private void startBrokers(String... matchedEpochs) {
    for (int brokerId = 1; brokerId <= matchedEpochs.length; brokerId++) {
      String epoch = matchedEpochs[brokerId - 1];
      controller.brokerLogs.setMatchedEpoch(
          brokerId,
          new MatchedEpoch(Integer.parseInt(epoch.replace("L", "")), epoch.endsWith("L")));
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(new SplittableRandom(brokerId)))
              .build());
    }
  }
}
