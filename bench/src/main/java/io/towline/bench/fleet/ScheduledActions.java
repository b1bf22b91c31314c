package io.towline.bench.fleet;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.ElectionType;

/** Runs the {@code admin} rows of a schedule of {@code bench/fleet-faults}. */
record ScheduledActions(Target target, Path runDirectory) {
  /** Exceeds the time to describe all partitions and plan the moves. */
  private static final long PLANNING_MS = 3_000;

  public static void main(String[] arguments) throws Exception {
    Fleet.exitOnUncaughtException();
    long originMs = 1000 * Long.parseLong(arguments[1]);
    var workload =
        Fleet.loadWorkload(Path.of(arguments[2]), List.of(arguments).subList(4, arguments.length));
    List<String[]> rows =
        Files.readAllLines(Path.of(arguments[0])).stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(",", -1))
            .filter(fields -> fields[3].equals("admin"))
            .toList();
    try (var target = new Target(workload, workload.getString("bootstrap.servers"))) {
      var actions = new ScheduledActions(target, Path.of(arguments[3]));
      Threads.runInParallel(
          rows.size(),
          index -> {
            String[] fields = rows.get(index);
            long startMs = originMs + (long) (1000 * Double.parseDouble(fields[1]));
            actions.runAction(fields[4], startMs, startMs + 1000 * Long.parseLong(fields[2]));
          });
    }
  }

  private void runAction(String action, long startMs, long endMs) throws Exception {
    switch (action) {
      case "probe" -> runProbes(startMs, endMs);
      case "rebalance" -> runRebalance(startMs);
      case "elect" -> electPreferredLeaders(startMs);
      default -> throw new IllegalArgumentException("Unknown admin action " + action);
    }
  }

  private void runProbes(long startMs, long endMs) throws Exception {
    Threads.sleepUntil(startMs);
    var probes = new ConfigProbes(target);
    Threads.sleepUntil(endMs);
    probes.stopProbes();
    RunFiles.writeRun(runDirectory, List.of(), Map.of("probe", probes.lastBroker));
  }

  private void runRebalance(long startMs) throws Exception {
    Threads.sleepUntil(startMs - PLANNING_MS);
    var topics = new LoadTopics(target, "fleet-", target.workload.getInt("topic.count"));
    var reassignments = new Reassignments(target, topics, new Samples());
    var moves = reassignments.planMoves(target.workload.getInt("move.count"));
    Threads.sleepUntil(startMs);
    var _ = Window.timeAction("rebalance", () -> reassignments.executeMoves(moves));
  }

  /** Stock returns leaderships only every 5 minutes, so a later fault would hit fewer leaders. */
  private void electPreferredLeaders(long startMs) throws Exception {
    Threads.sleepUntil(startMs);
    var errors =
        target.admin.electLeaders(ElectionType.PREFERRED, null).partitions().get().values();
    System.out.printf(
        "  election at %d: %d leaderships had not returned, of which %d cannot%n",
        startMs, errors.size(), errors.stream().filter(Optional::isPresent).count());
  }
}
