package io.towline.simulator;

import io.towline.raft.core.model.RaftConfig;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.fault.FaultInjector;
import io.towline.simulator.fault.RecoveryOperator;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.DigestStateMachine;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.MessageTrace;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The start and the end of a scenario that runs a quorum without brokers. */
final class RandomQuorum {
  private static final int PROGRESS_TIMEOUT_MS = 60_000;

  private RandomQuorum() {}

  /** Starts a quorum of a random shape, with one of the {@code voterCounts}. */
  static QuorumCluster start(Scheduler scheduler, List<Integer> voterCounts, boolean isTracing) {
    return start(scheduler, drawSpec(scheduler, voterCounts), isTracing);
  }

  /** Like {@link #start}, with two relays and two children. */
  static QuorumCluster startWithRelays(
      Scheduler scheduler, List<Integer> voterCounts, boolean isTracing) {
    ClusterSpec spec =
        drawSpec(scheduler, voterCounts)
            .withObservers(Collections.nCopies(4, Implementation.TOWLINE));
    QuorumCluster cluster = start(scheduler, spec, isTracing);
    cluster.enableFixedRelayTree();
    return cluster;
  }

  private static QuorumCluster start(Scheduler scheduler, ClusterSpec spec, boolean isTracing) {
    RandomGenerator random = scheduler.getRandom();
    scheduler.trace(spec::toString);
    var cluster = new QuorumCluster(scheduler, spec, DigestStateMachine::new);
    cluster.setWitnessInMemory(random.nextBoolean());
    boolean hasUnequalTimeouts = random.nextInt(4) == 0;
    SimulatedNetwork network = cluster.getNetwork();
    if (isTracing) {
      network.addSendListener(message -> scheduler.trace(() -> MessageTrace.format(message)));
    }
    network.setLatencyUs(scheduler.drawLogUniform(100, 20_000));
    for (QuorumNode node : cluster.getNodes()) {
      node.getMachine().setDiskLatencyUs(scheduler.drawLogUniform(200, 20_000));
      if (hasUnequalTimeouts && node.getImplementation() == Implementation.TOWLINE) {
        node.setTimeouts(drawTimeouts(scheduler));
      }
      scheduler.scheduleMs(random.nextInt(50), node::start);
    }
    return cluster;
  }

  /** Stops the faults, and throws unless every node then recovers and delivers a new record. */
  static void checkProgress(QuorumCluster cluster, FaultInjector faults) {
    Scheduler scheduler = cluster.getScheduler();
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

  private static RaftConfig.Timeouts drawTimeouts(Scheduler scheduler) {
    RaftConfig.Timeouts defaults = RaftConfig.Timeouts.DEFAULTS;
    return new RaftConfig.Timeouts(
        (int) scheduler.drawLogUniform(300, 5000),
        defaults.fetchMs(),
        defaults.electionBackoffMaxMs(),
        (int) scheduler.drawLogUniform(800, 8000),
        defaults.retryBackoffMs(),
        defaults.idleResponseMs(),
        defaults.suspicionMs(),
        defaults.diskStallMs(),
        defaults.slowLeaderMs());
  }

  private static ClusterSpec drawSpec(Scheduler scheduler, List<Integer> voterCounts) {
    RandomGenerator random = scheduler.getRandom();
    boolean isMixed = random.nextInt(4) == 0;
    boolean hasVoterChanges = !isMixed && random.nextInt(3) == 0;
    List<Implementation> all = List.of(Implementation.values());
    List<Implementation> voters =
        Stream.generate(() ->
                isMixed && random.nextInt(3) > 0
                    ? scheduler.pickRandom(all)
                    : Implementation.TOWLINE)
            .limit(scheduler.pickRandom(voterCounts))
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
