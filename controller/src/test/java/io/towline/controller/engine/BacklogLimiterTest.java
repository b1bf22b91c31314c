package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogLimiterTest {
  private static final int MAX_BACKLOG_MS = 500;
  private static final int CHANGE_BYTES = 100;
  private static final int OFFERED_BYTES_PER_MS = 10_000;
  private static final int DURATION_MS = 20_000;

  private final BacklogLimiter limiter = new BacklogLimiter(MAX_BACKLOG_MS, 0);
  private final long[] appendedByTime = new long[2 * DURATION_MS];
  private int nowMs;
  private long appendedBytes;
  private long deliveredBytes;
  private long maxBacklogBytes;

  /** Offers changes to a link of this rate and latency, and returns the rate of admission. */
  private double runLoad(long linkBytesPerMs, int latencyMs) {
    long startBytes = appendedBytes;
    maxBacklogBytes = 0;
    for (int endMs = nowMs + DURATION_MS; nowMs < endMs; nowMs++) {
      long sentBytes = nowMs < latencyMs ? 0 : appendedByTime[nowMs - latencyMs];
      deliveredBytes = Math.min(sentBytes, deliveredBytes + linkBytesPerMs);
      long batchStartBytes = appendedBytes;
      while (appendedBytes - batchStartBytes < OFFERED_BYTES_PER_MS
          && limiter.canAdmit(nowMs, () -> deliveredBytes)) {
        appendedBytes += CHANGE_BYTES;
        limiter.recordAdmission(batchStartBytes, CHANGE_BYTES);
      }
      appendedByTime[nowMs] = appendedBytes;
      maxBacklogBytes = Math.max(maxBacklogBytes, appendedBytes - deliveredBytes);
    }
    return (double) (appendedBytes - startBytes) / DURATION_MS;
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "270, 3", "270, 100", "2000, 30"})
  void keepsASlowLinkFullAndItsBacklogBounded(long linkBytesPerMs, int latencyMs) {
    assertThat(runLoad(linkBytesPerMs, latencyMs)).isGreaterThan(0.95 * (double) linkBytesPerMs);
    assertThat(maxBacklogBytes)
        .isLessThan(
            Math.max(BacklogLimiter.MIN_WINDOW_BYTES, linkBytesPerMs * MAX_BACKLOG_MS) * 11 / 10);
  }

  @ParameterizedTest
  @CsvSource({"1", "20", "100"})
  void doesNotSlowAFastLink(int latencyMs) {
    assertThat(runLoad(10L * OFFERED_BYTES_PER_MS, latencyMs))
        .isGreaterThan(0.98 * OFFERED_BYTES_PER_MS);
  }

  @ParameterizedTest
  @CsvSource({"270", "2000"})
  void boundsTheBacklogWhenBrokersAdvanceInWholeRounds(long linkBytesPerMs) {
    long roundEndBytes = 0;
    long roundEndMs = 0;
    for (; nowMs < DURATION_MS; nowMs++) {
      if (nowMs >= roundEndMs) {
        deliveredBytes = roundEndBytes;
      }
      long batchStartBytes = appendedBytes;
      while (limiter.canAdmit(nowMs, () -> deliveredBytes)) {
        appendedBytes += CHANGE_BYTES;
        limiter.recordAdmission(batchStartBytes, CHANGE_BYTES);
      }
      if (nowMs >= roundEndMs) {
        roundEndBytes = appendedBytes;
        roundEndMs = nowMs + (roundEndBytes - deliveredBytes) / linkBytesPerMs;
      }
    }
    assertThat(appendedBytes - deliveredBytes).isLessThan(linkBytesPerMs * MAX_BACKLOG_MS * 3 / 2);
  }

  @Test
  void followsALinkThatSlowsDown() {
    runLoad(OFFERED_BYTES_PER_MS, 1);
    runLoad(1_000, 1);
    assertThat(appendedBytes - deliveredBytes).isLessThan(1_100L * MAX_BACKLOG_MS);
  }

  @Test
  void admitsTheMinimumRateWhenNothingIsDelivered() {
    assertThat(runLoad(0, 1))
        .isBetween(1.0 * BacklogLimiter.MIN_BYTES_PER_MS, 1.5 * BacklogLimiter.MIN_BYTES_PER_MS);
  }

  @Test
  void otherRecordsInTheBacklogDoNotDelaySmallChanges() {
    limiter.recordAdmission(100 << 20, CHANGE_BYTES);
    assertThat(limiter.canAdmit(0, () -> 0)).isTrue();
  }
}
