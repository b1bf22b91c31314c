package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.List;

/** Measures rebalance bursts and the latency of the probes that are due during them. */
final class BurstPhase {
  private record Sample(
      long startNanos,
      long endNanos,
      long recordCount,
      double leaderCpuSeconds,
      long receivedBytes,
      long busiestLoopCpuNanos,
      long controlLoopCpuNanos) {}

  private BurstPhase() {}

  /**
   * Runs {@code burstCount} bursts, and more until {@code minProbeCount} probes were due in them.
   */
  static void runPhase(
      Simulation simulation, Figures figures, int burstCount, int minProbeCount, int concurrency) {
    var probes = new ProbeLoad(simulation);
    List<Sample> samples = new ArrayList<>();
    int probeCount = 0;
    ShapedLinks.Meter links = simulation.quorum.links.createMeter();
    while (samples.size() < burstCount || probeCount < minProbeCount) {
      var rebalance = new Rebalance(simulation);
      Simulation.sleepMillis(simulation.workload.getInt("burst.interval.ms"));
      int leaderId = simulation.checks.getLatestLeader().id();
      double startCpuSeconds = simulation.quorum.getCpuSeconds(leaderId);
      long startBytes = simulation.getReceivedBytes();
      long[] startLoopCpuNanos = simulation.getLoopCpuNanos();
      long startOffset = simulation.log.getCommittedEndOffset();
      links.beginInterval();
      long startNanos = System.nanoTime();
      long endNanos = rebalance.runUntilVisible(concurrency);
      samples.add(
          new Sample(
              startNanos,
              endNanos,
              simulation.log.getCommittedEndOffset() - startOffset,
              simulation.quorum.getCpuSeconds(leaderId) - startCpuSeconds,
              simulation.getReceivedBytes() - startBytes,
              simulation.getBusiestLoopCpuNanos(startLoopCpuNanos),
              simulation.controlLoop.getCpuNanos() - startLoopCpuNanos[0]));
      links.endInterval();
      System.out.printf(
          "  burst %d: %d ms, %d records%n",
          samples.size(), (endNanos - startNanos) / 1_000_000, samples.getLast().recordCount());
      probeCount +=
          simulation.controlLoop.call(() -> probes.getChangesBetween(startNanos, endNanos).size());
    }
    probes.stop();
    figures.putSamples(
        "visible_ms",
        samples.stream()
            .map(sample -> Figures.toMillis(sample.endNanos() - sample.startNanos()))
            .toList());
    figures.putLatencies(
        "probe_",
        samples.stream()
            .flatMap(
                sample -> probes.getChangesBetween(sample.startNanos(), sample.endNanos()).stream())
            .toList());
    links.putFigures(figures, "");
    figures.putSamples(
        "record_count", samples.stream().map(sample -> (double) sample.recordCount()).toList());
    figures.putSamples("leader_cpu_s", samples.stream().map(Sample::leaderCpuSeconds).toList());
    figures.putSamples(
        "sent_mib",
        samples.stream().map(sample -> Figures.toMebibytes(sample.receivedBytes())).toList());
    figures.putSamples(
        "generator_busiest_thread_cpu_ms",
        samples.stream().map(sample -> Figures.toMillis(sample.busiestLoopCpuNanos())).toList());
    figures.putSamples(
        "generator_control_cpu_ms",
        samples.stream().map(sample -> Figures.toMillis(sample.controlLoopCpuNanos())).toList());
  }
}
