package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs a {@link BrokerHost} in a child of the generator, since a simulated Towline broker needs
 * about 25 file descriptors. The child ends when its standard input closes.
 */
public final class HostProcess {
  private HostProcess() {}

  public static void main(String[] arguments) {
    Consumer<HostEvent> events = MessagePipe.startWriter(System.out);
    System.setOut(System.err);
    var checks = new Checks(message -> events.accept(new HostEvent.Violation(message)));
    checks.reportUncaughtFailures();
    var host = new BrokerHost(checks, new EventLoop("replay", checks), events);
    var log =
        new SharedLog(
            checks,
            /* observerLoopCount= */ 0,
            batch -> {
              host.addBatch(requireNonNull(batch.bytes));
              batch.bytes = null;
              events.accept(new HostEvent.Committed(batch.baseOffset, batch.toString()));
            });
    MessagePipe.readMessages(System.in, HostCommand.class, host.connect(log));
    Runtime.getRuntime().halt(0);
  }

  /**
   * Returns the command that runs {@code mainClass} with this JVM's options and {@code options}.
   */
  static List<String> buildJavaCommand(Class<?> mainClass, List<String> options) {
    var command = new ArrayList<String>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return command;
  }

  /** Starts a child, and returns the sender of its commands. */
  static Consumer<HostCommand> startProcess(Consumer<HostEvent> events) {
    Process process;
    try {
      process =
          new ProcessBuilder(buildJavaCommand(HostProcess.class, List.of()))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform()
        .name("pipe-reader")
        .daemon()
        .start(() -> {
          MessagePipe.readMessages(process.getInputStream(), HostEvent.class, events);
          events.accept(new HostEvent.Violation("Broker process " + process.pid() + " has ended"));
        });
    return MessagePipe.startWriter(process.getOutputStream());
  }
}
