package io.towline.bench.quorum;

import io.towline.bench.harness.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry point of {@code bench/quorum-load}. It runs a workload against each system in turn and
 * prints the ratios. Exit status: 0 passed, 1 a run failed, 2 invalid arguments.
 */
public final class QuorumLoad {
  private QuorumLoad() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try {
      System.exit(
          compareSystems(
                  Path.of(arguments[0]),
                  Path.of(arguments[1]),
                  List.of(arguments).subList(2, arguments.length))
              ? 0
              : 1);
    } catch (IllegalArgumentException e) {
      System.err.println("quorum-load: " + e.getMessage());
      System.exit(2);
    }
  }

  private static boolean compareSystems(Path file, Path outputDirectory, List<String> overrides)
      throws IOException, InterruptedException {
    var workload = new Workload(file, overrides);
    QuorumRun.validateWorkload(workload);
    List<String> systems =
        workload.getList("attach.voters").isEmpty()
            ? workload.getList("systems")
            : List.of("attached");
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() ->
                ProcessHandle.current()
                    .children()
                    .forEach(child -> {
                      child.destroy();
                      child.onExit().join();
                    })));
    for (String system : systems) {
      installSystem(workload, system);
    }
    Map<String, List<Map<String, Double>>> results = new LinkedHashMap<>();
    boolean passed = true;
    for (int repetition = 1; repetition <= workload.getInt("repetitions"); repetition++) {
      for (String system : systems) {
        System.out.printf("%s, run %d%n", system, repetition);
        Path directory = outputDirectory.resolve(system + "-" + repetition);
        var runArguments = new ArrayList<>(List.of(file.toString(), directory.toString()));
        runArguments.addAll(overrides);
        runArguments.add("systems=" + system);
        int status = runInNewJvm(workload, runArguments);
        if (status > 1) {
          throw new IllegalArgumentException(
              "Run %s ended with status %d".formatted(directory, status));
        }
        passed &= status == 0;
        results.computeIfAbsent(system, _ -> new ArrayList<>()).add(Report.readFigures(directory));
      }
    }
    new Summary(results).write(outputDirectory, workload.getString("summary.figures"));
    return passed;
  }

  /** Runs before the network namespace is entered, in which nothing can be downloaded. */
  private static void installSystem(Workload workload, String system)
      throws IOException, InterruptedException {
    String command = workload.findCommand(system, "install.command").orElse("");
    if (new ProcessBuilder("bash", "-c", command).inheritIO().start().waitFor() != 0) {
      throw new IllegalArgumentException("%s.install.command=%s failed".formatted(system, command));
    }
  }

  /** Each run gets a new JVM, so that no system inherits a warm generator or another run's heap. */
  private static int runInNewJvm(Workload workload, List<String> arguments)
      throws IOException, InterruptedException {
    var command = new ArrayList<String>();
    if (new ShapedLinks(workload).isEnabled()) {
      command.addAll(List.of("unshare", "--net"));
      if (!"root".equals(System.getProperty("user.name"))) {
        command.add("--map-root-user");
      }
    }
    if (!workload.getString("generator.cpus").isEmpty()) {
      command.addAll(List.of("taskset", "-c", workload.getString("generator.cpus")));
    }
    command.addAll(
        HostProcess.buildJavaCommand(
            QuorumRun.class,
            List.of(workload.getString("generator.java.options").split("\\s+", -1))));
    command.addAll(arguments);
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }
}
