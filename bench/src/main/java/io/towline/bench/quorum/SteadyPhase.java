package io.towline.bench.quorum;

/** Measures the latency of small changes at a fixed rate. */
final class SteadyPhase {
  private SteadyPhase() {}

  static void runPhase(Simulation simulation, Figures figures, int durationSeconds) {
    // Linux may queue several waking threads on one processor, unless they are real-time threads.
    simulation.setObserverScheduling(simulation.probeScheduling);
    int leaderId = simulation.checks.getLatestLeader().id();
    double startCpuSeconds = simulation.quorum.getCpuSeconds(leaderId);
    var probes = new ProbeLoad(simulation);
    Simulation.sleepMillis(durationSeconds * 1000L);
    double cpuSeconds = simulation.quorum.getCpuSeconds(leaderId) - startCpuSeconds;
    probes.stop();
    simulation.setObserverScheduling(ThreadScheduling.NORMAL);
    figures.putLatencies("", probes.changes);
    figures.put("leader_cpu_cores", cpuSeconds / durationSeconds);
  }
}
