package io.towline.controller.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. The
 * replicas report no matched epoch, like those of stock and of release 0.4.0.
 */
class KnownElectionBugsTest {
  // journal/bugs/replication/R-008-diverged-tail-wins.md
  @Test
  void comparisonOfDivergedLogsOnIntactDisksNeedsNoOperator() {
    ControllerFixture controller = createController(MetadataVersion.LATEST);
    int firstEpoch = controller.getPartition("a").leaderEpoch();
    controller.alterIsr(controller.buildIsrChange("a", 1, 2));
    // Brokers 1 and 2 each write offset 1 as the leader, and neither fetches from the other.
    int secondEpoch = electLeader(controller, 2);
    electLeader(controller, 1);
    controller.killBrokers(3, 2, 1);
    controller.brokerLogs.setLog(1, 0, 1, firstEpoch, firstEpoch);
    controller.brokerLogs.setLog(2, 0, 1, firstEpoch, secondEpoch);
    controller.brokerLogs.setLog(3, 0, 1, firstEpoch);
    controller.startBrokers(1, 2, 3);
    int leaderId = controller.compareLogs("a");
    assertThat(controller.brokerLogs.getRequestCount()).isGreaterThanOrEqualTo(3);

    assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(Partition.NO_LEADER))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-021-offline-after-power-loss.md
  @Test
  void twoCompleteReplicasSufficeAfterAFailoverWithoutTheElrFeature() {
    assertThat(compareTwoCompleteReplicas(/* hasFailover= */ false)).isEqualTo(2);
    int leaderId = compareTwoCompleteReplicas(/* hasFailover= */ true);
    assertThat(leaderId).isIn(Partition.NO_LEADER, 2);

    assertThatThrownBy(() -> assertThat(leaderId).isEqualTo(2)).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-046-emptied-log-waits.md
  @Test
  void comparisonWithAnEmptiedLogOfUnknownEpochNeedsNoOperator() {
    ControllerFixture controller = createController(MetadataVersion.LATEST);
    controller.killBrokers(2, 3, 1);
    controller.restartBrokerCleanly(3);
    assertThat(controller.getPartition("a").leader()).isEqualTo(3);
    // The next controller does not know that broker 3 could never commit in this epoch.
    controller.startNewEpoch();
    controller.killBrokers(3);
    controller.brokerLogs.setLog(1, 0, 1, 0, 0, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 2, 2);
    controller.startBrokers(1, 2, 3);
    int leaderId = controller.compareLogs("a");

    assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(Partition.NO_LEADER))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-047-comparison-undoes-deletion.md
  @Test
  void comparisonKeepsADeletionOfStockReplicas() {
    ControllerFixture controller = createController(MetadataVersion.LATEST);
    controller.killBrokers(1, 3, 2);
    controller.brokerLogs.setLog(1, 0, 3, 0, 0, 0, 0);
    controller.brokerLogs.setLog(2, 2, 3, 0);
    controller.brokerLogs.setLog(3, 2, 3, 0);
    controller.startBrokers(1, 2, 3);
    int leaderId = controller.compareLogs("a");
    assertThat(leaderId).isPositive();

    assertThatThrownBy(() -> assertThat(leaderId).isNotEqualTo(1))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-047-comparison-undoes-deletion.md
  @Test
  void comparisonAfterAMissedDeletionNeedsNoOperator() {
    ControllerFixture controller = createController(MetadataVersion.V4_0_IV3);
    controller.killBrokers(1, 3, 2);
    controller.startNewEpoch();
    controller.brokerLogs.setLog(1, 0, 3, 0, 0, 0, 0);
    controller.brokerLogs.setLog(2, 2, 3, 0);
    controller.brokerLogs.setLog(3, 2, 3, 0);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(new SplittableRandom(brokerId)))
              .build());
    }
    int leaderId = controller.compareLogs("a");

    assertThatThrownBy(() -> assertThat(leaderId).isIn(2, 3)).isInstanceOf(AssertionError.class);
  }

  /** Returns the leader after all brokers have lost power and brokers 1 and 2 have restarted. */
  private static int compareTwoCompleteReplicas(boolean hasFailover) {
    ControllerFixture controller = createController(MetadataVersion.V4_0_IV3);
    controller.startNewEpoch();
    controller.runFor(10_000);
    assertThat(controller.getPartition("a").leader()).isEqualTo(Partition.NO_LEADER);
    controller.brokerLogs.setLog(1, 0, 1, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0, 0);
    controller.startBrokers(2);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    controller.startBrokers(1);
    controller.runFor(10_000, 1, 2);
    return controller.compareLogs("a");
  }

  /** Creates topic "a" on brokers 1 to 3, in a cluster without a stock controller. */
  private static ControllerFixture createController(MetadataVersion version) {
    var controller = new ControllerFixture(version, Map.of()).startBrokers(1, 2, 3);
    var endpoint = new RegisteredEndpoint("CONTROLLER", "localhost", 9000, (short) 0);
    var registration =
        new ControllerRegistrationRequest(
            1001,
            IncarnationIds.generate(new SplittableRandom(1)),
            false,
            List.of(endpoint),
            Feature.getSupportedRanges());
    assertThat(controller.call(registration).errorCode()).isZero();
    controller.createTopic("a", 1, 2, 3);
    return controller;
  }

  /** Returns the new leader epoch. */
  private static int electLeader(ControllerFixture controller, int brokerId) {
    controller.commitRecords(
        new PartitionChangeRecordBuilder()
            .setTopicId(controller.getTopic("a").id())
            .setPartitionId(0)
            .setLeader(brokerId)
            .build());
    return controller.getPartition("a").leaderEpoch();
  }

  // journal/bugs/replication/R-042-shutdown-below-minimum.md
  @Test
  void shutdownElectsNoIsrMemberThatLacksABacklog() {
    ControllerFixture fixture = new ControllerFixture().startBrokers(1, 2, 3);
    fixture.createTopic("a", 1, 2, 3);
    fixture.call(
        fixture
            .beginHeartbeat(1)
            .setWantShutDown(true)
            .setOfflineLogDirs(List.of(fixture.getTopic("a").id()))
            .build());
    int leaderId = fixture.getPartition("a").leader();

    assertThatThrownBy(() -> assertThat(leaderId).isNotIn(2, 3)).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-031-shutdown-elects-eligible-replica.md
  @Test
  void stockSuccessorKeepsABacklog() {
    ControllerFixture fixture = new ControllerFixture().startBrokers(1, 2);
    fixture.createTopic("pair", 1, 2);
    fixture.killBrokers(2);
    fixture.call(
        fixture
            .beginHeartbeat(1)
            .setWantShutDown(true)
            .setOfflineLogDirs(List.of(fixture.getTopic("pair").id()))
            .build());
    assertThat(fixture.getPartition("pair").hasLeader()).isFalse();

    // A stock controller elects the first member of the ELR that returns.
    int[] eligibleIds = fixture.getPartition("pair").elr();
    assertThatThrownBy(() -> assertThat(eligibleIds).doesNotContain(2))
        .isInstanceOf(AssertionError.class);
  }
}
