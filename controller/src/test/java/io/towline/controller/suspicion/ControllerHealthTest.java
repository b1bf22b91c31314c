package io.towline.controller.suspicion;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Instants;
import io.towline.metadata.MetadataImage;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ControllerHealthTest {
  private static final long HEARTBEAT_MS = 1_000;

  private final ControllerHealth health = new ControllerHealth(300, HEARTBEAT_MS);

  @Test
  void confirmsOnlyASilenceThatHadExceededItsTimeoutAtTheEarlierCheck() {
    runCheck(1_800, /* isHalfUnresponsive= */ false);
    assertThat(health.isSilenceConfirmed(HEARTBEAT_MS, 600)).isFalse();

    runCheck(2_600, /* isHalfUnresponsive= */ false);
    assertThat(health.isSilenceConfirmed(HEARTBEAT_MS, 600)).isTrue();
    assertThat(health.isSilenceConfirmed(HEARTBEAT_MS, 1_000)).isFalse();
    assertThat(health.isSilenceConfirmed(HEARTBEAT_MS, Long.MAX_VALUE)).isFalse();
  }

  @Test
  void confirmsNoSilenceAcrossACheckAtWhichHalfWereUnresponsive() {
    runCheck(1_800, /* isHalfUnresponsive= */ false);
    runCheck(2_600, /* isHalfUnresponsive= */ true);
    runCheck(3_400, /* isHalfUnresponsive= */ false);

    assertThat(health.isSilenceConfirmed(HEARTBEAT_MS, 600)).isFalse();
  }

  private void runCheck(long nowMs, boolean isHalfUnresponsive) {
    var changes =
        new ChangeSet(
            MetadataImage.EMPTY,
            MetadataImage.EMPTY,
            new Instants(nowMs, nowMs),
            new SplittableRandom(1));
    assertThat(health.checkReliability(changes, isHalfUnresponsive)).isFalse();
  }
}
