package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.SuspicionExemption;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FullLeadersTest {
  private static final int[] ALL_IDS = {1, 2, 3};
  private static final int PREFERRED = 0;

  private final ControllerFixture controller = new ControllerFixture().startBrokers(ALL_IDS);

  FullLeadersTest() {
    controller.createTopic("events", ALL_IDS);
  }

  private void fillDirectories(int directoryIndex, int... brokerIds) {
    for (int brokerId : brokerIds) {
      controller.fullDirectories.put(
          brokerId,
          new FullDirectories(Set.of(ControllerFixture.getDirectoryId(brokerId, directoryIndex))));
    }
    controller.runFor(5_000, ALL_IDS);
  }

  private int getLeaderId() {
    return controller.getPartition("events").leader();
  }

  @Test
  void movesALeadershipToAReplicaWithSpaceUntilSpaceIsFreed() {
    fillDirectories(0, 1, 2);
    assertThat(getLeaderId()).isEqualTo(3);
    assertThat(controller.getPartition("events").isr()).containsExactly(ALL_IDS);
    assertThat(controller.electLeader(PREFERRED, "events"))
        .isEqualTo(ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE);

    controller.fullDirectories.clear();
    controller.runFor(5_000, ALL_IDS);
    assertThat(controller.electLeader(PREFERRED, "events")).isEqualTo(ErrorCode.NONE);
    assertThat(getLeaderId()).isOne();
  }

  @Test
  void keepsTheLeaderOfEquallyFullReplicasUntilOneHasSpace() {
    controller.takeRecords();
    fillDirectories(0, ALL_IDS);
    assertThat(controller.takeRecords()).isEmpty();

    controller.fullDirectories.remove(2);
    controller.runFor(5_000, ALL_IDS);
    assertThat(getLeaderId()).isEqualTo(2);
  }

  @Test
  void keepsTheLeadershipsOfOtherDirectories() {
    fillDirectories(1, 1);
    assertThat(getLeaderId()).isOne();
  }

  // Expected to fail: journal/bugs/storage/D-150-full-broker-keeps-leaderships.md
  @Test
  void keepsTheLeadershipsOfAnExemptBroker() {
    controller.exemptions.put(1, SuspicionExemption.SENDER);
    fillDirectories(0, 1);
    int leaderId = getLeaderId();
    assertThat(leaderId).isOne();

    assertThatThrownBy(() -> assertThat(leaderId).isIn(2, 3)).isInstanceOf(AssertionError.class);
  }

  @Test
  void failoverSkipsAFullReplica() {
    fillDirectories(0, 2);
    int leaderEpoch = controller.getPartition("events").leaderEpoch();
    controller.killBrokers(1);
    assertThat(getLeaderId()).isEqualTo(3);
    assertThat(controller.getPartition("events").leaderEpoch()).isEqualTo(leaderEpoch + 1);
  }
}
