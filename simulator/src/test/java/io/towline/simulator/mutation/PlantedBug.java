package io.towline.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.simulator.Scenario;
import io.towline.simulator.SeedRunner;
import io.towline.simulator.SimulatorCommand;
import io.towline.testkit.Mutation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A bug in a copy of the production code, and a pattern of the failure that it must cause. */
record PlantedBug(String name, String expectedFailure, Mutation... mutations) {
  /** Returns the first failure among {@code seedCount} seeds, or an empty string. */
  static String findFailure(String scenarioName, Scenario scenario, int seedCount) {
    return SeedRunner.run(scenario, 0, seedCount, 3, 1).failures().stream()
        .limit(1)
        .map(failure -> SimulatorCommand.describeFailure(scenarioName, failure))
        .collect(Collectors.joining());
  }

  /** Runs {@code search} against each of {@code bugs}, and checks the failure that it returns. */
  static void assertCaught(
      List<PlantedBug> bugs, Class<? extends Supplier<String>> search, Path directory)
      throws Exception {
    var failures = new LinkedHashMap<PlantedBug, Future<String>>();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (PlantedBug bug : bugs) {
        Path bugDirectory = Files.createDirectory(directory.resolve(bug.name));
        failures.put(
            bug,
            executor.submit(
                () -> MutantLoader.runMutated(bugDirectory, List.of(bug.mutations), search)));
      }
    }
    for (var failure : failures.entrySet()) {
      System.out.println(
          failure.getKey().name
              + ": "
              + failure.getValue().get().lines().findFirst().orElse("not caught"));
    }
    for (var failure : failures.entrySet()) {
      assertThat(failure.getValue().get())
          .as(failure.getKey().name)
          .containsPattern(failure.getKey().expectedFailure);
    }
  }
}
