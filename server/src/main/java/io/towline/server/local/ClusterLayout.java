package io.towline.server.local;

import io.towline.config.Config;
import io.towline.config.ConfigFile;
import io.towline.metadata.config.ConfigValidator;
import io.towline.protocol.Uuid;
import io.towline.server.client.ToolClient;
import io.towline.server.format.FormatOptions;
import io.towline.server.format.NodeFormatter;
import io.towline.storage.remote.RemoteStoreSettings;
import io.towline.storage.witness.MemoryWitnesses;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ids, ports and files of a local cluster. Ports count up from {@code basePort}: brokers, then
 * controllers, then each node's HTTP port.
 */
public record ClusterLayout(Path directory, int controllerCount, int brokerCount, int basePort) {
  public static final String HOST = "127.0.0.1";
  public static final int FIRST_BROKER_ID = 101;
  private static final int RACK_COUNT = 3;

  /** Writes each node's properties, and formats the nodes that are new. */
  public void formatNodes(Uuid clusterId, Map<String, String> overrides) throws IOException {
    for (int nodeId : getNodeIds()) {
      var properties = new Properties();
      properties.putAll(buildConfig(nodeId));
      properties.putAll(buildStoreConfig(overrides));
      properties.putAll(overrides);
      try (OutputStream output = Files.newOutputStream(getConfigFile(nodeId))) {
        properties.store(
            output, "Rewritten at each start. Add keys with: towline up --set KEY=VALUE");
      }
      new NodeFormatter(ConfigFile.load(getConfigFile(nodeId)))
          .format(FormatOptions.createDefault(clusterId.toString()));
    }
  }

  public void deleteDirectory() throws IOException {
    MemoryWitnesses.deleteAll(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  public List<Integer> getControllerIds() {
    return IntStream.rangeClosed(1, controllerCount).boxed().toList();
  }

  public List<Integer> getBrokerIds() {
    return IntStream.range(FIRST_BROKER_ID, FIRST_BROKER_ID + brokerCount).boxed().toList();
  }

  public List<Integer> getNodeIds() {
    return Stream.concat(getControllerIds().stream(), getBrokerIds().stream()).toList();
  }

  public int getPortCount() {
    return 2 * (brokerCount + controllerCount);
  }

  public InetSocketAddress getAddress(int nodeId) {
    return InetSocketAddress.createUnresolved(
        HOST, basePort + (isBroker(nodeId) ? nodeId - FIRST_BROKER_ID : brokerCount + nodeId - 1));
  }

  public List<InetSocketAddress> getAddresses(List<Integer> nodeIds) {
    return nodeIds.stream().map(this::getAddress).toList();
  }

  public String getHttpAddress(int nodeId) {
    return HOST + ":" + (getAddress(nodeId).getPort() + brokerCount + controllerCount);
  }

  public String getName(int nodeId) {
    return getRole(nodeId) + "-" + nodeId;
  }

  public static String getRack(int brokerId) {
    return "rack-" + ((brokerId - FIRST_BROKER_ID) % RACK_COUNT + 1);
  }

  public Path getConfigFile(int nodeId) {
    return directory.resolve(getName(nodeId) + ".properties");
  }

  public Path getLogFile(int nodeId) {
    return directory.resolve(getName(nodeId) + ".log");
  }

  /** Returns the first port of the layout that another socket holds. */
  public OptionalInt findBusyPort() {
    return IntStream.range(basePort, basePort + getPortCount())
        .filter(port -> !isFree(port))
        .findFirst();
  }

  /**
   * Gives the brokers a shared directory as their remote store, if they have tiered storage and no
   * other.
   */
  private Map<String, String> buildStoreConfig(Map<String, String> overrides) throws IOException {
    if (!ConfigValidator.supportsTieredTopics(new Config("--set", overrides))
        || overrides.containsKey(RemoteStoreSettings.CLASS_NAME.name())) {
      return Map.of();
    }
    int replicationFactor = Math.clamp(getBrokerIds().size(), 1, 3);
    return Map.of(
        RemoteStoreSettings.CLASS_NAME.name(),
        "io.towline.plugins.store.DirectoryStore",
        "rsm.config.directory",
        Files.createDirectories(directory.resolve("remote")).toString(),
        "rlmm.config.remote.log.metadata.topic.replication.factor",
        Integer.toString(replicationFactor),
        "rlmm.config.remote.log.metadata.topic.min.isr",
        replicationFactor < 3 ? "1" : "2");
  }

  private Map<String, String> buildConfig(int nodeId) {
    var values = new HashMap<String, String>();
    values.put("process.roles", getRole(nodeId));
    values.put("node.id", Integer.toString(nodeId));
    values.put("controller.listener.names", "CONTROLLER");
    values.put(
        "controller.quorum.voters",
        getControllerIds().stream()
            .map(id -> id + "@" + ToolClient.formatAddress(getAddress(id)))
            .collect(Collectors.joining(",")));
    values.put(
        "listeners",
        (isBroker(nodeId) ? "PLAINTEXT://" : "CONTROLLER://")
            + ToolClient.formatAddress(getAddress(nodeId)));
    if (isBroker(nodeId)) {
      values.put("broker.rack", getRack(nodeId));
    }
    values.put("log.dirs", directory.resolve(getName(nodeId)).toString());
    values.put("towline.witness.dir", directory.resolve("witness").toString());
    values.put("towline.http.listener", getHttpAddress(nodeId));
    return values;
  }

  private static String getRole(int nodeId) {
    return isBroker(nodeId) ? "broker" : "controller";
  }

  private static boolean isBroker(int nodeId) {
    return nodeId >= FIRST_BROKER_ID;
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
