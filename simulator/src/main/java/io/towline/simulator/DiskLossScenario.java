package io.towline.simulator;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.fault.DiskLosses;
import io.towline.simulator.fault.FaultInjector;
import io.towline.simulator.fault.FaultKind;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.Workload;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * {@link QuorumScenario} with the same checks and limits, but concentrated on recovery: voters lose
 * their disks right after they have made a promise, and slow links keep the logs unequal.
 */
public final class DiskLossScenario implements Scenario {
  private static final List<Integer> VOTER_COUNTS = List.of(3, 3, 3, 4, 5, 5, 5, 5, 5, 7);
  private static final int START_TIMEOUT_MS = 2000;
  private static final int MAX_UNCOMMITTED_COUNT = 100;

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    RandomGenerator random = scheduler.getRandom();
    QuorumCluster cluster = RandomQuorum.start(scheduler, VOTER_COUNTS, isTracing);
    Workload workload =
        Workload.start(cluster, (int) scheduler.drawLogUniform(30, 400), random.nextDouble(0.2));
    // No disk may be lost until the new voters have recovered.
    scheduler.runUntil(() -> cluster.hasConverged(1), START_TIMEOUT_MS);
    FaultInjector faults =
        FaultInjector.start(
            cluster,
            FaultKind.drawSubset(random),
            (int) scheduler.drawLogUniform(300, 5000),
            random.nextDouble(0.05));
    DiskLosses.start(cluster, faults);
    scheduler.runFor(random.nextInt(3000, 12_000));
    // With one batch in each Fetch, this load can exceed the rate of replication. The log end that
    // a recovering voter must reach would then lie further ahead the later it asks.
    workload.setMaxUncommittedCount(MAX_UNCOMMITTED_COUNT);
    RandomQuorum.checkProgress(cluster, faults);
  }
}
