package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Injects voter faults under the probe load and measures the longest gap between commits. */
final class FailoverPhase {
  static final List<String> FAULT_NAMES =
      List.of("kill_leader", "terminate_leader", "pause_follower", "pause_leader");

  private record Sample(double commitGapMs, int epochDelta, long fenceCount, List<Change> probes) {}

  private static final int LEAD_TIME_MS = 500;
  private static final int MAX_LEADER_RESTART_COUNT = 20;

  private FailoverPhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    for (String fault : simulation.workload.getList("failover.faults")) {
      List<Sample> samples = new ArrayList<>();
      for (int index = 0; index < simulation.workload.getInt("failover.count"); index++) {
        samples.add(injectFault(simulation, fault));
      }
      figures.putSamples(
          fault + "_commit_gap_ms", samples.stream().map(Sample::commitGapMs).toList());
      figures.put(fault + "_epoch_changes", samples.stream().map(Sample::epochDelta).toList());
      figures.put(fault + "_brokers_fenced", samples.stream().map(Sample::fenceCount).toList());
      figures.putLatencies(
          fault + "_probe_", samples.stream().flatMap(sample -> sample.probes().stream()).toList());
    }
  }

  /** Restarts the leader until a voter that runs {@code leader.system} leads, if there is one. */
  static void selectLeader(Simulation simulation) {
    Workload workload = simulation.workload;
    IntPredicate isExpected =
        id -> workload.getSystem(id).equals(workload.getString("leader.system"));
    if (simulation.quorum.getVoterIds().stream().noneMatch(isExpected::test)) {
      return;
    }
    for (int count = 0; !isExpected.test(simulation.checks.getLatestLeader().id()); count++) {
      if (count == MAX_LEADER_RESTART_COUNT) {
        throw new IllegalStateException(
            "No voter of leader.system=%s was elected in %d elections"
                .formatted(workload.getString("leader.system"), count));
      }
      injectFault(simulation, "terminate_leader");
    }
  }

  static int selectFollower(Simulation simulation) {
    int leaderId = simulation.checks.getLatestLeader().id();
    return simulation.quorum.getVoterIds().stream()
        .filter(id -> id != leaderId)
        .findFirst()
        .orElseThrow();
  }

  private static Sample injectFault(Simulation simulation, String fault) {
    Quorum quorum = simulation.quorum;
    var probes = new ProbeLoad(simulation);
    var background =
        new ClosedLoopLoad(simulation, simulation.workload.getInt("failover.concurrency"));
    Simulation.sleepMillis(LEAD_TIME_MS);
    Checks.Leader leader = simulation.checks.getLatestLeader();
    int voterId = fault.equals("pause_follower") ? selectFollower(simulation) : leader.id();
    long startFenceCount = simulation.controlLoop.call(() -> simulation.view.fenceCount);
    long startNanos = System.nanoTime();
    Process stoppedProcess = null;
    if (fault.startsWith("pause_")) {
      quorum.pauseNode(voterId);
    } else {
      stoppedProcess = quorum.stopNode(voterId, fault.equals("kill_leader"));
      simulation.waitUntil(
          "a new leader is elected",
          () -> simulation.checks.getLatestLeader().epoch() > leader.epoch());
    }
    long acknowledgedCount =
        simulation.controlLoop.call(() -> simulation.tracker.acknowledgedCount);
    simulation.waitUntil(
        "commits resume", () -> simulation.tracker.acknowledgedCount > acknowledgedCount);
    Simulation.sleepMillis(simulation.workload.getInt("failover.settle.ms"));
    long endNanos = System.nanoTime();
    background.cancel();
    probes.stop();
    simulation.waitUntilComplete(background.changes);
    var sample =
        new Sample(
            Figures.toMillis(
                findLongestGap(
                    Stream.concat(probes.changes.stream(), background.changes.stream()).toList(),
                    startNanos,
                    endNanos)),
            simulation.describeQuorum().leaderEpoch() - leader.epoch(),
            simulation.controlLoop.call(() -> simulation.view.fenceCount) - startFenceCount,
            probes.getChangesBetween(startNanos, endNanos));
    if (stoppedProcess != null) {
      simulation.waitForResult("voter " + voterId + " exits", stoppedProcess.onExit());
      FootprintPhase.restartVoter(simulation, voterId);
    }
    return sample;
  }

  /** Returns the longest interval without an acknowledgement. */
  static long findLongestGap(List<Change> changes, long startNanos, long endNanos) {
    long previousNanos = startNanos;
    long longestGapNanos = 0;
    for (long nanos :
        changes.stream()
            .filter(change -> change.acknowledged)
            .mapToLong(change -> change.responseNanos)
            .sorted()
            .toArray()) {
      if (nanos > startNanos && previousNanos < endNanos) {
        longestGapNanos = Math.max(longestGapNanos, nanos - previousNanos);
        previousNanos = nanos;
      }
    }
    return longestGapNanos;
  }
}
