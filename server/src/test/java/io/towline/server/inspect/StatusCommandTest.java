package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.server.status.ClusterStatus;
import io.towline.server.status.ClusterStatus.BrokerStatus;
import io.towline.server.status.ClusterStatus.Lag;
import io.towline.server.status.ClusterStatus.Partitions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void listsTenUnhealthyBrokers() {
    assertThat(formatWithFencedBrokers(10)).contains("  10     fenced").doesNotContain("more");
  }

  @Test
  void countsFurtherUnhealthyBrokers() {
    assertThat(formatWithFencedBrokers(300))
        .contains("300 registered, 0 active", "  10     fenced", "290 more", "--json")
        .doesNotContain("  11     fenced");
  }

  private static String formatWithFencedBrokers(int brokerCount) {
    List<BrokerStatus> brokers =
        IntStream.rangeClosed(1, brokerCount)
            .mapToObj(id -> new BrokerStatus(id, "fenced", null, new Lag(0, 0, false), null))
            .toList();
    return StatusCommand.formatText(
        new ClusterStatus(1, 1, 0, "4.4-IV2", List.of(), brokers, new Partitions(0, 0, 0, 0, 0)));
  }
}
