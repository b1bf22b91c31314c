package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Partition;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker 1 leads, and has {@code acks=1} records that the replicas outside the ISR lack. */
class BacklogMarkTest {
  private final ControllerFixture controller = new ControllerFixture();

  BacklogMarkTest() {
    startBrokers(1, 2, 3);
    controller.createTopic("events", 1, 2, 3);
  }

  @Test
  void eligibleReplicaReplacesALeaderThatEndedWithoutAController() {
    markSoleMember();
    controller.startNewEpoch();
    startBrokers(2);

    controller.runFor(29_000, 2);
    assertThat(getPartition().hasLeader()).isFalse();
    controller.runFor(2_000, 2);

    assertThat(getPartition().leader()).isEqualTo(2);
    assertThat(isMarked()).isFalse();
  }

  @Test
  void comparedReplicaReplacesALeaderThatEndedWithoutAController() {
    requireThreeReplicas();
    markSoleMember();
    controller.startNewEpoch();
    controller.runFor(10_000);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 0, 1, 0);
    controller.startBrokers(2, 3);

    controller.runFor(27_000, 2, 3);
    assertThat(controller.compareLogs("events")).isEqualTo(Partition.NO_LEADER);
    controller.runFor(2_000, 2, 3);

    assertThat(controller.compareLogs("events")).isIn(2, 3);
  }

  @Test
  void waitStartsWithTheCandidateAndEndsAlsoAfterAFailover() {
    markSoleMember();
    controller.startNewEpoch();
    controller.runFor(60_000);
    startBrokers(2);
    controller.runFor(20_000, 2);
    assertThat(getPartition().hasLeader()).isFalse();

    controller.startNewEpoch();
    controller.runFor(31_000, 2);

    assertThat(getPartition().leader()).isEqualTo(2);
  }

  @Test
  void leaderThatHasRegisteredAgainIsAwaited() {
    markSoleMember();
    controller.startNewEpoch();
    startBrokers(2);
    controller.runFor(29_000, 2);

    assertThat(controller.call(buildRegistration(1)).errorCode()).isZero();
    controller.runFor(2_000, 2);
    controller.runFor(100, 1, 2);

    assertThat(getPartition().leader()).isOne();
  }

  @Test
  void controlledShutdownIsAwaitedWithoutLimit() {
    markSoleMember();
    controller.call(controller.beginHeartbeat(1).setWantShutDown(true).build());
    controller.killBrokers(1);
    controller.startNewEpoch();
    startBrokers(2);

    controller.runFor(60_000, 2);

    assertThat(getPartition().hasLeader()).isFalse();
  }

  @Test
  void markStaysUntilTheIsrHasItsMinimum() {
    requireThreeReplicas();
    markSoleMember();
    startBrokers(2, 3);

    controller.alterIsr(controller.buildIsrChange("events", 1, 2));
    assertThat(getPartition().isr()).containsExactly(1, 2);
    assertThat(isMarked()).isTrue();

    controller.killBrokers(1);
    startBrokers(1);
    controller.alterIsr(controller.buildIsrChange("events", 2, 1));
    var election = controller.submit(new ElectLeadersRequest((byte) 0, null, 60_000));
    controller.runFor(1_000, 1, 2, 3);
    assertThat(election).isDone();
    assertThat(getPartition().leader()).isOne();
    assertThat(isMarked()).isTrue();

    controller.alterIsr(controller.buildIsrChange("events", 1, 2, 3));
    assertThat(isMarked()).isFalse();
  }

  // Expected to fail: journal/bugs/replication/R-600-absent-marked-leader.md
  @Test
  void leaderThatStoppedWithoutAQuorumKeepsItsBacklogThroughALateStart() {
    markSoleMember();
    controller.startNewEpoch();
    startBrokers(2);
    controller.runFor(60_000, 2);

    startBrokers(1);

    assertThatThrownBy(() -> assertThat(getPartition().leader()).isOne())
        .isInstanceOf(AssertionError.class);
  }

  // Expected to fail: journal/bugs/replication/R-600-absent-marked-leader.md
  @Test
  void crashWithTheControllerDelaysNoElection() {
    markSoleMember();
    controller.startNewEpoch();
    startBrokers(2);

    controller.runFor(12_000, 2);

    assertThat(controller.getBroker(1).isFenced()).isTrue();
    assertThatThrownBy(() -> assertThat(getPartition().leader()).isEqualTo(2))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void leaderWithoutABacklogIsNotAwaitedAfterARestartOfTheCluster() {
    controller.killBrokers(3, 2);
    controller.startNewEpoch();
    controller.runFor(12_000);
    startBrokers(1);
    controller.call(controller.beginHeartbeat(1).setWantShutDown(true).build());
    controller.killBrokers(1);

    startBrokers(2);
    controller.runFor(60_000, 2);

    assertThat(getPartition().leader()).isEqualTo(2);
  }

  // Expected to fail: journal/bugs/replication/R-604-quorum-ends-before-mark.md
  @Test
  void quorumThatEndsBeforeTheMarkKeepsTheBacklog() {
    controller.killBrokers(3, 2);
    // The leader's proposal of the mark finds no quorum, and the leader stops.
    controller.startNewEpoch();
    startBrokers(2);
    controller.runFor(12_000, 2);

    startBrokers(1);

    assertThatThrownBy(() -> assertThat(getPartition().leader()).isOne())
        .isInstanceOf(AssertionError.class);
  }

  private void requireThreeReplicas() {
    controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "events", "min.insync.replicas", "3"));
  }

  private void markSoleMember() {
    controller.killBrokers(3, 2);
    AlterPartitionRequest request = controller.buildIsrChange("events", 1);
    AlterPartitionRequest.Topic topic = request.topics().getFirst();
    AlterPartitionRequest.Partition change = topic.partitions().getFirst();
    var mark =
        new AlterPartitionRequest.Partition(
            0,
            change.leaderEpoch(),
            change.newIsr(),
            change.newIsrWithEpochs(),
            Partition.RECOVERING,
            change.partitionEpoch());
    assertThat(
            controller.alterIsr(
                new AlterPartitionRequest(
                    1,
                    request.brokerEpoch(),
                    List.of(new AlterPartitionRequest.Topic(topic.topicId(), List.of(mark))))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(isMarked()).isTrue();
  }

  private void startBrokers(int... brokerIds) {
    for (int brokerId : brokerIds) {
      controller.startBroker(buildRegistration(brokerId));
    }
  }

  private BrokerRegistrationRequest buildRegistration(int brokerId) {
    Broker previous = controller.getImage().getBroker(brokerId);
    return controller
        .beginRegistration(brokerId)
        .setPreviousBrokerEpoch(previous == null ? -1 : previous.epoch())
        .setFeatures(PeerCapabilities.listBrokerFeatures())
        .build();
  }

  private boolean isMarked() {
    return getPartition().leaderRecoveryState() == Partition.RECOVERING;
  }

  private Partition getPartition() {
    return controller.getPartition("events");
  }
}
