package io.towline.testkit;

import io.towline.protocol.Uuid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes, formats and starts a {@link Cluster}. Controller ids start at 1, broker ids at 101.
 */
public final class ClusterBuilder {
  private static final int FIRST_BROKER_ID = 101;
  private static final int PORTS_PER_NODE = 2;

  private final Path directory;
  private final List<Distribution> controllerDistributions = new ArrayList<>();
  private final List<Distribution> brokerDistributions = new ArrayList<>();
  private final Map<String, String> overrides = new HashMap<>();
  private final List<String> formatArguments = new ArrayList<>();
  private final Random random = new Random();
  private Optional<Path> launcher = Optional.empty();
  private @Nullable Function<String, Map<String, String>> clientLogin;
  private boolean dynamicQuorum;
  private @Nullable Security security;

  public ClusterBuilder(Path directory) {
    this.directory = directory;
  }

  public ClusterBuilder addControllers(int count, Distribution distribution) {
    controllerDistributions.addAll(Collections.nCopies(count, distribution));
    return this;
  }

  /**
   * Sets what gives a user's client properties, for nodes whose security the test configures
   * itself.
   */
  public ClusterBuilder setClientLogin(Function<String, Map<String, String>> login) {
    clientLogin = login;
    return this;
  }

  public ClusterBuilder addBrokers(int count, Distribution distribution) {
    brokerDistributions.addAll(Collections.nCopies(count, distribution));
    return this;
  }

  /** Selects {@code kraft.version} 1, with every controller as an initial voter. */
  public ClusterBuilder enableDynamicQuorum() {
    dynamicQuorum = true;
    return this;
  }

  /** Applies {@link Security} to every listener. */
  public ClusterBuilder enableSecurity() {
    security = new Security(directory);
    return this;
  }

  /**
   * Keeps a broker that a busy machine delays in its leaderships and ISRs. An exit and a controlled
   * shutdown still remove it.
   */
  public ClusterBuilder disableBrokerTimeouts() {
    return setProperty("towline.controller.suspicion.timeout.ms", "0")
        .setProperty("broker.session.timeout.ms", "600000");
  }

  /** Sets a key in every node's properties file. */
  public ClusterBuilder setProperty(String key, String value) {
    overrides.put(key, value);
    return this;
  }

  /** Applies {@link Node#setLauncher} to every node before it is formatted. */
  public ClusterBuilder setLauncher(Path path) {
    launcher = Optional.of(path);
    return this;
  }

  public ClusterBuilder addFormatArguments(String... arguments) {
    formatArguments.addAll(List.of(arguments));
    return this;
  }

  /** Formats and starts every node, and returns once every broker serves. */
  public Cluster start() throws IOException {
    // A stock broker can hang if it fetches a first voter set that a later leader truncates.
    boolean needsCommittedVoters =
        dynamicQuorum && brokerDistributions.stream().anyMatch(Distribution::isStock);
    return start(needsCommittedVoters ? Cluster::waitForFirstCommit : _ -> {});
  }

  /** Like {@link #start()}, but runs {@code beforeBrokers} after it has started the controllers. */
  public Cluster start(Consumer<Cluster> beforeBrokers) throws IOException {
    Cluster cluster = format();
    try {
      cluster.getControllers().forEach(Node::start);
      beforeBrokers.accept(cluster);
      cluster.getBrokers().forEach(Node::start);
      cluster.waitUntilServing();
      return cluster;
    } catch (RuntimeException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  /** Formats every node with its own distribution's tool, and starts none. */
  public Cluster format() throws IOException {
    PortBlock ports = PortBlock.reserve();
    List<Node> controllers = createNodes(controllerDistributions, 1, ports, 0);
    List<Node> brokers =
        createNodes(brokerDistributions, FIRST_BROKER_ID, ports, controllers.size());
    String clusterId = Uuid.generate(random).toString();
    String initialControllers =
        joinNodes(
            controllers,
            node -> node.getId() + "@" + node.getAddress() + ":" + Uuid.generate(random));
    var cluster =
        new Cluster(
            directory,
            clusterId,
            ports,
            controllers,
            brokers,
            security != null ? security::buildClientProperties : clientLogin);
    cluster.getNodes().parallelStream()
        .forEach(node -> {
          Path configFile =
              PropertiesFile.write(node.getConfigFile(), buildProperties(node, controllers));
          var arguments = new ArrayList<>(formatArguments);
          arguments.addAll(List.of("--config", configFile.toString(), "--cluster-id", clusterId));
          if (dynamicQuorum && controllers.contains(node)) {
            arguments.addAll(List.of("--initial-controllers", initialControllers));
          }
          node.setLauncher(launcher);
          node.setFormatArguments(arguments);
          node.formatStorage();
        });
    return cluster;
  }

  static String joinNodes(List<Node> nodes, Function<Node, String> format) {
    return nodes.stream().map(format).collect(Collectors.joining(","));
  }

  private List<Node> createNodes(
      List<Distribution> distributions, int firstId, PortBlock ports, int firstNodeIndex)
      throws IOException {
    var nodes = new ArrayList<Node>();
    for (Distribution distribution : distributions) {
      int id = firstId + nodes.size();
      int portIndex = PORTS_PER_NODE * (firstNodeIndex + nodes.size());
      Path nodeDirectory = Files.createDirectories(directory.resolve("node-" + id));
      nodes.add(
          new Node(
              id,
              ports.getPort(portIndex),
              ports.getPort(portIndex + 1),
              nodeDirectory,
              distribution));
    }
    return List.copyOf(nodes);
  }

  private Map<String, String> buildProperties(Node node, List<Node> controllers) {
    var properties = new HashMap<String, String>();
    boolean isController = controllers.contains(node);
    String listener = (isController ? "CONTROLLER://" : "BROKER://") + node.getAddress();
    properties.put("process.roles", isController ? "controller" : "broker");
    properties.put("node.id", Integer.toString(node.getId()));
    properties.put("listeners", listener);
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("listener.security.protocol.map", "CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT");
    properties.put("log.dirs", node.getDataDirectory().toString());
    properties.put("towline.witness.dir", node.getDirectory().resolve("witness").toString());
    properties.put("towline.http.listener", node.getHttpAddress());
    if (!isController) {
      properties.put("inter.broker.listener.name", "BROKER");
      // Stock's default takes a quarter of the small heap.
      properties.put("log.cleaner.dedupe.buffer.size", Integer.toString(4 << 20));
    }
    if (dynamicQuorum) {
      properties.put(
          "controller.quorum.bootstrap.servers", joinNodes(controllers, Node::getAddress));
    } else {
      properties.put(
          "controller.quorum.voters",
          joinNodes(controllers, voter -> voter.getId() + "@" + voter.getAddress()));
    }
    if (security != null) {
      properties.putAll(security.buildNodeProperties());
    }
    properties.putAll(overrides);
    return properties;
  }
}
