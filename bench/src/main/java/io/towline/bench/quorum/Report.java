package io.towline.bench.quorum;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Prints each phase as a table, and keeps all results of a run in {@code result.json}. */
final class Report {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String FILE_NAME = "result.json";

  private final Map<String, Object> sections = new LinkedHashMap<>();

  /** Returns the numeric figures of the run in {@code directory}, named {@code PHASE.FIGURE}. */
  static Map<String, Double> readFigures(Path directory) throws IOException {
    var figures = new LinkedHashMap<String, Double>();
    for (var phase : JSON.readTree(directory.resolve(FILE_NAME).toFile()).properties()) {
      for (var figure : phase.getValue().properties()) {
        if (figure.getValue().isNumber()) {
          figures.put(phase.getKey() + "." + figure.getKey(), figure.getValue().doubleValue());
        }
      }
    }
    return figures;
  }

  void putSection(String name, Object value) {
    sections.put(name, value);
  }

  void addPhase(String name, Figures figures) {
    putSection(name, figures.values);
    figures.values.forEach(
        (key, value) -> System.out.printf("  %-48s %s%n", key, formatValue(value)));
  }

  void writeFile(Path directory) throws IOException {
    JSON.writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve(FILE_NAME).toFile(), sections);
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case List<?> list -> list.stream().map(Report::formatValue).toList().toString();
      case Double number -> String.format(Locale.ROOT, "%.2f", number);
      default -> value.toString();
    };
  }
}
