package io.towline.bench.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Compares systems by the medians of their runs.
 *
 * @param runsBySystem the named figures of each run
 */
public record Summary(Map<String, List<Map<String, Double>>> runsBySystem) {
  /**
   * Writes every figure to {@code summary.csv}. Prints a table of those that match {@code
   * namePattern}, with each run and the ratio of the medians, and writes it to {@code summary.md}.
   */
  public void write(Path directory, String namePattern) throws IOException {
    var csv = new StringBuilder("figure,system,values\n");
    var table =
        new StringBuilder(
            "| Figure: median (runs) | %s | first / last |%n"
                .formatted(String.join(" | ", runsBySystem.keySet())));
    table.append("|---".repeat(runsBySystem.size() + 2)).append("|\n");
    for (String name :
        runsBySystem.values().stream()
            .flatMap(List::stream)
            .flatMap(figures -> figures.keySet().stream())
            .distinct()
            .toList()) {
      List<List<Double>> columns = new ArrayList<>();
      runsBySystem.forEach((system, runs) -> {
        columns.add(
            runs.stream()
                .map(figures -> figures.getOrDefault(name, Double.NaN))
                .filter(Double::isFinite)
                .sorted()
                .toList());
        csv.append(String.join(",", name, system, formatNumbers(columns.getLast(), " ")))
            .append('\n');
      });
      if (name.matches(namePattern)) {
        table.append(formatRow(name, columns));
      }
    }
    Files.writeString(directory.resolve("summary.csv"), csv);
    Files.writeString(directory.resolve("summary.md"), table);
    System.out.print(table);
  }

  private static String formatRow(String name, List<List<Double>> columns) {
    var row = new StringJoiner(" | ", "| ", " |\n").add(name);
    for (List<Double> values : columns) {
      row.add(
          formatNumber(computeMedian(values))
              + (values.size() > 1 ? " (" + formatNumbers(values, ", ") + ")" : ""));
    }
    return row.add(
            formatNumber(computeMedian(columns.getFirst()) / computeMedian(columns.getLast())))
        .toString();
  }

  private static double computeMedian(List<Double> sorted) {
    return sorted.isEmpty()
        ? Double.NaN
        : (sorted.get(sorted.size() / 2) + sorted.get((sorted.size() - 1) / 2)) / 2;
  }

  private static String formatNumbers(List<Double> values, String separator) {
    return values.stream().map(Summary::formatNumber).collect(Collectors.joining(separator));
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? String.format(Locale.ROOT, value >= 100 ? "%.0f" : "%.2f", value)
        : "-";
  }
}
