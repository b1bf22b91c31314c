package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Open-loop small changes with Poisson arrivals. The schedule never waits for a response. */
final class ProbeLoad {
  /** A sleep ends up to this late, which would count as latency. */
  private static final long SPIN_NANOS = 200_000;

  /** In order of intended send time. Confined to the control loop until stop() returns. */
  final List<Change> changes = new ArrayList<>();

  private final Simulation simulation;
  private final CompletableFuture<Void> scheduler;
  private volatile boolean stopped;

  ProbeLoad(Simulation simulation) {
    this.simulation = simulation;
    var source = new ChangeSource(simulation, "probe.mix");
    Random random = simulation.createRandom();
    double meanIntervalNanos = 1e9 / simulation.workload.getDouble("probe.rate");
    scheduler =
        CompletableFuture.runAsync(
            () -> {
              simulation.probeScheduling.applyToCurrentThread();
              long nextNanos = System.nanoTime();
              while (!stopped) {
                long intendedNanos = nextNanos;
                Simulation.sleepUntil(intendedNanos - SPIN_NANOS);
                while (System.nanoTime() < intendedNanos) {
                  Thread.onSpinWait();
                }
                simulation.controlLoop.executeUrgently(
                    () -> changes.add(source.submitChange(intendedNanos)));
                nextNanos += (long) (random.nextExponential() * meanIntervalNanos);
              }
            },
            task -> Thread.ofPlatform().name("probe-scheduler").daemon().start(task));
  }

  /** Ends the schedule and waits until every probe is complete. */
  void stop() {
    stopped = true;
    scheduler.join();
    simulation.waitUntilComplete(changes);
  }

  List<Change> getChangesBetween(long startNanos, long endNanos) {
    return changes.stream()
        .filter(change -> change.intendedNanos >= startNanos && change.intendedNanos <= endNanos)
        .toList();
  }
}
