package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.metadata.config.HandoverRequests;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each planned path by which broker 1 loses a partition to broker 2 obeys the same rule. */
class LeaderReleaseTest {
  private static final int[] ALL_IDS = {1, 2, 3};
  private static final long ELECTION_INTERVAL_MS = 30_000;

  enum Trigger {
    RETURN,
    PERIODIC_ELECTION,
    FULL_DISK,
    OPERATOR
  }

  private final ControllerFixture controller =
      new ControllerFixture(
          MetadataVersion.LATEST,
          Map.of(
              PartitionSettings.IMBALANCE_CHECK_INTERVAL_SECONDS.name(),
              Long.toString(ELECTION_INTERVAL_MS / 1_000)));
  private final SplittableRandom random = new SplittableRandom(1);
  private CompletableFuture<ElectLeadersResponse> election = new CompletableFuture<>();

  LeaderReleaseTest() {
    for (int brokerId : ALL_IDS) {
      startBroker(brokerId);
    }
    controller.runFor(1_000, ALL_IDS);
  }

  private void startBroker(int brokerId) {
    Broker previous = controller.getImage().getBroker(brokerId);
    controller.conditions.put(brokerId, BrokerCondition.NORMAL);
    controller.startBroker(
        controller
            .beginRegistration(brokerId)
            .setPreviousBrokerEpoch(previous == null ? -1 : previous.epoch())
            .setIncarnationId(IncarnationIds.generateWithLeases(random))
            .setFeatures(PeerCapabilities.listBrokerFeatures())
            .build());
  }

  /** Starts {@code trigger}, and runs for longer than it takes if broker 1 hands over at once. */
  private void runTrigger(Trigger trigger) {
    if (trigger == Trigger.RETURN) {
      controller.createTopic("events", 2, 1, 3);
      controller.killBrokers(2);
      startBroker(2);
      controller.runFor(500, ALL_IDS);
      controller.alterIsr(controller.buildIsrChange("events", ALL_IDS));
    } else {
      controller.createTopic("events", ALL_IDS);
    }
    if (trigger == Trigger.FULL_DISK) {
      controller.fullDirectories.put(
          1, new FullDirectories(Set.of(ControllerFixture.getDirectoryId(1, 0))));
    } else if (trigger != Trigger.RETURN) {
      controller.reassignPartition("events", 2, 1, 3);
    }
    if (trigger == Trigger.OPERATOR) {
      submitElection();
    }
    controller.runFor(
        trigger == Trigger.PERIODIC_ELECTION ? ELECTION_INTERVAL_MS + 2_000 : 4_000, ALL_IDS);
  }

  private void submitElection() {
    election =
        controller.submit(
            new ElectLeadersRequest(
                (byte) 0, List.of(new ElectLeadersRequest.Topic("events", new int[] {0})), 60_000));
  }

  private ErrorCode getElectionError() {
    assertThat(election).isDone();
    return ErrorCode.forCode(
        election
            .join()
            .replicaElectionResults()
            .getFirst()
            .partitionResult()
            .getFirst()
            .errorCode());
  }

  private int getLeaderId() {
    return controller.getPartition("events").leader();
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheHandoverAndThenRemovesItsRequest(Trigger trigger) {
    controller.backlogBrokerIds.add(1);
    runTrigger(trigger);
    assertThat(getLeaderId()).isOne();

    controller.backlogBrokerIds.clear();
    controller.runFor(1_000, ALL_IDS);
    assertThat(getLeaderId()).isEqualTo(2);
    controller.runFor(3_000, ALL_IDS);
    assertThat(HandoverRequests.listBrokerIds(controller.getImage())).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void onlyAnOperatorReplacesALeaderThatBecomesExemptBeforeItsApproval(Trigger trigger) {
    controller.backlogBrokerIds.add(1);
    runTrigger(trigger);

    controller.exemptions.put(1, SuspicionExemption.SENDER);
    controller.backlogBrokerIds.clear();
    controller.runFor(2 * ELECTION_INTERVAL_MS, ALL_IDS);

    assertThat(getLeaderId()).isEqualTo(trigger == Trigger.OPERATOR ? 2 : 1);
    assertThat(HandoverRequests.listBrokerIds(controller.getImage())).isEmpty();
  }

  @Test
  void anElectionIsRefusedWithoutAHandoverAndSucceedsLater() {
    controller.backlogBrokerIds.add(1);
    runTrigger(Trigger.OPERATOR);
    controller.runFor(7_000, ALL_IDS);
    assertThat(getElectionError()).isEqualTo(ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE);
    assertThat(getLeaderId()).isOne();

    controller.backlogBrokerIds.clear();
    submitElection();
    controller.runFor(500, ALL_IDS);
    assertThat(getElectionError()).isEqualTo(ErrorCode.NONE);
    assertThat(getLeaderId()).isEqualTo(2);
  }

  @Test
  void aDelayedApprovalOfAnEarlierRequestDoesNotCount() {
    controller.backlogBrokerIds.add(1);
    runTrigger(Trigger.OPERATOR);
    controller.backlogBrokerIds.clear();
    BrokerHeartbeatRequest delayedApproval = controller.beginHeartbeat(1).build();
    controller.backlogBrokerIds.add(1);
    controller.runFor(10_000, ALL_IDS);
    assertThat(HandoverRequests.listBrokerIds(controller.getImage())).isEmpty();

    submitElection();
    for (int count = 0; count < 10; count++) {
      controller.call(delayedApproval);
      controller.runFor(100, 2, 3);
    }

    assertThat(getLeaderId()).isOne();
  }

  @Test
  void aSuccessorRemovesTheRequestsOfItsPredecessor() {
    controller.backlogBrokerIds.add(1);
    runTrigger(Trigger.OPERATOR);
    controller.reassignPartition("events", ALL_IDS);
    assertThat(HandoverRequests.listBrokerIds(controller.getImage())).containsExactly(1);

    controller.startNewEpoch();
    controller.runFor(500, ALL_IDS);

    assertThat(HandoverRequests.listBrokerIds(controller.getImage())).isEmpty();
  }
}
