package io.towline.server.cli;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.server.Node;
import io.towline.server.exit.Failures;
import io.towline.server.logging.LogConfigurator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code towline server}. */
@Command(
    name = "server",
    description = {
      "Runs a node in the foreground.",
      "SIGTERM hands over its leadership and stops it. Exit status: 2 for a configuration error, 70 for an internal error, 3 for heap exhaustion, 1 for another failure."
    },
    footer = {"", "Example:", "  towline server /etc/kafka/controller.properties"})
final class ServerCommand implements Callable<Integer> {
  private static final int EXIT_INTERNAL_ERROR = 70;

  @Parameters(
      paramLabel = "FILE",
      description = "The node's properties file, as stock Kafka takes it.")
  private Path configFile;

  @Option(
      names = "--override",
      paramLabel = "KEY=VALUE",
      description = "A setting that replaces the file's.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(
      names = "--stop-at-end-of-input",
      description =
          "Stop when standard input closes, so that the node does not outlive its parent process.")
  private boolean stopsAtEndOfInput;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return runNode(ConfigFile.load(configFile, overrides), stopsAtEndOfInput);
  }

  /** Runs a node until the process ends. */
  static int runNode(Config config, boolean stopsAtEndOfInput)
      throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(ServerCommand::haltProcess);
    var node = new Node(config);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
    if (stopsAtEndOfInput) {
      Thread.ofPlatform().daemon().name("input-watcher").start(ServerCommand::exitAtEndOfInput);
    }
    node.start();
    MarkingTrigger.start();
    Thread.currentThread().join();
    return 0;
  }

  private static void stopNode(Node node) {
    try {
      node.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LogConfigurator.flushAndStop();
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The controllers are stopping too, so a controlled shutdown could not finish.
    LogConfigurator.flushAndStop();
    Runtime.getRuntime().halt(Failures.EXIT_FAILURE);
  }

  /** A node with partial state must not answer, and shutdown hooks would act on that state. */
  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      Logger log = LoggerFactory.getLogger(ServerCommand.class);
      if (failure instanceof ConfigException) {
        log.error("Halting: {}", failure.getMessage());
      } else {
        log.error("Halting after a failure in thread {}", thread.getName(), failure);
      }
      LogConfigurator.flushAndStop();
    } finally {
      Runtime.getRuntime()
          .halt(
              failure instanceof ConfigException error
                  ? Failures.getExitStatus(error)
                  : EXIT_INTERNAL_ERROR);
    }
  }
}
