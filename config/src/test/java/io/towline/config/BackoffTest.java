package io.towline.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.concurrent.Backoff;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(5, 30);

  @Test
  void doublesUpToTheMaximumAndRestartsAfterAReset() {
    assertThat(Stream.generate(backoff::recordFailure).limit(5)).containsExactly(5, 10, 20, 30, 30);

    backoff.reset();
    assertThat(backoff.getDelayMs()).isZero();
    assertThat(backoff.recordFailure()).isEqualTo(5);
  }

  @Test
  void reportsReachingTheMaximumOnce() {
    assertThat(Stream.generate(backoff::increaseDelay).limit(5))
        .containsExactly(false, false, false, true, false);
  }
}
