package io.towline.network.transport.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.ConnectionException.Reason;
import java.net.ConnectException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialerTest {
  @ParameterizedTest
  @CsvSource({
    "-111, Verbindungsaufbau abgelehnt, REFUSED",
    "-101, Network is unreachable: refused.test, UNREACHABLE"
  })
  void classifiesAFailureByItsErrorNumber(int errorNumber, String text, Reason expectedReason) {
    var failure =
        new ConnectException(
            "finishConnect(..) failed with error(%d): %s".formatted(errorNumber, text));

    assertThat(Dialer.classifyFailure(failure).getReason()).isEqualTo(expectedReason);
  }
}
