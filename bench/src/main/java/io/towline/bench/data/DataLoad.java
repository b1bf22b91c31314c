package io.towline.bench.data;

import io.towline.bench.harness.Summary;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * The entry point of {@code bench/data-load}. It runs a workload against each system in turn, and
 * prints every run's figures with the ratio of the medians. It exits with 1 if any check failed.
 */
public final class DataLoad {
  private DataLoad() {}

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace(System.err);
      System.exit(1);
    });
    var workload =
        new Workload(Path.of(arguments[0]), List.of(arguments).subList(2, arguments.length));
    Path outputDirectory = Path.of(arguments[1]).toAbsolutePath();
    Map<String, List<Map<String, Double>>> results = new LinkedHashMap<>();
    List<String> systems =
        workload.getString("bootstrap.servers").isEmpty()
            ? workload.getList("systems")
            : List.of("attached");
    for (int repetition = 1; repetition <= workload.getInt("repetitions"); repetition++) {
      for (String system : systems) {
        System.out.printf("%s, run %d%n", system, repetition);
        Path directory =
            Files.createDirectories(outputDirectory.resolve(system + "-" + repetition));
        results
            .computeIfAbsent(system, _ -> new ArrayList<>())
            .add(
                workload.getBoolean("admin")
                    ? runAdmin(workload, system, directory)
                    : runLoad(workload, system, directory));
      }
    }
    new Summary(results).write(outputDirectory, ".*");
    boolean hasViolations =
        results.values().stream()
            .flatMap(List::stream)
            .anyMatch(figures -> figures.getOrDefault("violations", 0.0) > 0);
    System.exit(hasViolations ? 1 : 0);
  }

  private static Map<String, Double> runAdmin(Workload workload, String system, Path directory)
      throws Exception {
    try (var brokers = new BrokerProcesses(workload, system, directory);
        var run = new AdminRun(workload, brokers.getCluster())) {
      return run.measureFigures();
    }
  }

  private static Map<String, Double> runLoad(Workload workload, String system, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    try (var timeline =
            new PrintStream(
                Files.newOutputStream(directory.resolve("timeline.csv")),
                true,
                StandardCharsets.UTF_8);
        var brokers =
            system.equals("attached") ? null : new BrokerProcesses(workload, system, directory);
        var load =
            new Load(
                workload,
                brokers == null
                    ? workload.getString("bootstrap.servers")
                    : brokers.getBootstrapServers())) {
      return new DataRun(load, brokers, timeline).run();
    }
  }
}
