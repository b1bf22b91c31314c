package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownQuotaBugsTest {
  /** Produce version 3 with acks=1 and no topics: 22 bytes after the size. */
  private static final String PRODUCE_FRAME_HEX =
      "00000016" + "0000000300000007ffff" + "ffff0001000003e800000000";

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
}
