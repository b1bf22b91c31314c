package io.towline.bench.balance;

import io.towline.bench.harness.LocalNodes;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Waits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Kills and restarts random controllers and brokers. */
final class RandomKills {
  private static final Duration DOWNTIME = Duration.ofSeconds(2);

  private final LocalNodes nodes;
  private final int controllerCount;
  private final int intervalSeconds;
  private final SplittableRandom random;
  private long nextKillNanos = System.nanoTime();
  private int killCount;

  RandomKills(WorkloadProperties workload, LocalNodes nodes) {
    this.nodes = nodes;
    controllerCount = workload.getInt("controller.count");
    intervalSeconds = workload.getInt("kill.interval.seconds");
    random = new SplittableRandom(workload.getInt("kill.seed"));
  }

  int getKillCount() {
    return killCount;
  }

  /** Kills and restarts a controller or one of {@code brokerIds}, if the interval has passed. */
  void killNodeIfDue(List<Integer> brokerIds) {
    if (intervalSeconds == 0 || System.nanoTime() - nextKillNanos < 0) {
      return;
    }
    int nodeId =
        random.nextBoolean()
            ? random.nextInt(1, controllerCount + 1)
            : brokerIds.get(random.nextInt(brokerIds.size()));
    nodes.killNode(nodeId);
    Waits.sleep(DOWNTIME);
    nodes.startNode(nodeId);
    killCount++;
    nextKillNanos =
        System.nanoTime() + (long) (1e9 * intervalSeconds * random.nextDouble(0.5, 1.5));
  }
}
