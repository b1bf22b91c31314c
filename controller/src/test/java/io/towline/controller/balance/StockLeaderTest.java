package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Balancing takes a leadership from a stock broker only on command. */
class StockLeaderTest {
  private final BalancedCluster cluster = new BalancedCluster(Map.of());
  private final List<Integer> initialLeaderIds;

  StockLeaderTest() {
    cluster.startsStockBrokers = true;
    cluster.startBrokers(0, 3).createTopic("events", 24, 3);
    initialLeaderIds = listLeaderIds();
    cluster.startBrokers(3, 6).runFor(2 * MINUTE_MS);
  }

  private List<Integer> listLeaderIds() {
    return cluster.listPartitions().stream().map(entry -> entry.partition().leader()).toList();
  }

  @Test
  void keepsLeadershipsOfStockBrokerWithUnknownClients() {
    assertThat(listLeaderIds()).isEqualTo(initialLeaderIds);
    assertThat(cluster.liveIds)
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isEqualTo(12));
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);

    cluster.takeReassignmentCount();
    cluster.runFor(30 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);
  }

  @Test
  void movesLeadershipsOnCommandAsItsDryRunReports() {
    var command = new BalanceCommand.Start(false);
    BalancePlan plan =
        BalanceRequests.decodeReport(
            cluster.sendQuery(new Query.DryRun(command)), BalancePlan.class);
    cluster.takeReassignmentCount();
    cluster.sendCommand(command);
    cluster.runFor(2 * MINUTE_MS);

    assertThat(listLeaderIds()).contains(3, 4, 5);
    assertThat(plan.moveCount()).isEqualTo(cluster.takeReassignmentCount());
  }
}
