package io.towline.bench.quorum;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Runs the phases of a workload once against one system. Exit status: 0 passed, 1 failed, 2 invalid
 * arguments.
 */
public final class QuorumRun {
  private static final List<String> PHASE_NAMES =
      List.of(
          "warmup",
          "steady",
          "saturation",
          "burst",
          "sequential_burst",
          "snapshot_storm",
          "broker_failure",
          "zone_failure",
          "rolling_restart",
          "failover",
          "catch_up",
          "real_broker",
          "footprint");
  private static final List<String> PROCESS_PHASE_NAMES =
      List.of("failover", "real_broker", "footprint");

  private final Workload workload;
  private final Simulation simulation;
  private final GeneratorMonitor monitor;
  private final Report report = new Report();

  private QuorumRun(Workload workload, Quorum quorum) {
    this.workload = workload;
    simulation = new Simulation(workload, quorum);
    simulation.checks.reportUncaughtFailures();
    monitor = new GeneratorMonitor(simulation);
  }

  public static void main(String[] arguments) throws IOException {
    try {
      var workload =
          new Workload(Path.of(arguments[0]), List.of(arguments).subList(2, arguments.length));
      validateWorkload(workload);
      Path outputDirectory = Files.createDirectories(Path.of(arguments[1]).toAbsolutePath());
      var quorum = new Quorum(workload, outputDirectory);
      System.exit(new QuorumRun(workload, quorum).runWorkload(outputDirectory) ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println("quorum-load: " + e.getMessage());
      System.exit(2);
    }
  }

  static void validateWorkload(Workload workload) {
    requireKnownNames(workload, "phases", PHASE_NAMES);
    requireKnownNames(workload, "failover.faults", FailoverPhase.FAULT_NAMES);
    ChangeSource.parseMix(workload, "probe.mix");
    ChangeSource.parseMix(workload, "saturation.mix");
    LoadPhase.computeTopicSizes(workload);
    if (workload.getList("phases").contains("zone_failure") && workload.getInt("rack.count") < 2) {
      throw new IllegalArgumentException("Phase zone_failure needs rack.count of at least 2");
    }
    if (new ShapedLinks(workload).isEnabled() && !workload.getList("attach.voters").isEmpty()) {
      throw new IllegalArgumentException("attach.voters needs link.mbit.s=0");
    }
    int replicationFactor = workload.getInt("replication.factor");
    if (replicationFactor < 2 || workload.getInt("broker.count") <= replicationFactor) {
      throw new IllegalArgumentException(
          "replication.factor=" + replicationFactor + " must be at least 2 and below broker.count");
    }
  }

  private static void requireKnownNames(Workload workload, String key, List<String> knownNames) {
    if (!knownNames.containsAll(workload.getList(key))) {
      throw new IllegalArgumentException(
          key + "=" + workload.getString(key) + " may contain only " + knownNames);
    }
  }

  private boolean runWorkload(Path outputDirectory) throws IOException {
    report.putSection("workload", workload.getSection(""));
    List<String> failures = new ArrayList<>();
    try {
      long startNanos = System.nanoTime();
      simulation.quorum.formatAndStart();
      simulation.startBrokers();
      System.out.printf(
          "Quorum and brokers are ready after %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
      if (workload.getBoolean("link.shapes.load")) {
        simulation.quorum.shapeLinks();
        measurePhase("load");
      } else {
        measurePhase("load");
        simulation.quorum.shapeLinks();
      }
      FailoverPhase.selectLeader(simulation);
      workload.getList("phases").forEach(this::measurePhase);
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (RuntimeException e) {
      failures.add(e.toString());
    }
    failures.addAll(simulation.checks.getViolations());
    var figures = new Figures();
    figures.put(
        "acknowledged_changes",
        simulation.controlLoop.call(() -> simulation.tracker.acknowledgedCount));
    figures.put(
        "rejections",
        simulation.controlLoop.call(() -> new TreeMap<>(simulation.tracker.rejectionCounts)));
    figures.put("committed_records", simulation.log.getCommittedEndOffset());
    figures.put(
        "records_delivered_past_high_watermark",
        simulation.brokers.stream()
            .mapToLong(broker -> broker.getObserver().uncommittedRecordCount.sum())
            .sum());
    figures.put("failures", failures);
    figures.put("failure_count", failures.size());
    System.out.println("checks");
    report.addPhase("checks", figures);
    report.writeFile(outputDirectory);
    return failures.isEmpty();
  }

  private void measurePhase(String name) {
    Quorum quorum = simulation.quorum;
    if (quorum.attached && PROCESS_PHASE_NAMES.contains(name)) {
      System.out.println(name + " (skipped: attach.voters is set)");
      return;
    }
    Checks.Leader leader = simulation.checks.getLatestLeader();
    System.out.printf(
        "%s (leader=%d epoch=%d%s)%n",
        name,
        leader.id(),
        leader.epoch(),
        quorum.attached ? "" : " pid=" + quorum.getPid(leader.id()));
    long startFenceCount = simulation.controlLoop.call(() -> simulation.view.fenceCount);
    long startNanos = System.nanoTime();
    var figures = new Figures();
    ShapedLinks.Meter links = quorum.links.createMeter();
    links.beginInterval();
    monitor.beginInterval();
    runPhase(name, figures);
    links.endInterval();
    links.putFigures(figures, "phase_");
    monitor.putFigures(figures);
    simulation.verifyLog();
    figures.put("leader_id", leader.id());
    figures.put("epoch_changes", simulation.checks.getLatestLeader().epoch() - leader.epoch());
    figures.put(
        "brokers_fenced",
        simulation.controlLoop.call(() -> simulation.view.fenceCount) - startFenceCount);
    figures.put("duration_s", (System.nanoTime() - startNanos) / 1e9);
    report.addPhase(name, figures);
  }

  private void runPhase(String name, Figures figures) {
    switch (name) {
      case "load" -> LoadPhase.runPhase(simulation, figures);
      case "warmup" -> {
        SaturationPhase.runPhase(simulation, new Figures(), workload.getInt("warmup.saturation.s"));
        BurstPhase.runPhase(
            simulation,
            new Figures(),
            workload.getInt("warmup.burst.count"),
            /* minProbeCount= */ 0,
            workload.getInt("burst.concurrency"));
        SteadyPhase.runPhase(simulation, new Figures(), workload.getInt("warmup.steady.s"));
      }
      case "steady" ->
          SteadyPhase.runPhase(simulation, figures, workload.getInt("steady.duration.s"));
      case "saturation" ->
          SaturationPhase.runPhase(simulation, figures, workload.getInt("saturation.duration.s"));
      case "burst", "sequential_burst" ->
          BurstPhase.runPhase(
              simulation,
              figures,
              workload.getInt("burst.count"),
              workload.getInt("burst.min.probe.count"),
              name.equals("burst") ? workload.getInt("burst.concurrency") : 1);
      case "broker_failure" -> BrokerFailurePhase.runPhase(simulation, figures);
      case "snapshot_storm" ->
          CatchUpPhase.measureEmptyObservers(simulation, figures, "", simulation.brokers.size());
      case "zone_failure" -> ZoneFailurePhase.runPhase(simulation, figures);
      case "rolling_restart" -> RollingRestartPhase.runPhase(simulation, figures);
      case "real_broker" -> RealBrokerPhase.runPhase(simulation, figures);
      case "failover" -> FailoverPhase.runPhase(simulation, figures);
      case "catch_up" -> CatchUpPhase.runPhase(simulation, figures);
      case "footprint" -> FootprintPhase.runPhase(simulation, figures);
      default -> throw new IllegalArgumentException("Unknown phase " + name);
    }
  }
}
