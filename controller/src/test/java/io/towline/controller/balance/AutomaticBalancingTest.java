package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MIB;
import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.PartitionEntry;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AutomaticBalancingTest {
  private final BalancedCluster cluster =
      new BalancedCluster(Map.of("towline.controller.suspicion.timeout.ms", "5000"));

  /** Starts 6 brokers with 18 replicas each. */
  private void startCluster() {
    cluster.startBrokers(0, 6).createTopic("events", 36, 3).runFor(MINUTE_MS);
    cluster.takeReassignmentCount();
  }

  @Test
  void givesNewBrokersTheirShare() {
    startCluster();
    cluster.startBrokers(6, 9).runFor(10_000);
    assertThat(cluster.countReplicas(6)).isPositive();
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.liveIds)
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isEqualTo(12));
    assertThat(cluster.listPartitions()).allMatch(entry -> entry.partition().hasPreferredLeader());
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);
    assertThat(cluster.getStatus().progress().copiedBytes()).isEqualTo(36 * 100 * MIB);
    assertThat(BalanceStore.listMoves(cluster.controller.getImage())).isEmpty();
  }

  @Test
  void pacesMovesAndResumesThemAfterFailover() {
    startCluster();
    cluster.isCatchingUp = false;
    cluster.startBrokers(6, 9).runFor(20_000);
    int runningCount = cluster.listReassignments().size();
    assertThat(List.of(6, 7, 8))
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isBetween(1, 2));
    assertThat(cluster.listReassignments()).allMatch(entry -> entry.partition().isr().length == 3);

    cluster.controller.startNewEpoch();
    assertThat(cluster.getStatus().activity()).isNotEqualTo(Activity.IDLE);
    cluster.runFor(20_000);
    assertThat(List.of(6, 7, 8))
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isBetween(1, 2));
    assertThat(cluster.getStatus().progress().runningCount()).isGreaterThanOrEqualTo(runningCount);
    assertThat(cluster.getStatus().moves())
        .allMatch(move -> 2 * move.copiedBytes() == move.totalBytes());
    cluster.isCatchingUp = true;
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.liveIds)
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isEqualTo(12));
  }

  @Test
  void waitsForLaggingReplicasInsteadOfPlanningAroundThem() {
    startCluster();
    cluster.isCatchingUp = false;
    cluster.killBrokers(0);
    cluster.startBrokers(0, 1).startBrokers(6, 9).runFor(20_000);
    assertThat(cluster.listReassignments()).noneMatch(entry -> entry.partition().hasReplica(0));
    cluster.isCatchingUp = true;
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.liveIds)
        .allSatisfy(id -> assertThat(cluster.countReplicas(id)).isEqualTo(12));
    assertThat(cluster.getStatus().progress().copiedBytes()).isEqualTo(36 * 100 * MIB);
  }

  @Test
  void sendsOneMoveAtATimeToOverloadedBroker() {
    cluster.usesLeases = true;
    startCluster();
    cluster.isCatchingUp = false;
    cluster.controller.conditions.put(6, BrokerCondition.CPU_BOUND);
    cluster.startBrokers(6, 7).runFor(20_000);
    assertThat(cluster.countReplicas(6)).isOne();
    cluster.controller.conditions.put(6, BrokerCondition.NORMAL);
    cluster.runFor(20_000);
    assertThat(cluster.countReplicas(6)).isEqualTo(2);
  }

  @Test
  void drainsCordonedBrokerIncludingManualPartitions() {
    startCluster();
    cluster.controller.createTopic("manual", 0, 1, 2);
    cluster.cordonedIds.add(0);
    cluster.runFor(10_000);
    assertThat(cluster.countReplicas(0)).isLessThan(19);
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.countReplicas(0)).isZero();
    assertThat(cluster.countReplicas(3)).isEqualTo(37);
  }

  @Test
  void leavesManualPartitionsAndOperatorsReassignments() {
    cluster.startBrokers(0, 3).createTopic("reassigned", 1, 3);
    for (int index = 0; index < 8; index++) {
      cluster.controller.createTopic("manual-" + index, 0, 1, 2);
    }
    cluster.controller.reassignPartition("reassigned", 0, 1, 2);
    cluster.takeReassignmentCount();
    cluster.startBrokers(3, 6).runFor(20 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
  }

  @Test
  void yieldsToOperatorWhoReplacesMove() {
    cluster.startBrokers(0, 3).createTopic("events", 1, 3).startBrokers(3, 7);
    cluster.isCatchingUp = false;
    cluster.cordonedIds.add(0);
    cluster.runFor(20_000);
    assertThat(cluster.getStatus().moves()).hasSize(1);
    cluster.controller.reassignPartition("events", 4, 5, 6);
    cluster.runFor(20_000);
    assertThat(cluster.getStatus().moves()).isEmpty();
    assertThat(cluster.controller.getPartition("events").addingReplicas()).containsOnly(4, 5, 6);
  }

  @Test
  void rebuildsAbsentBrokerAfterTimeoutThatSurvivesFailover() {
    startCluster();
    cluster.killBrokers(0);
    cluster.runFor(10 * MINUTE_MS);
    cluster.controller.startNewEpoch();
    cluster.runFor(4 * MINUTE_MS + 50_000);
    assertThat(cluster.takeReassignmentCount()).isZero();
    cluster.runFor(2 * MINUTE_MS);
    assertThat(cluster.countReplicas(0)).isZero();
    assertThat(cluster.countReplicas(3)).isEqualTo(36);
    assertThat(cluster.controller.getBroker(0).isFenced()).isTrue();
    assertThat(BalanceStore.listAbsences(cluster.controller.getImage())).isEmpty();
  }

  @Test
  void copiesNothingForAbsentZoneOrItsGradualReturn() {
    startCluster();
    cluster.killBrokers(0, 3);
    cluster.runFor(20 * MINUTE_MS);
    cluster.startBrokers(0, 1).runFor(10 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
  }

  @Test
  void replacesDestinationThatIsLost() {
    cluster.startBrokers(0, 3).createTopic("events", 1, 3).startBrokers(3, 4);
    cluster.isCatchingUp = false;
    cluster.cordonedIds.add(0);
    cluster.runFor(20_000);
    cluster.killBrokers(3);
    cluster.isCatchingUp = true;
    cluster.startBrokers(6, 7).runFor(17 * MINUTE_MS);
    assertThat(cluster.controller.getPartition("events").replicas()).containsOnly(1, 2, 6);
  }

  @Test
  void repairsFillingDiskAndRackViolation() {
    startCluster();
    cluster.capacitiesBytes.put(0, 2_000 * MIB);
    cluster.controller.createTopic("one-rack", 1, 4);
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.countReplicas(0)).isEqualTo(16);
    cluster.runFor(16 * MINUTE_MS);
    assertThat(
            Arrays.stream(cluster.controller.getPartition("one-rack").replicas()).map(id -> id % 3))
        .doesNotHaveDuplicates();
  }

  @Test
  void changesNoLeaderForTrafficThatItHasMeasuredOnlyBriefly() {
    startCluster();
    cluster.controller.startNewEpoch(BalanceStore.createRunRecord(BalanceStore.Run.AUTOMATIC));
    cluster.byteRates = entry -> entry.partition().leader() == 0 ? 100_000 : 0;
    cluster.runFor(15_000);
    assertThat(cluster.takeReassignmentCount()).isZero();
    cluster.runFor(15_000);
    assertThat(cluster.takeReassignmentCount()).isPositive();
  }

  @Test
  void checksTrafficAgainOnceTheRatesOfNewControllerHaveSettled() {
    startCluster();
    cluster.controller.startNewEpoch(BalanceStore.createRunRecord(BalanceStore.Run.AUTOMATIC));
    cluster.runFor(30_000);
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);
    Set<Integer> busyIndexes = listLedIndexes(0);
    cluster.byteRates = entry -> busyIndexes.contains(entry.index()) ? 100_000 : 0;
    cluster.runFor(2 * MINUTE_MS);
    assertThat(listLedIndexes(0)).filteredOn(busyIndexes::contains).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void movesNothingForAnHourOfOscillatingLoad() {
    startCluster();
    // The partitions of half of the leaders get all traffic, and every ten minutes the others do.
    cluster.byteRates =
        entry -> (cluster.elapsedMs / (10 * MINUTE_MS) + entry.partition().leader()) % 2 * 20_000;
    cluster.runFor(60 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
  }

  @Test
  void spreadsLastingHotspotAndThenMovesNothingForAnHour() {
    startCluster();
    Set<Integer> busyIndexes = listLedIndexes(0);
    cluster.byteRates = entry -> busyIndexes.contains(entry.index()) ? 10_000 : 0;
    cluster.runFor(14 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
    cluster.runFor(4 * MINUTE_MS);
    assertThat(
            cluster.listPartitions().stream()
                .filter(entry -> busyIndexes.contains(entry.index()))
                .collect(groupingBy(entry -> entry.partition().leader(), counting()))
                .values())
        .allMatch(count -> count <= 2);
    cluster.takeReassignmentCount();
    cluster.runFor(60 * MINUTE_MS);
    assertThat(cluster.takeReassignmentCount()).isZero();
  }

  @Test
  void keepsLeadershipsOfExemptBroker() {
    cluster.usesLeases = true;
    startCluster();
    cluster.controller.exemptions.put(0, SuspicionExemption.SENDER);
    Set<Integer> ledIndexes = listLedIndexes(0);
    cluster.startBrokers(6, 9).runFor(MINUTE_MS);
    assertThat(listLedIndexes(0)).containsAll(ledIndexes);
    assertThat(cluster.countReplicas(0)).isEqualTo(12);
  }

  @Test
  void movesFollowersOfExemptBrokers() {
    cluster.usesLeases = true;
    startCluster();
    cluster.liveIds.forEach(id -> cluster.controller.exemptions.put(id, SuspicionExemption.SENDER));
    List<Integer> leaderIds = listLeaderIds();
    cluster.startBrokers(6, 9).runFor(MINUTE_MS);
    assertThat(listLeaderIds()).isEqualTo(leaderIds);
    assertThat(cluster.liveIds).allMatch(id -> cluster.countReplicas(id) == 12);
  }

  private List<Integer> listLeaderIds() {
    return cluster.listPartitions().stream().map(entry -> entry.partition().leader()).toList();
  }

  @Test
  void placesSmallTopicsOnLessLoadedBrokers() {
    startCluster();
    for (int index = 0; index < 4; index++) {
      cluster.controller.createTopic("manual-" + index, 0);
    }
    cluster.runFor(20_000);
    int replicaCount = cluster.countReplicas(0);
    for (int index = 0; index < 10; index++) {
      cluster.createTopic("small-" + index, 1, 3);
    }
    assertThat(cluster.countReplicas(0)).isEqualTo(replicaCount);
    cluster.createTopic("large", 12, 3);
    assertThat(cluster.countReplicas(0)).isGreaterThan(replicaCount);
  }

  @Test
  void addsPartitionsWithTheTopicsFactorDuringMove() {
    cluster.startBrokers(0, 3).createTopic("events", 1, 3).startBrokers(3, 6);
    cluster.isCatchingUp = false;
    cluster.cordonedIds.add(0);
    cluster.runFor(20_000);
    assertThat(cluster.controller.getPartition("events").replicas()).hasSize(4);
    cluster.controller.call(
        new CreatePartitionsRequest(
            List.of(new CreatePartitionsRequest.Topic("events", 2, null)), 0, false));
    assertThat(cluster.controller.getTopic("events").requirePartition(1).replicas()).hasSize(3);
  }

  private Set<Integer> listLedIndexes(int brokerId) {
    return cluster.listPartitions().stream()
        .filter(entry -> entry.partition().leader() == brokerId)
        .map(PartitionEntry::index)
        .collect(Collectors.toSet());
  }
}
