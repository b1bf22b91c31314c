package io.towline.simulator;

import org.junit.jupiter.api.Test;

/** The fixed set of seeds. {@code scripts/simulate --scenario disk-loss} runs more. */
class DiskLossScenarioTest {
  private static final int SEED_COUNT = 3000;

  @Test
  void keepsEveryPromiseUnderDenseDiskLosses() {
    SeedSuite.assertSeedsPass("disk-loss", new DiskLossScenario(), SEED_COUNT)
        .assertReached(
            "disk lost after ACKNOWLEDGEMENT",
            "disk lost after VOTE",
            "disk lost after SURVEY",
            "disk lost after COMMIT",
            "disk lost after COMMIT_DURING_RECOVERY",
            "disk lost after END_OF_RECOVERY",
            "disk lost on the best follower",
            "disk lost on the leader",
            "disk lost together with the power",
            "waited instead of losing commits");
  }
}
