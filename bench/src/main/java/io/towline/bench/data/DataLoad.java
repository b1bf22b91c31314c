package io.towline.bench.data;

import io.towline.testkit.Distribution;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/**
 * The entry point of {@code bench/data-load}. It runs a workload against each system in turn, and
 * prints every run's figures with the ratio of the medians. It exits with 1 if any check failed.
 */
public final class DataLoad {
  private DataLoad() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace(System.err);
      System.exit(1);
    });
    Path root = Distribution.getRepositoryRoot();
    Workload workload =
        Workload.load(
            List.of(
                root.resolve("bench/workloads/data-defaults.properties"), Path.of(arguments[0])),
            List.of(arguments).subList(2, arguments.length));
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
            .add(run(workload, system, directory));
      }
    }
    String summary = formatSummary(results);
    Files.writeString(outputDirectory.resolve("summary.md"), summary);
    System.out.print(summary);
    boolean hasViolations =
        results.values().stream()
            .flatMap(List::stream)
            .anyMatch(figures -> figures.getOrDefault("violations", 1.0) > 0);
    System.exit(hasViolations ? 1 : 0);
  }

  private static Map<String, Double> run(Workload workload, String system, Path directory)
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

  private static String formatSummary(Map<String, List<Map<String, Double>>> results) {
    var table = new StringBuilder();
    table.append(
        "| Figure: median (runs) | %s | first / last |%n"
            .formatted(String.join(" | ", results.keySet())));
    table.append("|---".repeat(results.size() + 2)).append("|\n");
    for (String name :
        results.values().stream()
            .flatMap(List::stream)
            .flatMap(figures -> figures.keySet().stream())
            .distinct()
            .toList()) {
      table.append("| ").append(name);
      var medians = new ArrayList<Double>();
      for (List<Map<String, Double>> runs : results.values()) {
        List<Double> values =
            runs.stream()
                .map(figures -> figures.get(name))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        medians.add(
            values.isEmpty()
                ? Double.NaN
                : (values.get(values.size() / 2) + values.get((values.size() - 1) / 2)) / 2);
        table.append(" | ").append(formatNumber(medians.getLast()));
        if (values.size() > 1) {
          table.append(
              values.stream()
                  .map(DataLoad::formatNumber)
                  .collect(Collectors.joining(", ", " (", ")")));
        }
      }
      table
          .append(" | ")
          .append(formatNumber(medians.getFirst() / medians.getLast()))
          .append(" |\n");
    }
    return table.toString();
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? String.format(Locale.ROOT, value >= 100 ? "%.0f" : "%.2f", value)
        : "-";
  }
}
