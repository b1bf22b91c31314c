package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.Batches.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.node.LeadershipLease;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads. The scripted controller suspects no one, so each ISR change is the leader's. */
class SlowFollowerTest {
  /** Longer than the stall timeout, and much shorter than {@link ScriptedCluster#MAX_LAG_MS}. */
  private static final int STALL_MS = 400;

  private static final int LEASE_MS = 600;
  private static final int HEARTBEAT_INTERVAL_MS = 2_000;
  private static final int PRODUCE_INTERVAL_MS = 10;

  private final ScriptedCluster cluster;
  private final ScriptedBroker leader;
  private final ScriptedBroker second;
  private final ScriptedBroker third;

  SlowFollowerTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(1);
    leader = cluster.getBroker(1);
    second = cluster.getBroker(2);
    third = cluster.getBroker(3);
    cluster.writeAndCommit("a");
  }

  @Test
  void removesAStalledFollowerAndAddsItBackWhenItResumes() {
    third.isDiskStalled = true;
    var result = leader.produce(-1, createBatch("b"));
    cluster.runFor(STALL_MS);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    third.isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsAReturningFollowerOnlyOnceItIsFastOrNeeded(boolean isNeeded) throws IOException {
    third.losePower();
    runLoad(4_000, 1);
    if (isNeeded) {
      cluster.setTopicConfig("min.insync.replicas", "3");
    }
    cluster.start(3);
    runLoad(200, 1);
    assertThat(cluster.getPartition().isInIsr(3)).isEqualTo(isNeeded);
    runLoad(7_000, 1);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void keepsBothFollowersIfBothStall() {
    second.isIsolated = true;
    third.isIsolated = true;
    assertWaitsForIsr(1, 2, 3);
  }

  @Test
  void keepsTheOnlyFollowerInAnotherRackUntilTheMaximumLag() throws IOException {
    cluster.racks.put(2, "rack-1");
    second.losePower();
    cluster.start(2);
    runLoad(2_000, 1);
    runLoad(5_000, 100, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
    third.isIsolated = true;
    assertWaitsForIsr(1, 2, 3);
    runLoad(2 * ScriptedCluster.MAX_LAG_MS, 1);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    third.isIsolated = false;
    runLoad(3_000, 100, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void keepsTheMinimumIsr() {
    cluster.setTopicConfig("min.insync.replicas", "3");
    third.isIsolated = true;
    assertWaitsForIsr(1, 2, 3);
  }

  @Test
  void keepsTwoCopiesIfTheMinimumIsrIsOne() {
    cluster.setTopicConfig("min.insync.replicas", "1");
    runLoad(3_000, 100, third);
    second.isIsolated = true;
    third.isIsolated = true;
    assertWaitsForIsr(1, 2);
  }

  @Test
  void servesAcknowledgedRecordsIfTheLeaderFailsJustAfterARemoval() {
    third.isDiskStalled = true;
    var _ = leader.produce(-1, createBatch("b"));
    for (int elapsedMs = 0;
        elapsedMs < STALL_MS && cluster.getPartition().isInIsr(3);
        elapsedMs++) {
      cluster.runFor(1);
    }
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    leader.losePower();
    third.isDiskStalled = false;
    cluster.electLeader(2, 2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(readValues(cluster.fetchAsConsumer(2, 0))).containsExactly("a", "b");
  }

  @Test
  void keepsASlowFollowerOutUntilItIsFastAgain() {
    runLoad(20_000, 100, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    int removalEpoch = cluster.getPartition().partitionEpoch();
    runLoad(20_000, 100, third);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(removalEpoch);

    third.isDiskStalled = true;
    cluster.writeAndCommit("the high watermark does not wait for broker 3");
    third.isDiskStalled = false;
    runLoad(7_000, 1);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readmitsASlowFollowerIfTheOtherIsSilent(boolean startsNewEpoch) {
    runLoad(3_000, 100, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    second.isIsolated = true;
    if (startsNewEpoch) {
      cluster.electLeader(1, 1, 2);
    }
    runLoad(STALL_MS + 200, 100, third);
    assertThat(cluster.getPartition().isr()).contains(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void addsASlowFollowerForWhichAReassignmentWaits(int addingId) {
    runLoad(3_000, 100, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    cluster.applyRecord(cluster.buildChange().setAddingReplicas(new int[] {addingId}).build());
    int partitionEpoch = cluster.getPartition().partitionEpoch();
    // No wait reaches the stall timeout, which also applies to an adding replica.
    runLoad(3_000, 70, third);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch + 1);
  }

  @Test
  void changesNothingIfAllDisksAreEquallySlow() {
    int partitionEpoch = cluster.getPartition().partitionEpoch();
    runLoad(1_000, 1);
    // Syncs of up to 500 ms exceed the stall timeout, and three of them stay below MAX_LAG_MS.
    runLoad(60_000, 250, leader, second, third);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch);
    assertThat(renewLease()).isEqualTo(BrokerCondition.NORMAL);
  }

  @Test
  void changesNothingForRepeatedPausesOf150Ms() {
    int partitionEpoch = cluster.getPartition().partitionEpoch();
    for (int count = 0; count < 20; count++) {
      third.isDiskStalled = true;
      runLoad(150, 1);
      third.isDiskStalled = false;
      runLoad(850, 1);
    }
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch);
  }

  @Test
  void reportsThatItsOwnDiskIsSlow() {
    runLoad(3_000, 100, leader);
    assertThat(renewLease()).isEqualTo(BrokerCondition.SLOW_DISK);
    runLoad(7_000, 1);
    assertThat(renewLease()).isEqualTo(BrokerCondition.NORMAL);

    leader.isDiskStalled = true;
    runLoad(1_200, 1);
    assertThat(renewLease()).isEqualTo(BrokerCondition.SLOW_DISK);
  }

  @Test
  void acknowledgesUnreplicatedRecordsOnlyDuringItsLease() {
    second.isDiskStalled = true;
    third.isDiskStalled = true;
    renewLease();
    assertThat(cluster.awaitError(leader.produce(1, createBatch("b")))).isEqualTo(ErrorCode.NONE);

    leader.isDiskStalled = true;
    var appendedDuringLease = leader.produce(1, createBatch("c"));
    cluster.runFor(LEASE_MS);
    leader.isDiskStalled = false;
    var appendedAfterLease = leader.produce(1, createBatch("d"));
    cluster.runFor(STALL_MS);
    assertThat(appendedDuringLease).isNotDone();
    assertThat(appendedAfterLease).isNotDone();

    second.isDiskStalled = false;
    third.isDiskStalled = false;
    assertThat(cluster.awaitError(appendedAfterLease)).isEqualTo(ErrorCode.NONE);
  }

  private void assertWaitsForIsr(int... expectedIsr) {
    var result = leader.produce(-1, createBatch("b"));
    cluster.runFor(2 * STALL_MS);
    assertThat(result).isNotDone();
    assertThat(cluster.getPartition().isr()).containsExactly(expectedIsr);
  }

  /** Returns what the leader's next heartbeat reports. */
  private @Nullable BrokerCondition renewLease() {
    var response = new BrokerHeartbeatResponseBuilder().setIsFenced(false).build();
    LeadershipLease lease = leader.getPlane().getReplicas().getBroker().getLease();
    lease.applyResponse(
        LeaseGrant.create(LEASE_MS, true, false).encode(response),
        leader.getScheduler().getNowMs(),
        HEARTBEAT_INTERVAL_MS);
    return BrokerCondition.findIn(lease.appendCondition(List.of()));
  }

  /** Produces steadily, while each sync on {@code slowBrokers} takes about {@code meanSyncMs}. */
  private void runLoad(int durationMs, int meanSyncMs, ScriptedBroker... slowBrokers) {
    var random = new Random(1);
    int[] syncEndsMs = random.ints(slowBrokers.length, meanSyncMs / 2, meanSyncMs * 2).toArray();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      if (elapsedMs % PRODUCE_INTERVAL_MS == 0) {
        var _ = leader.produce(-1, createBatch("load"));
      }
      for (int index = 0; index < slowBrokers.length; index++) {
        slowBrokers[index].isDiskStalled = elapsedMs < syncEndsMs[index];
        if (!slowBrokers[index].isDiskStalled) {
          syncEndsMs[index] += random.nextInt(meanSyncMs / 2, meanSyncMs * 2);
        }
      }
      cluster.runFor(1);
    }
    for (ScriptedBroker broker : slowBrokers) {
      broker.isDiskStalled = false;
    }
  }
}
