package io.towline.controller.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Partition;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A copy that replaces leader 0 with broker 3, which a new controller has adopted. */
class InterruptedMoveTest {
  private final BalancedCluster cluster = new BalancedCluster(Map.of()).startBrokers(0, 4);
  private final ControllerFixture controller = cluster.controller;

  private void adoptMove(MoveReason reason) {
    int[] target = {1, 2, 3};
    cluster.isCatchingUp = false;
    controller.createTopic("events", 0, 1, 2);
    controller.reassignPartition("events", target);
    controller.startNewEpoch(
        BalanceStore.createMoveRecord(
            new BalanceStore.StoredMove(
                controller.getTopic("events").id(), 0, reason.name(), target)));
    cluster.runFor(1_000);
    assertThat(controller.getPartition("events").isReassigning()).isTrue();
  }

  private void completeCopyOfExemptLeader() {
    controller.exemptions.put(0, SuspicionExemption.SENDER);
    controller.call(controller.beginHeartbeat(0).build());
    // A new controller answers a leader's first expansion only with a new partition epoch.
    assertThat(controller.alterIsr(controller.buildIsrChange("events", 0, 1, 2, 3)))
        .isEqualTo(ErrorCode.INVALID_UPDATE_VERSION);
    assertThat(controller.alterIsr(controller.buildIsrChange("events", 0, 1, 2, 3)))
        .isIn(ErrorCode.NONE, ErrorCode.NEW_LEADER_ELECTED);
    cluster.runFor(1_000);
  }

  private void assertReverted() {
    Partition partition = controller.getPartition("events");
    assertThat(partition.replicas()).containsExactly(0, 1, 2);
    assertThat(partition.isReassigning()).isFalse();
    assertThat(partition.leader()).isZero();
  }

  @Test
  void revertsBalancingOnceItsLeaderIsExempt() {
    adoptMove(MoveReason.BALANCE);
    completeCopyOfExemptLeader();
    assertReverted();
  }

  @Test
  void completesADrainOfAnExemptLeader() {
    adoptMove(MoveReason.DRAIN);
    completeCopyOfExemptLeader();
    assertThat(controller.getPartition("events").replicas()).containsExactly(1, 2, 3);
  }

  @Test
  void cancellationKeepsTheLeaderPreferred() {
    adoptMove(MoveReason.DRAIN);
    cluster.sendCommand(new BalanceCommand.Cancel());
    assertReverted();
  }
}
