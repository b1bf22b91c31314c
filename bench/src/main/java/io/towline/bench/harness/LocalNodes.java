package io.towline.bench.harness;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;

/** A cluster on this machine, started by {@code bench/fleet-node}. Its data ends with it. */
public final class LocalNodes implements AutoCloseable {
  private static final int FIRST_BROKER_ID = 101;

  private final WorkloadProperties workload;
  private final List<String> kinds;
  private final Path directory;
  private final String clusterId = Uuid.randomUuid().toString();
  private final Map<Integer, ChildProcess> processesById = new TreeMap<>();

  public LocalNodes(WorkloadProperties workload, String system, Path directory) throws IOException {
    this(workload, system, directory, workload.getInt("broker.count"));
  }

  /** Starts the controllers and only the first {@code startedBrokerCount} brokers. */
  public LocalNodes(
      WorkloadProperties workload, String system, Path directory, int startedBrokerCount)
      throws IOException {
    this.workload = workload;
    this.directory = Files.createDirectories(directory);
    kinds = List.of(system.split("\\+", -1));
    IntStream.rangeClosed(1, workload.getInt("controller.count")).forEach(this::startNode);
    getBrokerIds().limit(startedBrokerCount).forEach(this::startNode);
  }

  public IntStream getBrokerIds() {
    return IntStream.range(FIRST_BROKER_ID, FIRST_BROKER_ID + workload.getInt("broker.count"));
  }

  public String getBootstrapServers() {
    return getBrokerIds().mapToObj(this::getAddress).collect(Collectors.joining(","));
  }

  public boolean hasStockBrokers() {
    return kinds.getLast().equals("stock");
  }

  /** Runs a {@code towline} command against the controllers. */
  public ChildProcess.Result runTool(String... arguments) {
    var command = new ProcessBuilder(getLauncher(kinds.getFirst()));
    command.command().addAll(List.of(arguments));
    command
        .command()
        .add(
            "--bootstrap-controller="
                + IntStream.rangeClosed(1, workload.getInt("controller.count"))
                    .mapToObj(this::getAddress)
                    .collect(Collectors.joining(",")));
    return ChildProcess.run(command, directory);
  }

  public void restartNode(int nodeId) {
    try (ChildProcess process = Objects.requireNonNull(processesById.get(nodeId))) {
      process.sendSignal("TERM");
      process.waitForExit();
    }
    startNode(nodeId);
  }

  public void killNode(int nodeId) {
    Objects.requireNonNull(processesById.remove(nodeId)).close();
  }

  @Override
  public void close() throws IOException {
    processesById.values().forEach(ChildProcess::close);
    Utils.delete(directory.resolve("data").toFile());
  }

  public InetSocketAddress getSocketAddress(int nodeId) {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), workload.getInt("first.port") + nodeId);
  }

  private String getAddress(int nodeId) {
    return "127.0.0.1:" + getSocketAddress(nodeId).getPort();
  }

  private String getLauncher(String kind) {
    return switch (kind) {
      case "stock" -> kind;
      case "towline" -> Distribution.getRepositoryRoot().resolve("towline").toString();
      default -> workload.getString(kind + ".launcher");
    };
  }

  public void startNode(int nodeId) {
    boolean isBroker = nodeId >= FIRST_BROKER_ID;
    String kind = isBroker ? kinds.getLast() : kinds.getFirst();
    String role = isBroker ? "broker" : "controller";
    Path root = Distribution.getRepositoryRoot();
    var command =
        new ProcessBuilder(
            root.resolve("bench/fleet-node").toString(),
            getLauncher(kind),
            role,
            Integer.toString(nodeId),
            getAddress(nodeId),
            "rack-" + nodeId % workload.getInt("rack.count"),
            IntStream.rangeClosed(1, workload.getInt("controller.count"))
                .mapToObj(voterId -> voterId + "@" + getAddress(voterId))
                .collect(Collectors.joining(",")),
            directory.resolve("data/" + nodeId).toString());
    workload
        .getSection("%s.%s.set.".formatted(kind, role))
        .forEach((key, value) -> command.command().add(key + "=" + value));
    command.environment().put("CLUSTER_ID", clusterId);
    command.environment().put("STOCK_JAVA_OPTS", workload.getString("stock.java.options"));
    command.environment().put("TOWLINE_JAVA_OPTS", workload.getString("towline.java.options"));
    processesById.put(nodeId, ChildProcess.start(command, directory.resolve(nodeId + ".log")));
  }
}
