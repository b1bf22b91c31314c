package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.metadata.MetadataRecord;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test's last assertion states the right behavior, and is expected to fail. */
class KnownBalancerBugsTest {
  private final BalancedCluster cluster = new BalancedCluster(Map.of());

  private void startCluster() {
    cluster.startBrokers(0, 3);
    for (int index = 0; index < 6; index++) {
      cluster.controller.createTopic("manual-" + index, 0, 1, 2);
    }
  }

  // journal/bugs/replication/R-130-balancer-election-with-acks-one.md
  @Test
  void changesStockLeaderOnlyAfterItsApproval() {
    cluster.startsStockBrokers = true;
    startCluster();
    // No leader sends an AlterPartition.
    cluster.isCatchingUp = false;
    cluster.sendCommand(new BalanceCommand.Start(true));
    cluster.runFor(MINUTE_MS);

    assertThatThrownBy(() ->
            assertThat(cluster.listPartitions()).allMatch(entry -> entry.partition().leader() == 0))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-131-unrecorded-manual-assignment.md
  @Test
  void leavesAssignmentFromAnotherController() {
    startCluster();
    // Another controller's log has the same topics without the marks.
    cluster.controller.startNewEpoch(
        BalanceStore.listManualTopicIds(cluster.controller.getImage()).stream()
            .map(BalanceStore::createManualRemoval)
            .toArray(MetadataRecord[]::new));
    cluster.startBrokers(3, 6).runFor(MINUTE_MS);

    assertThatThrownBy(() -> assertThat(cluster.countReplicas(3)).isZero())
        .isInstanceOf(AssertionError.class);
  }
}
