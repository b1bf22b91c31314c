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
    var recovery = new IsrRecovery(simulation, zone);
    var probes = new ProbeLoad(simulation);
    ShapedLinks.Meter outageLinks = simulation.quorum.links.createMeter();
    outageLinks.beginInterval();
    long startOffset = simulation.log.getCommittedEndOffset();
    Checks.Leader leader = simulation.checks.getLatestLeader();
    boolean includesLeader = workload.getBoolean("zone.includes.leader");
    simulation.controlLoop.run(simulation.view.lastLeadershipLoss::clear);
    if (includesLeader) {
      simulation.quorum.setPaused(leader.id(), true);
    }
    simulation.controlLoop.execute(() -> zone.forEach(Broker::beginCrash));
    simulation.waitUntil(
        "the zone is silent",
        () -> zone.stream().allMatch(broker -> broker.state == Broker.State.STOPPED));
    long silenceNanos = zone.stream().mapToLong(broker -> broker.stoppedNanos).min().orElseThrow();
    if (includesLeader) {
      simulation.waitUntil(
          "a new leader is elected",
          () -> simulation.checks.getLatestLeader().epoch() > leader.epoch());
      figures.put("elected_ms", Figures.toMillis(System.nanoTime() - silenceNanos));
    }
    simulation.waitUntil(
        "a leadership has moved", () -> !simulation.view.lastLeadershipLoss.isEmpty());
    figures.put("first_leader_moved_ms", Figures.toMillis(System.nanoTime() - silenceNanos));
    simulation.waitUntil(
        "the zone is fenced",
        () -> zone.stream().noneMatch(broker -> simulation.view.unfencedBrokerIds.get(broker.id)));
    simulation.waitUntilVisible(simulation.describeQuorum().highWatermark());
    figures.put("fenced_ms", Figures.toMillis(System.nanoTime() - silenceNanos));
    outageLinks.endInterval();
    outageLinks.putFigures(figures, "outage_");
    long fencedOffset = simulation.log.getCommittedEndOffset();
    Batch lastMove =
        simulation.controlLoop.call(() ->
            zone.stream()
                .flatMap(
                    broker -> Stream.ofNullable(simulation.view.lastLeadershipLoss.get(broker.id)))
                .max(Comparator.comparingLong(batch -> batch.endOffset))
                .orElseThrow());
    long movedNanos = simulation.waitForVisibleNanos(lastMove);
    figures.put("outage_record_count", fencedOffset - startOffset);
    figures.put("silence_to_leaders_moved_ms", Figures.toMillis(movedNanos - silenceNanos));
    if (simulation.controlLoop.call(
        () ->
            simulation.partitions.stream()
                .anyMatch(partition ->
                    partition.leaderId >= 0 && !simulation.isBrokerActive(partition.leaderId)))) {
      simulation.checks.reportViolation("A fenced broker still leads a partition");
    }
    ShapedLinks.Meter returnLinks = simulation.quorum.links.createMeter();
    returnLinks.beginInterval();
    long returnNanos = System.nanoTime();
    if (includesLeader) {
      simulation.quorum.setPaused(leader.id(), false);
    }
    recovery.runUntilVisible();
    long endNanos = System.nanoTime();
    returnLinks.endInterval();
    figures.put("return_record_count", simulation.log.getCommittedEndOffset() - fencedOffset);
    probes.stop();
    figures.putLatencies("outage_probe_", probes.getChangesBetween(silenceNanos, returnNanos));
    figures.put("return_ms", Figures.toMillis(endNanos - returnNanos));
    returnLinks.putFigures(figures, "return_");
    figures.putLatencies("return_probe_", probes.getChangesBetween(returnNanos, endNanos));
  }
}
