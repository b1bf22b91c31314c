package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MIB;
import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.log.ImageRecords;
import io.towline.metadata.log.TopologyRecords;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import io.towline.protocol.extension.balance.Hotspots;
import io.towline.protocol.extension.balance.MoveReason;
import io.towline.protocol.extension.balance.TopologyReport;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands, in a cluster whose log has no switch, as after a swap from stock. */
class BalanceCommandTest {
  private final BalancedCluster cluster =
      new BalancedCluster(Map.of(BalanceSettings.ENABLE_AT_BOOTSTRAP.name(), "false"))
          .startBrokers(0, 3)
          .createTopic("events", 12, 3)
          .startBrokers(3, 6);

  private BalancePlan computePlan(BalanceCommand command) {
    return BalanceRequests.decodeReport(
        cluster.sendQuery(new Query.DryRun(command)), BalancePlan.class);
  }

  private void runCommand(BalanceCommand command) {
    assertThat(cluster.sendCommand(command)).isEqualTo(ErrorCode.NONE);
    cluster.runFor(MINUTE_MS);
  }

  @Test
  void measuresManyBrokersFasterWhileAToolWaits() {
    var large =
        new BalancedCluster(Map.of(BalanceSettings.ENABLE_AT_BOOTSTRAP.name(), "false"))
            .startBrokers(0, 30)
            .createTopic("events", 9_000, 3);
    // These 60 requests take 5.7 s of the regular budget, and 8 steps at 8 requests each.
    int stepCount = 0;
    for (; !large.getStatus().isLoadComplete(); stepCount++) {
      large.controller.runFor(Balancer.STEP_INTERVAL_MS, IntStream.range(0, 30).toArray());
      large.controller.brokerLogs.deliverResponses();
    }

    assertThat(stepCount).isLessThan(17);
  }

  @Test
  void onlyReportsUntilEnabled() {
    cluster.cordonedIds.add(0);
    cluster.runFor(20 * MINUTE_MS);
    assertThat(cluster.controller.brokerLogs.getRequestCount()).isZero();
    assertThat(computePlan(new BalanceCommand.SetEnabled(true)).isLoadComplete()).isFalse();
    cluster.runFor(5_000);
    BalancePlan plan = computePlan(new BalanceCommand.SetEnabled(true));
    assertThat(plan.isLoadComplete()).isTrue();
    assertThat(plan.copiedBytes()).isEqualTo(24 * 100 * MIB);
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.getStatus().isEnabled()).isFalse();
    assertThat(cluster.takeReassignmentCount()).isZero();

