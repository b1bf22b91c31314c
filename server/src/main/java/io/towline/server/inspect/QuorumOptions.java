package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.network.VoterAddresses;
import io.towline.raft.QuorumSettings;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a quorum and the credentials for it. */
public final class QuorumOptions {
  private static final Path LOCAL_CLUSTER_CONFIG =
      Path.of("towline-data", "controller-1.properties");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "A node's properties file, for its controllers and credentials. Default: the cluster that towline up runs in this directory.")
  private @Nullable Path nodeConfigFile;

  @Option(
      names = "--bootstrap-controller",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "One or more controller listeners.")
  private List<String> addressTexts = new ArrayList<>();

  @Option(
      names = "--command-config",
      paramLabel = "FILE",
      description =
          "A Kafka client's properties for --bootstrap-controller: security.protocol, ssl.* and sasl.*.")
  private @Nullable Path clientConfigFile;

  private @Nullable Config nodeConfig;

  public QuorumClient connect() {
    if (nodeConfigFile != null && clientConfigFile != null) {
      throw new ConfigException("Give either --config or --command-config.");
    }
    if (nodeConfigFile != null) {
      nodeConfig = ConfigFile.load(nodeConfigFile);
      return connectAsNode(nodeConfig);
    }
    if (!addressTexts.isEmpty()) {
      return new QuorumClient(
          clientConfigFile == null
              ? ToolClient.openPlaintext()
              : ToolClient.openWithClientConfig(ConfigFile.load(clientConfigFile)),
          parseAddresses());
    }
    if (clientConfigFile != null || !Files.exists(LOCAL_CLUSTER_CONFIG)) {
      throw new ConfigException(
          "Name the quorum with --bootstrap-controller HOST:PORT or --config FILE.");
    }
    return connectAsNode(ConfigFile.load(LOCAL_CLUSTER_CONFIG));
  }

  /** Returns the {@code --config} that {@link #connect} has loaded, or null. */
  public @Nullable Config findNodeConfig() {
    return nodeConfig;
  }

  /** Returns the controllers that a node's configuration lists. */
  static List<InetSocketAddress> getControllerAddresses(Config config) {
    List<InetSocketAddress> addresses = listControllerAddresses(config);
    if (addresses.isEmpty()) {
      throw config.createError(
          QuorumSettings.VOTERS, "set this key or " + QuorumSettings.BOOTSTRAP_SERVERS.name());
    }
    return addresses;
  }

  static List<InetSocketAddress> listControllerAddresses(Config config) {
    return Stream.concat(
            config.get(QuorumSettings.BOOTSTRAP_SERVERS).stream(),
            config.get(QuorumSettings.VOTERS).values().stream())
        .distinct()
        .toList();
  }

  private QuorumClient connectAsNode(Config config) {
    List<InetSocketAddress> addresses =
        addressTexts.isEmpty() ? getControllerAddresses(config) : parseAddresses();
    return new QuorumClient(
        ToolClient.openWithNodeConfig(StoredTlsSettings.selectQuorumStores(config)), addresses);
  }

  private List<InetSocketAddress> parseAddresses() {
    try {
      return addressTexts.stream().map(VoterAddresses::parseAddress).toList();
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--bootstrap-controller: " + e.getMessage());
    }
  }
}
