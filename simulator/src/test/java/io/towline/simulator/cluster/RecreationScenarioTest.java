package io.towline.simulator.cluster;

import io.towline.simulator.SeedSuite;
import org.junit.jupiter.api.Test;

class RecreationScenarioTest {
  @Test
  void takesNoHintForAProofUnderRejectedPacketsAndLaggingMetadata() {
    SeedSuite.assertSeedsPass("recreation", new RecreationScenario(), 60)
        .assertReached(
            "name reused beside a broker that lacks the deletion",
            "rejected controller reelected",
            "controlled shutdown completed",
            "forwarded change timed out");
  }
}
