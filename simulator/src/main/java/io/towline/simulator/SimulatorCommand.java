package io.towline.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.towline.simulator.cluster.ClusterScenario;
import io.towline.simulator.cluster.GroupStateScenario;
import io.towline.simulator.cluster.RecreationScenario;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.search.RecoverySearch;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code scripts/simulate}. */
@Command(
    name = "scripts/simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs seeded simulations. Example: scripts/simulate --seeds 100000")
public final class SimulatorCommand implements Callable<Integer> {
  private static final Map<String, Scenario> SCENARIOS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("tiered", ClusterScenario.createWithTieredStorage()),
              Map.entry("quorum", new QuorumScenario()),
              Map.entry("disk-loss", new DiskLossScenario()),
              Map.entry("cluster", new ClusterScenario()),
              Map.entry("relays", ClusterScenario.createWithRelays()),
              Map.entry("racks", ClusterScenario.createWithRacks()),
              Map.entry("recreation", new RecreationScenario()),
              Map.entry("cascades", ClusterScenario.createWithCascades()),
              Map.entry("balancer", ClusterScenario.createWithBalancer()),
              Map.entry("quorum-relays", QuorumScenario.createWithRelays()),
              Map.entry("compaction", ClusterScenario.createWithCompaction()),
              Map.entry("group-states", new GroupStateScenario()),
              Map.entry("share-groups", ClusterScenario.createWithShareGroup()),
              Map.entry("shared-epochs", ClusterScenario.createWithSharedEpochs()),
              Map.entry("transactions", ClusterScenario.createWithTransactions())));
  private static final double MS_PER_HOUR = 3_600_000;

  @Option(
      names = "--scenario",
      description =
          "What to simulate: quorum, quorum-relays, disk-loss, cluster, cascades, recreation, balancer, relays, compaction, group-states, share-groups, tiered, transactions or shared-epochs.")
  private String scenarioName = "quorum";

  @Option(names = "--first-seed", description = "The first seed.")
  private long firstSeed;

  @Option(names = "--seeds", description = "The number of seeds.")
  private long seedCount = 10_000;

  @Option(names = "--threads", description = "The number of seeds that run at a time.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  private int maxFailureCount = 1000;

  @Option(names = "--replay", description = "Run this one seed and print every step.")
  private @Nullable Long replaySeed;

  @Option(
      names = "--search",
      paramLabel = "EVENTS",
      description = "Instead of seeds, try every sequence of this many events on three voters.")
  private @Nullable Integer searchEventCount;

  @Option(
      names = "--preemptions",
      description = "How many events of a search may come while a message or a write is due.")
  private int preemptionCount = 1;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
  }

  /** Returns a description of {@code failure} that ends with the command that replays it. */
  public static String describeFailure(String scenarioName, SeedRunner.Failure failure) {
    return "Seed %d failed at %d ms: %s%nReplay: scripts/simulate --scenario %s --replay %d"
        .formatted(failure.seed(), failure.timeMs(), failure.cause(), scenarioName, failure.seed());
  }

  @Override
  public Integer call() {
    Scenario scenario = SCENARIOS.get(scenarioName);
    if (scenario == null) {
      System.err.printf(
          "--scenario is '%s', expected one of %s%n", scenarioName, SCENARIOS.keySet());
      return CommandLine.ExitCode.USAGE;
    }
    var rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    rootLogger.setLevel(replaySeed == null ? Level.OFF : Level.INFO);
    if (searchEventCount != null) {
      runSearch(new RecoverySearch.Bound(searchEventCount, preemptionCount));
      return CommandLine.ExitCode.OK;
    }
    if (replaySeed != null) {
      var scheduler = new Scheduler(replaySeed);
      scheduler.setTraceConsumer(
          line -> System.out.printf("%10.3f %s%n", scheduler.getNowUs() / 1000.0, line));
      scenario.run(scheduler, true);
      return CommandLine.ExitCode.OK;
    }
    long startNanos = System.nanoTime();
    SeedRunner.Report report =
        SeedRunner.run(scenario, firstSeed, seedCount, threadCount, maxFailureCount);
    report.counters().forEach((name, count) -> System.out.printf("%,14d %s%n", count, name));
    report
        .failures()
        .forEach(failure -> System.out.println(describeFailure(scenarioName, failure)));
    if (!report.failures().isEmpty()) {
      System.out.println(
          "Failed seeds: " + report.failures().stream().map(SeedRunner.Failure::seed).toList());
    }
    System.out.printf(
        "%,d seeds, %d failed; %,.1f simulated hours and %,d events in %,.0f s on %d threads%n",
        report.seedCount(),
        report.failures().size(),
        report.simulatedMs() / MS_PER_HOUR,
        report.eventCount(),
        (System.nanoTime() - startNanos) / 1e9,
        threadCount);
    return report.failures().isEmpty() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void runSearch(RecoverySearch.Bound bound) {
    long startNanos = System.nanoTime();
    try (var pool = new ForkJoinPool(threadCount)) {
      RecoverySearch.Report report = pool.submit(() -> RecoverySearch.run(bound)).join();
      System.out.printf(
          "%s: no violation in %,d quorum states and %,d voter states; %,.0f s on %d threads%n",
          bound,
          report.quorumStateCount(),
          report.voterStateCount(),
          (System.nanoTime() - startNanos) / 1e9,
          threadCount);
    }
  }
}
