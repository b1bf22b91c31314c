package io.towline.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.suspicion.FailureDetector;
import io.towline.metadata.Broker;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.RelayClientId;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rack 0 of 30 brokers fails. Its 30,000 replicas need several steps. */
class ZoneFailureTest {
  private static final int BROKER_COUNT = 30;
  private static final int TOPIC_COUNT = 300;
  private static final int PARTITION_COUNT = TOPIC_COUNT * ZoneCluster.PARTITIONS_PER_TOPIC;
  private static final long TIMEOUT_MS = 60_000;

  private final ZoneCluster cluster = new ZoneCluster(BROKER_COUNT, TOPIC_COUNT);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLeadersBeforeFollowersWithOneRecordForEachPartition(boolean isKilled) {
    // A backlog at the median broker makes the steps wait, so that the suspicions coincide.
    cluster.log.setObserverOffset(-100_000);
    failRack(isKilled);
    waitUntil(() -> cluster.countPartitions(partition -> isInRack(partition.leader())) == 0);
    assertThat(countIsrsWithRack()).isGreaterThan(PARTITION_COUNT / 2);

    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT / 3);
    assertThat(
            cluster.countPartitions(
                partition -> partition.isr().length == 2 && partition.partitionEpoch() == 1))
        .isEqualTo(PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverAnotherBrokerBeforeTheRackIsDone(boolean isKilled) {
    cluster.log.setObserverOffset(-100_000);
    failRack(isKilled);
    waitUntil(() ->
        cluster.image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER)
            > PARTITION_COUNT / 6);
    cluster.killBroker(1);
    waitUntil(() -> requireNonNull(cluster.image.getBroker(1)).isFenced());

    assertThat(countIsrsWithRack()).isGreaterThan(PARTITION_COUNT / 3);
    assertThat(cluster.countPartitions(partition -> partition.isInIsr(1))).isZero();
    assertThat(
            cluster.countPartitions(
                partition -> partition.replicas()[0] == 1 && isInRack(partition.leader())))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsFirstForThePartitionsThatFollowersName(boolean isKilled) {
    cluster.log.setObserverOffset(-100_000);
    List<PartitionEntry> followed =
        cluster.image.getPartitionsOfBroker(1).stream()
            .filter(entry -> entry.partition().leader() != 1)
            .toList();
    failRack(isKilled);
    waitUntil(() -> cluster.isMassFailoverAnnounced);
    cluster.runFor(100);

    followed.forEach(entry -> cluster.requestFailover(1, entry));
    cluster.runFor(30);

    assertThat(cluster.countPartitions(partition -> isInRack(partition.leader()))).isPositive();
    assertThat(followed)
        .allSatisfy(entry -> {
          int leaderId =
              requireNonNull(cluster.image.findEntry(entry.getKey())).partition().leader();
          assertThat(isInRack(leaderId)).isFalse();
          assertThat(leaderId != entry.partition().leader())
              .isEqualTo(isInRack(entry.partition().leader()));
        });
    waitUntil(() -> !cluster.isMassFailoverAnnounced);
  }

  @Test
  void pacesTheRemovalsByTheHeartbeatsOfRelayedBrokers() {
    cluster.applyDelayMs = 1_000;
    failRack(/* isKilled= */ false);
    cluster.runFor(400);
    // The brokers' delay shows only once they lack a record.
    cluster.createTopic("late");
    waitUntil(() -> cluster.countPartitions(partition -> isInRack(partition.leader())) == 0);
    cluster.runFor(300);

    assertThat(countIsrsWithRack()).isGreaterThan(PARTITION_COUNT / 4);
    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT / 3);
  }

  @Test
  void limitsTheRemovalsByTheBacklogAndNotByAConstantDelay() {
    var large = new ZoneCluster(BROKER_COUNT, 5 * TOPIC_COUNT);
    large.applyDelayMs = 200;
    large.isUnresponsive = ZoneFailureTest::isInRack;
    long endOffset = large.image.endOffset() + 5 * PARTITION_COUNT;
    large.runUntil(() -> large.isMassFailoverAnnounced, TIMEOUT_MS);

    long elapsedMs = large.runUntil(() -> large.image.endOffset() >= endOffset, TIMEOUT_MS);

    assertThat(elapsedMs / large.applyDelayMs).as("round trips to the brokers").isLessThan(8);
  }

  @Test
  void suspectsASilentRackWhileManyOtherBrokersAreLate() {
    IntPredicate isStarved = brokerId -> !isInRack(brokerId) && brokerId < 12;
    for (int stallMs : new int[] {400, 1_000}) {
      cluster.isUnresponsive = isStarved;
      cluster.runFor(stallMs);
      cluster.isUnresponsive = _ -> false;
      cluster.runFor(150);
    }

    cluster.isUnresponsive = isStarved.or(ZoneFailureTest::isInRack);
    cluster.runFor(1_100);

    assertThat(cluster.core.getFailureDetector().getSuspicions().keySet())
        .hasSize(BROKER_COUNT / 3)
        .allMatch(ZoneFailureTest::isInRack);
  }

