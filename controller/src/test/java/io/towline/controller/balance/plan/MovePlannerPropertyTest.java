package io.towline.controller.balance.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.BrokerIds;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the planner on random clusters, against sums that the test computes by itself. */
class MovePlannerPropertyTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("towline.seeds", 40));
  }

  /** Returns a balanced cluster with one or three racks of equal size. */
  private static ModelCluster createBalancedCluster(int seed) {
    var cluster = new ModelCluster(seed);
    int brokerCount = 3 * cluster.random.nextInt(3, 9);
    cluster
        .addBrokers(brokerCount, getRackCount(seed))
        .addRandomPartitions(
            brokerCount * cluster.random.nextInt(40, 120),
            cluster.random.nextInt(1, 4),
            cluster.random.nextDouble(1.2))
        .applyPlans();
    return cluster;
  }

  private static int getRackCount(int seed) {
    return seed % 2 == 0 ? 3 : 1;
  }

  private static void assertBalanced(ModelCluster cluster) {
    assertThat(cluster.getMaxRatio(Metric.BYTES)).as("bytes").isLessThan(1.1);
    assertThat(cluster.getMaxRatio(Metric.LEADER_TRAFFIC)).as("traffic").isLessThan(1.1);
  }

  private static void assertBalancedCheaply(ModelCluster cluster) {
    double leastBytes = cluster.computeLeastBytes();
    List<Move> moves = cluster.applyPlans();
    assertBalanced(cluster);
    assertThat(moves.stream().mapToLong(Move::getCopiedBytes).sum() / leastBytes).isLessThan(1.2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void balancesRandomPlacementAndThenMovesNothing(int seed) {
    ModelCluster cluster = createBalancedCluster(seed);
    assertBalanced(cluster);
    assertThat(cluster.getMaxRatio(Metric.REPLICAS)).isLessThan(1.15);
    assertThat(cluster.computePlan().moves()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesNewBrokersTheirShare(int seed) {
    ModelCluster cluster = createBalancedCluster(seed);
    int firstId = cluster.roles.size();
    cluster.addBrokers(3 * cluster.random.nextInt(1, 4), getRackCount(seed));
    assertBalancedCheaply(cluster);
    long[] sizesBytes = cluster.sumLoads(Metric.BYTES);
    long mean = Arrays.stream(sizesBytes).sum() / sizesBytes.length;
    // A sole replica takes its traffic along, whose limit has priority.
    double minRatio = cluster.assignments.getFirst().length == 1 ? 0.75 : 0.9;
    assertThat(Arrays.stream(sizesBytes).skip(firstId)).allMatch(size -> size > minRatio * mean);
  }

  /** Racks of 6, 5 and 5 brokers allow no less than 1.067 times the mean. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTenPercentOfTheMeanInSmallerRacks(int seed) {
    var cluster = new ModelCluster(seed).addBrokers(12, 3).addRandomPartitions(600, 3, 1);
    cluster.applyPlans();
    assertBalancedCheaply(cluster.addBrokers(4, 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void evacuatesBrokers(int seed) {
    ModelCluster cluster = createBalancedCluster(seed);
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      cluster.roles.put(brokerId, BrokerRole.DRAINING);
    }
    assertBalancedCheaply(cluster);
    assertThat(cluster.sumLoads(Metric.REPLICAS)).startsWith(0, 0, 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void obeysHardRules(int seed) {
    var cluster = new ModelCluster(seed);
    var random = cluster.random;
    int rackCount = random.nextInt(1, 6);
    cluster.addBrokers(random.nextInt(6, 20), rackCount);
    for (int factor = 1; factor <= 4; factor++) {
      cluster.addRandomPartitions(random.nextInt(100), factor, 1.5);
    }
    cluster.addBrokers(random.nextInt(4), rackCount);
    long[] sizesBytes = cluster.sumLoads(Metric.BYTES);
    for (int brokerId = 0; brokerId < sizesBytes.length; brokerId++) {
      if (random.nextInt(5) == 0) {
        cluster.roles.put(brokerId, List.of(BrokerRole.values()).get(random.nextInt(4)));
      }
      cluster.capacitiesBytes.put(
          brokerId, (long) ((sizesBytes[brokerId] + (1L << 30)) * random.nextDouble(1, 3)));
    }
    random.ints(50, 0, 300).forEach(cluster.manualPartitions::add);
    cluster.exemptBrokerIds.add(0);

    long[] receivedBytes = new long[sizesBytes.length];
    for (Move move : cluster.computePlan().moves()) {
      int[] source = move.source();
      assertThat(move.target()).doesNotHaveDuplicates().hasSameSizeAs(source);
      for (int brokerId : move.target()) {
        if (!BrokerIds.contains(source, brokerId)) {
          assertThat(cluster.roles.get(brokerId)).isEqualTo(BrokerRole.AVAILABLE);
          receivedBytes[brokerId] += move.sizeBytes();
        }
      }
      long remainingRackCount =
          cluster.roles.keySet().stream()
              .filter(id -> cluster.roles.get(id) != BrokerRole.DRAINING)
              .filter(id -> cluster.roles.get(id) != BrokerRole.LOST)
              .map(cluster::getRack)
              .distinct()
              .count();
      assertThat(cluster.countRacks(move.target()))
          .isGreaterThanOrEqualTo(Math.min(cluster.countRacks(source), remainingRackCount));
      if (move.reason() == MoveReason.BALANCE) {
        assertThat(cluster.manualPartitions).doesNotContain(ModelCluster.getNumber(move));
        assertThat(source[0] != 0 || move.target()[0] == 0).as("exempt leader").isTrue();
      }
    }
    for (int brokerId = 0; brokerId < sizesBytes.length; brokerId++) {
      if (receivedBytes[brokerId] > 0) {
        assertThat((double) sizesBytes[brokerId] + receivedBytes[brokerId])
            .isLessThanOrEqualTo(0.9001 * cluster.capacitiesBytes.getOrDefault(brokerId, 0L));
      }
    }
  }

  /**
   * Prints the CPU time, which docs/reference/performance.md reports for 1.2 million partitions.
   */
  @Test
  void plansForThousandBrokers() {
    ModelCluster cluster =
        new ModelCluster(1)
            .addBrokers(900, 3)
            .addRandomPartitions(Integer.getInteger("towline.partitions", 90_000), 3, 1)
            .addBrokers(102, 3);
    cluster.roles.put(7, BrokerRole.DRAINING);
    PlanInput input = cluster.buildInput();
    var threads = ManagementFactory.getThreadMXBean();
    for (int run = 0; run < 3; run++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      Plan plan = MovePlanner.computePlan(input);
      System.out.printf(
          "%d moves in %d ms of CPU time, %.3f times the least bytes%n",
          plan.moves().size(),
          (threads.getCurrentThreadCpuTime() - startNanos) / 1_000_000,
          plan.copiedBytes() / cluster.computeLeastBytes());
    }
    assertBalancedCheaply(cluster);
  }
}
