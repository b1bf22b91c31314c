package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MIB;
import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import io.towline.protocol.extension.balance.MoveReason;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Moves that lack space or a broker: each progresses, gets a new target, or counts as blocked. */
class BlockedMoveTest {
  /** How long a command waits for blocked partitions. */
  private static final int BLOCKED_TIMEOUT_MS = 15_000;

  private final BalancedCluster cluster =
      new BalancedCluster(Map.of(BalanceSettings.ENABLE_AT_BOOTSTRAP.name(), "false"));
  private final ControllerFixture controller = cluster.controller;

  @Test
  void movesNoReplicaToABrokerWhoseDirectoriesAreEachTooSmall() {
    cluster.startBrokers(0, 3).createTopic("events", 6, 3).startBrokers(3, 4);
    assertThat(cluster.initialSizeBytes).isEqualTo(100 * MIB);
    cluster.capacitiesBytes.put(3, 90 * MIB);
    runCommand(new BalanceCommand.Start(false), MINUTE_MS);
    assertThat(cluster.countReplicas(3)).isZero();

    addSecondDirectory(3, 90 * MIB, 90 * MIB);
    cluster.runFor(5 * MINUTE_MS);
    runCommand(new BalanceCommand.Start(false), MINUTE_MS);

    assertThat(cluster.countReplicas(3)).isZero();
  }

  @Test
  void relievesADirectoryAt87PercentBesideOneAt65Percent() {
    cluster.startBrokers(0, 6).createTopic("events", 8, 3);
    runCommand(new BalanceCommand.SetEnabled(true), 20 * MINUTE_MS);
    assertThat(cluster.countReplicas(0)).isEqualTo(4);
    assertThat(cluster.countReplicas(1)).isEqualTo(4);

    cluster.capacitiesBytes.putAll(Map.of(0, 460 * MIB, 1, 460 * MIB));
    addSecondDirectory(0, 460 * MIB, 161 * MIB);
    cluster.runFor(20 * MINUTE_MS);
    assertThat(cluster.countReplicas(1)).as("the broker with one directory").isLessThan(4);

    assertThat(cluster.countReplicas(0)).isLessThan(4);
  }

  @Test
  void drainsABrokerThatIsLostDuringTheMoveOfItsOnlyPeer() {
    startMoveFromBroker0(0, 1);
    cluster.killBrokers(1);
    cluster.isCatchingUp = true;

    runCommand(new BalanceCommand.Drain(List.of(1)), 30 * MINUTE_MS);
    assertThat(controller.getPartition("events").isr()).hasSize(2).doesNotContain(1);

    assertThat(cluster.countReplicas(1)).isZero();
    assertThat(cluster.countReplicas(0)).isZero();
  }

  @Test
  void forgetsACompletedFactorChangeDuringAnotherMove() {
    startMoveFromBroker0(0, 1, 2);
    controller.createTopic("other", 3, 4, 5, 1);

    runCommand(new BalanceCommand.SetReplicationFactor("other", 3), MINUTE_MS);
    assertThat(controller.getPartition("other").replicas()).hasSize(3);
    BalanceStatus status = cluster.getStatus();
    assertThat(status.activity()).isEqualTo(Activity.MOVING);

    assertThat(status.replicationFactors()).isEmpty();
  }

  @Test
  void countsADrainAsBlockedIfItsDestinationStops() {
    startMoveFromBroker0(0, 1, 2);
    cluster.killBrokers(controller.getPartition("events").addingReplicas());
    cluster.runFor(MINUTE_MS);
    BalanceStatus status = cluster.getStatus();
    assertThat(status.activity()).isEqualTo(Activity.BLOCKED);

    // The command exits only if a count is present.
    assertThat(status.blockedCounts()).isEqualTo(Map.of(MoveReason.DRAIN, 1));
  }

  @Test
  void plansAgainWhenADrainIsRepeated() {
    cluster.startBrokers(0, 4);
    controller.createTopic("events", 0, 1, 2);
    cluster.capacitiesBytes.put(3, 50 * MIB);
    var drain = new BalanceCommand.Drain(List.of(0));
    runCommand(drain, 80_000);
    assertThat(cluster.getStatus().blockedCounts()).containsOnlyKeys(MoveReason.DRAIN);

    cluster.capacitiesBytes.remove(3);
    runCommand(drain, BLOCKED_TIMEOUT_MS);
    Activity activity = cluster.getStatus().activity();
    cluster.runFor(3 * MINUTE_MS);
    assertThat(cluster.countReplicas(0)).isZero();

    assertThat(activity).isNotEqualTo(Activity.BLOCKED);
  }

  @Test
  void retargetsAMoveWhoseOriginalReplicasAreAllLost() {
    startMoveFromBroker0(0, 1);
    cluster.killBrokers(1);
    cluster.isCatchingUp = true;
    cluster.runFor(5_000);
    cluster.killBrokers(0);

    runCommand(new BalanceCommand.SetEnabled(true), 20 * MINUTE_MS);

    assertThat(controller.getPartition("events").replicas()).hasSize(2).doesNotContain(0, 1);
    assertThat(controller.getPartition("events").isr()).hasSize(2);
  }