  @Test
  void readmitsAPausedRackWhoseLeadersRepeatTheirProposalsRarely() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    cluster.runFor(2_000);
    cluster.isUnresponsive = _ -> false;
    FailureDetector detector = cluster.core.getFailureDetector();

    for (int turn = 0; turn < 4; turn++) {
      for (int leaderId = turn; leaderId < BROKER_COUNT; leaderId += 4) {
        cluster.proposeFullIsrs(leaderId);
      }
      cluster.runFor(3_500);
    }

    assertThat(detector.getSuspicions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pacesTheSmallExpansionsOfAReturningRack(boolean isRelayed) {
    var large = new ZoneCluster(BROKER_COUNT, 2 * TOPIC_COUNT);
    if (isRelayed) {
      large.relayProposals(RelayClientId.Lane.EXPANSIONS);
    }
    large.isUnresponsive = ZoneFailureTest::isInRack;
    large.runUntil(() -> large.countFencedBrokers() == BROKER_COUNT / 3, TIMEOUT_MS);
    large.applyDelayMs = 1_000;
    large.isUnresponsive = _ -> false;
    large.runUntil(() -> large.countFencedBrokers() == 0, TIMEOUT_MS);
    large.runFor(3_000);

    IntStream.range(0, BROKER_COUNT).forEach(leaderId -> large.proposeFullIsrs(leaderId, 20));
    large.runFor(500);

    assertThat(large.countPartitions(partition -> partition.isr().length == 3))
        .isBetween(1L, (long) PARTITION_COUNT);
    large.applyDelayMs = 0;
    large.runFor(5_000);
    assertThat(large.countPartitions(partition -> partition.isr().length < 3)).isZero();
  }

  @Test
  void fencesNoBrokerThatHasRejoinedAnIsrDuringThePasses() {
    cluster.log.setObserverOffset(-100_000);
    failRack(/* isKilled= */ true);
    waitUntil(() -> countIsrsWithRack() < PARTITION_COUNT / 2);
    cluster.proposeFullIsrs(1);
    cluster.createTopic("late");
    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT / 3);

    assertThat(countIsrsWithRack()).isZero();
  }

  @Test
  void startsNoOperationForUnchangedSuspects() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    cluster.runFor(2_000);
    long countWithSuspects = countOperations(1_000);
    cluster.runFor(10_000);

