package io.towline.server.cli;

import io.towline.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code towline}. */
@Command(
    name = "towline",
    description = "A Kafka-compatible broker cluster on one pull-based Raft log.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    versionProvider = Main.class,
    subcommands = {AutoComplete.GenerateCompletion.class})
public final class Main implements CommandLine.IVersionProvider {
  /** The exit status of a failed check or operation. */
  public static final int EXIT_FAILURE = 1;

  /** The exit status of invalid arguments or configuration, which a restart does not repair. */
  public static final int EXIT_USAGE = 2;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  @Override
  public String[] getVersion() {
    return new String[] {"towline " + Main.class.getPackage().getImplementationVersion()};
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult arguments) throws Exception {
    String message =
        switch (failure) {
          case ConfigException _, CommandException _ -> failure.getMessage();
          case IOException _ -> failure.toString();
          case UncheckedIOException wrapper -> String.valueOf(wrapper.getCause());
          default -> throw failure;
        };
    command.getErr().println("towline: " + message);
    return failure instanceof ConfigException ? EXIT_USAGE : EXIT_FAILURE;
  }
}