    runCommand(new BalanceCommand.SetEnabled(true));
    assertThat(cluster.countReplicas(0)).isZero();
    assertThat(cluster.getStatus().progress().copiedBytes()).isEqualTo(plan.copiedBytes());
    runCommand(new BalanceCommand.SetEnabled(false));
    cluster.startBrokers(7, 9).runFor(MINUTE_MS);
    assertThat(cluster.countReplicas(7)).isZero();
  }

  /** A new topic's initial size counts as traffic at first, which may use the 8% tolerance. */
  @ParameterizedTest
  @CsvSource({"0, 17", "20, 16"})
  void rebalancesOnceAndAdoptsManualPartitionsOnRequest(int delayMinutes, int maxReplicaCount) {
    assertThat(cluster.sendCommand(new BalanceCommand.Start(false))).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.PLANNING);
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.liveIds).allMatch(id -> cluster.countReplicas(id) == 6);
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);
    for (int index = 0; index < 20; index++) {
      cluster.controller.createTopic("manual-" + index, 0, 1, 2);
    }
    cluster.runFor(delayMinutes * MINUTE_MS);
    runCommand(new BalanceCommand.Start(false));
    assertThat(cluster.countReplicas(0)).isEqualTo(20);
    runCommand(new BalanceCommand.Start(true));
    assertThat(cluster.countReplicas(0)).isBetween(16, maxReplicaCount);
  }

  @Test
  void drainsBrokerAndKeepsNewPartitionsAway() {
    runCommand(new BalanceCommand.Drain(List.of(0)));
    cluster.controller.startNewEpoch();
    cluster.createTopic("later", 6, 3);
    assertThat(cluster.countReplicas(0)).isZero();
    assertThat(cluster.countReplicas(3)).isEqualTo(18);
    runCommand(new BalanceCommand.Undrain(List.of(0)));
    cluster.createTopic("latest", 6, 3);
    assertThat(cluster.countReplicas(0)).isPositive();
  }

  @Test
  void reportsBlockedDrain() {
    runCommand(new BalanceCommand.Drain(List.of(0, 3, 4, 5)));
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.BLOCKED);
    assertThat(cluster.getStatus().blockedCounts()).isEqualTo(Map.of(MoveReason.DRAIN, 12));
    runCommand(new BalanceCommand.Undrain(List.of(3)));
    assertThat(cluster.countReplicas(0)).isZero();
  }

  @Test
  void cancelRevertsOnlyItsOwnMoves() {
    cluster.isCatchingUp = false;
    cluster.controller.reassignPartition("events", 3, 4, 5);
    runCommand(new BalanceCommand.Drain(List.of(0)));
    assertThat(cluster.listReassignments()).hasSizeGreaterThan(1);
    runCommand(new BalanceCommand.Cancel());
    assertThat(cluster.listReassignments()).singleElement().matches(entry -> entry.index() == 0);
    assertThat(cluster.countReplicas(0)).isEqualTo(12);
    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.IDLE);
  }

  @Test
  void changesReplicationFactor() {
    for (int factor : List.of(4, 2)) {
      runCommand(new BalanceCommand.SetReplicationFactor("events", factor));
      assertThat(cluster.listPartitions())
          .allMatch(entry -> entry.partition().replicas().length == factor);
      assertThat(cluster.getStatus().replicationFactors()).isEmpty();
    }
  }

  @Test
  void factorDecreaseWaitsForOnlyReplicaOfRack() {
    cluster.controller.createTopic("spread", 0, 3, 1, 2);
    cluster.killBrokers(2);
    runCommand(new BalanceCommand.SetReplicationFactor("spread", 3));
    assertThat(cluster.getStatus().blockedCounts()).containsOnlyKeys(MoveReason.REPLICATION_FACTOR);
    cluster.startBrokers(2, 3).runFor(MINUTE_MS);
    assertThat(getReplicas("spread")).hasSize(3).contains(1, 2);
  }

  @Test
  void factorDecreaseDropsReplicaOfDrainedRack() {
    cluster.controller.createTopic("spread", 0, 3, 1, 2);
    cluster.killBrokers(2, 5);
    runCommand(new BalanceCommand.SetReplicationFactor("spread", 3));
    runCommand(new BalanceCommand.Drain(List.of(2, 5)));
    assertThat(getReplicas("spread")).containsExactly(0, 3, 1);
  }

  @Test
  void drainedBrokerStaysRegisteredWhileItHasAReplica() {
    runCommand(new BalanceCommand.Drain(List.of(5)));
    cluster.controller.createTopic("late", 0, 1, 2, 3, 4, 5);

    assertThat(cluster.controller.call(new UnregisterBrokerRequest(5)).errorMessage())
        .contains("Broker 5 is being drained", "towline broker undrain 5");

    runCommand(new BalanceCommand.Undrain(List.of(5)));
    assertThat(cluster.controller.call(new UnregisterBrokerRequest(5)).errorCode()).isZero();
  }

  @Test
  void cancelEndsFactorChangeAboveBrokerCount() {
    cluster.killBrokers(5);
    runCommand(new BalanceCommand.SetReplicationFactor("events", 6));
    cluster.controller.call(new UnregisterBrokerRequest(5));
    cluster.runFor(MINUTE_MS);
    assertThat(cluster.getStatus().replicationFactors()).containsEntry("events", 6);
    runCommand(new BalanceCommand.Cancel());
    cluster.startBrokers(6, 7).runFor(MINUTE_MS);
    assertThat(getReplicas("events")).hasSize(3);
  }

  @Test
  void cancelLeavesOperatorsReassignmentToTargetOfMove() {
    cluster.isCatchingUp = false;
    cluster.controller.createTopic("single", 3, 4, 5);
    runCommand(new BalanceCommand.Drain(List.of(5)));
    assertThat(getReplicas("single")).containsExactly(3, 4, 2, 5);
    cluster.controller.reassignPartition("single", 3, 4, 2);
    runCommand(new BalanceCommand.Cancel());
    assertThat(getReplicas("single")).containsExactly(3, 4, 2, 5);
  }

  private int[] getReplicas(String topicName) {
    return requireNonNull(cluster.controller.getImage().getTopic(topicName))
        .requirePartition(0)
        .replicas();
  }

  @Test
  void refusesInvalidCommandsAndStoresNothing() {
    cluster.controller.takeRecords();
    Map.<BalanceCommand, ErrorCode>of(
            new BalanceCommand.Drain(List.of(0, 9)), ErrorCode.BROKER_ID_NOT_REGISTERED,
            new BalanceCommand.Drain(List.of(0, 1, 2, 3, 4, 5)),
                ErrorCode.INVALID_REPLICA_ASSIGNMENT,
            new BalanceCommand.SetReplicationFactor("absent", 2),
                ErrorCode.UNKNOWN_TOPIC_OR_PARTITION,
            new BalanceCommand.SetReplicationFactor("events", 7),
                ErrorCode.INVALID_REPLICATION_FACTOR,
            new BalanceCommand.SetReplicationFactor("events", 1),
                ErrorCode.INVALID_REPLICATION_FACTOR)
        .forEach((command, error) -> {
          assertThat(cluster.sendCommand(command)).isEqualTo(error);
          assertThat(cluster.sendQuery(new Query.DryRun(command)).errorCode())
              .isEqualTo(error.code());
        });
    assertThat(cluster.controller.takeRecords()).isEmpty();
  }

  @Test
  void requiresPermissionOnTheCluster() {
    cluster.controller.setAuthorizer((_, _, _, _, _) -> false);
    assertThat(cluster.sendCommand(new BalanceCommand.Start(false)))
        .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    assertThat(cluster.sendQuery(new Query.Status()).errorCode())
        .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code());
  }

  @Test
  void reportsLoadAndHotspots() {
    cluster.byteRates = entry -> entry.index() == 5 ? MIB : 0;
    cluster.getStatus();
    cluster.runFor(MINUTE_MS);
    Hotspots hotspots =
        BalanceRequests.decodeReport(cluster.sendQuery(new Query.Busiest()), Hotspots.class);
    assertThat(hotspots.topics()).extracting(Hotspots.Topic::byteRate).containsExactly(MIB);
    Hotspots.Partition busiest = hotspots.partitions().getFirst();
    assertThat(busiest.index()).isEqualTo(5);
    assertThat(cluster.getStatus().brokers().get(busiest.leaderId()).usage().leaderByteRate())
        .isEqualTo(MIB);
  }

  // journal/bugs/other/U-700-status-page.md
  @Test
  void ranksAStoppedPartitionBelowAnActiveOne() {
    cluster.byteRates = entry -> entry.index() == 5 ? 10 * MIB : entry.index() == 4 ? MIB : 0;
    cluster.getStatus();
    cluster.runFor(MINUTE_MS);
    assertThat(findBusiestPartitionIndex()).isEqualTo(5);

    cluster.byteRates = entry -> entry.index() == 4 ? MIB : 0;
    cluster.runFor(MINUTE_MS);

    assertThat(findBusiestPartitionIndex()).isEqualTo(4);
  }

  private int findBusiestPartitionIndex() {
    return BalanceRequests.decodeReport(cluster.sendQuery(new Query.Busiest()), Hotspots.class)
        .partitions()
        .getFirst()
        .index();
  }

  // journal/bugs/other/U-426-operator-commands-need-cluster-action.md
  @Test
  void reportsTheTopologyWithoutCredentialsAclsOrOtherConfigs() throws IOException {
    cluster.killBrokers(5);
    cluster.controller.commitRecords(
        new ConfigRecord(ConfigResource.TOPIC, "events", "min.insync.replicas", "3"),
        new ConfigRecord(ConfigResource.BROKER, "1", "ssl.key.password", "secret"),
        new UserScramCredentialRecord(
            "alice", (byte) 1, new byte[1], new byte[1], new byte[1], 4096),
        new AccessControlEntryRecord(
            new Uuid(5, 5), (byte) 2, "events", (byte) 3, "User:alice", "*", (byte) 8, (byte) 3));

    MetadataImage topology =
        TopologyRecords.decodeImage(
            BalanceRequests.decodeReport(
                cluster.sendQuery(new Query.Topology()), TopologyReport.class));

    assertThat(topology.partitionCount()).isEqualTo(12);
    assertThat(topology.getBrokers())
        .filteredOn(Broker::isFenced)
        .map(Broker::id)
        .containsExactly(5);
    assertThat(ImageRecords.list(topology))
        .doesNotHaveAnyElementsOfTypes(
            UserScramCredentialRecord.class, AccessControlEntryRecord.class)
        .filteredOn(ConfigRecord.class::isInstance)
        .contains(new ConfigRecord(ConfigResource.TOPIC, "events", "min.insync.replicas", "3"))
        .allMatch(record -> ((ConfigRecord) record).name().equals("min.insync.replicas"));
  }
}
