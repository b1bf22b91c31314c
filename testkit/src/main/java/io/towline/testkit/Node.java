package io.towline.testkit;

import io.towline.storage.witness.MemoryWitnesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One controller or broker. Its properties file and data outlive its processes. */
public final class Node {
  /** What stock's fault handlers, fatal exits and uncaught-exception handlers log. */
  private static final Pattern STOCK_FAULT =
      Pattern.compile(
          "\\] FATAL |Encountered .*fault|Uncaught exception in thread|Exception in thread");

  private final int id;
  private final int port;
  private final int httpPort;
  private final Path directory;
  private final List<ChildProcess> stockProcesses = new ArrayList<>();
  private volatile Distribution distribution;
  private volatile @Nullable ChildProcess process;
  private Consumer<ProcessBuilder> commandEditor = _ -> {};
  private List<String> formatArguments = List.of();
  private volatile Optional<Path> launcher = Optional.empty();
  private int startCount;

  Node(int id, int port, int httpPort, Path directory, Distribution distribution) {
    this.id = id;
    this.port = port;
    this.httpPort = httpPort;
    this.directory = directory;
    this.distribution = distribution;
  }

  public int getId() {
    return id;
  }

  public int getPort() {
    return port;
  }

  public String getAddress() {
    return PortBlock.HOST + ":" + port;
  }

  public InetSocketAddress getSocketAddress() {
    return new InetSocketAddress(InetAddress.ofLiteral(PortBlock.HOST), port);
  }

  /** Returns the address of the status pages, which only Towline serves. */
  public String getHttpAddress() {
    return PortBlock.HOST + ":" + httpPort;
  }

  public Distribution getDistribution() {
    return distribution;
  }

  /** Returns the directory of the properties file, the data, the witness and the logs. */
  public Path getDirectory() {
    return directory;
  }

  public Path getConfigFile() {
    return directory.resolve("node.properties");
  }

  /** Sets a key for later starts. The last line for a key takes effect. */
  public void setProperty(String key, String value) throws IOException {
    Files.writeString(getConfigFile(), key + "=" + value + "\n", StandardOpenOption.APPEND);
  }

