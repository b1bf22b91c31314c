package io.towline.controller.suspicion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.LeadershipLease;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.PeerFeature;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 leads one partition and follows brokers 2 and 3 in two others. */
class FailureDetectorTest {
  private static final int[] ALL_IDS = {1, 2, 3, 4, 5};
  private static final int[] OTHER_IDS = {2, 3, 4, 5};
  private static final int PREFERRED = 0;
  private static final int SILENCE_MS = 700;

  private final ControllerFixture controller = new ControllerFixture();
  private final FailureDetector detector = controller.core.getFailureDetector();
  private final RandomGenerator random = new SplittableRandom(1);

  FailureDetectorTest() {
    for (int brokerId : ALL_IDS) {
      controller.conditions.put(brokerId, BrokerCondition.NORMAL);
      startBroker(brokerId, IncarnationIds.generateWithLeases(random));
    }
    controller.createTopic("led", 1, 2, 3);
    controller.createTopic("followed", 2, 1, 3);
    controller.createTopic("also-followed", 3, 1, 4);
    controller.runFor(1_000, ALL_IDS);
    controller.takeRecords();
  }

  @Test
  void replacesASilentBrokerWithOneRecordForEachPartition() {
    controller.runFor(SILENCE_MS, OTHER_IDS);
    assertThat(controller.takeRecords())
        .hasSize(3)
        .hasOnlyElementsOfType(PartitionChangeRecord.class);
    assertPartition("led", 2, 2, 3);
    assertPartition("followed", 2, 2, 3);
    assertThat(Suspicion.formatReasons(detector.getSuspicions()))
        .isEqualTo("1 no heartbeat for 600 ms");
  }

  @ParameterizedTest
  @CsvSource({
    "a, a, b, true",
    "a, , b, true",
    "a, a, , true",
    "a, b, c, false",
    "a, b, b, false",
    "a, a, a, false"
  })
  void keepsASuspectThatIsTheSecondRackOfAnIsr(
      String firstRack, @Nullable String secondRack, @Nullable String suspectRack, boolean isKept) {
    startBroker(6, IncarnationIds.generateWithLeases(random), firstRack);
    startBroker(7, IncarnationIds.generateWithLeases(random), secondRack);
    startBroker(8, IncarnationIds.generateWithLeases(random), suspectRack);
    controller.conditions.put(8, BrokerCondition.NORMAL);
    controller.createTopic("stretched", 8, 6, 7);
    controller.runFor(1_000, 1, 2, 3, 4, 5, 6, 7, 8);
    controller.runFor(2 * SILENCE_MS, 1, 2, 3, 4, 5, 6, 7);

    assertThat(controller.getPartition("stretched").leader()).isEqualTo(6);
    assertThat(controller.getPartition("stretched").isInIsr(8)).isEqualTo(isKept);
    proposeIsr("stretched", 6, 7);
    assertThat(proposeIsr("stretched", 6, 7, 8))
        .isEqualTo(isKept ? ErrorCode.NONE : ErrorCode.INELIGIBLE_REPLICA);
  }

  @Test
  void suspectsABrokerThatIsSilentAfterTwoLongSteps() {
    runLongStep();
    assertThat(detector.getSuspicions()).isEmpty();

    runLongStep();
    assertThat(detector.getSuspicions()).containsOnlyKeys(1);
  }

  private void runLongStep() {
    controller.pause(800);
    for (int brokerId : OTHER_IDS) {
      var _ = controller.submit(controller.beginHeartbeat(brokerId).build());
    }
    controller.runUntilIdle();
  }

  @Test
  void shrinksNoIsrWhoseMinimumIsOnlyInTheBrokersFiles() {
    controller.commitRecords(
        new FeatureLevelRecord(Feature.ELR.featureName(), (short) 0),
        new ConfigRecord(ConfigResource.BROKER, "", "min.insync.replicas", null));
    controller.runFor(SILENCE_MS, OTHER_IDS);

    assertPartition("led", 2, 1, 2, 3);
  }

