package io.towline.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.PartitionCondition;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Rack 0 of 30 brokers stops at once. Its 30,000 replicas need several steps. */
class RackShutdownTest {
  private static final int BROKER_COUNT = 30;
  private static final int TOPIC_COUNT = 300;
  private static final int PARTITION_COUNT = TOPIC_COUNT * ZoneCluster.PARTITIONS_PER_TOPIC;

  private final ZoneCluster cluster = new ZoneCluster(BROKER_COUNT, TOPIC_COUNT);

  @Test
  void replacesLeadersFirstAndReleasesBrokersThatAreInNoIsr() {
    stopRack();
    waitUntil(() -> cluster.countPartitions(partition -> isInRack(partition.leader())) == 0);
    assertThat(countIsrsWithRack()).isGreaterThan(PARTITION_COUNT / 2);
    assertThat(cluster.countFencedBrokers()).isZero();

    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT / 3);
    assertThat(countIsrsWithRack()).isZero();
    assertThat(
            cluster.countPartitions(
                partition -> partition.hasLeader() && partition.partitionEpoch() == 1))
        .isEqualTo(PARTITION_COUNT);
  }

  @Test
  void failsOverAnotherBrokerBeforeTheRackIsDone() {
    stopRack();
    waitUntil(() -> cluster.image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER) > 0);
    cluster.killBroker(1);
    waitUntil(() -> requireNonNull(cluster.image.getBroker(1)).isFenced());

    assertThat(countIsrsWithRack()).isGreaterThan(PARTITION_COUNT / 2);
    assertThat(cluster.image.countPartitions(PartitionCondition.LEADERLESS)).isZero();
  }

  @Test
  void keepsEachLastLeaderEligibleWhenAllBrokersStop() {
    // The heartbeats then arrive together.
    cluster.pause(200);
    cluster.isShuttingDown = _ -> true;
    waitUntil(() -> cluster.countFencedBrokers() == BROKER_COUNT);

    assertThat(
            cluster.countPartitions(partition ->
                !partition.hasLeader()
                    && partition.elr().length == 2
                    && Arrays.stream(partition.elr())
                        .anyMatch(id -> id == partition.replicas()[0])))
        .isEqualTo(PARTITION_COUNT);
  }

  private void stopRack() {
    // A backlog at the median broker makes the steps wait.
    cluster.log.setObserverOffset(-100_000);
    cluster.isShuttingDown = RackShutdownTest::isInRack;
  }

  private long countIsrsWithRack() {
    return cluster.countPartitions(
        partition -> Arrays.stream(partition.isr()).anyMatch(RackShutdownTest::isInRack));
  }

  private static boolean isInRack(int brokerId) {
    return brokerId % 3 == 0;
  }

  private void waitUntil(BooleanSupplier condition) {
    cluster.runUntil(condition, 60_000);
    assertThat(condition.getAsBoolean()).isTrue();
  }
}
