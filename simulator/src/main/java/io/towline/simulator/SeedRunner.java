package io.towline.simulator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds of one scenario in parallel, and adds up what they reached. */
public final class SeedRunner {
  /** A seed whose run threw {@code cause}. */
  public record Failure(long seed, long timeMs, Throwable cause) {}

  /** The totals of a run. {@code failures} is ordered by seed. */
  public record Report(
      long seedCount,
      long simulatedMs,
      long eventCount,
      Map<String, Long> counters,
      List<Failure> failures) {}

  private final Scenario scenario;
  private final int maxFailureCount;

  @GuardedBy("this")
  private final Map<String, Long> counters = new TreeMap<>();

  @GuardedBy("this")
  private final List<Failure> failures = new ArrayList<>();

  @GuardedBy("this")
  private long seedCount;

  @GuardedBy("this")
  private long simulatedMs;

  @GuardedBy("this")
  private long eventCount;

  private SeedRunner(Scenario scenario, int maxFailureCount) {
    this.scenario = scenario;
    this.maxFailureCount = maxFailureCount;
  }

  /** Runs {@code count} seeds from {@code firstSeed}, or until {@code maxFailureCount} fail. */
  public static Report run(
      Scenario scenario, long firstSeed, long count, int threadCount, int maxFailureCount) {
    var runner = new SeedRunner(scenario, maxFailureCount);
    var nextSeed = new AtomicLong(firstSeed);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(() -> runner.runSeeds(nextSeed, firstSeed + count));
      }
    }
    return runner.createReport();
  }

  private synchronized Report createReport() {
    failures.sort(Comparator.comparingLong(Failure::seed));
    return new Report(seedCount, simulatedMs, eventCount, counters, failures);
  }

  private void runSeeds(AtomicLong nextSeed, long endSeed) {
    for (long seed = nextSeed.getAndIncrement();
        seed < endSeed;
        seed = nextSeed.getAndIncrement()) {
      var scheduler = new Scheduler(seed);
      Failure failure = null;
      try {
        scenario.run(scheduler, false);
      } catch (RuntimeException | Error e) {
        failure = new Failure(seed, scheduler.getNowMs(), e);
      }
      if (!addResult(scheduler, failure)) {
        return;
      }
    }
  }

  /** Returns whether the run continues. */
  private synchronized boolean addResult(Scheduler scheduler, @Nullable Failure failure) {
    seedCount++;
    simulatedMs += scheduler.getNowMs();
    eventCount += scheduler.getEventCount();
    scheduler.getCounters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    if (failure != null) {
      failures.add(failure);
    }
    return failures.size() < maxFailureCount;
  }
}
