package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One record commits in each millisecond, so an offset is also its commit time. */
class ApplyDelaysTest {
  private final ApplyDelays delays = new ApplyDelays(0);
  private long nowMs;

  private void commitUntil(long endMs) {
    for (; nowMs < endMs; nowMs++) {
      delays.recordCommit(nowMs, nowMs + 1);
    }
  }

  @Test
  void followsTheSlowBrokersBetweenHeartbeats() {
    commitUntil(1_000);
    delays.recordHeartbeat(nowMs, 1, 100);
    assertThat(delays.getAppliedOffset(nowMs)).as("one stuck broker").isEqualTo(1_000);
    delays.recordHeartbeat(nowMs, 2, 700);
    delays.recordHeartbeat(nowMs, 3, 900);
    commitUntil(1_500);
    assertThat(delays.getAppliedOffset(nowMs)).isEqualTo(901);
    delays.recordHeartbeat(nowMs, 2, 1_500);
    assertThat(delays.getAppliedOffset(nowMs)).isEqualTo(1_301);
  }

  @Test
  void ignoresBrokersThatHaveStoppedOrAreCatchingUp() {
    commitUntil(1_000);
    delays.recordHeartbeat(nowMs, 1, 100);
    delays.recordHeartbeat(nowMs, 2, 100);
    commitUntil(10_000);
    delays.recordHeartbeat(nowMs, 3, 100);
    delays.recordHeartbeat(nowMs, 4, 100);
    assertThat(delays.getAppliedOffset(nowMs)).isEqualTo(10_000);
  }
}
