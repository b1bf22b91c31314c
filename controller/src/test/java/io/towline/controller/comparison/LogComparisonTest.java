package io.towline.controller.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs with brokers that answer as Towline does, and as stock does. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LogComparisonTest {
  private final boolean isStock;
  private ControllerFixture controller;

  LogComparisonTest(boolean isStock) {
    this.isStock = isStock;
    controller = createController(MetadataVersion.LATEST);
  }

  @Test
  void electsTheLongestLogAndNotTheRolledBackLastLeader() {
    controller.killBrokers(3, 2, 1);
    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    startBroker(2, 1, 7, 7, 7);
    assertThat(compareLogs()).isEqualTo(2);
    assertThat(controller.getPartition("a").isr()).containsExactly(2);
    assertThat(controller.getPartition("a").leaderRecoveryState()).isEqualTo(Partition.RECOVERED);
  }

  @Test
  void waitsWhileTheOnlyOtherAnswerIsFromAReplicaThatLeftTheIsrEarlier() {
    controller.killBrokers(3, 2, 1);
    startBroker(1, 1, 7);
    startBroker(3, 2, 7, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    startBroker(2, 1, 7, 7, 98);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void electsAfterAPowerLossOfEverythingWithOneBrokerAbsent(int absentId) {
    controller.startNewEpoch();
    int[] returningIds = IntStream.of(1, 2, 3).filter(id -> id != absentId).toArray();
    for (int brokerId : returningIds) {
      controller.killBrokers(brokerId);
      startBroker(brokerId, 1, Collections.nCopies(brokerId, 7).toArray(Integer[]::new));
    }
    controller.runFor(10_000, returningIds);
    assertThat(compareLogs()).isEqualTo(returningIds[1]);
  }

  @Test
  void absentBrokerIsNotElectedAfterAPowerLossSoThatFailoversKeepTheCompleteReplicas() {
    var random = new SplittableRandom(1);
    registerController(IncarnationIds.generate(random));
    controller.startBroker(
        controller.beginRegistration(4).setIncarnationId(IncarnationIds.generate(random)).build());
    controller.createTopic("b", 1, 2, 4);
    controller.startNewEpoch();
    controller.killBrokers(1, 2);
    startBroker(1, 1, 0);
    startBroker(2, 1, 0, 0);

    controller.startNewEpoch();
    controller.startNewEpoch();
    controller.runFor(10_000, 1, 2);

    assertThat(controller.compareLogs("b")).isEqualTo(2);
  }

  @Test
  void electsAfterEveryLeaseHasEndedWithOneBrokerAbsent() {
    controller.runFor(900, 2, 3);
    controller.runFor(900, 3);
    controller.runFor(10_000);
    startBroker(1, 1, 7);
    startBroker(2, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void keepsNoSilentReplicaEligibleBesideALeaderThatCommitsAlone() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "1"));
    controller.startNewEpoch();
    controller.killBrokers(2);
    controller.runFor(100, 3);
    assertThat(controller.getPartition("a").leader()).isEqualTo(3);
    assertThat(controller.getPartition("a").isr()).containsExactly(1, 3);
    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @Test
  void needsEveryReplicaAfterAControllerFailover() {
    controller.killBrokers(3, 2, 1);
    startBroker(2, 1, 7, 7);
    controller.startNewEpoch();
    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    startBroker(3, 0);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void unverifiedReplicaStopsCountingOnceTheOthersCanCommit() {
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    controller.killBrokers(2);
    startBroker(2, 1, 7);
    controller.alterIsr(controller.buildIsrChange("a", 1, 3));
    controller.killBrokers(3, 1);
    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(-1);
  }

  @Test
  void unverifiedReplicaStopsCountingOnceTwoOthersAreInSync() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "3"));
    controller.runFor(200, 1, 2, 3);
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").elr()).containsExactly(3);
    startBroker(3, 0);
    controller.killBrokers(2, 1);
    startBroker(2, 0);
    assertThat(compareLogs()).isEqualTo(-1);

    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(1);
  }

  @Test
  void laterEpochWinsOverALongerUncommittedTail() {
    controller.killBrokers(3, 1, 2);
    startBroker(1, 1, 7, 7, 7, 7);
    startBroker(2, 1, 7, controller.getPartition("a").leaderEpoch() - 1);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void waitsIfEitherOfTwoDivergedTailsMayBeCommitted() {
    controller.killBrokers(3, 1, 2);
    startBroker(1, 1, 7, 7, 7, 7);
    startBroker(2, 1, 7, 9);
    assertThat(compareLogs()).isEqualTo(-1);

    assertThat(controller.electLeader(1, "a")).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tailOfALastLeaderThatCouldNotCommitLoses(boolean hasFailovers) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    // Broker 2 leads epoch 101 with broker 3, which then leads epoch 102 alone.
    controller.killBrokers(1, 2, 3);
    assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(3, 3);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      if (hasFailovers) {
        controller.startNewEpoch();
      }
      startBroker(brokerId, 1, 100, brokerId == 2 ? 101 : 100, brokerId == 2 ? 101 : 100);
    }

    assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(3, 2, 3);
    assertThat(compareLogs()).isEqualTo(2);
    assertThat(controller.getPartition("a").lastKnownElr()).isEmpty();
  }

  @Test
  void lastLeaderThatShutsDownCleanlyStaysTheSoleEntryForAStockController() {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(1, 2);
    controller.call(controller.beginHeartbeat(3).setWantShutDown(true).build());
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
    assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(3);

    startBroker(2, 1, 100, 101);
    assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(3, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, -1"})
  void onlyTheActiveControllerKnowsBlockedEpochsBesideAStockController(
      boolean hasFailover, int expectedLeaderId) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(1, 2, 3);
    registerController(new Uuid(1, 2));
    assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(3);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    startBroker(1, 1, 100, 100);
    startBroker(2, 1, 100, 101);
    startBroker(3, 1, 100, 100);

    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsIfTheLastLeaderCouldCommitItsTail(boolean hasLowerMinIsr) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(1, 2);
    if (hasLowerMinIsr) {
      controller.commitRecords(
          new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "1"),
          new ClearElrRecord("a"));
    } else {
      controller.restartBrokerCleanly(2);
      controller.alterIsr(controller.buildIsrChange("a", 3, 2));
      controller.killBrokers(2);
    }
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").countBlockedEpochs()).isZero();
    startBroker(1, 1, 100);
    // This may be a copy from before broker 2 fetched the tail of broker 3.
    startBroker(2, 1, 100, 101);
    startBroker(3, 1, 100, 100);

    assertThat(compareLogs()).isEqualTo(-1);
  }

  @Test
  void longerLogOfTheLastEpochThatCouldCommitWinsOverAnEmptiedLogOfUnknownEpoch() {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(2, 3, 1);
    controller.restartBrokerCleanly(3);
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").countBlockedEpochs()).isEqualTo(2);
    controller.startNewEpoch();
    startBroker(1, 1, 100, 100, 100);
    startBroker(2, 1, 100);
    controller.brokerLogs.setLog(3, 2, 2);
    controller.startBrokers(3);

    assertThat(compareLogs()).isEqualTo(1);
  }

  @Test
  void restoredDivergedTailLosesToTwoCompleteReplicas() {
    controller.runFor(10_000);
    startBroker(1, 1, 7, 7, 7);
    startBroker(2, 1, 7, 9);
    assertThat(compareLogs()).isEqualTo(-1);

    startBroker(3, 1, 7, 7, 7);
    assertThat(compareLogs()).isEqualTo(1);
  }

  @Test
  void higherStartOffsetWinsAmongEqualLogs() {
    controller.killBrokers(1, 3, 2);
    startBroker(1, 3, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    controller.brokerLogs.setLog(3, 2, 3, 7);
    controller.startBrokers(2, 3);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void uncommittedTailOfAFormerLeaderDoesNotUndoADeletion() {
    controller.killBrokers(1, 3, 2);
    startBroker(1, 3, 7, 7, 7, 7);
    var random = new SplittableRandom(1);
    for (int brokerId : new int[] {2, 3}) {
      controller.brokerLogs.setLog(brokerId, 2, 3, 7);
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(isStock ? Uuid.generate(random) : IncarnationIds.generate(random))
              .build());
    }

    // Both stock replicas may have lost a committed tail in one power loss.
    assertThat(compareLogs()).isEqualTo(isStock ? 1 : 2);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "false, 3", "true, 1", "true, 2", "true, 3"})
  void electsAfterAPowerLossWithOneBrokerAbsentIfALeaderMayCommitAlone(
      boolean hasElr, int absentId) {
    controller = createController(hasElr ? MetadataVersion.LATEST : MetadataVersion.V4_0_IV3);
    controller.startNewEpoch(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "1"));
    int[] returningIds = IntStream.of(1, 2, 3).filter(id -> id != absentId).toArray();
    for (int brokerId : returningIds) {
      controller.killBrokers(brokerId);
      startBroker(brokerId, 1, Collections.nCopies(brokerId, 7).toArray(Integer[]::new));
    }
    controller.runFor(10_000, returningIds);

    assertThat(compareLogs()).isEqualTo(returningIds[1]);
  }

  @Test
  void brokersThatExitTogetherAllStayComplete() {
    IntStream.of(1, 2, 3)
        .forEach(
            id -> controller.core.handleImminentExit(id, controller.getBroker(id).epoch(), true));
    controller.killBrokers(1, 2, 3);
    startBroker(1, 1, 7);
    startBroker(2, 1, 7, 7);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completeReplicasSurviveAFailoverUnlessAStockControllerRegisters(boolean hasStockController) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(3, 2, 1);
    startBroker(2, 1, 7, 7);
    if (hasStockController) {
      registerController(new Uuid(1, 2));
      assertThat(controller.getPartition("a").lastKnownElr()).containsExactly(1);
    }
    controller.startNewEpoch();
    startBroker(1, 1, 7);

    assertThat(compareLogs()).isEqualTo(hasStockController ? -1 : 2);
  }

  @Test
  void laterEpochLosesIfItLacksRecordsBelowAnotherHighWatermark() {
    controller.killBrokers(3, 1, 2);
    startBroker(1, 2, 5, 7);
    startBroker(2, 1, 5, 5, 9);
    assertThat(compareLogs()).isEqualTo(1);
  }

  @Test
  void laterEpochOfAReplicaThatLeftTheIsrLosesIfItDiverges() {
    controller.killBrokers(3, 2, 1);
    startBroker(3, 0, 7, 9);
    startBroker(2, 0, 7, 7);
    startBroker(1, 0);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "1, -1", "2, 2", "3, 2"})
  void electsNoLogThatLacksSegmentsAndOnlyASubstituteWithItsCommittedRecords(
      int otherRecordCount, int expectedLeaderId) {
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setLacksSegments(1);
    startBroker(1, 2, 7, 7, 7);
    startBroker(2, 0, Collections.nCopies(otherRecordCount, 7).toArray(Integer[]::new));
    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "6, 3"})
  void ranksTheWholeLogOfAnEarlierReleaseThatReportsAGap(int recordCount, int expectedLeaderId) {
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setEndAfterGap(1, 5, 7);
    controller.brokerLogs.setEndAfterGap(2, 5, 7);
    startBroker(3, 1, Collections.nCopies(recordCount, 7).toArray(Integer[]::new));
    startBroker(2, 1, 7);
    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  @Test
  void electsTheLongerOfTwoLogsWithTheSameUnsyncedGap() {
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setEndAfterGap(1, 4, 7);
    controller.brokerLogs.setEndAfterGap(2, 5, 7);
    startBroker(2, 1, 7);
    startBroker(1, 1, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void logThatRetentionHasEmptiedWinsOverAnOlderCopy() {
    controller.killBrokers(3, 2, 1);
    startBroker(1, 2, 7, 7);
    controller.brokerLogs.setLog(2, 50, 50);
    controller.startBrokers(2);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"3, false, 2", "4, false, 2", "3, true, 2", "4, true, -1"})
  void divergedTailDoesNotWinOverLogsThatRetentionHasEmptied(
      int recordCount, boolean hasFailover, int expectedLeaderId) {
    controller.killBrokers(1, 3, 2);
    startBroker(1, 1, Collections.nCopies(recordCount, 7).toArray(Integer[]::new));
    controller.brokerLogs.setLog(2, 3, 3);
    controller.brokerLogs.setLog(3, 3, 3);
    controller.startBrokers(3);
    if (hasFailover) {
      // Broker 3 is no longer known to be complete, so offset 3 of broker 1 may be committed.
      controller.startNewEpoch();
    }
    controller.startBrokers(2);

    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  /** Broker 1 is complete unless its disk was restored, and has three records. */
  @ParameterizedTest
  @CsvSource({"7, 7, 7, 1", "7, 9, 7, 1", "7, 7, 9, 3", "5, 9, 7, -1"})
  void lastEpochOfAnEmptiedLogShowsWhetherALongerLogHasDiverged(
      int prefixEpoch, int tailEpoch, int deletedEpoch, int expectedLeaderId) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(2, 1, 3);
    controller.startNewEpoch();
    controller.brokerLogs.setEmptiedLog(3, 2, deletedEpoch);
    startTowlineBrokers(3);
    startBroker(1, 1, prefixEpoch, prefixEpoch, tailEpoch);
    startBroker(2, 1, prefixEpoch);

    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoReplicasThatLeftTheIsrLaterKeepADeletionIfALeaderMayCommitAlone(boolean hasElr) {
    controller = createController(hasElr ? MetadataVersion.LATEST : MetadataVersion.V4_0_IV3);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "min.insync.replicas", "1"));
    crashAroundADeletion(/* hasFailover= */ false);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void successorThatMissedTheDeletionTooIsNotElected() {
    controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(1, 3, 2);
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7, 7, 7);
    controller.brokerLogs.setLog(3, 0, 3, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    startTowlineBrokers(1, 2, 3);

    assertThat(compareLogs()).isEqualTo(-1);
  }

  @Test
  void waitsIfOneLogMissedADeletionAndTheOnlyCompleteOneMayHaveLostItsTail() {
    controller = createController(MetadataVersion.V4_0_IV3);
    crashAroundADeletion(/* hasFailover= */ true);
    assertThat(compareLogs()).isEqualTo(-1);

    assertThat(controller.electLeader(1, "a")).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
  }

  @Test
  void emptiedLogWinsOverAnEquallyLongOneThatMissedTheDeletion() {
    controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(1, 3, 2);
    controller.startNewEpoch();
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7);
    controller.brokerLogs.setEmptiedLog(2, 3, isStock ? 7 : LogProbe.NO_EPOCH);
    controller.brokerLogs.setLog(3, 3, 3);
    startTowlineBrokers(1, 2, 3);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void emptiedLogWinsOverAnEquallyLongCompleteOne() {
    controller.runFor(10_000);
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7);
    controller.brokerLogs.setEmptiedLog(2, 3, 7);
    controller.brokerLogs.setEmptiedLog(3, 3, 7);
    startTowlineBrokers(1, 2, 3);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void completeTowlineReplicaAndAStockOneKeepADeletion() {
    controller.killBrokers(1, 3, 2);
    startBroker(1, 3, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    controller.brokerLogs.setLog(3, 2, 3, 7);
    startTowlineBrokers(2);
    controller.startBrokers(3);

    assertThat(compareLogs()).isEqualTo(2);
  }

  /** Broker 3 has deleted offsets 0 to 2, of which the last had {@code deletedEpoch}. */
  @ParameterizedTest
  @CsvSource({"7, 3", "9, 2"})
  void lastEpochOfAnEmptiedLogDecidesBetweenDivergedLogs(int deletedEpoch, int expectedLeaderId) {
    registerController(IncarnationIds.generate(new SplittableRandom(1)));
    controller.killBrokers(1, 2, 3);
    controller.startNewEpoch();
    controller.brokerLogs.setLog(1, 0, 1, 7, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 0, 1, 7, 7, 9, 9, 9, 9);
    controller.brokerLogs.setEmptiedLog(3, 3, deletedEpoch);
    startTowlineBrokers(1, 2, 3);

    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
  }

  @Test
  void waitsIfOneLogMissedADeletionAndNoReplicaIsKnownToBeComplete() {
    controller.killBrokers(1, 3, 2);
    // The state after towline quorum recover.
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setEligibleLeaderReplicas(new int[0])
            .setLastKnownElr(new int[0])
            .build());
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    controller.brokerLogs.setLog(3, 2, 3, 7);
    startTowlineBrokers(1, 2, 3);
    assertThat(compareLogs()).isEqualTo(-1);

    controller.killBrokers(1);
    assertThat(controller.electLeader(1, "a")).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
  }

  @Test
  void restoredLogWithAHigherStartOffsetDoesNotHideACommittedTail() {
    controller = createController(MetadataVersion.V4_0_IV3);
    // Brokers 1 and 2 commit offset 3 after broker 3 has left the ISR.
    controller.killBrokers(3, 1, 2);
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    controller.brokerLogs.setLog(3, 2, 3, 7);
    startTowlineBrokers(1, 2, 3);

    assertThat(compareLogs()).isNotIn(2, 3);
  }

  /** Broker 1 crashes with an uncommitted record, and the others after a DeleteRecords. */
  private void crashAroundADeletion(boolean hasFailover) {
    controller.killBrokers(1, 3, 2);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    controller.brokerLogs.setLog(1, 0, 3, 7, 7, 7, 7);
    controller.brokerLogs.setLog(2, 2, 3, 7);
    controller.brokerLogs.setLog(3, 2, 3, 7);
    startTowlineBrokers(1, 2, 3);
  }

  private void startTowlineBrokers(int... brokerIds) {
    for (int brokerId : brokerIds) {
      Uuid incarnationId = IncarnationIds.generate(new SplittableRandom(brokerId));
      controller.startBroker(
          controller.beginRegistration(brokerId).setIncarnationId(incarnationId).build());
    }
  }

  @Test
  void completeLogWithAStaleHighWatermarkWinsOverTheEmptyLogOfANewReplica() {
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setLog(3, 2, 2);
    controller.startBrokers(3);
    startBroker(1, 1, 7, 7, 7);
    startBroker(2, 1, 7, 7, 7, 7);

    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void electsForAnEmptyPartitionWhoseOnlyInSyncReplicaWasWiped() {
    controller.killBrokers(3, 2);
    controller.createTopic("empty", 1, 2, 3);
    controller.killBrokers(1);
    IntStream.of(1, 2, 3).forEach(brokerId -> startBroker(brokerId, 0));
    compareLogs();
    assertThat(controller.getPartition("empty").leader()).isEqualTo(1);
  }

  @Test
  void discardsTheAnswerOfAnEarlierIncarnation() {
    controller.killBrokers(3, 2, 1);
    startBroker(1, 1, 7, 7, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    controller.killBrokers(1);
    startBroker(1, 0);
    startBroker(2, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void retriesABrokerThatRefusesConnections() {
    controller.killBrokers(3, 2, 1);
    startBroker(1, 1, 7);
    controller.startBrokers(2);
    assertThat(compareLogs()).isEqualTo(-1);
    controller.brokerLogs.setLog(2, 0, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void uncleanElectionTakesTheLatestLiveLog() {
    controller.killBrokers(2, 3, 1);
    startBroker(2, 1, 7);
    startBroker(3, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    controller.call(new ElectLeadersRequest((byte) 1, null, 0));
    assertThat(controller.getPartition("a").leader()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 2"})
  void uncleanElectionWaitsForTheAnswerOfEveryLiveReplica(int recordCount, int expectedLeaderId) {
    controller.killBrokers(2, 3, 1);
    startBroker(3, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    startBroker(2, 1, Collections.nCopies(recordCount, 7).toArray(Integer[]::new));
    var response = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));

    assertThat(compareLogs()).isEqualTo(expectedLeaderId);
    assertElected(response);
  }

  @Test
  void uncleanElectionSucceedsIfTheComparisonElectsDuringItsWait() {
    controller.killBrokers(2, 3, 1);
    startBroker(1, 1, 7);
    startBroker(3, 1, 7, 7);
    var response = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));

    assertThat(compareLogs()).isEqualTo(3);
    assertElected(response);
  }

  /** Brokers 1 and 3 are complete, and 1 is absent. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void uncleanElectionTakesTheCompleteReplicaIfOneNeverAnswers(int answeringId) {
    controller.killBrokers(2, 3, 1);
    controller.brokerLogs.setLog(answeringId, 0, 1, 7);
    controller.startBrokers(2, 3);
    assertThat(compareLogs()).isEqualTo(-1);
    var response = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));
    controller.runFor(9_000, 2, 3);
    assertThat(response).isNotDone();

    controller.runFor(2_000, 2, 3);
    assertThat(controller.getPartition("a").leader()).isEqualTo(3);
    assertElected(response);
  }

  @Test
  void waitingUncleanElectionEndsWithTheControllersTerm() {
    controller.killBrokers(2, 3, 1);
    controller.startBrokers(2, 3);
    var response = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));
    controller.runUntilIdle();
    controller.startNewEpoch();

    assertThat(controller.awaitResponse(response).errorCode())
        .isEqualTo(ErrorCode.NOT_CONTROLLER.code());
  }

  private void assertElected(CompletableFuture<ElectLeadersResponse> future) {
    ElectLeadersResponse response = controller.awaitResponse(future);
    assertThat(response.replicaElectionResults().getFirst().partitionResult())
        .singleElement()
        .matches(result -> result.errorCode() == ErrorCode.NONE.code());
  }

  @Test
  void withoutTheElrFeatureAnUnverifiedLastIsrMemberStaysButNeedsAComparison() {
    controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setLog(1, 0, 1, 7);
    controller.startBroker(
        controller
            .beginRegistration(1)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(1)))
            .build());
    controller.startNewEpoch();
    controller.killBrokers(1);
    controller.restartBrokerCleanly(1);
    assertThat(controller.getPartition("a").isr()).containsExactly(1);
    startBroker(2, 1, 7, 7);
    assertThat(compareLogs()).isEqualTo(-1);
    startBroker(3, 1, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutTheElrFeatureAStockBrokerLeavesTheLastIsrOnlyWithItsDirectory(boolean isReplaced) {
    controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setLog(1, 0, 0);
    Uuid directoryId = ControllerFixture.getDirectoryId(1, isReplaced ? 1 : 0);
    controller.startBroker(
        controller.beginRegistration(1).setLogDirs(List.of(directoryId)).build());
    var topic =
        new AssignReplicasToDirsRequest.Topic(
            controller.getTopic("a").id(), List.of(new AssignReplicasToDirsRequest.Partition(0)));
    controller.call(
        new AssignReplicasToDirsRequest(
            1,
            controller.getBroker(1).epoch(),
            List.of(new AssignReplicasToDirsRequest.Directory(directoryId, List.of(topic)))));
    startBroker(2, 1, 7, 7);
    startBroker(3, 1, 7);
    assertThat(controller.getPartition("a").isInIsr(1)).isEqualTo(!isReplaced);
    assertThat(compareLogs()).isEqualTo(2);
    assertThat(controller.getPartition("a").leaderRecoveryState()).isEqualTo(Partition.RECOVERED);
  }

  @Test
  void withoutTheElrFeatureAStockBrokerWithAnEarlierShutdownEpochNeedsAComparison() {
    controller = createController(MetadataVersion.V4_0_IV3);
    long backupEpoch = controller.getBroker(1).epoch();
    controller.killBrokers(3, 2, 1);
    controller.restartBrokerCleanly(1);
    controller.killBrokers(1);
    controller.brokerLogs.setLog(1, 0, 1, 7);
    controller.startBroker(
        controller.beginRegistration(1).setPreviousBrokerEpoch(backupEpoch).build());
    startBroker(2, 1, 7, 7);
    startBroker(3, 1, 7);
    assertThat(compareLogs()).isEqualTo(2);
  }

  @Test
  void batchesRequestsAndElections() {
    controller.call(ControllerFixture.buildCreation("b", 3_000, 3));
    controller.killBrokers(3, 2, 1);
    IntStream.of(1, 2, 3).forEach(brokerId -> startBroker(brokerId, 1, 0));
    controller.takeBatches();
    compareLogs();
    assertThat(controller.getImage().countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER))
        .isZero();
    assertThat(controller.brokerLogs.getRequestCount()).isLessThanOrEqualTo(isStock ? 45 : 6);
    assertThat(controller.takeBatches())
        .hasSizeGreaterThan(3)
        .allMatch(batch -> batch.size() <= 1_000);
  }

  /** Creates topic "a" on brokers 1 to 3, in leader epoch 100. */
  private ControllerFixture createController(MetadataVersion version) {
    var fixture = new ControllerFixture(version, Map.of()).startBrokers(1, 2, 3);
    fixture.brokerLogs.setStock(isStock);
    fixture.createTopic("a", 1, 2, 3);
    MetadataRecord election =
        new PartitionChangeRecordBuilder()
            .setTopicId(fixture.getTopic("a").id())
            .setPartitionId(0)
            .setLeader(1)
            .build();
    fixture.commitRecords(Collections.nCopies(100, election).toArray(MetadataRecord[]::new));
    return fixture;
  }

  /** Starts a broker that reports no previous epoch. */
  private void startBroker(int brokerId, long highWatermark, Integer... recordEpochs) {
    controller.brokerLogs.setLog(brokerId, 0, highWatermark, recordEpochs);
    controller.startBrokers(brokerId);
  }

  @Test
  void tailOfAReplicaThatLeftTheIsrBeforeTheLaterEpochLoses() {
    controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(1, 2, 3);
    startBroker(1, 0, 100, 100);
    startBroker(2, 0, 100, 101);
    startBroker(3, 0, 100, 101);

    assertThat(compareLogs()).isEqualTo(2);
  }

  private void registerController(Uuid incarnationId) {
    var endpoint = new RegisteredEndpoint("CONTROLLER", "localhost", 9000, (short) 0);
    controller.call(
        new ControllerRegistrationRequest(
            1001, incarnationId, false, List.of(endpoint), Feature.getSupportedRanges()));
  }

  private int compareLogs() {
    return controller.compareLogs("a");
  }
}
