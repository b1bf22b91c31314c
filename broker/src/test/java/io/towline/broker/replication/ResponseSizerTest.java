package io.towline.broker.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseSizerTest {
  private static final int MAX_BYTES = 4 << 20;

  private final ResponseSizer sizer = new ResponseSizer(MAX_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void limitsTheQueueOfASlowLinkAtAnyDistance(int roundTripMs) {
    int bytesPerMs = 125_000;
    transferResponses(roundTripMs, bytesPerMs, /* isLagGrowing= */ false);
    assertThat(sizer.getSizeBytes() / bytesPerMs)
        .isBetween(ResponseSizer.TARGET_DELAY_MS / 2, 2 * ResponseSizer.TARGET_DELAY_MS);
  }

  @Test
  void growsToTheLimitOnAFastLink() {
    transferResponses(30, 1_250_000, /* isLagGrowing= */ false);
    assertThat(sizer.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void stopsYieldingWhileTheReplicaFallsFurtherBehind() {
    transferResponses(0, 125_000, /* isLagGrowing= */ true);
    assertThat(sizer.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  private void transferResponses(int roundTripMs, int bytesPerMs, boolean isLagGrowing) {
    for (int count = 0; count < 100; count++) {
      int sizeBytes = sizer.getSizeBytes();
      sizer.recordResponse(sizeBytes, roundTripMs + sizeBytes / bytesPerMs, isLagGrowing);
    }
  }
}
