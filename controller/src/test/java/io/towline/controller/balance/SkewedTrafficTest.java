package io.towline.controller.balance;

import static io.towline.controller.balance.BalancedCluster.MINUTE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.PartitionEntry;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The scenario of {@code bench/balance} in simulated time: a burst, then random arrivals with a
 * Zipf distribution. The balancer sees only the sizes, and the test knows the true rates.
 */
class SkewedTrafficTest {
  private static final int PARTITION_COUNT = 300;
  private static final int RECORD_BYTES = 2_000;
  private static final double TOTAL_WEIGHT =
      IntStream.range(0, PARTITION_COUNT).mapToDouble(SkewedTrafficTest::getWeight).sum();

  private final BalancedCluster cluster =
      new BalancedCluster(Map.of("towline.balance.absence.timeout.ms", "45000"));
  private final Set<Integer> expectedIds = new TreeSet<>();
  private SplittableRandom random;
  private boolean hasFailovers;
  private double recordsPerSecond;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("towline.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void endsEachStepWithinTenPercentOfMeanTraffic(int seed) {
    random = new SplittableRandom(seed);
    hasFailovers = seed % 2 == 1;
    cluster.startsStockBrokers = seed % 3 == 2;
    cluster.initialSizeBytes = 0;
    cluster.byteRates = this::drawByteRate;
    cluster.startBrokers(0, 12).runFor(random.nextInt(10_000));
    cluster.createTopic("skewed", PARTITION_COUNT, 3);
    recordsPerSecond = 100_000;
    cluster.runFor(5_000);
    recordsPerSecond = 2_000;
    cluster.runFor(random.nextInt(10_000, 90_000));

    cluster.startBrokers(12, 16);
    expectedIds.addAll(cluster.liveIds);
    finishStep("grow");
    var sizesBytes =
        cluster.getStatus().brokers().stream()
            .mapToLong(broker -> broker.usage().sizeBytes())
            .summaryStatistics();
    assertThat(sizesBytes.getMax() / sizesBytes.getAverage()).isLessThan(1.1);
    IntStream.range(10, 16).forEach(cluster.cordonedIds::add);
    expectedIds.removeAll(cluster.cordonedIds);
    finishStep("drain");
    cluster.killBrokers(9);
    expectedIds.remove(9);
    finishStep("lose");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void evensOutTrafficAfterANewBrokerAndTheControllerRestart(int seed) {
    random = new SplittableRandom(seed);
    cluster.initialSizeBytes = 0;
    cluster.byteRates = this::drawByteRate;
    cluster.usesLeases = true;
    IntStream.range(0, 12)
        .forEach(id -> cluster.controller.conditions.put(id, BrokerCondition.NORMAL));
    cluster.startBrokers(0, 9).createTopic("skewed", PARTITION_COUNT, 3);
    recordsPerSecond = 100_000;
    cluster.runFor(5_000);
    recordsPerSecond = 2_000;
    cluster.runFor(random.nextInt(10_000, 90_000));

    cluster.startBrokers(9, 12);
    expectedIds.addAll(cluster.liveIds);
    runWithSlowCopies(random.nextInt(6_000, 20_000));
    cluster.killBrokers(9);
    runWithSlowCopies(random.nextInt(10_000));
    cluster.controller.startNewEpoch();
    runWithSlowCopies(random.nextInt(10_000));
    cluster.startBrokers(9, 10);
    cluster.isCatchingUp = true;
    // The broker gets its leaderships back in rounds, whatever the balancer does.
    cluster.runFor(30_000);
    finishStep("restart");
  }

  private void runWithSlowCopies(int durationMs) {
    for (long endMs = cluster.elapsedMs + durationMs; cluster.elapsedMs < endMs; ) {
      cluster.isCatchingUp = random.nextBoolean();
      cluster.runFor(1_000);
    }
  }

  private void finishStep(String name) {
    runUntilIdle(name);
    if (cluster.startsStockBrokers) {
      // Only a command takes leaderships from stock brokers.
      assertThat(cluster.sendCommand(new BalanceCommand.Start(false))).isEqualTo(ErrorCode.NONE);
      runUntilIdle(name);
    }
    double[] weights = new double[16];
    for (PartitionEntry entry : cluster.listPartitions()) {
      weights[entry.partition().leader()] += getWeight(entry.index());
    }
    assertThat(Arrays.stream(weights).max().orElseThrow() * expectedIds.size() / TOTAL_WEIGHT)
        .as("the highest leader traffic over the mean after the step %s", name)
        .isLessThan(1.1);
  }

  private void runUntilIdle(String name) {
    long endMs = cluster.elapsedMs + 20 * MINUTE_MS;
    do {
      assertThat(cluster.elapsedMs).as("the end of the step %s", name).isLessThan(endMs);
      cluster.isCatchingUp = random.nextBoolean();
      cluster.runFor(1_000);
      if (hasFailovers && !cluster.listReassignments().isEmpty() && random.nextInt(20) == 0) {
        cluster.controller.startNewEpoch();
      }
    } while (cluster.getStatus().activity() != Activity.IDLE
        || IntStream.range(0, 16)
            .anyMatch(id -> expectedIds.contains(id) != (cluster.countReplicas(id) > 0)));
  }

  /** Returns the rate of half a second of Poisson arrivals. */
  private long drawByteRate(PartitionEntry entry) {
    double meanCount = recordsPerSecond / 2 * getWeight(entry.index()) / TOTAL_WEIGHT;
    int count = 0;
    for (double sum = random.nextExponential(); sum < meanCount; sum += random.nextExponential()) {
      count++;
    }
    return 2L * count * RECORD_BYTES;
  }

  private static double getWeight(int index) {
    return Math.pow(index + 1, -0.7);
  }
}
