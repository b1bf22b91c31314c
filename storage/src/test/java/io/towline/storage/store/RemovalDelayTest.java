package io.towline.storage.store;

import static io.towline.storage.store.RemovalDelay.MAX_DELAY_NANOS;
import static io.towline.storage.store.RemovalDelay.QUIET_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemovalDelayTest {
  private final RemovalDelay delay = new RemovalDelay(0);

  @Test
  void endsAfterAQuietPeriod() {
    assertThat(delay.isActive(0)).isFalse();
    delay.recordDeletion(0);
    assertThat(delay.isActive(QUIET_PERIOD_NANOS - 1)).isTrue();
    assertThat(delay.isActive(QUIET_PERIOD_NANOS)).isFalse();
  }

  @Test
  void endsDuringALongSeriesOfDeletions() {
    for (long nowNanos = 0; nowNanos < 2 * MAX_DELAY_NANOS; nowNanos += QUIET_PERIOD_NANOS / 2) {
      delay.recordDeletion(nowNanos);
      assertThat(delay.isActive(nowNanos)).isEqualTo(nowNanos < MAX_DELAY_NANOS);
    }
  }
}
