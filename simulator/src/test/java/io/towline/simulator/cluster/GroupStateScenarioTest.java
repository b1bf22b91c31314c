package io.towline.simulator.cluster;

import io.towline.simulator.SeedSuite;
import org.junit.jupiter.api.Test;

class GroupStateScenarioTest {
  @Test
  void keepsTheOrderOfGroupStateUnderDelayedRequests() {
    SeedSuite.assertSeedsPass("group-states", new GroupStateScenario(), 40)
        .assertReached(
            "share group deleted",
            "share offsets deleted",
            "share acknowledgement confirmed",
            "InitializeShareGroupStateRequest delayed",
            "DeleteShareGroupStateRequest delayed",
            "ConsumerGroupHeartbeatRequest delayed",
            "ShareGroupHeartbeatRequest delayed",
            "StreamsGroupHeartbeatRequest delayed",
            "CONSUMER assignment",
            "SHARE assignment",
            "STREAMS assignment");
  }
}
