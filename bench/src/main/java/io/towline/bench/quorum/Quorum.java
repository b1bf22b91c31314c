package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.handler.ssl.SslContext;
import io.towline.bench.harness.ProcessUsage;
import io.towline.testkit.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The nodes' addresses and, unless attached to a running quorum, their processes. */
final class Quorum {
  /** The node of {@link RealBrokerPhase}. Voters have lower ids. */
  static final int REAL_BROKER_ID = 49;

  final boolean attached;
  final ShapedLinks links;

  private final Workload workload;
  private final NodeFiles files;
  private final Map<Integer, InetSocketAddress> voterAddresses = new TreeMap<>();
  private final @Nullable SslContext tlsContext;

  @GuardedBy("this")
  private final Map<Integer, Process> servers = new TreeMap<>();

  @GuardedBy("this")
  private final List<Process> startedProcesses = new ArrayList<>();

  @GuardedBy("this")
  private final List<Path> dataDirectories = new ArrayList<>();

  @GuardedBy("this")
  private boolean closed;

  Quorum(Workload workload, Path outputDirectory) throws IOException {
    this.workload = workload;
    links = new ShapedLinks(workload);
    files = new NodeFiles(workload, outputDirectory);
    for (String voter : workload.getList("attach.voters")) {
      var matcher = Pattern.compile("(\\d+)@(.+):(\\d+)").matcher(voter);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "attach.voters entry '" + voter + "' is not ID@HOST:PORT");
      }
      voterAddresses.put(
          Integer.parseInt(matcher.group(1)),
          new InetSocketAddress(
              InetAddress.getAllByName(matcher.group(2))[0], Integer.parseInt(matcher.group(3))));
    }
    attached = !voterAddresses.isEmpty();
    for (int id = 1; !attached && id <= workload.getInt("voter.count"); id++) {
      voterAddresses.put(id, files.getListenerAddress(id));
    }
    if (workload.getBoolean("tls")) {
      files.getKeyStore().generateFile();
    }
    tlsContext =
        workload.getBoolean("tls") ? TlsTransport.createContext(files.getKeyStore()) : null;
  }

  Set<Integer> getVoterIds() {
    return voterAddresses.keySet();
  }

  Connection createConnection(EventLoop loop, int id) {
    return new Connection(
        loop,
        voterAddresses.getOrDefault(id, files.getListenerAddress(id)),
        tlsContext,
        new Connection.Latency(
            workload.getInt("link.round.trip.ms"), workload.getDouble("link.jitter.ms")));
  }

  /** Returns the properties of a simulated Towline broker. */
  Map<String, String> buildBrokerConfig(int id) {
    var config = new TreeMap<>(files.buildConfig(id));
    if (attached) {
      config.put("controller.quorum.voters", workload.getString("attach.voters"));
    }
    String rack = workload.getRack(id);
    if (rack != null) {
      config.put("broker.rack", rack);
    }
    return config;
  }

  void formatAndStart() throws IOException {
    if (attached) {
      return;
    }
    if (links.isEnabled()) {
      links.enableLoopback();
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    formatNodes(getVoterIds());
    long roundTripNanos = workload.getInt("voter.round.trip.ms") * 1_000_000L;
    for (int id : getVoterIds()) {
      if (roundTripNanos > 0) {
        DelayProxy.startProxy(
            files.getAdvertisedAddress(id), files.getListenerAddress(id), roundTripNanos / 2);
      }
      startNode(id);
    }
  }

  void shapeLinks() throws IOException {
    if (links.isEnabled()) {
      var listeners = new TreeMap<>(voterAddresses);
      for (int index = 0; index < workload.getInt("broker.count"); index++) {
        int id = Simulation.FIRST_BROKER_ID + index;
        if (!workload.isStockBroker(id)) {
          listeners.put(id, files.getListenerAddress(id));
        }
      }
      links.createQueues(listeners, files.outputDirectory());
    }
  }

  void formatNodes(Collection<Integer> ids) {
    var formatters = new TreeMap<Integer, Process>();
    for (int id : ids) {
      requireFreePort(files.getListenerAddress(id));
      createFiles(id);
      formatters.put(id, launchCommand(id, "format.command", Map.of()));
    }
    formatters.forEach((id, process) -> {
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException("format.command failed; see " + files.getPath(id, ".log"));
      }
    });
  }

  synchronized void startNode(int id) {
    servers.put(
        id,
        launchCommand(
            id, "server.command", workload.getSystemSection(workload.getSystem(id), "env.")));
  }

  /** Sends KILL or TERM, and returns the process so that the caller can wait for its exit. */
  synchronized Process stopNode(int id, boolean forcibly) {
    Process process = requireNonNull(servers.remove(id));
    if (forcibly) {
      process.destroyForcibly();
    } else {
      process.destroy();
    }
    return process;
  }

  /** Suspends a node for {@code failover.pause.ms}, and returns once it runs again. */
  void pauseNode(int id) {
    setPaused(id, true);
    Simulation.sleepMillis(workload.getInt("failover.pause.ms"));
    setPaused(id, false);
  }

  void setPaused(int id, boolean isPaused) {
    ChildProcess.sendSignal(getPid(id), isPaused ? "STOP" : "CONT");
  }

  synchronized long getPid(int id) {
    return requireNonNull(servers.get(id)).pid();
  }

  synchronized void requireNodesAlive() {
    servers.forEach((id, process) -> {
      if (!process.isAlive()) {
        throw new IllegalStateException(
            "Node %d exited with status %d; see %s"
                .formatted(id, process.exitValue(), files.getPath(id, ".log")));
      }
    });
  }

  /** Returns user plus system time, or NaN when attached. */
  double getCpuSeconds(int id) {
    return attached ? Double.NaN : ProcessUsage.getCpuSeconds(getPid(id));
  }

  double getResidentMebibytes(int id) {
    return Figures.toMebibytes(ProcessUsage.getResidentBytes(getPid(id)));
  }

  private synchronized void close() {
    closed = true;
    for (Process process : startedProcesses) {
      if (process.isAlive()) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
      }
    }
    startedProcesses.forEach(process -> process.onExit().join());
    for (Path directory : workload.getBoolean("keep.data") ? List.<Path>of() : dataDirectories) {
      try {
        Utils.delete(directory.toFile());
      } catch (IOException e) {
        System.err.println("Cannot delete " + directory + ": " + e);
      }
    }
  }

  /** Keeps the generator from sending requests to a server that it did not start. */
  private static void requireFreePort(InetSocketAddress address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Port " + address.getPort() + " is in use; change base.port", e);
    }
  }

  private synchronized void createFiles(int id) {
    Path dataDirectory = files.getPath(id, "-data");
    if (Files.exists(dataDirectory)) {
      throw new IllegalArgumentException(dataDirectory + " exists; use another output directory");
    }
    try {
      dataDirectories.add(Files.createDirectory(dataDirectory));
      files.writeConfig(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized Process launchCommand(
      int id, String templateName, Map<String, String> environment) {
    if (closed) {
      throw new IllegalStateException("Cannot start node " + id + " during shutdown");
    }
    String command =
        workload
            .findCommand(workload.getSystem(id), templateName)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "Key %s.%s is not set".formatted(workload.getSystem(id), templateName)))
            .replace("{config}", Workload.quotePath(files.getPath(id, ".properties")))
            .replace("{cluster_id}", workload.getString("cluster.id"));
    String cpus = workload.getString("server.cpus");
    var builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "exec " + (cpus.isEmpty() ? "" : "taskset -c " + cpus + " ") + command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(files.getPath(id, ".log").toFile()));
    builder.environment().putAll(environment);
    try {
      Process process = builder.start();
      startedProcesses.add(process);
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
