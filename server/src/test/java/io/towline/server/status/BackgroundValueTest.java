package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackgroundValueTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long nowMs;
  private final BackgroundValue<Long> value =
      new BackgroundValue<>(() -> Optional.of(nowMs), tasks::add, () -> nowMs);

  @Test
  void computesOnceForAllReadersAndDropsAnOutdatedValue() {
    assertThat(value.refreshValue()).isEmpty();
    assertThat(value.refreshValue()).isEmpty();
    tasks.remove().run();
    assertThat(value.refreshValue()).contains(0L);
    assertThat(tasks).isEmpty();

    nowMs = BackgroundValue.REFRESH_INTERVAL_MS;
    assertThat(value.refreshValue()).contains(0L);
    nowMs = BackgroundValue.MAX_AGE_MS;
    assertThat(value.refreshValue()).isEmpty();

    tasks.remove().run();
    assertThat(value.refreshValue()).contains(BackgroundValue.MAX_AGE_MS);
    assertThat(tasks).isEmpty();
  }
}
