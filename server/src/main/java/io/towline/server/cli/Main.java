package io.towline.server.cli;

import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Objects;

/** The entry point of {@code towline}. */
public final class Main {
  /** The exit status of a failed check or operation. */
  public static final int EXIT_FAILURE = 1;

  /** The exit status of invalid arguments or configuration, which a restart does not repair. */
  public static final int EXIT_USAGE = 2;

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

  /**
   * Returns a message for the user. That of a file system exception may be a bare path, so its
   * class is kept.
   */
  public static String describeFailure(IOException failure) {
    if (failure instanceof AccessDeniedException denial) {
      return "%s: permission denied for user %s"
          .formatted(denial.getFile(), System.getProperty("user.name"));
    }
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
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
          case IOException cause -> describeFailure(cause);
          case UncheckedIOException wrapper ->
              describeFailure(Objects.requireNonNull(wrapper.getCause()));
          default -> throw failure;
        };
    errorOutput.println("towline: " + message);
    return failure instanceof ConfigException ? EXIT_USAGE : EXIT_FAILURE;
  }
}
