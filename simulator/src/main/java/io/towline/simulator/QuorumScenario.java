package io.towline.simulator;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.fault.FaultInjector;
import io.towline.simulator.fault.FaultKind;
import io.towline.simulator.fault.SlowMachines;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A random quorum under a random subset of the faults, with safety checked after every step. Once
 * the faults stop, every node must recover and deliver a new record.
 */
public final class QuorumScenario implements Scenario {
  private static final List<Integer> VOTER_COUNTS = List.of(1, 2, 3, 3, 3, 3, 3, 4, 5, 5, 5);

  private final boolean hasRelays;

  public QuorumScenario() {
    this(false);
  }

  private QuorumScenario(boolean hasRelays) {
    this.hasRelays = hasRelays;
  }

  /** Has four observers, which fetch from relays and followers. */
  public static QuorumScenario createWithRelays() {
    return new QuorumScenario(true);
  }

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    RandomGenerator random = scheduler.getRandom();
    QuorumCluster cluster =
        hasRelays
            ? RandomQuorum.startWithRelays(scheduler, VOTER_COUNTS, isTracing)
            : RandomQuorum.start(scheduler, VOTER_COUNTS, isTracing);
    Workload.start(cluster, (int) scheduler.drawLogUniform(60, 600), random.nextDouble(0.5));
    var kinds = new ArrayList<>(FaultKind.drawSubset(random));
    if (random.nextInt(8) == 0) {
      kinds.add(FaultKind.MAJORITY_WIPED);
    }
    FaultInjector faults =
        FaultInjector.start(
            cluster, kinds, (int) scheduler.drawLogUniform(100, 800), random.nextDouble(0.3));
    scheduler.runFor(random.nextInt(2000, 12_000));
    if (random.nextInt(8) == 0) {
      var slowMachines =
          new SlowMachines(cluster, () -> Stream.ofNullable(cluster.findLeader()).toList());
      slowMachines.start((int) scheduler.drawLogUniform(2000, 10_000));
      scheduler.runFor(random.nextInt(3000, 10_000));
      slowMachines.stop();
    }
    RandomQuorum.checkProgress(cluster, faults);
  }
}
