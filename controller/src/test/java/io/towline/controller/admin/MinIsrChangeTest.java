package io.towline.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MinIsrChangeTest {
  private static final Config CONFIG =
      new Config("test", Map.of("node.id", "" + ControllerFixture.NODE_ID));
  private static final ConfigResource TOPIC = ConfigResource.ofTopic("a");

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @BeforeEach
  void createTopic() {
    controller.createTopic("a", 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAShrinkBelowARaisedMinimumUntilTheLeaderHasAppliedIt(boolean hasFailover) {
    var outdatedHeartbeat = controller.beginHeartbeat(1).build();
    setMinIsr(TOPIC, 3);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    controller.call(outdatedHeartbeat);
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2)))
        .isEqualTo(ErrorCode.OPERATION_NOT_ATTEMPTED);

    controller.call(controller.beginHeartbeat(1).build());
    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2))).isEqualTo(ErrorCode.NONE);
    assertThat(controller.getPartition("a").elr()).containsExactly(3);
  }

  @Test
  void unverifiedReplicasStopCountingUnderALoweredMinimum() {
    setAppliedMinIsr(TOPIC, 3);
    controller.killBrokers(2, 3);
    startUnverified(2, 3);
    setMinIsr(TOPIC, 1);
    controller.killBrokers(1);

    assertThat(controller.compareLogs("a")).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "1,false", "1,true"})
  void stockBrokerLeadsBelowTheMinimumOnlyOnceItHasAppliedIt(int fencedId, boolean hasFailover) {
    int leaderId = 3 - fencedId;
    setMinIsr(TOPIC, 1);
    controller.killBrokers(3);
    var outdatedHeartbeat = controller.beginHeartbeat(leaderId).build();
    setMinIsr(TOPIC, 2);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    controller.call(outdatedHeartbeat);
    controller.killBrokers(fencedId);
    controller.call(outdatedHeartbeat);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
    assertThat(controller.getPartition("a").elr()).containsExactly(fencedId);

    controller.call(controller.beginHeartbeat(leaderId).build());
    assertThat(controller.getPartition("a").leader()).isEqualTo(leaderId);
    assertThat(controller.getPartition("a").elr()).containsExactly(fencedId);
  }

  @Test
  void followerThatLeavesAStockLeaderJustAfterAFailoverStaysEligible() {
    controller.killBrokers(3);
    controller.startNewEpoch();
    controller.call(controller.beginHeartbeat(1).setCurrentMetadataOffset(0).build());
    controller.killBrokers(2, 1);
    controller.startBrokers(1);

    assertThat(controller.getPartition("a").elr()).containsExactly(2);
  }

  @Test
  void eligibleStockBrokerIsElectedOnlyOnceItHasAppliedTheMinimum() {
    controller.killBrokers(3, 2, 1);
    controller.call(
        controller
            .beginRegistration(2)
            .setPreviousBrokerEpoch(controller.getBroker(2).epoch())
            .build());
    var outdatedHeartbeat = controller.beginHeartbeat(2).build();
    setMinIsr(TOPIC, 3);
    assertThat(controller.call(outdatedHeartbeat).isFenced()).isFalse();
    assertThat(controller.getPartition("a").hasLeader()).isFalse();

    controller.startNewEpoch();
    controller.call(controller.beginHeartbeat(2).build());
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
    assertThat(controller.getPartition("a").elr()).containsExactly(1);
  }

  @Test
  void stockLeaderWithAnEarlierMinimumLeavesNoOtherReplicaElectableIfElectionsMayBeUnclean() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "a", "unclean.leader.election.enable", "true"));
    setMinIsr(TOPIC, 3);
    controller.killBrokers(3);

    assertThat(controller.getPartition("a").leader()).isOne();
    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @Test
  void stockLeaderWithAnEarlierMinimumCommitsNothingThatTheCompleteReplicasLack() {
    setMinIsr(TOPIC, 3);
    controller.killBrokers(2);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
    controller.killBrokers(3, 1);
    startUnverified(2, 3);

    assertThat(controller.compareLogs("a")).isEqualTo(2);
  }

  @Test
  void minimumOfAnotherTopicKeepsAStockLeadersFollowerEligible() {
    controller.createTopic("other", 1, 2, 3);
    setMinIsr(ConfigResource.ofTopic("other"), 3);
    controller.killBrokers(3, 2);

    assertThat(controller.getPartition("a").elr()).containsExactly(2);
  }

  @Test
  void failoverKeepsTheElrOfAStockLeader() {
    setAppliedMinIsr(TOPIC, 3);
    controller.killBrokers(3);
    var outdatedHeartbeat = controller.beginHeartbeat(1).build();
    controller.startNewEpoch();
    controller.call(outdatedHeartbeat);
    controller.killBrokers(2);

    assertThat(controller.getPartition("a").elr()).containsExactly(3, 2);
  }

  @Test
  void silentStockBrokersAllStayEligibleAfterAFailover() {
    controller.startNewEpoch();
    controller.killBrokers(1, 2, 3);

    assertThat(controller.getPartition("a").elr()).containsExactly(1, 2, 3);
  }

  @Test
  void overrideInTheSameRequestDoesNotHideALoweredDefault() {
    setAppliedMinIsr(ConfigResource.CLUSTER_DEFAULT, 3);
    controller.killBrokers(3);
    assertThat(controller.getPartition("a").elr()).containsExactly(3);

    setMinIsr(List.of(ConfigResource.CLUSTER_DEFAULT, TOPIC), 1);
    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,1,true", "1,2,false", "3,1,true", "3,2,true"})
  void leaderlessPartitionKeepsItsEligibleReplicas(
      int minIsr, int returningId, boolean hasFailover) {
    controller.killBrokers(3, 2, 1);
    setMinIsr(TOPIC, minIsr);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    controller.restartBrokerCleanly(returningId);

    assertThat(controller.getPartition("a").leader()).isEqualTo(returningId);
    assertThat(controller.getPartition("a").elr()).hasSize(minIsr == 1 ? 0 : 1);
  }

  @Test
  void minimumOfOneListsOnlyTheLastLeaderAndAnUncleanRestartEndsTheOthersEligibility() {
    controller.killBrokers(3, 2, 1);
    setMinIsr(TOPIC, 1);
    assertThat(controller.getPartition("a").elr()).containsExactly(1);

    startUnverified(2);
    assertThat(controller.compareLogs("a")).isEqualTo(-1);
  }

  @Test
  void loweredAndRestoredMinimumKeepsTheBacklogOfTheLastLeader() {
    controller.commitRecords(
        new RegisterControllerRecordBuilder()
            .setControllerId(ControllerFixture.NODE_ID)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(1)))
            .build());
    controller.killBrokers(3, 2);
    controller.call(
        controller
            .beginHeartbeat(1)
            .setWantShutDown(true)
            .setOfflineLogDirs(List.of(controller.getTopic("a").id()))
            .build());
    controller.killBrokers(1);
    setMinIsr(TOPIC, 1);
    setMinIsr(TOPIC, 2);

    controller.restartBrokerCleanly(2);
    assertThat(controller.getPartition("a").hasLeader()).isFalse();
    controller.restartBrokerCleanly(1);
    assertThat(controller.getPartition("a").leader()).isOne();
  }

  @Test
  void unchangedMinimumKeepsTheElr() {
    controller.killBrokers(3, 2, 1);
    setMinIsr(ConfigResource.CLUSTER_DEFAULT, 2);
    setMinIsr(TOPIC, 2);
    setMinIsr(ConfigResource.CLUSTER_DEFAULT, 3);

    assertThat(controller.getPartition("a").elr()).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void formerElrOfALeaderlessPartitionSufficesForAComparison() {
    controller.killBrokers(3, 2, 1);
    setMinIsr(TOPIC, 1);
    startUnverified(1, 2);

    assertThat(controller.compareLogs("a")).isEqualTo(1);
    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @Test
  void enablingTheElrAgainRevivesNoMember() {
    controller.killBrokers(3, 2);
    setElrLevel(0, UpdateFeaturesRequest.UNSAFE_DOWNGRADE);
    setMinIsr(TOPIC, 1);
    setElrLevel(1, UpdateFeaturesRequest.UPGRADE);

    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @Test
  void lastLeaderFromBeforeAnElrDowngradeDoesNotCountAsComplete() {
    controller.startNewEpoch(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setLastKnownElr(new int[] {1})
            .build(),
        new FeatureLevelRecord(Feature.ELR.featureName(), (short) 0));
    controller.runFor(100, 1, 2, 3);
    controller.killBrokers(1, 3, 2);
    startUnverified(1, 2);

    assertThat(controller.compareLogs("a")).isEqualTo(-1);
  }

  private void startUnverified(int... brokerIds) {
    for (int brokerId : brokerIds) {
      controller.brokerLogs.setLog(brokerId, 0, 1, 0);
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(new SplittableRandom(brokerId)))
              .build());
    }
  }

  private void setAppliedMinIsr(ConfigResource resource, int value) {
    setMinIsr(resource, value);
    controller.runFor(100, 1, 2, 3);
  }

  private void setMinIsr(ConfigResource resource, int value) {
    setMinIsr(List.of(resource), value);
  }

  private void setMinIsr(List<ConfigResource> resources, int value) {
    var operation =
        new IncrementalAlterConfigsRequest.Operation(
            "min.insync.replicas", IncrementalAlterConfigsRequest.SET, Integer.toString(value));
    var request =
        new IncrementalAlterConfigsRequest(
            resources.stream()
                .map(resource ->
                    new IncrementalAlterConfigsRequest.Resource(
                        resource.type(), resource.name(), List.of(operation)))
                .toList(),
            false);
    var handler =
        new IncrementalAlterConfigsHandler(
            new ConfigEditor(CONFIG, controller.core.getMinIsrChanges()), null);
    assertThat(controller.awaitResponse(controller.submit(handler, request, 1)).responses())
        .allMatch(response -> response.errorCode() == 0);
  }

  private void setElrLevel(int level, byte upgradeType) {
    var update =
        new UpdateFeaturesRequest.Update(
            Feature.ELR.featureName(), (short) level, false, upgradeType);
    var handler = new UpdateFeaturesHandler(CONFIG, null, controller.core.getMinIsrChanges());
    var request = new UpdateFeaturesRequest(0, List.of(update), false);
    assertThat(controller.awaitResponse(controller.submit(handler, request, 1)).errorCode())
        .isZero();
  }
}
