package io.towline.network.transport.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.ClientTraffic;
import org.junit.jupiter.api.Test;

class ClientCountersTest {
  @Test
  void boundsEachIntervalAndAdmitsNewClientsInTheNext() {
    var counters = new ClientCounters();
    for (int index = 0; index < 2 * ClientCounters.MAX_CLIENT_COUNT; index++) {
      counters.recordBytes("client-" + index, 1, 0);
    }
    counters.recordBytes("client-0", 4, 2);
    assertThat(counters.takeTraffic())
        .hasSize(ClientCounters.MAX_CLIENT_COUNT)
        .contains(new ClientTraffic("client-0", 5, 2));

    counters.recordBytes(null, 3, 0);
    counters.recordBytes("idle", 0, 0);
    assertThat(counters.takeTraffic()).containsExactly(new ClientTraffic("", 3, 0));
  }
}
