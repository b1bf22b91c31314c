package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.ClusterStatus.BrokerStatus;
import io.towline.server.status.ClusterStatus.Lag;
import io.towline.server.status.ClusterStatus.Partitions;
import io.towline.server.status.PartitionHealth.Problem;
import io.towline.server.status.PartitionHealth.UnhealthyPartition;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void listsTenUnhealthyBrokers() {
    assertThat(formatWithFencedBrokers(10)).contains("  10     fenced").doesNotContain("more");
  }

  @Test
  void countsFurtherUnhealthyBrokers() {
    assertThat(formatWithFencedBrokers(300))
        .contains("300 registered, 0 active", "  10     fenced", "290 more", "--json")
        .doesNotContain("  11     fenced", "paused");
  }

  @Test
  void showsBuildsOfflineDirectoriesAndReassignments() {
    var lag = new Lag(0, 0, false);
    List<BrokerStatus> brokers =
        List.of(
            new BrokerStatus(
                1, "active", null, lag, null, "towline", "00abcd", Set.of(Uuid.METADATA_TOPIC_ID)),
            new BrokerStatus(2, "active", null, lag, null, "stock", null, Set.of()));
    assertThat(
            StatusText.formatStatus(
                new ClusterStatus(
                    1,
                    1,
                    0,
                    "4.4-IV2",
                    List.of(),
                    brokers,
                    new Partitions(1, 9, 0, 0, 3, 4, 1, 2, 3),
                    List.of(new UnhealthyPartition("orders", 7, Problem.UNDER_MIN_ISR, List.of(2))),
                    List.of("pair"),
                    true,
                    List.of("share.version"))))
        .contains(
            "2 registered, 1 active",
            "offline directories [AAAAAAAAAAAAAAAAAAAAAQ]",
            "Brokers on towline 00abcd: 1",
            "Brokers on stock: 2",
            "acknowledge one copy: 1, such as [pair]",
            "delete the cluster default towline.retention.paused",
            "disable --feature share.version'",
            "1 below their minimum ISR",
            "orders-7: under-min-isr, without brokers [2]",
            "Blocked reassignments: 2",
            "3 partitions left, 4 new replicas still copying");
  }

  private static String formatWithFencedBrokers(int brokerCount) {
    List<BrokerStatus> brokers =
        IntStream.rangeClosed(1, brokerCount)
            .mapToObj(id ->
                new BrokerStatus(
                    id, "fenced", null, new Lag(0, 0, false), null, "stock", null, Set.of()))
            .toList();
    return StatusText.formatStatus(
        new ClusterStatus(
            1,
            1,
            0,
            "4.4-IV2",
            List.of(),
            brokers,
            new Partitions(0, 0, 0, 0, 0, 0, 0, 0, 0),
            List.of(),
            List.of(),
            false,
            List.of()));
  }
}
