package io.towline.systemtests;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** A running {@code towline up}. */
final class UpProcess implements AutoCloseable {
  private static final Pattern BOOTSTRAP_LINE = Pattern.compile("bootstrap\\.servers=(\\S+)\\R");

  private final ChildProcess process;
  private final String bootstrapServers;

  /** Returns once the command has printed its bootstrap address. */
  UpProcess(Path directory, PortBlock ports) throws IOException {
    String dataDirectory = directory.resolve("data").toString();
    process =
        ChildProcess.start(
            Distribution.TOWLINE.createCommand(
                "up",
                "--data-dir",
                dataDirectory,
                "--base-port",
                Integer.toString(ports.getPort(0))),
            Files.createTempFile(directory, "up-", ".log"));
    bootstrapServers =
        Waits.retryUntilSuccess(
            "the bootstrap address",
            () -> {
              process.requireAlive();
              return BOOTSTRAP_LINE
                  .matcher(process.readOutput())
                  .results()
                  .findFirst()
                  .orElseThrow()
                  .group(1);
            });
  }

  String getBootstrapServers() {
    return bootstrapServers;
  }

  Map<String, String> getClientProperties() {
    return Map.of("bootstrap.servers", bootstrapServers);
  }

  /** Stops the command with SIGTERM, which it handles like Ctrl-C. */
  void terminate() {
    process.sendSignal("TERM");
    process.waitForExit();
  }

  @Override
  public void close() {
    process.close();
  }
}
