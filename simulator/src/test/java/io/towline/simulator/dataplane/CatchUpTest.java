package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.ScriptedCluster.EXCHANGE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 3 is far behind in partition 0, and in sync in partition 1. Broker 1 leads both. */
class CatchUpTest {
  private static final int BATCH_COUNT = 60;
  private static final int BATCH_BYTES = 100_000;
  private static final int CACHE_BYTES = 12 << 20;

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, Map.of("towline.log.cache.bytes", "" + CACHE_BYTES));
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker third = cluster.getBroker(3);

  CatchUpTest() throws IOException {
    cluster.createTopic(2, 1, 2, 3);
    setAssignment(new int[] {1, 2}, new int[0]);
    for (int index = 0; index < BATCH_COUNT; index++) {
      cluster.writeAndCommit(index + "x".repeat(BATCH_BYTES));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOtherPartitionsWhileACopyIsStalled(boolean isLeaderStock) throws IOException {
    if (isLeaderStock) {
      cluster.registerAsStock(1);
    }
    third.isCatchUpIsolated = true;
    addThirdReplica();
    assertThat(third.readLog()).as("the batches that the session has copied").hasSize(1);
    assertThat(cluster.awaitError(first.produce(1, -1, createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(third.getReplica(1).getLog().getDurableEndOffset()).isOne();

    third.isCatchUpIsolated = false;
    assertThirdJoins(first);
  }

  @Test
  void fetchesAheadOfItsDiskUpToALimit() throws IOException {
    third.isDiskStalled = true;
    addThirdReplica();
    cluster.runFor(10 * EXCHANGE_MS);
    PartitionLog log = third.getReplica(0).getLog();
    assertThat(log.getDurableEndOffset()).isZero();
    assertThat(log.getSizeBytes()).isBetween(CACHE_BYTES / 8L, CACHE_BYTES / 4L);

    third.isDiskStalled = false;
    assertThirdJoins(first);
  }

  @Test
  void joinsTheIsrOnlyWithDurableRecords() throws IOException {
    addThirdReplica();
    assertThirdJoins(first);
    third.losePower();
    cluster.electLeader(1, 1, 2);
    for (int index = 0; index < 10; index++) {
      cluster.writeAndCommit("y".repeat(BATCH_BYTES));
    }
    third.isDiskStalled = true;
    cluster.start(3);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(third.readLog()).isEqualTo(first.readLog());
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    third.losePower();
    third.isDiskStalled = false;
    cluster.start(3);
    assertThirdJoins(first);
  }

  @Test
  void continuesWithTheNextLeader() throws IOException {
    third.isCatchUpIsolated = true;
    addThirdReplica();
    first.losePower();
    cluster.electLeader(2, 2);
    third.isCatchUpIsolated = false;
    assertThirdJoins(cluster.getBroker(2));
  }

  @Test
  void sendsNoFurtherRequestsWhileAllItsPartitionsAreThrottled() {
    cluster.applyRecord(
        cluster.buildChange().setPartitionId(1).setLeader(2).setIsr(new int[] {1, 2, 3}).build());
    setThrottle("follower", 1_000);
    addThirdReplica();
    int fetchCount = first.followerFetchCount;
    cluster.runFor(1_000);
    assertThat(first.followerFetchCount - fetchCount).as("the polls of broker 2").isLessThan(5);
  }

  @Test
  void servesAReturningReplicaBeforeAnAddedOneWithinTheLeadersThrottle() throws IOException {
    setThrottle("leader", 10 * BATCH_BYTES);
    ScriptedBroker second = cluster.getBroker(2);
    second.losePower();
    second.disk.erase(second.paths.getFirst());
    cluster.electLeader(1, 1);
    addThirdReplica();
    cluster.runFor(1_000);
    int addedCount = third.readLog().size();
    cluster.start(2);
    for (int count = 0; count < 200 && !cluster.getPartition().isInIsr(2); count++) {
      cluster.runFor(EXCHANGE_MS);
    }
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    assertThat(third.readLog().size() - addedCount).isLessThan(BATCH_COUNT / 10);
    cluster.runFor(6_000);
    assertThirdJoins(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void pacesTheBalancersCopyOnEitherBroker(int pacingBrokerId) throws IOException {
    setMinBalanceRates(pacingBrokerId, BATCH_BYTES);
    storeBalancerMove();
    addThirdReplica();
    cluster.runFor(1_000);
    assertThat(third.readLog()).hasSizeLessThan(BATCH_COUNT / 2);
    cluster.runFor(10_000);
    assertThirdJoins(first);
  }

  @Test
  void doesNotPaceAnOperatorsCopy() throws IOException {
    setMinBalanceRates(1, BATCH_BYTES);
    addThirdReplica();
    cluster.runFor(1_000);
    assertThat(third.readLog()).hasSize(BATCH_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsUpWithWritesFarAboveThePacedRate(int pacingBrokerId) throws IOException {
    setMinBalanceRates(pacingBrokerId, BATCH_BYTES);
    storeBalancerMove();
    addThirdReplica();
    var lags = new ArrayList<Long>();
    for (int index = 0; index < BATCH_COUNT; index++) {
      cluster.writeAndCommit("y".repeat(BATCH_BYTES));
      lags.add(
          first.getReplica(0).getLog().getEndOffset()
              - third.getReplica(0).getLog().getEndOffset());
    }
    // The lag also grows while the copy waits for its next response.
    assertThat(lags.subList(BATCH_COUNT / 3, BATCH_COUNT)).anyMatch(lag -> lag < lags.getFirst());
  }

  private void storeBalancerMove() {
    cluster.applyRecord(
        BalanceStore.createMoveRecord(
            new BalanceStore.StoredMove(
                third.getReplica(1).getId().topicId(), 0, "BALANCE", new int[] {1, 2, 3})));
  }

  /** Only broker {@code pacingBrokerId} gets a rate that can delay the copy. */
  private void setMinBalanceRates(int pacingBrokerId, long bytesPerSecond) {
    for (ScriptedBroker broker : List.of(first, third)) {
      broker
          .getPlane()
          .getReplicas()
          .getBroker()
          .getCopyPacer()
          .setMinRate(broker.id == pacingBrokerId ? bytesPerSecond : Long.MAX_VALUE);
    }
  }

  private void setThrottle(String side, int bytesPerSecond) {
    cluster.setTopicConfig(side + ".replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "", side + ".replication.throttled.rate", "" + bytesPerSecond));
  }

  private void addThirdReplica() {
    setAssignment(new int[] {1, 2, 3}, new int[] {3});
  }

  private void setAssignment(int[] replicas, int[] addingReplicas) {
    var change =
        cluster
            .buildChange()
            .setReplicas(replicas)
            .setAddingReplicas(addingReplicas)
            .setDirectories(Collections.nCopies(replicas.length, DirectoryIds.UNASSIGNED));
    cluster.applyRecord((addingReplicas.length == 0 ? change.setIsr(replicas) : change).build());
    cluster.runFor(EXCHANGE_MS);
  }

  private void assertThirdJoins(ScriptedBroker leader) throws IOException {
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(cluster.getPartition().isr()).contains(3);
    assertThat(third.readLog())
        .hasSizeGreaterThanOrEqualTo(BATCH_COUNT)
        .isEqualTo(leader.readLog());
  }
}
