package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The quotas of a broker's listeners, on real sockets. */
@Timeout(60)
class QuotaEnforcementTest {
  @Test
  void chargesNoAccountBeforeTheLogin() throws IOException {
    try (var broker = new QuotaServer(Map.of(), "request_percentage", 1)) {
      assertThat(QuotaServer.isServed(broker.saslPort)).isTrue();
      assertThat(broker.quotas.getStatus().activeAccounts()).isEmpty();

      assertThat(QuotaServer.isServed(broker.clientPort)).isTrue();
      assertThat(broker.quotas.getStatus().activeAccounts()).hasSize(1);
    }
  }

  @Test
  void servesTheInterBrokerListenerBeyondTheConnectionRate() throws IOException {
    try (var broker =
        new QuotaServer(Map.of("max.connection.creation.rate", "1"), "producer_byte_rate", 1)) {
      for (int index = 0; index < 30; index++) {
        assertThat(QuotaServer.isServed(broker.interBrokerPort)).isTrue();
      }

      assertThat(broker.quotas.getStatus().throttleCounts())
          .containsEntry("connection_creation_rate", 0L);
    }
  }
}
