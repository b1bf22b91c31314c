package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.systemtests.group.ClientProgram;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Runs the scripts in {@code known-bugs}, which are expected to show their open bugs. */
class KnownBugsTest {
  private static final int BUG_EXIT_STATUS = 1;

  /** A busy machine can disturb a script, so only this many runs without the bug fail the test. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @TempDir Path directory;

  @ParameterizedTest(name = "{0} {2}")
  @CsvFileSource(files = "../known-bugs/cases.csv")
  void showsTheOpenBug(String bugId, String area, String caseName) throws IOException {
    ClientProgram.KCAT.requireInstalled();
    ClientProgram.LIBRDKAFKA.requireInstalled();
    ClientProgram.KAFKAJS.requireInstalled();
    ProcessBuilder command = createCommand(area, caseName);
    ChildProcess.Result result = runCase(command, 0);
    for (int index = 1;
        index < MAX_ATTEMPT_COUNT && result.exitStatus() != BUG_EXIT_STATUS;
        index++) {
      result = runCase(command, index);
    }
    assertThat(result.exitStatus())
        .as("Bug %s is fixed, or its script is broken:%n%s", bugId, result.output())
        .isEqualTo(BUG_EXIT_STATUS);
    // An exception outside the case, such as a failed import, has the same exit status.
    assertThat(result.output()).containsPattern("BUG|missing=");
  }

  private ChildProcess.Result runCase(ProcessBuilder command, int attemptIndex) throws IOException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    try (PortBlock ports = PortBlock.reserve()) {
      command.environment().put("BASE_PORT", Integer.toString(ports.getPort(0)));
      command
          .environment()
          .put("LOG_DIRECTORY", directory.resolve("nodes-" + attemptIndex).toString());
      try (var script = ChildProcess.start(command, directory.resolve(attemptIndex + ".log"))) {
        while (script.isAlive() && Instant.now().isBefore(deadline)) {
          Waits.sleep(Duration.ofMillis(200));
        }
        return new ChildProcess.Result(
            script.isAlive() ? -1 : script.waitForExit(), script.readOutput());
      }
    }
  }

  private static ProcessBuilder createCommand(String area, String caseName) {
    Path root = Distribution.getRepositoryRoot();
    var command = new ProcessBuilder(root.resolve("known-bugs", area, "run").toString(), caseName);
    command
        .environment()
        .putAll(
            Map.of(
                "TOWLINE",
                    Distribution.getOutputDirectory("server")
                        .resolve("dist/bin/towline")
                        .toString(),
                "STOCK_KAFKA", root.resolve("scripts/stock-kafka").toString(),
                "JAVA_HOME", System.getProperty("java.home"),
                "CLIENT_PYTHON", ClientProgram.PYTHON.toString(),
                "NODE_PATH", ClientProgram.INSTALL_DIRECTORY.resolve("node_modules").toString()));
    // The scripts model a reboot by deleting the witnesses from their default directory.
    command.environment().remove("TOWLINE_TEST_MEMORY_DIR");
    return command;
  }
}
