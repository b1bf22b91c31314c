package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MIB;
import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteRateTest {
  @Test
  void countsWhatANewTopicReceivedBeforeItsFirstSample() {
    var cluster = new BalancedCluster(Map.of()).startBrokers(0, 3);
    cluster.runFor(MINUTE_MS / 2);
    // Each of its partitions has 100 MiB at once.
    cluster.createTopic("events", 3, 3).runFor(MINUTE_MS + 5_000);

    assertThat(cluster.getStatus().brokers())
        .hasSize(3)
        .allSatisfy(broker ->
            assertThat(broker.usage().leaderByteRate())
                .isCloseTo(100 * MIB / 90, withinPercentage(15)));
  }
}
