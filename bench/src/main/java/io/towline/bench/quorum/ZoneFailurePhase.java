package io.towline.bench.quorum;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Silences every broker of one rack at once, and brings them back after they are fenced. */
final class ZoneFailurePhase {
  private ZoneFailurePhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    Workload workload = simulation.workload;
    List<Broker> zone =
        simulation.brokers.stream()
            .filter(broker -> "zone-0".equals(workload.getRack(broker.id)))
            .toList();
    long sessionNanos = workload.getInt("server.config.broker.session.timeout.ms") * 1_000_000L;
    var probes = new ProbeLoad(simulation);
    simulation.controlLoop.execute(() -> zone.forEach(Broker::beginCrash));
    simulation.waitUntil(
        "the zone is silent",
        () -> zone.stream().allMatch(broker -> broker.state == Broker.State.STOPPED));
    long expiryNanos =
        zone.stream().mapToLong(broker -> broker.stoppedNanos).min().orElseThrow() + sessionNanos;
    long startOffset = simulation.log.getCommittedEndOffset();
    simulation.waitUntil(
        "the zone is fenced",
        () -> zone.stream().noneMatch(broker -> simulation.view.unfencedBrokerIds.get(broker.id)));
    simulation.waitUntilVisible(simulation.describeQuorum().highWatermark());
    Batch lastMove =
        simulation.controlLoop.call(() ->
            zone.stream()
                .flatMap(
                    broker -> Stream.ofNullable(simulation.view.lastLeadershipLoss.get(broker.id)))
                .max(Comparator.comparingLong(batch -> batch.endOffset))
                .orElseThrow());
    long movedNanos = simulation.waitForVisibleNanos(lastMove);
    figures.put("record_count", lastMove.endOffset - startOffset);
    figures.put("leaders_moved_ms", Figures.toMillis(movedNanos - expiryNanos));
    if (simulation.controlLoop.call(
        () ->
            simulation.partitions.stream()
                .anyMatch(partition ->
                    partition.leaderId >= 0 && !simulation.isBrokerActive(partition.leaderId)))) {
      simulation.checks.reportViolation("A fenced broker still leads a partition");
    }
    long returnNanos = System.nanoTime();
    RollingRestartPhase.restartBrokers(simulation, zone);
    long endNanos = System.nanoTime();
    probes.stop();
    figures.put("return_ms", Figures.toMillis(endNanos - returnNanos));
    figures.putLatencies("probe_", probes.getChangesBetween(expiryNanos, endNanos));
  }
}
