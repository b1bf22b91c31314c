package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorPinningTest {
  private static final long FETCH_INTERVAL_NANOS = 100_000;
  private static final int FETCHES_PER_SECOND = 10_000;

  private final List<Boolean> pinChanges = new ArrayList<>();
  private long nowNanos;
  private long yieldNanos = 500;
  private int yieldCount;
  private final ProcessorPinning pinning =
      new ProcessorPinning(() -> nowNanos, this::recordYield, pinChanges::add);

  @Test
  void staysPinnedOnAnIdleProcessor() {
    processFetches(FETCHES_PER_SECOND, true);

    assertThat(pinChanges).containsExactly(true);
    assertThat(yieldCount).isEqualTo(FETCHES_PER_SECOND);
  }

  @Test
  void neitherPinsNorYieldsWhileRepliesAreLarge() {
    processFetches(1, true);
    processFetches(FETCHES_PER_SECOND, false);

    assertThat(pinChanges).containsExactly(true, false);
    assertThat(yieldCount).isEqualTo(1);

    processFetches(FETCHES_PER_SECOND, true);

    assertThat(pinChanges).containsExactly(true, false, true);
  }

  @Test
  void backsOffOnABusyProcessorAndReturnsOnceItIsIdle() {
    yieldNanos = 4_000_000;
    processFetches(60 * FETCHES_PER_SECOND, true);

    assertThat(pinChanges.getLast()).isFalse();
    assertThat(yieldCount).isBetween(10, 15);

    yieldNanos = 500;
    processFetches(11 * FETCHES_PER_SECOND, true);

    assertThat(pinChanges.getLast()).isTrue();
  }

  private void recordYield() {
    yieldCount++;
    nowNanos += yieldNanos;
  }

  private void processFetches(int fetchCount, boolean areRepliesSmall) {
    for (int count = 0; count < fetchCount; count++) {
      nowNanos += FETCH_INTERVAL_NANOS;
      pinning.prepareForFetch(areRepliesSmall);
    }
  }
}
