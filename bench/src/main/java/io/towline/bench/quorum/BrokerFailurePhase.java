package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Measures controlled shutdowns of brokers, each followed by a restart. */
final class BrokerFailurePhase {
  private BrokerFailurePhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    var candidates = new ArrayList<>(simulation.brokers);
    Collections.shuffle(candidates, simulation.createRandom());
    List<Double> leadershipCounts = new ArrayList<>();
    List<Double> movedMillis = new ArrayList<>();
    List<Double> approvedMillis = new ArrayList<>();
    var probes = new ProbeLoad(simulation);
    for (Broker broker :
        candidates.subList(0, simulation.workload.getInt("broker_failure.count"))) {
      long leadershipCount = countLeaderships(simulation, broker);
      Simulation.sleepMillis(200);
      long startNanos = System.nanoTime();
      shutDownBroker(simulation, broker);
      simulation.waitUntilVisible(simulation.describeQuorum().highWatermark());
      if (countLeaderships(simulation, broker) > 0) {
        simulation.checks.reportViolation(
            "Broker %d still leads partitions after its controlled shutdown".formatted(broker.id));
      }
      if (leadershipCount > 0) {
        Batch batch =
            simulation.controlLoop.call(
                () -> requireNonNull(simulation.view.lastLeadershipLoss.get(broker.id)));
        movedMillis.add(Figures.toMillis(batch.getLastVisibleNanos() - startNanos));
      }
      leadershipCounts.add((double) leadershipCount);
      approvedMillis.add(Figures.toMillis(broker.stoppedNanos - startNanos));
      // The controller may refuse the registration until the previous session has expired, so the
      // next shutdown does not wait for it.
      simulation.controlLoop.execute(broker::start);
    }
    probes.stop();
    simulation.waitUntilBrokersActive();
    figures.put("leadership_counts", leadershipCounts);
    figures.putSamples("leaders_moved_ms", movedMillis);
    figures.putSamples("shutdown_approved_ms", approvedMillis);
  }

  static void shutDownBroker(Simulation simulation, Broker broker) {
    simulation.controlLoop.execute(broker::beginControlledShutdown);
    simulation.waitUntil(
        "broker " + broker.id + " may shut down", () -> broker.state == Broker.State.STOPPED);
  }

  static long countLeaderships(Simulation simulation, Broker broker) {
    return simulation.controlLoop.call(() ->
        simulation.partitions.stream()
            .filter(partition -> partition.leaderId == broker.id)
            .count());
  }
}
