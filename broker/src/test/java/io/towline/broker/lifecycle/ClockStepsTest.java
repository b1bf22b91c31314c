package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockStepsTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);
  private static final long STEP_MS = TimeUnit.DAYS.toMillis(8);

  private final ScriptedLink link = new ScriptedLink();
  private final ClockSteps steps = new ClockSteps(link);

  @Test
  void omitsAForwardStepForOneRetentionPeriod() {
    link.advanceTime(2 * HOUR_MS);
    link.shiftWallClock(STEP_MS);
    assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isEqualTo(link.getNowMs());

    link.advanceTime(HOUR_MS + 1);

    assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isEqualTo(link.getWallClockMs());
    assertThat(steps.getTimeMs(2 * HOUR_MS, Long.MAX_VALUE)).isEqualTo(link.getNowMs());
    assertThat(steps.getTimeMs(Long.MAX_VALUE, Long.MAX_VALUE)).isEqualTo(link.getNowMs());
  }

  @Test
  void appliesAStepOnlyToTimestampsOfTheSteppedClock() {
    long[] timestamps = new long[3];
    for (int index = 1; index < timestamps.length; index++) {
      link.shiftWallClock(STEP_MS);
      var _ = steps.getTimeMs(HOUR_MS, 0);
      timestamps[index] = link.getWallClockMs();
    }

    link.advanceTime(2 * HOUR_MS);

    for (long timestampMs : timestamps) {
      assertThat(steps.getTimeMs(HOUR_MS, timestampMs) - timestampMs).isEqualTo(2 * HOUR_MS);
    }
    // A producer's clock is slightly ahead of the right one.
    assertThat(steps.getTimeMs(HOUR_MS, link.getNowMs() + 60_000)).isEqualTo(link.getNowMs());
  }

  @Test
  void followsABackwardStepAtOnce() {
    link.shiftWallClock(STEP_MS);
    assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isZero();

    link.shiftWallClock(-STEP_MS - HOUR_MS);

    assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isEqualTo(-HOUR_MS);
  }

  @Test
  void omitsMoreStepsThanItStores() {
    for (int count = 0; count < 1_000; count++) {
      link.advanceTime(1_000);
      link.shiftWallClock(HOUR_MS);
      assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isEqualTo(link.getNowMs());
    }

    link.advanceTime(HOUR_MS + 1);
    assertThat(steps.getTimeMs(HOUR_MS, Long.MAX_VALUE)).isEqualTo(link.getWallClockMs());
  }
}
