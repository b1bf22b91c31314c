package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRecreationBugsTest {
  // journal/bug-R-61-predecessor-acknowledges.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesNothingInThePredecessorOfARecreatedTopic(boolean isSplit) throws IOException {
    var fixture = new LeaseGapFixture();
    if (isSplit) {
      fixture.isQuorumReachable = false;
      fixture.expireLease();
    }
    fixture.recreateTopic();

    var write = fixture.produce();
    fixture.cluster.runFor(3_000);
    fixture.deliverMetadata();
    ErrorCode error = fixture.cluster.awaitError(write);

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }
}
