package io.towline.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeResponseQueueTest {
  private final LargeResponseQueue queue = new LargeResponseQueue();
  private final List<Runnable> releases = new ArrayList<>();

  @Test
  void admitsInOrderWithinTheLimitAndAnOversizedResponseAlone() {
    for (long sizeBytes : new long[] {40, 40, 500, 10}) {
      queue.submit(sizeBytes, 100, releases::add);
    }
    assertThat(releases).hasSize(2);

    releases.get(0).run();
    releases.get(0).run();
    assertThat(releases).hasSize(2);

    releases.get(1).run();
    assertThat(releases).hasSize(3);

    releases.get(2).run();
    assertThat(releases).hasSize(4);
  }
}
