package io.towline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

/** A scenario's fixed seeds, of which {@code ./build check} runs only the first few. */
public final class SeedSuite {
  private static final int SEED_PERCENT = Integer.getInteger("towline.seed.percent", 100);
  private static final int THREAD_COUNT = 4;

  private final SeedRunner.Report report;

  private SeedSuite(SeedRunner.Report report) {
    this.report = report;
  }

  /** Runs the seeds below {@code seedCount}, and fails with the command that replays a failure. */
  public static SeedSuite assertSeedsPass(String scenarioName, Scenario scenario, int seedCount) {
    SeedRunner.Report report =
        SeedRunner.run(scenario, 0, Math.ceilDiv(seedCount * SEED_PERCENT, 100), THREAD_COUNT, 1);
    assertThat(report.failures())
        .map(failure -> SimulatorCommand.describeFailure(scenarioName, failure))
        .isEmpty();
    return new SeedSuite(report);
  }

  /** Checks that each named event has occurred. The rare ones need every seed. */
  public SeedSuite assertReached(String... counterNames) {
    if (SEED_PERCENT >= 100) {
      assertThat(report.counters()).containsKeys(counterNames);
    }
    return this;
  }
}
