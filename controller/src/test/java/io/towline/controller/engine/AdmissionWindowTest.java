package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window against a modelled link, on which an offset is one byte. */
class AdmissionWindowTest {
  private static final long MAX_DELAY_MS = 50;
  private static final long JITTER_MS = 30;
  private static final int WRITE_BYTES = 10_000;

  private final ArrayDeque<Long> uncommittedEndOffsets = new ArrayDeque<>();
  private long brokerOffset;
  private long reportedOffset;
  private int roundMs = 1;
  private final AdmissionWindow window =
      new AdmissionWindow(AdmissionControl.MIN_WINDOW_BYTES, MAX_DELAY_MS, _ -> reportedOffset);
  private long nowMs;
  private long endOffset;
  private long longestQueueBytes;

  /** Writes as much as is admitted, and returns the bytes that the brokers took. */
  private long runLink(long bytesPerMs, int commitMs, int durationMs) {
    long startOffset = brokerOffset;
    longestQueueBytes = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      reportedOffset = nowMs % roundMs == 0 ? brokerOffset : reportedOffset;
      window.releaseWrites(nowMs);
      while (window.hasCapacity()) {
        endOffset += WRITE_BYTES;
        window.addWrite(nowMs, endOffset, WRITE_BYTES);
      }
      uncommittedEndOffsets.add(endOffset);
      if (uncommittedEndOffsets.size() >= commitMs) {
        long committedOffset = uncommittedEndOffsets.remove();
        brokerOffset = Math.min(committedOffset, brokerOffset + bytesPerMs);
        longestQueueBytes = Math.max(longestQueueBytes, committedOffset - brokerOffset);
      }
    }
    return brokerOffset - startOffset;
  }

  private void assertQueueIsBounded(long bytesPerMs) {
    assertThat(longestQueueBytes)
        .isLessThan(
            Math.max(AdmissionControl.MIN_WINDOW_BYTES, bytesPerMs * (MAX_DELAY_MS + JITTER_MS))
                + 2 * WRITE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"400, 2", "400, 30", "5000, 2", "5000, 30", "100000, 2", "100000, 100"})
  void keepsTheLinkFullAndItsQueueBounded(long bytesPerMs, int commitMs) {
    runLink(bytesPerMs, commitMs, 3_000);
    assertQueueIsBounded(bytesPerMs);
    assertThat(runLink(bytesPerMs, commitMs, 1_000)).isEqualTo(bytesPerMs * 1_000);
  }

  @ParameterizedTest
  @CsvSource({"400, 250", "5000, 20", "100000, 20", "100000, 250"})
  void boundsTheQueueWhenBrokersAdvanceInWholeRounds(long bytesPerMs, int roundIntervalMs) {
    roundMs = roundIntervalMs;
    runLink(bytesPerMs, 2, 5_000);
    assertThat(runLink(bytesPerMs, 2, 5_000)).isPositive();
    assertThat(longestQueueBytes)
        .isLessThan(
            AdmissionControl.MIN_WINDOW_BYTES + bytesPerMs * (roundMs + JITTER_MS + MAX_DELAY_MS));
  }

  @Test
  void followsALinkThatSlowsDown() {
    runLink(100_000, 2, 1_000);
    runLink(5_000, 2, 3_000);
    assertThat(runLink(5_000, 2, 1_000)).isEqualTo(5_000_000);
    assertQueueIsBounded(5_000);
  }

  @Test
  void admitsOneWindowInEachExpiryIfNothingIsDelivered() {
    runLink(0, 2, 3 * (int) AdmissionWindow.EXPIRY_MS);
    assertThat(endOffset)
        .isEqualTo(3 * Math.ceilDiv(AdmissionControl.MIN_WINDOW_BYTES, WRITE_BYTES) * WRITE_BYTES);
  }
}
