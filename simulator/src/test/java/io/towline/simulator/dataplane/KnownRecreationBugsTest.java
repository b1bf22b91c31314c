package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRecreationBugsTest {
  // journal/bugs/replication/R-061-predecessor-acknowledges.md
  @ParameterizedTest
  @CsvSource({"true, true", "false, false", "false, true"})
  void acknowledgesNothingInThePredecessorOfARecreatedTopic(
      boolean hasLease, boolean isQuorumReachable) throws IOException {
    var fixture = new LeaseGapFixture();
    fixture.isQuorumReachable = isQuorumReachable;
    if (!hasLease) {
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

  // journal/bugs/replication/R-061-predecessor-acknowledges.md
  @Test
  void acknowledgesNothingJustAfterAnOutageIfTheTopicIsRecreated() throws IOException {
    var fixture = new LeaseGapFixture();
    fixture.expireLease();
    fixture.isQuorumReachable = false;
    var outageWrite = fixture.produce();
    fixture.cluster.runFor(1_500);
    assertThat(fixture.cluster.awaitError(outageWrite)).isEqualTo(ErrorCode.NONE);
    fixture.isQuorumReachable = true;
    fixture.recreateTopic();

    ErrorCode error = fixture.cluster.awaitError(fixture.produce());

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }
}
