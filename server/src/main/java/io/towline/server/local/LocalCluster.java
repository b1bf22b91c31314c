package io.towline.server.local;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.Uuid;
import io.towline.server.client.BrokerClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.CommandException;
import io.towline.storage.witness.MemoryWitnesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs one {@code towline server} process for each node of a layout. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterLayout layout;

  @GuardedBy("this")
  private final Map<Integer, Process> processes = new HashMap<>();

  /**
   * Read without the lock: an exit callback that waited for close() would starve the common pool.
   */
  private volatile boolean isClosed;

  public LocalCluster(ClusterLayout layout) {
    this.layout = layout;
  }

  /**
   * Writes each node's properties, formats new nodes, starts all, and returns once every broker
   * serves.
   */
  public void start(Uuid clusterId, Map<String, String> overrides) throws IOException {
    start(clusterId, overrides, layout.getBrokerIds());
  }

  /** Starts only {@code brokerIds} of the brokers. {@link #startNode} starts another later. */
  public void start(Uuid clusterId, Map<String, String> overrides, List<Integer> brokerIds)
      throws IOException {
    layout
        .findBusyPort()
        .ifPresent(port -> {
          throw new CommandException(
              "Port %d is in use. Stop its owner, or choose %d free ports with --base-port."
                  .formatted(port, layout.getPortCount()));
        });
    layout.formatNodes(clusterId, overrides);
    for (int nodeId :
        Stream.concat(layout.getControllerIds().stream(), brokerIds.stream()).toList()) {
      startNode(nodeId);
    }
    waitUntilServing(brokerIds);
  }

  /** Sends SIGKILL to a node and waits for its exit. */
  public synchronized void killNode(int nodeId) {
    Objects.requireNonNull(processes.remove(nodeId)).destroyForcibly().onExit().join();
  }

  /** Returns the process of each node that was started and not killed. */
  public synchronized Map<Integer, Process> getProcesses() {
    return new TreeMap<>(processes);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Stops the brokers first, since their shutdown needs the controllers. */
  @Override
  public synchronized void close() {
    isClosed = true;
    // After a refused start, the witnesses may belong to another process's cluster.
    if (processes.isEmpty()) {
      return;
    }
    stopNodes(layout.getBrokerIds());
    stopNodes(layout.getControllerIds());
    try {
      // The next start runs every node, so they can verify each other without witnesses.
      MemoryWitnesses.deleteAll(layout.directory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized void startNode(int nodeId) throws IOException {
    if (isClosed) {
      throw new CommandException("Stopped during start-up.");
    }
    // Nodes ignore the terminal's SIGINT, so that close() decides their order. If this process is
    // killed, their standard input ends.
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "trap '' INT; exec \"$@\"",
            "sh",
            Path.of(System.getProperty("towline.home"), "bin", "towline").toString(),
            "server",
            "--stop-at-end-of-input",
            layout.getConfigFile(nodeId).toString());
    builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(layout.getLogFile(nodeId).toFile()));
    builder
        .environment()
        .merge(
            "TOWLINE_JAVA_OPTS",
            "-Xmx1g",
            (userOptions, heapOption) -> heapOption + " " + userOptions);
    processes.put(nodeId, builder.start());
  }

  private void waitUntilServing(List<Integer> brokerIds) throws IOException {
    try (var client = new BrokerClient(layout.getAddresses(brokerIds))) {
      Retry.runUntilSuccess(
          START_TIMEOUT,
          () -> {
            requireNodesAlive();
            for (int index = 0; index < brokerIds.size(); index++) {
              if (client.countLiveBrokers() < brokerIds.size()) {
                throw new RequestException(
                    "Not every broker has started. See the logs in " + layout.directory());
              }
            }
            return true;
          });
    }
  }

  private void requireNodesAlive() throws IOException {
    for (var entry : getProcesses().entrySet()) {
      if (!entry.getValue().isAlive()) {
        Path logFile = layout.getLogFile(entry.getKey());
        throw new CommandException(
            "%s exited with status %d. The last line of %s is:\n%s"
                .formatted(
                    layout.getName(entry.getKey()),
                    entry.getValue().exitValue(),
                    logFile,
                    Files.readAllLines(logFile).stream().reduce("", (_, line) -> line)));
      }
    }
  }

  private void stopNodes(List<Integer> nodeIds) {
    List<Process> stopping =
        nodeIds.stream().map(getProcesses()::get).filter(Objects::nonNull).toList();
    stopping.forEach(process -> process.toHandle().destroy());
    waitOrKill(stopping, STOP_TIMEOUT);
  }

  /** Kills the {@code processes} that have not exited within one {@code timeout} for all. */
  static void waitOrKill(List<Process> processes, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      for (Process process : processes) {
        process.waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        process.destroyForcibly().waitFor();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
