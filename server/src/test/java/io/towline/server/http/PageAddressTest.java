package io.towline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageAddressTest {
  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, broker-1, broker-1:9640",
    "::, fd00::1, [fd00::1]:9640",
    "10.0.0.5, broker-1, 10.0.0.5:9640",
    "127.0.0.1, localhost, 127.0.0.1:9640",
    "127.0.0.1, broker-1, ''"
  })
  void choosesAnAddressThatOtherMachinesReach(
      String listenerHost, String advertisedHost, String expected) {
    assertThat(
            PageAddress.chooseAddress(
                InetSocketAddress.createUnresolved(listenerHost, 9640), advertisedHost))
        .isEqualTo(expected);
  }
}
