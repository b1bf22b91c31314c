package io.towline.bench.fleet;

import io.towline.bench.harness.LocalNodes;
import io.towline.bench.harness.WorkloadProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The entry point of {@code bench/fleet}. It exits with 1 if a check fails. */
public final class Fleet {
  private Fleet() {}

  public static void main(String[] arguments) throws Exception {
    exitOnUncaughtException();
    Path outputDirectory = Files.createDirectories(Path.of(arguments[1]).toAbsolutePath());
    List<String> remainingArguments = List.of(arguments).subList(2, arguments.length);
    if (arguments[0].equals("report")) {
      RunFiles.summarizeRuns(remainingArguments.stream().map(Path::of).toList())
          .write(outputDirectory, ".*");
      return;
    }
    var workload = loadWorkload(Path.of(arguments[0]), remainingArguments);
    if (workload.getString("bootstrap.servers").isEmpty()) {
      runLocalClusters(workload, outputDirectory);
    } else {
      try (var target = new Target(workload, workload.getString("bootstrap.servers"))) {
        new FleetRun(target, null, outputDirectory.resolve(workload.getString("run.name"))).run();
      }
    }
    RunFiles.summarizeRuns(List.of(outputDirectory)).write(outputDirectory, ".*");
    System.exit(0);
  }

  static void exitOnUncaughtException() {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace(System.err);
      System.exit(1);
    });
  }

  static WorkloadProperties loadWorkload(Path file, List<String> overrides) throws IOException {
    return new WorkloadProperties(
        "fleet-defaults.properties",
        "(producer|admin)\\.set\\..+|\\w+\\.(launcher|(controller|broker)\\.set\\..+)",
        file,
        overrides);
  }

  private static void runLocalClusters(WorkloadProperties workload, Path outputDirectory)
      throws Exception {
    for (int repetition = 1; repetition <= workload.getInt("repetitions"); repetition++) {
      for (String system : workload.getList("systems")) {
        System.out.printf("%s, run %d%n", system, repetition);
        Path directory = outputDirectory.resolve(system + "-" + repetition);
        try (var nodes = new LocalNodes(workload, system, directory);
            var target = new Target(workload, nodes.getBootstrapServers())) {
          new FleetRun(target, nodes, directory).run();
        }
      }
    }
  }
}
