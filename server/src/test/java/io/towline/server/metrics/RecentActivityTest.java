package io.towline.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.towline.config.metrics.DurationRecorder;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentActivityTest {
  private final RecentActivity recent = new RecentActivity(0);

  @Test
  void computesTheRateOfTheLastMinute() {
    for (int second = 5; second <= 120; second += 5) {
      assertThat(computeRate(second, 10L * second)).isEqualTo(10);
    }
    for (int second = 125; second < 180; second += 5) {
      assertThat(computeRate(second, 1200)).isLessThan(10);
    }
    assertThat(computeRate(180, 1200)).isZero();
  }

  @Test
  void restartsACounterThatWasAbsentOrReset() {
    computeRate(10, 1000);
    assertThat(computeRate(20, 50)).isEqualTo(5);
    startCollection(30);
    assertThat(computeRate(40, 70)).isEqualTo(7);
  }

  @Test
  void reportsEachDurationWithinFourPercentForOneMinute() {
    var recorder = new DurationRecorder();
    int second = 0;
    for (long micros = 1_000_000_000; micros > 0; micros = micros * 9 / 10) {
      recorder.recordNanos(micros * 1000);
      second += 100;
      startCollection(second);
      var histogram = recent.computeHistogram("durations", recorder.getCounts());
      assertThat(histogram.getTotalCount()).isEqualTo(1);
      assertThat(histogram.getMaxValue()).isCloseTo(micros, withinPercentage(4));
    }
  }

  private double computeRate(int second, long count) {
    startCollection(second);
    return recent.computeRate("counter", count);
  }

  private void startCollection(int second) {
    recent.startCollection(Duration.ofSeconds(second).toNanos());
  }
}
