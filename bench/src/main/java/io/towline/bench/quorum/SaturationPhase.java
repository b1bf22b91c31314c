package io.towline.bench.quorum;

/** Measures committed changes a second with a fixed number of changes in flight. */
final class SaturationPhase {
  private SaturationPhase() {}

  static void runPhase(Simulation simulation, Figures figures, int durationSeconds) {
    int leaderId = simulation.checks.getLatestLeader().id();
    double startCpuSeconds = simulation.quorum.getCpuSeconds(leaderId);
    var load = new ClosedLoopLoad(simulation, simulation.workload.getInt("saturation.concurrency"));
    long endNanos = System.nanoTime() + durationSeconds * 1_000_000_000L;
    Simulation.sleepUntil(endNanos);
    double cpuSeconds = simulation.quorum.getCpuSeconds(leaderId) - startCpuSeconds;
    load.cancel();
    simulation.waitUntilComplete(load.changes);
    long committedCount =
        load.changes.stream()
            .filter(change -> change.acknowledged && change.responseNanos <= endNanos)
            .count();
    figures.put("changes_per_second", (double) committedCount / durationSeconds);
    figures.putLatencies("", load.changes);
    figures.put("leader_cpu_cores", cpuSeconds / durationSeconds);
  }
}
