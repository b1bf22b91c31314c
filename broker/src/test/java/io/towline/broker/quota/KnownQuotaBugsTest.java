package io.towline.broker.quota;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownQuotaBugsTest {
  private static final int BYTES_PER_SECOND = 100_000;
  private static final int DURATION_MS = 150_000;

  /** Produce version 3 with acks=1 and no topics: 22 bytes after the size. */
  private static final String PRODUCE_FRAME_HEX =
      "00000016" + "0000000300000007ffff" + "ffff0001000003e800000000";

  // journal/bugs/network/N-026-shared-quota-starvation.md
  @Test
  void servesEachOfFortyConsumersOfOneQuota() {
    assertThat(simulateFetchedBytes(10)).doesNotContain(0);
    long[] fetchedBytes = simulateFetchedBytes(40);

    assertThatThrownBy(() -> assertThat(fetchedBytes).doesNotContain(0))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/network/N-020-fetch-quota.md
  @Test
  @Timeout(60)
  void throttlesAProducerThatReconnects() throws IOException {
    // The first request overdraws the account for over 30 minutes.
    try (var broker = new QuotaServer(Map.of(), "producer_byte_rate", 0.01)) {
      assertThat(QuotaServer.isServed(broker.clientPort, PRODUCE_FRAME_HEX)).isTrue();
      assertThat(broker.quotas.getStatus().throttleCounts())
          .containsEntry("producer_byte_rate", 1L);

      boolean isServed = QuotaServer.isServed(broker.clientPort, PRODUCE_FRAME_HEX);

      assertThatThrownBy(() -> assertThat(isServed).isFalse()).isInstanceOf(AssertionError.class);
    }
  }

  /**
   * Returns the bytes that each consumer gets in {@link #DURATION_MS} of simulated time. Each takes
   * its whole allowance, and consumer {@code index} resumes {@code index + 1} ms after its
   * throttle.
   */
  private static long[] simulateFetchedBytes(int consumerCount) {
    var tracker = new QuotaTracker(10, /* heapBytes= */ 16 << 20);
    var account = new QuotaTracker.Account(QuotaTracker.Kind.FETCHED_BYTES, "alice", null);
    var limit = new QuotaTracker.Limit(account, BYTES_PER_SECOND);
    var fetchedBytes = new long[consumerCount];
    var resumeTimesMs = new long[consumerCount];
    var wasRefused = new boolean[consumerCount];
    for (long nowMs = 0; nowMs < DURATION_MS; nowMs++) {
      for (int index = 0; index < consumerCount; index++) {
        if (resumeTimesMs[index] <= nowMs) {
          long nowNanos = MILLISECONDS.toNanos(nowMs);
          int allowanceBytes = tracker.getAllowance(limit, wasRefused[index], nowNanos);
          wasRefused[index] = allowanceBytes <= BYTES_PER_SECOND;
          fetchedBytes[index] += allowanceBytes;
          resumeTimesMs[index] =
              nowMs + tracker.charge(limit, allowanceBytes, nowNanos) + index + 1;
        }
      }
    }
    return fetchedBytes;
  }
}
