package io.towline.controller.balance.plan;

import static io.towline.controller.balance.plan.ModelCluster.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
  private final ModelCluster cluster = new ModelCluster(1);

  @Test
  void spreadsBusyLeadersWithoutCopying() {
    cluster.addBrokers(3, 3);
    for (int index = 0; index < 30; index++) {
      cluster.addPartition(100 * MIB, index < 3 ? MIB : 1_000, 0, 1, 2);
    }
    assertThat(cluster.applyPlans()).allMatch(move -> move.listAddedReplicas().length == 0);
    assertThat(cluster.getMaxRatio(Metric.LEADER_TRAFFIC)).isLessThan(1.02);
    assertThat(cluster.sumLoads(Metric.LEADERS)).containsOnly(10);
  }

  @Test
  void copiesBusyPartitionThatNoFollowerCanLead() {
    cluster.addBrokers(4, 1);
    for (int index = 0; index < 40; index++) {
      cluster.addPartition(100 * MIB, index < 4 ? MIB : 0, index / 10);
    }
    cluster.applyPlans();
    assertThat(cluster.sumLoads(Metric.LEADER_TRAFFIC)).containsOnly(MIB);
    assertThat(cluster.sumLoads(Metric.REPLICAS)).containsOnly(10);
  }

  @Test
  void spreadsEmptyPartitionsByCount() {
    cluster.addBrokers(3, 1);
    for (int index = 0; index < 8; index++) {
      cluster.addPartition(0, 0, index % 3, (index + 1) % 3, (index + 2) % 3);
    }
    cluster.addBrokers(1, 1);
    assertThat(
            cluster.applyPlans().stream().mapToInt(move -> move.listAddedReplicas().length).sum())
        .isEqualTo(6);
    assertThat(cluster.sumLoads(Metric.REPLICAS)).containsOnly(6);
    assertThat(cluster.sumLoads(Metric.LEADERS)).containsOnly(2);
  }

  @Test
  void balancesWithinRacksOfDifferentSize() {
    cluster.addBrokers(12, 3).addRandomPartitions(600, 3, 1).addBrokers(4, 3).applyPlans();
    long[] sizesBytes = cluster.sumLoads(Metric.BYTES);
    double rackBytes = Arrays.stream(sizesBytes).sum() / 3.0;
    for (int brokerId = 0; brokerId < sizesBytes.length; brokerId++) {
      assertThat(sizesBytes[brokerId] / (rackBytes / (brokerId % 3 == 0 ? 6 : 5)))
          .isBetween(0.9, 1.1);
    }
    assertThat(cluster.assignments).allMatch(replicas -> cluster.countRacks(replicas) == 3);
  }

  @Test
  void rebuildsOnlyWithinTheRack() {
    cluster.addBrokers(7, 3).addRandomPartitions(100, 2, 0).goals.clear();
    cluster.roles.put(1, BrokerRole.LOST);
    assertThat(cluster.computePlan().moves())
        .hasSize((int) cluster.sumLoads(Metric.REPLICAS)[1])
        .allSatisfy(move -> assertThat(move.target()).contains(4).doesNotContain(1));
    cluster.roles.put(4, BrokerRole.UNAVAILABLE);
    assertThat(cluster.computePlan().moves()).isEmpty();
    assertThat(cluster.computePlan().blockedCounts()).containsOnlyKeys(MoveReason.REBUILD);
  }

  @Test
  void drainsWholeRackIntoTheOthers() {
    cluster.addBrokers(6, 3).addRandomPartitions(60, 3, 0);
    cluster.roles.putAll(Map.of(0, BrokerRole.DRAINING, 3, BrokerRole.DRAINING));
    cluster.applyPlans();
    assertThat(cluster.sumLoads(Metric.REPLICAS)[0] + cluster.sumLoads(Metric.REPLICAS)[3])
        .isZero();
    assertThat(cluster.assignments).allMatch(replicas -> cluster.countRacks(replicas) == 2);
  }

  @Test
  void reportsDrainThatWouldLowerTheReplicationFactor() {
    cluster.addBrokers(3, 1).addRandomPartitions(5, 3, 0).goals.clear();
    cluster.roles.put(0, BrokerRole.DRAINING);
    assertThat(cluster.computePlan().moves()).isEmpty();
    assertThat(cluster.computePlan().blockedCounts()).isEqualTo(Map.of(MoveReason.DRAIN, 5));
  }

  @Test
  void keepsInSyncReplicaWhileAnotherLags() {
    cluster.addBrokers(5, 1).addPartition(MIB, 0, 0, 1, 2);
    cluster.roles.putAll(Map.of(0, BrokerRole.DRAINING, 1, BrokerRole.UNAVAILABLE));
    assertThat(cluster.computePlan().moves()).isEmpty();
    cluster.roles.put(1, BrokerRole.LOST);
    assertThat(cluster.computePlan().moves().getFirst().target()).containsOnly(2, 3, 4);
  }

  @Test
  void repairsRackViolationOfManualPartition() {
    cluster.addBrokers(9, 3).addPartition(MIB, 0, 0, 3, 6);
    cluster.manualPartitions.add(0);
    assertThat(cluster.applyPlans()).extracting(Move::reason).containsExactly(MoveReason.RACK);
    assertThat(cluster.countRacks(cluster.assignments.getFirst())).isEqualTo(3);
    assertThat(cluster.assignments.getFirst()[0]).isZero();
  }

  @Test
  void relievesFillingDisk() {
    cluster.addBrokers(3, 1);
    for (int index = 0; index < 270; index++) {
      cluster.addPartition(100 * MIB, 0, index % 3);
    }
    cluster.capacitiesBytes.put(0, 10_000 * MIB);
    assertThat(cluster.applyPlans()).allMatch(move -> move.reason() == MoveReason.DISK);
    assertThat(cluster.sumLoads(Metric.BYTES)[0]).isBetween(7_900 * MIB, 8_000 * MIB);
  }

  @Test
  void copiesBetweenKindsOnlyForDrainOrCommand() {
    cluster.addBrokers(2, 1).addRandomPartitions(60, 1, 0).addBroker("rack-0", false);
    assertThat(cluster.computePlan().moves()).noneMatch(move -> move.target()[0] == 2);
    cluster.goals.add(PlanInput.Goal.MIX_BROKER_KINDS);
    assertThat(cluster.computePlan().moves()).anyMatch(move -> move.target()[0] == 2);
    cluster.goals.clear();
    cluster.roles.putAll(Map.of(0, BrokerRole.DRAINING, 1, BrokerRole.DRAINING));
    assertThat(cluster.computePlan().moves()).hasSize(60);
  }

  @Test
  void changesReplicationFactor() {
    cluster.addBrokers(6, 3).addRandomPartitions(48, 2, 0).applyPlans();
    for (int factor : List.of(3, 1)) {
      cluster.replicationFactors.put(ModelCluster.getTopicId(0), factor);
      cluster.applyPlans();
      assertThat(cluster.assignments)
          .allMatch(
              replicas -> replicas.length == factor && cluster.countRacks(replicas) == factor);
      assertThat(Arrays.stream(cluster.sumLoads(Metric.REPLICAS)).max().orElseThrow())
          .isLessThanOrEqualTo(8 * factor + 1);
    }
  }
}
