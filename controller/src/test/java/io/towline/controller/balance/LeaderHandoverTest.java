package io.towline.controller.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The balancer changes a Towline leader only once that has handed over its acks=1 records. */
class LeaderHandoverTest {
  private final BalancedCluster cluster = new BalancedCluster(Map.of());
  private final ControllerFixture controller = cluster.controller;
  private final SplittableRandom random = new SplittableRandom(1);

  LeaderHandoverTest() {
    cluster.isCatchingUp = false;
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(random))
              .setFeatures(PeerCapabilities.listBrokerFeatures())
              .build());
      cluster.liveIds.add(brokerId);
    }
    controller.createTopic("first", 0, 1, 2);
    controller.createTopic("second", 0, 1, 2);
  }

  /** Returns the topic whose leader is handing over. */
  private String startHandover() {
    controller.commitRecords(
        new RegisterControllerRecord(
            ControllerFixture.NODE_ID,
            IncarnationIds.generate(random),
            false,
            List.of(),
            PeerCapabilities.listControllerFeatures(600)));
    cluster.sendCommand(new BalanceCommand.Start(true));
    cluster.runFor(30_000);
    assertThat(cluster.listReassignments()).hasSize(1);
    PartitionEntry entry = cluster.listReassignments().getFirst();
    assertThat(entry.partition().leader()).isZero();
    return entry.topic().name();
  }

  private Partition assertRetainsReplicas(String topicName) {
    cluster.runFor(1_000);
    Partition partition = controller.getPartition(topicName);
    assertThat(partition.replicas()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(partition.isReassigning()).isFalse();
    assertThat(partition.hasPreferredLeader()).isTrue();
    assertThat(BalanceStore.listMoves(controller.getImage())).isEmpty();
    return partition;
  }

  @Test
  void electsAtTheLeadersApprovalAlsoAfterFailover() {
    String topicName = startHandover();
    controller.startNewEpoch();
    // A heartbeat tells the successor that the leader is not exempt.
    controller.runFor(100, 0, 1, 2);
    assertThat(controller.alterIsr(controller.buildIsrChange(topicName, 0, 1, 2)))
        .isEqualTo(ErrorCode.NEW_LEADER_ELECTED);
    assertThat(assertRetainsReplicas(topicName).isr()).hasSize(3);
  }

  @Test
  void keepsALeaderThatBecomesExemptBeforeItsApproval() {
    String topicName = startHandover();
    controller.exemptions.put(0, SuspicionExemption.SENDER);
    controller.runFor(100, 0, 1, 2);

    assertThat(controller.alterIsr(controller.buildIsrChange(topicName, 0, 1, 2)))
        .isEqualTo(ErrorCode.NONE);

    assertThat(assertRetainsReplicas(topicName).leader()).isZero();
  }

  @Test
  void retainsReplicaOfLeaderThatFails() {
    String topicName = startHandover();
    cluster.killBrokers(0);
    assertThat(assertRetainsReplicas(topicName).leader()).isPositive();
  }

  @Test
  void restoresPreferredLeaderIfFollowerFails() {
    String topicName = startHandover();
    cluster.killBrokers(controller.getPartition(topicName).replicas()[0]);
    assertThat(assertRetainsReplicas(topicName).leader()).isZero();
  }

  @Test
  void removesReplicaForOperatorsEqualAssignment() {
    String topicName = startHandover();
    int[] target = Arrays.copyOf(controller.getPartition(topicName).replicas(), 2);
    controller.reassignPartition(topicName, target);
    controller.alterIsr(controller.buildIsrChange(topicName, 0, 1, 2));
    cluster.runFor(1_000);
    assertThat(controller.getPartition(topicName).replicas()).containsExactly(target);
  }

  @Test
  void changesNoLeaderWhileAnEarlierControllerCouldTakeOver() {
    cluster.sendCommand(new BalanceCommand.Start(true));
    cluster.runFor(60_000);
    assertThat(cluster.takeReassignmentCount()).isZero();
  }
}
