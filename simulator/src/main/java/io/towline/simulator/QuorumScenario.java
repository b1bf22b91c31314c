package io.towline.simulator;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.fault.FaultInjector;
import io.towline.simulator.fault.FaultKind;
import io.towline.simulator.fault.RecoveryOperator;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.DigestStateMachine;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.MessageTrace;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A random quorum under a random subset of the faults, with safety checked after every step. Once
 * the faults stop, every node must recover and deliver a new record.
 */
public final class QuorumScenario implements Scenario {
  private static final int PROGRESS_TIMEOUT_MS = 60_000;
  private static final List<Integer> VOTER_COUNTS = List.of(1, 2, 3, 3, 3, 3, 3, 4, 5, 5, 5);

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    RandomGenerator random = scheduler.getRandom();
    ClusterSpec spec = drawSpec(scheduler);
    scheduler.trace(spec::toString);
    var cluster = new QuorumCluster(scheduler, spec, DigestStateMachine::new);
    SimulatedNetwork network = cluster.getNetwork();
    if (isTracing) {
      network.addSendListener(message -> scheduler.trace(() -> MessageTrace.format(message)));
    }
    network.setLatencyUs(scheduler.drawLogUniform(100, 20_000));
    for (QuorumNode node : cluster.getNodes()) {
      node.getMachine().setDiskLatencyUs(scheduler.drawLogUniform(200, 20_000));
      scheduler.scheduleMs(random.nextInt(50), node::start);
    }
    Workload.start(cluster, (int) scheduler.drawLogUniform(60, 600), random.nextDouble(0.5));
    var kinds = new ArrayList<>(FaultKind.drawSubset(random));
    if (random.nextInt(8) == 0) {
      kinds.add(FaultKind.MAJORITY_WIPED);
    }
    FaultInjector faults =
        FaultInjector.start(
            cluster, kinds, (int) scheduler.drawLogUniform(100, 800), random.nextDouble(0.3));
    scheduler.runFor(random.nextInt(2000, 12_000));
    scheduler.trace(() -> "faults stop");
    faults.stop();
    long targetOffset = cluster.getChecker().getCommitOffset() + 1;
    BooleanSupplier hasConverged = () -> cluster.hasConverged(targetOffset);
    RecoveryOperator operator = faults.getOperator();
    if (!scheduler.runUntil(hasConverged, PROGRESS_TIMEOUT_MS) && operator.isNeeded()) {
      if (operator.wouldLoseCommits()) {
        scheduler.countEvent("waited instead of losing commits");
        return;
      }
      operator.recoverQuorum();
      scheduler.runUntil(hasConverged, PROGRESS_TIMEOUT_MS);
    }
    if (!hasConverged.getAsBoolean()) {
      throw new IllegalStateException(
          "Progress: offset %d has not reached every node %d ms after the faults stopped%n%s"
              .formatted(targetOffset, PROGRESS_TIMEOUT_MS, cluster.describeNodes()));
    }
  }

  private static ClusterSpec drawSpec(Scheduler scheduler) {
    RandomGenerator random = scheduler.getRandom();
    boolean isMixed = random.nextInt(4) == 0;
    boolean hasVoterChanges = !isMixed && random.nextInt(3) == 0;
    List<Implementation> all = List.of(Implementation.values());
    List<Implementation> voters =
        Stream.generate(() ->
                isMixed && random.nextInt(3) > 0
                    ? scheduler.pickRandom(all)
                    : Implementation.TOWLINE)
            .limit(scheduler.pickRandom(VOTER_COUNTS))
            .toList();
    if (voters.stream().anyMatch(voter -> voter != Implementation.TOWLINE)) {
      scheduler.countEvent("mixed quorum");
    }
    return new ClusterSpec(
        voters,
        hasVoterChanges ? random.nextInt(1, 3) : 0,
        random.nextInt(3) == 0 ? List.of() : List.of(scheduler.pickRandom(all)),
        hasVoterChanges && random.nextInt(4) > 0,
        hasVoterChanges && random.nextInt(3) == 0,
        random.nextInt(8) == 0,
        (int) scheduler.drawLogUniform(100, 4000),
        scheduler.drawLogUniform(100, 10_000),
        random.nextBoolean() ? 0 : 1 << 20);
  }
}