  @Test
  void returnsLeadershipsToABrokerThatWasFencedDuringAPause() {
    controller.runFor(10_000, 2, 3);
    controller.runFor(100, ALL_IDS);
    controller.alterIsr(controller.buildIsrChange("led", 1, 2, 3));
    controller.runFor(1_000, ALL_IDS);

    assertPartition("led", 1, 1, 2, 3);
  }

  @Test
  void returnsLeadershipsThatAPreviousControllerHasMoved() {
    controller.runFor(SILENCE_MS, OTHER_IDS);
    controller.startNewEpoch();
    controller.runFor(100, ALL_IDS);
    controller.alterIsr(controller.buildIsrChange("led", 1, 2, 3));
    controller.runFor(1_000, ALL_IDS);

    assertPartition("led", 1, 1, 2, 3);
  }

  @Test
  void suspectsNoBrokerUntilItsExemptionEnds() {
    controller.exemptions.put(1, SuspicionExemption.SENDER);
    controller.conditions.put(1, BrokerCondition.SLOW_DISK);
    controller.runFor(1_000, ALL_IDS);
    controller.runFor(5_000, OTHER_IDS);
    assertThat(controller.takeRecords()).isEmpty();

    controller.exemptions.put(1, SuspicionExemption.ANY_BROKER);
    controller.runFor(1_000, ALL_IDS);
    assertPartition("led", 2, 2, 3);
  }

