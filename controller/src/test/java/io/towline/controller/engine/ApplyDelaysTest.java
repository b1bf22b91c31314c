package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplyDelaysTest {
  private final CommitHistory commits = new CommitHistory(0);
  private final ApplyDelays delays = new ApplyDelays();
  private long nowMs;

  private void commitUntil(long endMs) {
    for (; nowMs < endMs; nowMs++) {
      commits.recordCommit(nowMs, nowMs + 1);
    }
  }

  private void recordHeartbeat(int brokerId, long appliedEndOffset) {
    delays.recordDelay(nowMs, brokerId, commits.findAgeMs(nowMs, appliedEndOffset));
  }

  private long getAppliedOffset() {
    return commits.findOffset(nowMs - delays.getDelayMs(nowMs, 1));
  }

  @Test
  void followsTheSlowBrokersBetweenHeartbeats() {
    commitUntil(1_000);
    recordHeartbeat(1, 100);
    assertThat(getAppliedOffset()).as("one stuck broker").isEqualTo(1_000);
    recordHeartbeat(2, 700);
    recordHeartbeat(3, 900);
    commitUntil(1_500);
    assertThat(getAppliedOffset()).isEqualTo(901);
    recordHeartbeat(2, 1_500);
    assertThat(getAppliedOffset()).isEqualTo(1_301);
  }

  @Test
  void ignoresBrokersThatHaveStoppedOrAreCatchingUp() {
    commitUntil(1_000);
    recordHeartbeat(1, 100);
    recordHeartbeat(2, 100);
    commitUntil(10_000);
    recordHeartbeat(3, 100);
    recordHeartbeat(4, 100);
    assertThat(getAppliedOffset()).isEqualTo(10_000);
  }

  @Test
  void ignoresTheSlowestShareOfALargeCluster() {
    commitUntil(1_000);
    for (int brokerId = 0; brokerId < 1_000; brokerId++) {
      recordHeartbeat(brokerId, brokerId < 10 ? 100 : 950);
    }
    assertThat(delays.getDelayMs(nowMs, 1)).isEqualTo(50);
    recordHeartbeat(10, 100);
    recordHeartbeat(11, 100);
    assertThat(delays.getDelayMs(nowMs, 1)).isEqualTo(900);
  }
}
