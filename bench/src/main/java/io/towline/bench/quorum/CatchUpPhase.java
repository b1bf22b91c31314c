package io.towline.bench.quorum;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Advances the log while one broker is stopped, then measures its return and an empty observer's
 * start.
 */
final class CatchUpPhase {
  /** Probes are sampled for at least this long, because a fast catch-up would contain too few. */
  private static final long MIN_PROBE_WINDOW_NANOS = 1_000_000_000;

  private CatchUpPhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    Broker broker =
        simulation.brokers.get(simulation.createRandom().nextInt(simulation.brokers.size()));
    BrokerFailurePhase.shutDownBroker(simulation, broker);
    figures.put("advance_records_per_second", LogAdvance.advanceLog(simulation));
    measureCatchUp(
        simulation,
        figures,
        "returning_",
        List.of(broker.getObserver()),
        () -> simulation.controlLoop.execute(broker::start));
    measureEmptyObservers(simulation, figures, "empty_", 1);
    simulation.waitUntilBrokersActive();
  }

  /** Starts {@code count} more observers at once, each from offset 0, beside the live brokers. */
  static void measureEmptyObservers(
      Simulation simulation, Figures figures, String prefix, int count) {
    List<StockObserver> observers =
        IntStream.range(0, count)
            .mapToObj(index ->
                new StockObserver(
                    Simulation.FIRST_BROKER_ID + simulation.brokers.size() + index,
                    simulation.observerLoops.get(index % simulation.observerLoops.size()),
                    simulation,
                    () -> {}))
            .toList();
    measureCatchUp(
        simulation, figures, prefix, observers, () -> observers.forEach(StockObserver::start));
    observers.forEach(StockObserver::stop);
  }

  private static void measureCatchUp(
      Simulation simulation,
      Figures figures,
      String prefix,
      List<? extends Observer> observers,
      Runnable starter) {
    var probes = new ProbeLoad(simulation);
    Simulation.sleepMillis(500);
    figures.put(
        prefix + "lag_records",
        simulation.log.getCommittedEndOffset() - observers.getFirst().visibleOffset);
    for (Observer observer : observers) {
      observer.logBytes.reset();
      observer.snapshotBytes.reset();
    }
    long startNanos = System.nanoTime();
    starter.run();
    simulation.waitUntil(
        "the observers have caught up",
        () -> observers.stream().allMatch(observer -> observer.caughtUpNanos != 0));
    long caughtUpNanos =
        observers.stream().mapToLong(observer -> observer.caughtUpNanos).max().orElseThrow();
    long snapshotBytes =
        observers.stream().mapToLong(observer -> observer.snapshotBytes.sum()).sum();
    figures.put(prefix + "caught_up_ms", Figures.toMillis(caughtUpNanos - startNanos));
    figures.put(prefix + "used_snapshot", snapshotBytes > 0);
    figures.put(prefix + "snapshot_mib", Figures.toMebibytes(snapshotBytes));
    figures.put(
        prefix + "log_mib",
        Figures.toMebibytes(
            observers.stream().mapToLong(observer -> observer.logBytes.sum()).sum()));
    long endNanos = Math.max(caughtUpNanos, startNanos + MIN_PROBE_WINDOW_NANOS);
    Simulation.sleepUntil(endNanos);
    probes.stop();
    figures.putLatencies(prefix + "probe_", probes.getChangesBetween(startNanos, endNanos));
  }
}