  /** Sends a GET request for {@code path} to the node's HTTP listener. */
  public HttpResponse<String> fetchHttp(String path) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://" + getHttpAddress() + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Returns the value of {@code series}, a metric name with its labels and without the prefix. */
  public double readMetric(String series) throws IOException, InterruptedException {
    String prefix = "towline_" + series + " ";
    return fetchHttp("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow(() -> new AssertionError(this + " has no metric " + prefix));
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the files of the metadata log whose names end in {@code suffix}, in offset order. */
  public List<Path> listMetadataFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(getDataDirectory().resolve("__cluster_metadata-0"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  /** Returns the offset in the name of a segment or snapshot. */
  public static long parseOffset(Path file) {
    return Long.parseLong(file.toFile().getName().replaceFirst("\\D.*", ""));
  }

  /** Whether the node was started, and not stopped through this class since. */
  public boolean isStarted() {
    return process != null;
  }

  /** Sets what changes the command of each later start, such as its JVM options. */
  public void setCommandEditor(Consumer<ProcessBuilder> editor) {
    commandEditor = editor;
  }

  /** Replaces this checkout's {@code bin/towline} in later commands, such as with a release's. */
  public void setLauncher(Optional<Path> launcher) {
    this.launcher = launcher;
  }

  public long getPid() {
    return getProcess().getPid();
  }

  /**
   * Formats the data directories with the arguments of the cluster's creation, and {@code flags}.
   */
  public void formatStorage(String... flags) {
    List<String> arguments = Stream.concat(formatArguments.stream(), Stream.of(flags)).toList();
    ChildProcess.run(applyLauncher(distribution.createFormatCommand(arguments)), directory)
        .requireSuccess();
  }

  public void start() {
    start(distribution);
  }

  /** Starts {@code next} on the node's unchanged properties file and data. */
  public void start(Distribution next) {
    if (isStarted()) {
      throw new IllegalStateException(this + " is already started");
    }
    distribution = next;
    Path logFile = directory.resolve("run-%02d-%s.log".formatted(++startCount, next));
    ProcessBuilder command =
        applyLauncher(next.createCommand("server", getConfigFile().toString()));
    commandEditor.accept(command);
    var started = ChildProcess.start(command, logFile);
    if (next.isStock()) {
      stockProcesses.add(started);
    }
    process = started;
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    detachProcess().close();
  }

  /** Deletes the witnesses that the stopped node has in memory, as a reboot of its host does. */
  public void deleteMemoryWitnesses() throws IOException {
    MemoryWitnesses.deleteAll(directory);
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminate() {
    terminate(() -> {});
  }

  /** Sends SIGTERM, runs {@code duringShutdown} and waits for the exit. */
  public void terminate(Runnable duringShutdown) {
    try (ChildProcess stopping = detachProcess()) {
      stopping.sendSignal("TERM");
      duringShutdown.run();
      stopping.waitForExit();
    }
  }

  /** Waits for a process that is expected to exit by itself, and returns its output. */
  public String waitForExit() {
    try (ChildProcess exiting = getProcess()) {
      exiting.waitForExit();
      process = null;
      return exiting.readOutput();
    }
  }

  /** Sends SIGSTOP, and waits until no thread of the process runs. */
  public void pause() {
    ChildProcess current = getProcess();
    current.sendSignal("STOP");
    Waits.waitUntil("the pause of " + this, current::isStopped);
  }

  boolean isPaused() {
    return getProcess().isStopped();
  }

  public void resume() {
    getProcess().sendSignal("CONT");
  }

  /** Stops the node gracefully and starts {@code next} in place. */
  public void swap(Distribution next) {
    terminate();
    start(next);
  }

  /** Returns the output of the running process. */
  public String readLog() {
    return getProcess().readOutput();
  }

  /** Like {@link #readLog}, for a node that another thread may have stopped. */
  public Optional<String> findLog() {
    return Optional.ofNullable(process).map(ChildProcess::readOutput);
  }

  /** Returns the output of each stock process of this node. */
  public Stream<String> readStockLogs() {
    return stockProcesses.stream().map(ChildProcess::readOutput);
  }

  /** Returns the lines in which any stock process of this node has reported a fault. */
  public List<String> findStockFaults() {
    return readStockLogs()
        .flatMap(String::lines)
        .filter(STOCK_FAULT.asPredicate())
        .map(line -> "node " + id + ": " + line)
        .toList();
  }

  @Override
  public String toString() {
    return "node " + id + " (" + distribution + ")";
  }

  /** Formats a broker with this one's id and settings, in a subdirectory and on other ports. */
  Node formatReplacement(int newPort, int newHttpPort) throws IOException {
    Path newDirectory = Files.createDirectories(directory.resolve("replacement"));
    var replacement = new Node(id, newPort, newHttpPort, newDirectory, distribution);
    Files.writeString(replacement.getConfigFile(), Files.readString(getConfigFile()));
    replacement.setProperty("listeners", "BROKER://" + replacement.getAddress());
    replacement.setProperty("towline.http.listener", replacement.getHttpAddress());
    replacement.setProperty("log.dirs", replacement.getDataDirectory().toString());
    replacement.setProperty("towline.witness.dir", newDirectory.resolve("witness").toString());
    replacement.launcher = launcher;
    replacement.formatArguments =
        formatArguments.stream()
            .map(argument ->
                argument.replace(
                    getConfigFile().toString(), replacement.getConfigFile().toString()))
            .toList();
    replacement.formatStorage();
    return replacement;
  }

  void setFormatArguments(List<String> arguments) {
    formatArguments = arguments;
  }

  /** Fails if the node's process has exited by itself. */
  void requireNoCrash() {
    ChildProcess current = process;
    if (current != null) {
      current.requireAlive();
    }
  }

  void close() {
    ChildProcess current = process;
    if (current != null) {
      current.close();
    }
  }

  private ProcessBuilder applyLauncher(ProcessBuilder command) {
    if (!distribution.isStock()) {
      launcher.ifPresent(path -> command.command().set(0, path.toString()));
    }
    return command;
  }

  /** Hands the process to the caller, which must close it. Its exit is then no crash. */
  public ChildProcess detachProcess() {
    requireNoCrash();
    ChildProcess current = getProcess();
    process = null;
    return current;
  }

  private ChildProcess getProcess() {
    return Objects.requireNonNull(process, () -> this + " is not started");
  }
}