  @Test
  void replacesTwoLostBrokersOfOneTargetAfterAFailover() {
    startMoveFromBroker0(0, 1, 2);
    cluster.killBrokers(1, 2);
    cluster.isCatchingUp = true;
    cluster.runFor(5_000);
    controller.startNewEpoch();

    runCommand(new BalanceCommand.Drain(List.of(1, 2)), MINUTE_MS);

    assertThat(controller.getPartition("events").replicas()).containsExactlyInAnyOrder(3, 4, 5);
  }

  @Test
  void retargetsNoReassignmentOfAnOperator() {
    cluster.startBrokers(0, 6);
    controller.createTopic("events", 0, 1);
    controller.reassignPartition("events", 3, 1);
    cluster.killBrokers(1);

    runCommand(new BalanceCommand.Drain(List.of(1)), MINUTE_MS);

    assertThat(controller.getPartition("events").replicas()).containsExactly(3, 1, 0);
    assertThat(cluster.getStatus().blockedCounts()).containsOnlyKeys(MoveReason.DRAIN);
  }

  @Test
  void movesACopyElsewhereOnceItsVolumeFills() {
    startMoveFromBroker0(0, 1, 2);
    int destinationId = controller.getPartition("events").addingReplicas()[0];

    cluster.startBrokers(6, 7).capacitiesBytes.put(destinationId, 100 * MIB);
    cluster.runFor(MINUTE_MS);
    cluster.isCatchingUp = true;
    cluster.runFor(MINUTE_MS);

    assertThat(controller.getPartition("events").replicas())
        .hasSize(3)
        .doesNotContain(0, destinationId);
  }

  @Test
  void countsACopyToADirectoryBelowItsReserveAsBlocked() {
    startMoveFromBroker0(0, 1, 2);
    int destinationId = controller.getPartition("events").addingReplicas()[0];

    controller.fullDirectories.put(
        destinationId,
        new FullDirectories(Set.copyOf(controller.getBroker(destinationId).logDirs())));
    cluster.runFor(MINUTE_MS);

    assertThat(cluster.getStatus().activity()).isEqualTo(Activity.BLOCKED);
    assertThat(cluster.getStatus().blockedCounts()).containsOnlyKeys(MoveReason.DRAIN);
  }

  @Test
  void startsNoCopiesThatWouldOverflowAVolumeTogether() {
    cluster.startBrokers(0, 4);
    controller.createTopic("first", 0, 1, 2);
    controller.createTopic("second", 0, 1, 2);
    // The plan expects one replica on each volume, but broker 3 puts both on the first.
    cluster.capacitiesBytes.put(3, 200 * MIB);
    addSecondDirectory(3, 210 * MIB, 210 * MIB);

    runCommand(new BalanceCommand.Drain(List.of(0)), 2 * MINUTE_MS);

    assertThat(cluster.countReplicas(3)).isOne();
    assertThat(cluster.getStatus().blockedCounts()).containsOnlyKeys(MoveReason.DRAIN);
  }

  @Test
  void drainsNothingCloseToTheReserveOfASmallVolume() {
    cluster.startBrokers(0, 4).capacitiesBytes.put(3, 112 * MIB);
    controller.createTopic("events", 0, 1, 2);

    runCommand(new BalanceCommand.Drain(List.of(0)), MINUTE_MS);
    assertThat(cluster.countReplicas(3)).as("at 89.3%").isZero();

    cluster.capacitiesBytes.put(3, 115 * MIB);
    cluster.runFor(3 * MINUTE_MS);
    assertThat(cluster.countReplicas(3)).as("at 87.0%").isOne();
  }

  @Test
  void drainsWithinTheRacksInUseBesideAStoppedRack() {
    cluster.startBrokers(0, 2).startBrokers(3, 5);
    controller.createTopic("events", 0, 1, 3);
    cluster.startBrokers(2, 3).killBrokers(2);

    runCommand(new BalanceCommand.Drain(List.of(0)), MINUTE_MS);

    assertThat(controller.getPartition("events").replicas()).containsExactlyInAnyOrder(1, 3, 4);
  }

  private void runCommand(BalanceCommand command, long durationMs) {
    assertThat(cluster.sendCommand(command)).isEqualTo(ErrorCode.NONE);
    cluster.runFor(durationMs);
  }

  /** Drains broker 0 of a partition on {@code replicas}, and leaves the copy unfinished. */
  private void startMoveFromBroker0(int... replicas) {
    cluster.startBrokers(0, 6);
    controller.createTopic("events", replicas);
    cluster.isCatchingUp = false;
    runCommand(new BalanceCommand.Drain(List.of(0)), MINUTE_MS);
    assertThat(controller.getPartition("events").removingReplicas()).containsExactly(0);
  }

  private void addSecondDirectory(int brokerId, long totalBytes, long usableBytes) {
    controller.brokerLogs.setLogDirsSource(broker -> {
      var directories = new ArrayList<>(cluster.describeLogDirs(broker).results());
      if (broker.id() == brokerId) {
        directories.add(new Directory((short) 0, "/b", List.of(), totalBytes, usableBytes, false));
      }
      return new DescribeLogDirsResponse(0, (short) 0, directories);
    });
  }
}
