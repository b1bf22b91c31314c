package io.towline.server.local;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.config.Setting;
import io.towline.protocol.Uuid;
import io.towline.server.client.ToolClient;
import io.towline.server.exit.Failures;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code towline up}. */
@Command(
    name = "up",
    description = {
      "Runs a local cluster on loopback, one process per node, until Ctrl-C.",
      "The brokers are in three racks, unless you pass --set broker.rack=. The data is kept for the next run."
    },
    footer = {"", "Example:", "  towline up --brokers 5 --set num.partitions=6"})
public final class UpCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int MAX_PORT = 65_535;
  private static final Setting<Uuid> CLUSTER_ID =
      Setting.defineString("cluster.id", null, "").map(Uuid::parse);
  private static final Setting<Integer> CONTROLLER_COUNT =
      Setting.defineInt("controllers", null, 1, "");
  private static final Setting<Integer> BROKER_COUNT = Setting.defineInt("brokers", null, 1, "");

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "The number of controllers. Default: that of the last run, or 3.")
  private @Nullable Integer controllerCount;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers. Default: that of the last run, or 3.")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The directory for data, logs and properties. Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of("towline-data");

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description =
          "The first broker's port. Each node takes two ports from there up. Default: ${DEFAULT-VALUE}.")
  private int basePort = 9092;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  private Map<String, String> overrides = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    directory = directory.toAbsolutePath().normalize();
    if (directory.toString().contains(",")) {
      throw new ConfigException(
          "--data-dir=%s: expected a path without a comma, which separates log.dirs"
              .formatted(directory));
    }
    Files.createDirectories(directory);
    try (var _ = LocalDisk.INSTANCE.lockDirectory(directory)) {
      Path stateFile = directory.resolve("cluster.properties");
      Config state =
          Files.exists(stateFile)
              ? ConfigFile.load(stateFile)
              : new Config(stateFile.toString(), Map.of());
      ClusterLayout layout = selectLayout(state);
      Uuid clusterId = state.find(CLUSTER_ID).orElseGet(() -> Uuid.generate(new SecureRandom()));
      LocalDisk.INSTANCE.replace(
          stateFile,
          "cluster.id=%s\ncontrollers=%d\nbrokers=%d\n"
              .formatted(clusterId, layout.controllerCount(), layout.brokerCount())
              .getBytes(StandardCharsets.UTF_8));
      try (var cluster = new LocalCluster(layout)) {
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        cluster.start(clusterId, overrides);
        printAddresses(layout, cluster);
        waitUntilNodesExit(layout, cluster);
        return cluster.isClosed() ? 0 : Failures.EXIT_FAILURE;
      }
    }
  }

  private ClusterLayout selectLayout(Config state) {
    int controllers =
        Objects.requireNonNullElse(
            controllerCount, state.find(CONTROLLER_COUNT).orElse(DEFAULT_NODE_COUNT));
    int brokers =
        Objects.requireNonNullElse(
            brokerCount, state.find(BROKER_COUNT).orElse(DEFAULT_NODE_COUNT));
    if (controllers < 1
        || controllers >= ClusterLayout.FIRST_BROKER_ID
        || brokers < 1
        || brokers > MAX_PORT) {
      throw new ConfigException(
          "--controllers=%d --brokers=%d: expected 1 to 100 controllers and at least 1 broker"
              .formatted(controllers, brokers));
    }
    if (controllers != state.find(CONTROLLER_COUNT).orElse(controllers)
        || brokers < state.find(BROKER_COUNT).orElse(brokers)) {
      throw new ConfigException(
          "%s holds a cluster of %d controllers and %d brokers, to which only brokers can be added. Use another --data-dir for another size."
              .formatted(directory, state.get(CONTROLLER_COUNT), state.get(BROKER_COUNT)));
    }
    var layout = new ClusterLayout(directory, controllers, brokers, basePort);
    int maxBasePort = MAX_PORT - layout.getPortCount() + 1;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new ConfigException(
          "--base-port=%d: expected 1 to %d".formatted(basePort, maxBasePort));
    }
    return layout;
  }

  private static void printAddresses(ClusterLayout layout, LocalCluster cluster) {
    cluster
        .getProcesses()
        .forEach((nodeId, process) ->
            System.out.printf(
                "%-14s %s  pid %-8d http://%s/%n",
                layout.getName(nodeId),
                ToolClient.formatAddress(layout.getAddress(nodeId)),
                process.pid(),
                layout.getHttpAddress(nodeId)));
    System.out.printf(
        "%nData and logs: %s%nbootstrap.servers=%s%nPress Ctrl-C to stop.%n",
        layout.directory(),
        layout.getAddresses(layout.getBrokerIds()).stream()
            .map(ToolClient::formatAddress)
            .collect(Collectors.joining(",")));
  }

  /** The other nodes keep running when one exits, so that a user can try failures. */
  private static void waitUntilNodesExit(ClusterLayout layout, LocalCluster cluster) {
    CompletableFuture.allOf(
            cluster.getProcesses().entrySet().stream()
                .map(entry ->
                    entry
                        .getValue()
                        .onExit()
                        .thenAcceptAsync(process -> {
                          if (!cluster.isClosed()) {
                            System.out.printf(
                                "%s exited with status %d. See %s%n",
                                layout.getName(entry.getKey()),
                                process.exitValue(),
                                layout.getLogFile(entry.getKey()));
                          }
                        }))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }
}