    assertThat(cluster.countFencedBrokers()).isEqualTo(BROKER_COUNT / 3);
    assertThat(countWithSuspects).isLessThanOrEqualTo(countOperations(1_000) + BROKER_COUNT / 2);
  }

  @Test
  void excludesSuspectsFromALaterTopic() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    cluster.runFor(2_000);
    cluster.createTopic("late");
    cluster.runFor(200);

    assertThat(cluster.image.getTopic("late")).isNotNull();
    assertThat(countIsrsWithRack()).isZero();
  }

  @Test
  void acceptsAFencedRackInItsIsrsAtOnceAndReturnsItsLeaderships() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT / 3);

    cluster.isUnresponsive = _ -> false;
    waitUntil(() -> cluster.countFencedBrokers() == 0);
    IntStream.range(0, BROKER_COUNT).forEach(cluster::proposeFullIsrs);

    waitUntil(() -> cluster.image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER) == 0);
    assertThat(countIsrsWithRack()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void electsEveryLeaderAfterAllBrokersWereFenced() {
    cluster.isUnresponsive = _ -> true;
    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT);
    assertThat(cluster.countPartitions(partition -> partition.elr().length == 3))
        .isEqualTo(PARTITION_COUNT);

    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    waitUntil(() -> cluster.image.countPartitions(PartitionCondition.LEADERLESS) == 0);
    assertThat(countIsrsWithRack()).isZero();
  }

  @Test
  void movesNoLeadershipWhileBrokersInAllRacksAreStarved() {

    for (int maxStallMs = 400; maxStallMs < 3_000; maxStallMs += 200) {
      int remainder = maxStallMs / 200 % 5;
      cluster.isUnresponsive = brokerId -> brokerId % 5 == remainder;
      cluster.runFor(maxStallMs);
    }
    assertThat(cluster.core.getFailureDetector().getSuspicionCount()).isZero();

    cluster.isUnresponsive = _ -> false;
    cluster.runFor(16_000);
    cluster.isUnresponsive = brokerId -> brokerId == 1;
    cluster.runFor(700);
    assertThat(cluster.core.getFailureDetector().getSuspicions()).containsOnlyKeys(1);
  }

  @ParameterizedTest
  @CsvSource({"CPU_BOUND, 0", "NORMAL, 1"})
  void suspectsABrokerWithAVeryLongGapUnlessProcessorsExplainTheOthers(
      BrokerCondition condition, long expectedCount) {
    cluster.condition = condition;
    for (int remainder : new int[] {0, 1, 2, 3}) {
      cluster.isUnresponsive = brokerId -> brokerId % 4 == remainder;
      cluster.runFor(400);
    }

    cluster.isUnresponsive = brokerId -> brokerId == 1;
    cluster.runFor(7_000);

    assertThat(cluster.core.getFailureDetector().getSuspicionCount()).isEqualTo(expectedCount);
  }

  @Test
  void waitsLongerForASilentBrokerWhileTheOthersAreCpuBound() {
    cluster.condition = BrokerCondition.CPU_BOUND;
    cluster.runFor(200);

    cluster.isUnresponsive = brokerId -> brokerId == 1;
    cluster.runFor(1_500);
    assertThat(cluster.core.getFailureDetector().getSuspicions()).isEmpty();

    cluster.runFor(400);
    assertThat(cluster.core.getFailureDetector().getSuspicions()).containsOnlyKeys(1);
  }

  @Test
  void suspectsASilentBrokerWithoutDelayAfterOneRackWasLate() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    cluster.runFor(400);
    cluster.isUnresponsive = brokerId -> brokerId == 1;
    cluster.runFor(700);

    assertThat(cluster.core.getFailureDetector().getSuspicions()).containsOnlyKeys(1);
  }

  @Test
  void confirmsTheReadsOfManyBrokersWithFewCommits() {
    var large = new ZoneCluster(600, 0);
    long startOffset = large.image.endOffset();
    for (int brokerId = 0; brokerId < 600; brokerId++) {
      large.proposeFullIsrs(brokerId);
      large.runFor(1);
    }

    assertThat(large.image.endOffset() - startOffset).isBetween(20L, 25L);
  }

  @Test
  void returnsNoLeadershipToABrokerThatLeadersStillRemove() {
    cluster.killBroker(0);
    waitUntil(() -> cluster.countFencedBrokers() == 1);
    cluster.isUnresponsive = _ -> false;
    waitUntil(() -> cluster.countFencedBrokers() == 0);
    IntStream.range(0, BROKER_COUNT).forEach(cluster::proposeFullIsrs);
    cluster.runFor(200);
    cluster.core.getFailureDetector().recordRemoval(0, 1, cluster.getNowMs());
    cluster.runFor(2_500);
    assertThat(cluster.countPartitions(partition -> partition.leader() == 0)).isZero();

    waitUntil(() -> cluster.image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER) == 0);
  }

  @Test
  void completesAControlledShutdownWhileARackIsSilent() {
    cluster.isUnresponsive = ZoneFailureTest::isInRack;
    cluster.runFor(2_000);
    cluster.isShuttingDown = brokerId -> brokerId == 1;
    waitUntil(() -> cluster.countFencedBrokers() > 0);

    assertThat(cluster.image.getBrokers())
        .filteredOn(Broker::isFenced)
        .extracting(Broker::id)
        .containsExactly(1);
  }

  @Test
  void comparesTheLogsOfMorePartitionsThanItHoldsAtOnceAfterAPowerLoss() {
    var large = new ZoneCluster(BROKER_COUNT, 1_100);
    large.isUnresponsive = _ -> true;
    large.runUntil(() -> large.countFencedBrokers() == BROKER_COUNT, TIMEOUT_MS);
    IntStream.range(0, BROKER_COUNT).forEach(large::registerBroker);
    large.runFor(2_000);
    large.isUnresponsive = brokerId -> !isInRack(brokerId);
    large.runFor(2_000);
    assertThat(large.image.countPartitions(PartitionCondition.LEADERLESS)).isEqualTo(110_000);

    large.isUnresponsive = brokerId -> brokerId % 3 == 2;
    large.runUntil(
        () -> large.image.countPartitions(PartitionCondition.LEADERLESS) == 0, TIMEOUT_MS);
    assertThat(large.image.countPartitions(PartitionCondition.LEADERLESS)).isZero();
  }

  @Test
  void takesItsOwnLongStepForNoOverload() {
    cluster.pause(260);
    cluster.runFor(200);
    cluster.isUnresponsive = brokerId -> brokerId == 1;
    cluster.runFor(700);

    assertThat(cluster.core.getFailureDetector().getSuspicions()).containsOnlyKeys(1);
  }

  private void failRack(boolean isKilled) {
    if (isKilled) {
      IntStream.range(0, BROKER_COUNT)
          .filter(ZoneFailureTest::isInRack)
          .forEach(cluster::killBroker);
    } else {
      cluster.isUnresponsive = ZoneFailureTest::isInRack;
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    for (long startMs = cluster.getNowMs(); !condition.getAsBoolean(); cluster.runFor(20)) {
      assertThat(cluster.getNowMs() - startMs).as("simulated waiting time").isLessThan(TIMEOUT_MS);
    }
  }

  private long countOperations(long durationMs) {
    long startCount = cluster.core.getEngine().getStatistics().startedCount.sum();
    cluster.runFor(durationMs);
    return cluster.core.getEngine().getStatistics().startedCount.sum() - startCount;
  }

  private long countIsrsWithRack() {
    return cluster.countPartitions(
        partition -> Arrays.stream(partition.isr()).anyMatch(ZoneFailureTest::isInRack));
  }

  private static boolean isInRack(int brokerId) {
    return brokerId % 3 == 0;
  }
}
