package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkPacerTest {
  private static final int TARGET_DELAY_MS = 20;
  private static final int DURATION_MS = 20_000;

  private record Outcome(double linkUtilization, long maxQueueingMs) {}

  /**
   * Offers operations without pause to a log that commits after a delay and drains at a fixed rate.
   */
  private static Outcome runBurst(
      BulkPacer pacer, long bytesPerMs, int commitMs, int operationBytes) {
    var appendedByTime = new long[DURATION_MS];
    long appendedBytes = 0;
    long deliveredBytes = 0;
    long maxQueuedBytes = 0;
    for (int nowMs = 0; nowMs < DURATION_MS; nowMs++) {
      long committedBytes = nowMs < commitMs ? 0 : appendedByTime[nowMs - commitMs];
      pacer.recordCommit(nowMs, commitMs, committedBytes);
      deliveredBytes = Math.min(committedBytes, deliveredBytes + bytesPerMs);
      maxQueuedBytes = Math.max(maxQueuedBytes, committedBytes - deliveredBytes);
      long positionBytes = deliveredBytes;
      pacer.sampleDelivery(nowMs, () -> positionBytes);
      while (pacer.canAdmit(nowMs, -1, appendedBytes)) {
        appendedBytes += operationBytes;
        pacer.recordAdmission(nowMs, appendedBytes);
      }
      appendedByTime[nowMs] = appendedBytes;
    }
    return new Outcome(
        (double) deliveredBytes / bytesPerMs / DURATION_MS, maxQueuedBytes / bytesPerMs);
  }

  @ParameterizedTest
  @CsvSource({
    "400, 1, 130000",
    "400, 1, 13000",
    "20000, 1, 130000",
    "20000, 30, 130000",
    "20000, 60, 13000"
  })
  void keepsTheLinkFullAndItsQueueShort(long bytesPerMs, int commitMs, int operationBytes) {
    Outcome outcome =
        runBurst(
            new BulkPacer(TARGET_DELAY_MS, Long.MAX_VALUE), bytesPerMs, commitMs, operationBytes);
    assertThat(outcome.linkUtilization()).isGreaterThan(0.95);
    assertThat(outcome.maxQueueingMs())
        .isLessThan(
            2 * TARGET_DELAY_MS + (operationBytes + BulkPacer.MIN_WINDOW_BYTES) / bytesPerMs);
  }

  @ParameterizedTest
  @CsvSource({"20000, 5, 130000", "20000, 30, 130000", "20000, 10, 470000"})
  void overlapsCommitAndDeliveryWithoutATargetDelay(
      long bytesPerMs, int commitMs, int operationBytes) {
    assertThat(
            runBurst(new BulkPacer(0, Long.MAX_VALUE), bytesPerMs, commitMs, operationBytes)
                .linkUtilization())
        .isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "60, 0", "130, 10", "10000, 30"})
  void fanOutLoadActsAsABoundedTargetDelay(int load, int expectedDelayMs) {
    var pacer = new BulkPacer(0, Long.MAX_VALUE);
    pacer.setFanOutLoad(load);
    assertThat(runBurst(pacer, 200_000, 1, 130_000).maxQueueingMs())
        .isBetween(expectedDelayMs - 2L, expectedDelayMs + 2L);
  }

  @Test
  void admitsNothingWhileMoreThanOneVoterFetchIsUncommitted() {
    var pacer = new BulkPacer(0, 1_000);
    pacer.sampleDelivery(0, () -> 0);
    assertThat(pacer.canAdmit(0, 0, 1_001)).isFalse();
    pacer.recordCommit(1, 1, 1);
    assertThat(pacer.canAdmit(1, 0, 1_001)).isTrue();
  }

  @Test
  void idleTimeDoesNotCountTowardTheDrainRate() {
    var pacer = new BulkPacer(0, Long.MAX_VALUE);
    pacer.sampleDelivery(0, () -> 0);
    pacer.recordAdmission(0, 100_000);
    pacer.recordCommit(10, 10, 100_000);

    long startMs = 3_600_000;
    pacer.sampleDelivery(startMs, () -> 100_000);
    pacer.recordAdmission(startMs, 200_000);
    pacer.recordCommit(startMs + 10, 10, 200_000);
    pacer.sampleDelivery(startMs + 20, () -> 200_000);
    assertThat(pacer.canAdmit(startMs + 20, startMs, 250_000)).isTrue();
  }

  @Test
  void admitsNothingBehindAnOverdueCommitUntilTheMaximumPause() {
    var pacer = new BulkPacer(0, Long.MAX_VALUE);
    pacer.recordCommit(0, 10, 0);
    pacer.sampleDelivery(0, () -> 0);
    long appendedBytes = BulkPacer.MIN_WINDOW_BYTES;
    pacer.recordAdmission(0, appendedBytes);
    assertThat(pacer.canAdmit(29, 0, appendedBytes)).isTrue();
    assertThat(pacer.canAdmit(30, 0, appendedBytes)).isFalse();
    assertThat(pacer.canAdmit(BulkPacer.MAX_PAUSE_MS, 0, appendedBytes)).isTrue();
  }
}
