package io.towline.bench.fleet;

import io.towline.bench.harness.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The results of runs. A run's directory is named {@code SYSTEM-NUMBER}, and directories of the
 * same name, from several generators, form one run.
 */
final class RunFiles {
  private static final String WINDOWS_FILE = "windows.csv";
  private static final String SAMPLES_SUFFIX = ".csv.gz";

  private RunFiles() {}

  static void writeRun(Path directory, List<Window> windows, Map<String, Samples> samplesByName)
      throws IOException {
    Files.createDirectories(directory);
    Files.write(directory.resolve(WINDOWS_FILE), windows.stream().map(Window::formatLine).toList());
    for (Map.Entry<String, Samples> entry : samplesByName.entrySet()) {
      entry.getValue().writeFile(directory.resolve(entry.getKey() + SAMPLES_SUFFIX));
    }
  }

  /** Returns the figures of every window of the runs below {@code directories}. */
  static Summary summarizeRuns(List<Path> directories) throws IOException {
    var filesByRun = new TreeMap<String, List<Path>>();
    for (Path directory : directories) {
      try (Stream<Path> files = Files.walk(directory)) {
        files
            .filter(file -> file.endsWith(WINDOWS_FILE) || file.toString().endsWith(SAMPLES_SUFFIX))
            .forEach(file ->
                filesByRun
                    .computeIfAbsent(
                        file.getName(file.getNameCount() - 2).toString(), _ -> new ArrayList<>())
                    .add(file));
      }
    }
    var figuresBySystem = new LinkedHashMap<String, List<Map<String, Double>>>();
    for (Map.Entry<String, List<Path>> run : filesByRun.entrySet()) {
      figuresBySystem
          .computeIfAbsent(run.getKey().replaceFirst("-\\d+$", ""), _ -> new ArrayList<>())
          .addAll(readRun(run.getValue()));
    }
    return new Summary(figuresBySystem);
  }

  private static List<Map<String, Double>> readRun(List<Path> files) throws IOException {
    var windows = new ArrayList<Window>();
    var samplesByName = new TreeMap<String, Samples>();
    for (Path file : files) {
      if (file.endsWith(WINDOWS_FILE)) {
        Files.readAllLines(file).forEach(line -> windows.add(Window.parseLine(line)));
      } else {
        String name = file.getFileName().toString().replace(SAMPLES_SUFFIX, "");
        samplesByName.computeIfAbsent(name, _ -> new Samples()).addFile(file);
      }
    }
    var figures = new ArrayList<Map<String, Double>>();
    for (Window window : windows) {
      figures.add(
          Map.of(window.name() + ".duration_ms", (double) (window.endMs() - window.startMs())));
      figures.add(computeLatencies(window.name(), List.of(window), samplesByName));
    }
    windows.stream()
        .collect(Collectors.groupingBy(Window::name, TreeMap::new, Collectors.toList()))
        .forEach((name, repeated) -> {
          if (repeated.size() > 1) {
            figures.add(computeLatencies(name + ".pooled", repeated, samplesByName));
          }
        });
    return figures;
  }

  private static Map<String, Double> computeLatencies(
      String phaseName, List<Window> windows, Map<String, Samples> samplesByName) {
    var figures = new LinkedHashMap<String, Double>();
    samplesByName.forEach((name, samples) -> {
      long[] sortedMs = samples.getLatenciesMs(windows);
      if (sortedMs.length > 0) {
        String prefix = phaseName + "." + name;
        figures.put(prefix + "_count", (double) sortedMs.length);
        figures.put(prefix + "_p50_ms", (double) sortedMs[sortedMs.length / 2]);
        figures.put(prefix + "_p99_ms", (double) sortedMs[(int) (sortedMs.length * 0.99)]);
        figures.put(prefix + "_max_ms", (double) sortedMs[sortedMs.length - 1]);
      }
    });
    return figures;
  }
}
