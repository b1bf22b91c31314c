package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.Scheduler;
import io.towline.node.LeadershipLease;
import org.junit.jupiter.api.Test;

class OutageMonitorTest implements Scheduler {
  private final LeadershipLease lease = new LeadershipLease();
  private final OutageMonitor monitor = new OutageMonitor(lease, this, 10_000);
  private long nowMs;

  @Test
  void reportsOnlyALongPauseAndOnlyForTwoMinutes() {
    nowMs += 9_000;
    assertThat(monitor.hasRecentOutage()).isFalse();
    nowMs += 11_000;
    assertThat(monitor.hasRecentOutage()).isTrue();
    assertThat(checkEverySecond(119)).isTrue();
    assertThat(checkEverySecond(1)).isFalse();
  }

  @Test
  void reportsALongTimeWithoutHeartbeatResponses() {
    lease.invalidate();
    assertThat(checkEverySecond(10)).isFalse();
    assertThat(checkEverySecond(1)).isTrue();
  }

  private boolean checkEverySecond(int checkCount) {
    boolean hasOutage = false;
    for (int index = 0; index < checkCount; index++) {
      nowMs += 1_000;
      hasOutage = monitor.hasRecentOutage();
    }
    return hasOutage;
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return nowMs;
  }

  @Override
  public void schedule(Runnable task, long delayMs) {}

  @Override
  public void execute(Runnable task) {}
}
