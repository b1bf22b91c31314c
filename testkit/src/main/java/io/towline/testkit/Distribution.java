package io.towline.testkit;

import java.nio.file.Path;
import java.util.List;

/** The software that a node runs. System properties {@code towline.*} locate the checkout. */
public enum Distribution {
  TOWLINE("towline"),
  STOCK_4_4("4.4.0"),
  STOCK_4_0("4.0.2"),
  STOCK_3_9("3.9.1");

  /** Many short-lived JVMs share a few cores, so they favor start-up time over peak speed. */
  private static final String JAVA_OPTIONS =
      "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  private final String label;

  Distribution(String label) {
    this.label = label;
  }

  public static Path getRepositoryRoot() {
    return Path.of(System.getProperty("towline.root"));
  }

  /** Returns the build directory of a Maven module. */
  public static Path getOutputDirectory(String module) {
    return getRepositoryRoot().resolve(module, System.getProperty("towline.output.directory"));
  }

  public boolean isStock() {
    return this != TOWLINE;
  }

  /** Returns a subcommand of {@code bin/towline}, or a tool of {@code scripts/stock-kafka}. */
  public ProcessBuilder createCommand(String tool, List<String> arguments) {
    var command =
        isStock()
            ? new ProcessBuilder(
                getRepositoryRoot().resolve("scripts/stock-kafka").toString(), label)
            : new ProcessBuilder(
                getOutputDirectory("server").resolve("dist/bin/towline").toString());
    command.command().add(tool);
    command.command().addAll(arguments);
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().put("TOWLINE_JAVA_OPTS", JAVA_OPTIONS);
    command.environment().put("STOCK_JAVA_OPTS", JAVA_OPTIONS + " -XX:+UseSerialGC");
    command.environment().put("STOCK_LOG_LEVEL", tool.equals("server") ? "INFO" : "WARN");
    return command;
  }

  public ProcessBuilder createCommand(String tool, String... arguments) {
    return createCommand(tool, List.of(arguments));
  }

  ProcessBuilder createFormatCommand(List<String> arguments) {
    ProcessBuilder command =
        isStock() ? createCommand("storage", "format") : createCommand("format");
    command.command().addAll(arguments);
    return command;
  }

  @Override
  public String toString() {
    return label;
  }
}
