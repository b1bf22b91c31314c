package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Restarts brokers one after another, each until it is back in the ISR of its partitions. */
final class RollingRestartPhase {
  private static final int PARTITIONS_PER_TASK = 200;

  private RollingRestartPhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    List<Double> restartMillis = new ArrayList<>();
    var probes = new ProbeLoad(simulation);
    for (Broker broker :
        simulation.brokers.subList(0, simulation.workload.getInt("rolling_restart.count"))) {
      long startNanos = System.nanoTime();
      BrokerFailurePhase.shutDownBroker(simulation, broker);
      restartBrokers(simulation, List.of(broker));
      restartMillis.add(Figures.toMillis(System.nanoTime() - startNanos));
    }
    probes.stop();
    figures.putSamples("restart_ms", restartMillis);
    figures.putLatencies("probe_", probes.changes);
  }

  /** Starts stopped brokers, and returns once their return to each idle ISR is visible. */
  static void restartBrokers(Simulation simulation, List<Broker> brokers) {
    simulation.controlLoop.execute(() -> brokers.forEach(Broker::start));
    simulation.waitUntilBrokersActive();
    var brokerIds = new BitSet();
    brokers.forEach(broker -> brokerIds.set(broker.id));
    List<Change> expansions = new ArrayList<>();
    for (List<Partition> chunk :
        simulation.partitions.stream()
            .gather(Gatherers.windowFixed(PARTITIONS_PER_TASK))
            .toList()) {
      simulation.controlLoop.run(() -> {
        for (Partition partition : chunk) {
          if (partition.isr.length < partition.replicas.length
              && Arrays.stream(partition.replicas).anyMatch(brokerIds::get)) {
            Optional.ofNullable(ChangeSource.toggleIsr(simulation, partition, System.nanoTime()))
                .ifPresent(expansions::add);
          }
        }
      });
    }
    simulation.waitUntilComplete(expansions);
  }
}
