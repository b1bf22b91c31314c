package io.towline.broker.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A copy that takes what it may, up to the speed of its link, beside 100 requests a second. */
class CopyPacerTest {
  private static final long MIN_RATE = 4_000_000;
  private static final long LINK_RATE = 1_000_000_000;
  private static final int STEP_MS = 10;
  private static final int RESPONSE_BYTES = 100_000;

  private final ScriptedLink clock = new ScriptedLink();
  private final CopyPacer pacer = new CopyPacer(clock);

  /** The produce latency for the copy's recent rate. */
  private LongUnaryOperator latencyMs = _ -> 5;

  private long growthRate;
  private double recentRate;

  CopyPacerTest() {
    pacer.setMinRate(MIN_RATE);
    runFor(60, /* isCopying= */ false);
  }

  @Test
  void reachesTheLinkRateWhileProducersAreUnaffected() {
    assertThat(runFor(1, /* isCopying= */ true)).isLessThan(2 * MIN_RATE);
    runFor(15, /* isCopying= */ true);
    assertThat(runFor(1, /* isCopying= */ true)).isEqualTo(LINK_RATE);
  }

  @Test
  void staysNearTheRateAboveWhichProducersWait() {
    latencyMs = rate -> rate > 100_000_000 ? 50 : 5;
    runFor(15, /* isCopying= */ true);
    assertThat(runFor(600, /* isCopying= */ true)).isBetween(40_000_000L, 100_000_000L);
  }

  @Test
  void acceptsALatencyThatRemainsAtTheMinimumRate() {
    runFor(15, /* isCopying= */ true);
    latencyMs = _ -> 50;
    runFor(5, /* isCopying= */ true);
    assertThat(runFor(10, /* isCopying= */ true)).isBetween(MIN_RATE * 9 / 10, MIN_RATE * 11 / 10);
    runFor(60, /* isCopying= */ true);
    assertThat(runFor(1, /* isCopying= */ true)).isEqualTo(LINK_RATE);
  }

  @Test
  void acceptsSpikesThatAlsoOccurWithoutCopies() {
    latencyMs = _ -> clock.getNowMs() % 750 == 0 ? 50 : 5;
    runFor(60, /* isCopying= */ false);
    runFor(40, /* isCopying= */ true);
    assertThat(runFor(3, /* isCopying= */ true)).isGreaterThan(LINK_RATE / 2);
  }

  @Test
  void startsALaterCopyAtTheMinimumRate() {
    runFor(15, /* isCopying= */ true);
    runFor(6, /* isCopying= */ false);
    assertThat(runFor(1, /* isCopying= */ true)).isLessThan(2 * MIN_RATE);
  }

  @Test
  void addsTheGrowthOfTheCopiedPartitionsToTheMinimumRate() {
    latencyMs = _ -> 50;
    growthRate = 25 * MIN_RATE;
    assertThat(runFor(10, /* isCopying= */ true))
        .isBetween(growthRate + MIN_RATE * 9 / 10, growthRate + MIN_RATE * 11 / 10);
  }

  /** Returns the copy's mean rate. */
  private long runFor(int seconds, boolean isCopying) {
    long totalBytes = 0;
    for (int step = 0; step < seconds * 1000 / STEP_MS; step++) {
      clock.advanceTime(STEP_MS);
      pacer.exemptBytes(growthRate * STEP_MS / 1000);
      long stepBytes = 0;
      while (isCopying
          && stepBytes < LINK_RATE * STEP_MS / 1000
          && pacer.requestCopy().getDelayMs() == 0) {
        pacer.recordBytes(RESPONSE_BYTES);
        stepBytes += RESPONSE_BYTES;
      }
      totalBytes += stepBytes;
      recentRate += (stepBytes * 1000.0 / STEP_MS - recentRate) / 10;
      pacer.recordProduce(clock.getNowMs() - latencyMs.applyAsLong((long) recentRate));
    }
    return totalBytes / seconds;
  }
}