  // Expected to fail: journal/bugs/replication/R-049-exempt-broker-stalls-producers.md
  @Test
  void movesTheLeadershipsOfASilentBrokerThatIsExempt() {
    controller.exemptions.put(1, SuspicionExemption.SENDER);
    controller.runFor(1_000, ALL_IDS);
    controller.runFor(5_000, OTHER_IDS);
    int leaderId = controller.getPartition("led").leader();

    assertThatThrownBy(() -> assertThat(leaderId).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  @Test
  void learnsOfASilentBrokersExemptionFromOthersAfterEachFailover() {
    controller.exemptions.put(1, SuspicionExemption.SENDER);
    controller.runFor(200, ALL_IDS);
    for (int failoverCount = 0; failoverCount < 2; failoverCount++) {
      var lease = new LeadershipLease();
      lease.applyResponse(controller.call(controller.beginHeartbeat(2).build()), 0, 2_000);
      assertThat(SuspicionExemption.ANY_BROKER.isReportedIn(lease.appendExemption(List.of(), 0)))
          .isTrue();
      controller.exemptions.put(2, SuspicionExemption.ANY_BROKER);
      controller.startNewEpoch(buildController(1000, IncarnationIds.generate(random)));
      controller.runFor(3_000, OTHER_IDS);
      assertPartition("led", 1, 1, 2, 3);
    }

    controller.runFor(SILENCE_MS, 3, 4, 5, 1);
    assertThat(detector.getSuspicions()).containsOnlyKeys(2);
  }

  @Test
  void toleratesShorterSilences() {
    for (int count = 0; count < 10; count++) {
      controller.runFor(400, OTHER_IDS);
      controller.runFor(100, ALL_IDS);
    }
    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void suspectsNoBrokerIfMostAreSilent() {
    controller.runFor(3_000, 4, 5);
    controller.runFor(200, OTHER_IDS);
    controller.runFor(1_000, ALL_IDS);
    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void suspectsNoBrokerAfterItsOwnPause() {
    controller.pause(3_000);
    for (int brokerId : OTHER_IDS) {
      var _ = controller.submit(controller.beginHeartbeat(brokerId).build());
    }
    controller.runFor(200, OTHER_IDS);
    controller.runFor(1_000, ALL_IDS);
    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void suspectsABrokerThatWasSilentBeforeTheFailover() {
    controller.startNewEpoch(buildController(1000, IncarnationIds.generate(random)));
    controller.runFor(SILENCE_MS + 100, OTHER_IDS);
    assertPartition("led", 2, 2, 3);
  }

  @Test
  void suspectsNoBrokerThatMayHoldAStockControllersLease() {
    controller.startNewEpoch(
        buildController(1000, IncarnationIds.generate(random)),
        buildController(1001, Uuid.generate(random)));
    controller.runFor(3_000, OTHER_IDS);
    // The response to this heartbeat may be lost.
    controller.conditions.remove(1);
    sendHeartbeat(1);
    controller.runFor(3_000, OTHER_IDS);
    assertPartition("led", 1, 1, 2, 3);

    controller.conditions.put(1, BrokerCondition.NORMAL);
    sendHeartbeat(1);
    controller.runFor(SILENCE_MS, OTHER_IDS);
    assertPartition("led", 2, 2, 3);
  }

  @Test
  void refusesATimeoutThatNoLeaseCanEncode() {
    assertThatThrownBy(() ->
            new ControllerFixture(
                MetadataVersion.LATEST, Map.of(ClusterSettings.SUSPICION_TIMEOUT_MS.name(), "4")))
        .hasMessageContaining("expected 0, or at least 50");
  }

  @Test
  void suspectsABrokerThatReportsASlowDisk() {
    suspectForSlowDisk();
    assertThat(Suspicion.formatReasons(detector.getSuspicions()))
        .isEqualTo("1 its disk syncs much more slowly than its followers");
    assertPartition("led", 2, 2, 3);
  }

  @Test
  void suspectsNoSlowBrokerWhileItIsCpuBound() {
    controller.conditions.put(1, BrokerCondition.CPU_BOUND);
    proposeIsr("followed", 2, 3);
    proposeIsr("also-followed", 3, 4);
    controller.runFor(10_000, ALL_IDS);
    assertThat(detector.getSuspicionCount()).isZero();

    controller.conditions.put(1, BrokerCondition.NORMAL);
    controller.runFor(100, ALL_IDS);
    assertThat(detector.getSuspicions()).containsOnlyKeys(1);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 2", "3, 2, 0", "4, 1, 4"})
  void suspectsManySlowBrokersOnlyIfTheyShareARack(
      int slowCount, int rackCount, int expectedCount) {
    for (int brokerId = 6; brokerId <= 12; brokerId++) {
      startBroker(
          brokerId, IncarnationIds.generateWithLeases(random), "rack-" + brokerId % rackCount);
      controller.conditions.put(
          brokerId, brokerId < 6 + slowCount ? BrokerCondition.SLOW_DISK : BrokerCondition.NORMAL);
    }
    int[] brokerIds = IntStream.rangeClosed(1, 12).toArray();
    Arrays.stream(brokerIds).forEach(this::sendHeartbeat);
    controller.runFor(3_000, brokerIds);
    assertThat(detector.getSuspicionCount()).isEqualTo(expectedCount);
  }

  @Test
  void completesReassignmentsThatWaitForASlowSuspect() {
    controller.createTopic("moved", 2, 3, 4);
    suspectForSlowDisk();
    controller.reassignPartition("moved", 2, 3, 1);
    controller.reassignPartition("followed", 2, 1);
    assertThat(proposeIsr("moved", 2, 3, 4, 1)).isEqualTo(ErrorCode.NONE);
    assertThat(proposeIsr("followed", 2, 3, 1)).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getImage().countPartitions(PartitionCondition.REASSIGNING)).isZero();
    controller.runFor(500, ALL_IDS);
    assertPartition("moved", 2, 2, 3);
  }

  @Test
  void refusesAnElectionThatTheSuspicionWouldUndo() {
    controller.createTopic("pair", 1, 2);
    suspectForSlowDisk();
    assertThat(controller.electLeader(PREFERRED, "pair"))
        .isEqualTo(ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE);
    assertPartition("pair", 2, 1, 2);
  }

  @Test
  void returnsNoLeadershipFromThePreferredLeader() {
    controller.reassignPartition("led", 2, 1, 3);
    controller.runFor(SILENCE_MS, OTHER_IDS);
    assertThat(controller.electLeader(PREFERRED, "led")).isEqualTo(ErrorCode.ELECTION_NOT_NEEDED);
    runWithProposals(7_000);
    assertPartition("led", 2, 2, 3, 1);
  }

  @Test
  void leavesStockAndEarlierTowlineBrokersToTheirSessions() {
    startBroker(6, Uuid.generate(random));
    startBroker(7, IncarnationIds.generate(random));
    controller.createTopic("stock", 6, 1, 2);
    controller.createTopic("earlier", 7, 1, 2);
    assertThat(sendHeartbeat(6).throttleTimeMs()).isZero();
    assertThat(sendHeartbeat(7).throttleTimeMs()).isZero();

    controller.runFor(3_000, OTHER_IDS);
    assertPartition("stock", 6, 6, 1, 2);
    assertPartition("earlier", 7, 7, 2);
  }

  @Test
  void keepsTheMinimumIsrAndTwoCopies() {
    controller.createTopic("strict", 1, 2, 3);
    controller.createTopic("pair", 1, 2);
    controller.createTopic("single", 1);
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "strict", "min.insync.replicas", "3"),
        new ConfigRecord(ConfigResource.TOPIC, "pair", "min.insync.replicas", "1"));
    controller.runFor(SILENCE_MS, OTHER_IDS);
    assertPartition("strict", 2, 1, 2, 3);
    assertPartition("pair", 2, 1, 2);
    assertPartition("single", 1, 1);
  }

  @Test
  void readmitsASuspectImmediatelyBelowTheMinimumIsr() {
    controller.runFor(SILENCE_MS, OTHER_IDS);
    assertThat(proposeIsr("led", 2, 3, 1)).isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
    controller.killBrokers(3);
    assertThat(proposeIsr("led", 2, 1)).isEqualTo(ErrorCode.NONE);
    controller.runFor(1_000, 2, 4, 5);
    assertPartition("led", 2, 2, 1);
  }

  @Test
  void returnsLeadershipsAfterADelayThatDoubles() {
    for (int expectedDelayMs : new int[] {4_000, 8_000, 16_000}) {
      controller.runFor(SILENCE_MS, OTHER_IDS);
      runWithProposals(expectedDelayMs - 500);
      assertPartition("led", 2, 2, 3);
      runWithProposals(2_000);
      assertPartition("led", 1, 2, 3, 1);
    }
    assertThat(detector.getSuspicionCount()).isEqualTo(3);
  }

  @Test
  void keepsTheSuspicionWhileLeadersDoNotProposeTheBroker() {
    controller.runFor(SILENCE_MS, OTHER_IDS);
    for (int count = 0; count < 30; count++) {
      controller.runFor(1_000, ALL_IDS);
      assertThat(proposeIsr("led", 2, 3, 1)).isEqualTo(ErrorCode.INELIGIBLE_REPLICA);
    }
  }

  @Test
  void returnsLeadershipsToARestartedBrokerUnlessTheyWereReassigned() {
    controller.createTopic("reordered", 1, 2, 3);
    controller.runFor(10_000, OTHER_IDS);
    controller.commitRecords(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("reordered").id())
            .setPartitionId(0)
            .setReplicas(new int[] {2, 1, 3})
            .setDirectories(
                Stream.of(2, 1, 3).map(id -> ControllerFixture.getDirectoryId(id, 0)).toList())
            .build());
    startBroker(1, IncarnationIds.generateWithLeases(random));
    assertThat(proposeIsr("reordered", 2, 3, 1)).isEqualTo(ErrorCode.NONE);
    runWithProposals(1_000);
    assertPartition("led", 1, 2, 3, 1);
    assertPartition("reordered", 2, 2, 3, 1);
  }

  @Test
  void movesTheLeadershipsOfASlowFollowerOnlyAfterItsLease() {
    proposeIsr("followed", 2, 3);
    controller.runFor(2_000, ALL_IDS);
    assertThat(detector.getSuspicions()).as("suspicions after one leader's removal").isEmpty();

    proposeIsr("also-followed", 3, 4);
    controller.runFor(1_100, ALL_IDS);
    assertThat(Suspicion.formatReasons(detector.getSuspicions()))
        .isEqualTo("1 it replicates slowly from brokers [2, 3]");
    assertThat(sendHeartbeat(1).isCaughtUp()).isFalse();
    controller.runFor(400, ALL_IDS);
    assertPartition("led", 1, 1, 2, 3);
    controller.runFor(500, ALL_IDS);
    assertPartition("led", 2, 2, 3);
  }

  @Test
  void waitsLongerForASlowBrokerAfterABurstOfReplicaChanges() {
    controller.call(ControllerFixture.buildCreation("large", 100, 3));
    proposeIsr("followed", 2, 3);
    proposeIsr("also-followed", 3, 4);
    controller.runFor(11_000, ALL_IDS);
    assertThat(detector.getSuspicionCount()).isZero();
    controller.runFor(2_000, ALL_IDS);
    assertThat(detector.getSuspicions()).containsOnlyKeys(1);
  }

  @Test
  void returnsLeadershipsToAKilledBrokerBeforeThePeriodicElection() {
    controller.killBrokers(1);
    assertPartition("led", 2, 2, 3);
    startBroker(1, IncarnationIds.generateWithLeases(random));
    runWithProposals(1_000);
    assertPartition("led", 1, 2, 3, 1);
  }

  @Test
  void ignoresRemovalsThatLeadersRevert() {
    proposeIsr("followed", 2, 3);
    proposeIsr("also-followed", 3, 4);
    controller.runFor(500, ALL_IDS);
    runWithProposals(3_000);
    assertThat(detector.getSuspicionCount()).isZero();
  }

  @Test
  void grantsNoLeaseBeforeTheBrokerHasAppliedItsReplacement() {
    var outdatedHeartbeat = controller.beginHeartbeat(1).build();
    controller.runFor(SILENCE_MS, OTHER_IDS);
    runWithProposals(6_000);
    assertThat(controller.call(outdatedHeartbeat).isCaughtUp()).isFalse();
    assertThat(sendHeartbeat(1).isCaughtUp()).isTrue();
  }

  @Test
  void grantsNoLeaseWhileNothingCommits() {
    for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 20) {
      controller.pause(20);
      controller.poll();
    }
    var response = controller.submit(controller.beginHeartbeat(1).build());
    controller.poll();
    assertThat(response).isCompletedWithValueMatching(result -> !result.isCaughtUp());
  }

  private static RegisterControllerRecord buildController(int nodeId, Uuid incarnationId) {
    return new RegisterControllerRecordBuilder()
        .setControllerId(nodeId)
        .setIncarnationId(incarnationId)
        .build();
  }

  private void suspectForSlowDisk() {
    controller.conditions.put(1, BrokerCondition.SLOW_DISK);
    controller.runFor(1_200, ALL_IDS);
  }

  private void startBroker(int brokerId, Uuid incarnationId) {
    startBroker(brokerId, incarnationId, null);
  }

  private void startBroker(int brokerId, Uuid incarnationId, @Nullable String rack) {
    long observedEpoch = controller.getImage().endOffset();
    controller.startBroker(
        controller
            .beginRegistration(brokerId)
            .setRack(rack)
            .setFeatures(PeerFeature.LEADER_HANDOVER.appendTo(Feature.getSupportedRanges()))
            .setIncarnationId(incarnationId)
            .setPreviousBrokerEpoch(RegistrationOrder.encodeObservedEpoch(observedEpoch))
            .build());
  }

  private BrokerHeartbeatResponse sendHeartbeat(int brokerId) {
    return controller.call(controller.beginHeartbeat(brokerId).build());
  }

  private ErrorCode proposeIsr(String topicName, int... isr) {
    return controller.alterIsr(controller.buildIsrChange(topicName, isr));
  }

  /** Runs while every broker responds and the leaders propose full ISRs. */
  private void runWithProposals(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
      proposeIsr("led", 2, 3, 1);
      proposeIsr("followed", 2, 3, 1);
      proposeIsr("also-followed", 3, 4, 1);
      controller.runFor(500, ALL_IDS);
    }
  }

  private void assertPartition(String topicName, int expectedLeaderId, int... expectedIsr) {
    assertThat(controller.getPartition(topicName).leader()).isEqualTo(expectedLeaderId);
    assertThat(controller.getPartition(topicName).isr()).containsExactlyInAnyOrder(expectedIsr);
  }
}
