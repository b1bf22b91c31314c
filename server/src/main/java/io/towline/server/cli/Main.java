package io.towline.server.cli;

import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.server.exit.CommandException;
import io.towline.server.exit.Failures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Objects;

/** The entry point of {@code towline}. */
public final class Main {
  public static void main(String[] arguments) throws Exception {
    NegativeDnsCache.applySystemProperty();
    // Building the parser takes a quarter of a node's restart, and this form needs none.
    if (arguments.length == 2 && arguments[0].equals("server") && !arguments[1].startsWith("-")) {
      System.exit(runServer(Path.of(arguments[1])));
    }
    System.exit(runCommand(arguments));
  }

  /** Runs a command in this process and returns its exit status. */
  public static int runCommand(String... arguments) {
    return TowlineCommand.createParser(arguments).execute(arguments);
  }

  private static int runServer(Path configFile) throws Exception {
    try {
      return ServerCommand.runNode(ConfigFile.load(configFile), false);
    } catch (Exception e) {
      return reportFailure(e, new PrintWriter(System.err, true, Charset.defaultCharset()));
    }
  }

  static int reportFailure(Exception failure, PrintWriter errorOutput) throws Exception {
    String message =
        switch (failure) {
          case ConfigException _, CommandException _ -> failure.getMessage();
          case IOException cause -> Failures.describeFailure(cause);
          case UncheckedIOException wrapper ->
              Failures.describeFailure(Objects.requireNonNull(wrapper.getCause()));
          default -> throw failure;
        };
    errorOutput.println("towline: " + message);
    return failure instanceof ConfigException error
        ? Failures.getExitStatus(error)
        : Failures.EXIT_FAILURE;
  }
}
