package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.List;

/** Restarts brokers one after another, each until it is back in the ISR of its partitions. */
final class RollingRestartPhase {
  private RollingRestartPhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    List<Double> restartMillis = new ArrayList<>();
    var probes = new ProbeLoad(simulation);
    for (Broker broker :
        simulation.brokers.subList(0, simulation.workload.getInt("rolling_restart.count"))) {
      var recovery = new IsrRecovery(simulation, List.of(broker));
      long startNanos = System.nanoTime();
      BrokerFailurePhase.shutDownBroker(simulation, broker);
      recovery.runUntilVisible();
      restartMillis.add(Figures.toMillis(System.nanoTime() - startNanos));
    }
    probes.stop();
    figures.putSamples("restart_ms", restartMillis);
    figures.putLatencies("probe_", probes.changes);
  }
}
