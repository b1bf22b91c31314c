package io.towline.bench.data;

import io.towline.bench.harness.Summary;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs one measurement on a new cluster of each system in turn, and writes the summary. */
public final class SystemComparison {
  /** Returns the named figures of one run. */
  public interface Measurement {
    Map<String, Double> run(WorkloadProperties workload, Cluster cluster) throws Exception;
  }

  private SystemComparison() {}

  /**
   * Runs the repetitions.
   *
   * @param defaultsName the file in {@code bench/workloads} that lists every key
   * @param arguments the workload file, the output directory and any {@code KEY=VALUE}
   */
  public static void compareSystems(
      String defaultsName, String[] arguments, Measurement measurement) throws Exception {
    var workload =
        new WorkloadProperties(
            defaultsName,
            "\\w+\\.set\\..+",
            Path.of(arguments[0]),
            List.of(arguments).subList(2, arguments.length));
    Path outputDirectory = Path.of(arguments[1]).toAbsolutePath();
    Map<String, List<Map<String, Double>>> results = new LinkedHashMap<>();
    for (int repetition = 1; repetition <= workload.getInt("repetitions"); repetition++) {
      for (String system : workload.getList("systems")) {
        Path directory =
            Files.createDirectories(outputDirectory.resolve(system + "-" + repetition));
        try (var brokers = new BrokerProcesses(workload, system, directory)) {
          results
              .computeIfAbsent(system, _ -> new ArrayList<>())
              .add(measurement.run(workload, brokers.getCluster()));
        }
      }
    }
    new Summary(results).write(outputDirectory, ".*");
  }
}
