package io.towline.testkit;

import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.storage.witness.MemoryWitnesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.acl.AclBinding;
import org.jspecify.annotations.Nullable;

/** Controller and broker processes on loopback, in any mix of distributions. */
public final class Cluster implements AutoCloseable, ClientAccess {
  private static final int QUERY_TIMEOUT_MS = 5000;

  private final Path directory;
  private final String clusterId;
  private final PortBlock ports;
  private final List<Node> controllers;
  private final List<Node> brokers;
  private final @Nullable Function<String, Map<String, String>> login;
  private final Admin admin;

  Cluster(
      Path directory,
      String clusterId,
      PortBlock ports,
      List<Node> controllers,
      List<Node> brokers,
      @Nullable Function<String, Map<String, String>> login) {
    this.directory = directory;
    this.clusterId = clusterId;
    this.ports = ports;
    this.controllers = controllers;
    this.brokers = brokers;
    this.login = login;
    admin = createAdmin(buildClientProperties(Security.NODE_USER));
  }

  /** Returns a new super user's client that connects to the controllers at {@code addresses}. */
  public Admin createControllerAdmin(String addresses) {
    Map<String, String> properties = buildSecurityProperties(Security.NODE_USER);
    properties.put("bootstrap.controllers", addresses);
    return createAdmin(properties);
  }

  public Path getDirectory() {
    return directory;
  }

  public String getClusterId() {
    return clusterId;
  }

  public List<Node> getControllers() {
    return controllers;
  }

  public List<Node> getBrokers() {
    return brokers;
  }

  public List<Node> getNodes() {
    return Stream.concat(controllers.stream(), brokers.stream()).toList();
  }

  public boolean hasStockNode() {
    return getNodes().stream().anyMatch(node -> node.getDistribution().isStock());
  }

  public Node getNode(int id) {
    return getNodes().stream().filter(node -> node.getId() == id).findFirst().orElseThrow();
  }

  /**
   * Formats a broker that replaces {@code broker} as another machine would. It uses the last two
   * ports of the block, and the caller must stop it.
   */
  public Node formatReplacement(Node broker) throws IOException {
    return broker.formatReplacement(
        ports.getPort(PortBlock.SIZE - 2), ports.getPort(PortBlock.SIZE - 1));
  }

  public String getBootstrapServers() {
    return ClusterBuilder.joinNodes(brokers, Node::getAddress);
  }

  public String getBootstrapControllers() {
    return ClusterBuilder.joinNodes(controllers, Node::getAddress);
  }

  /** Returns a super user's client, which the cluster closes. */
  @Override
  public Admin getAdmin() {
    return admin;
  }

  /**
   * Returns the settings of a client of the brokers, or of the controllers if there is no broker.
   */
  @Override
  public Map<String, String> buildClientProperties(String user) {
    var properties = buildSecurityProperties(user);
    if (brokers.isEmpty()) {
      properties.put("bootstrap.controllers", getBootstrapControllers());
    } else {
      properties.put("bootstrap.servers", getBootstrapServers());
    }
    return properties;
  }

  /** Returns the credentials of {@code user}, which are empty in a plaintext cluster. */
  public Map<String, String> buildSecurityProperties(String user) {
    return login == null ? new HashMap<>() : new HashMap<>(login.apply(user));
  }

  /** Like {@link Waits#waitUntil}, but fails at once if a node exits by itself. */
  public void waitUntil(String description, Callable<Boolean> condition) {
    Waits.waitUntil(
        description,
        () -> {
          requireNoCrash();
          return condition.call();
        });
  }

  /** Waits until every started broker is unfenced and every started node is caught up. */
  public void waitUntilServing() {
    Set<Integer> expectedIds =
        brokers.stream().filter(Node::isStarted).map(Node::getId).collect(Collectors.toSet());
    if (!expectedIds.isEmpty()) {
      waitUntil("live brokers " + expectedIds, () -> listLiveBrokerIds().equals(expectedIds));
    }
    waitUntilCaughtUp();
    waitUntilBrokersCaughtUp();
  }

  /**
   * Waits until every started broker that is not paused has applied what is committed now. Until
   * then, a read may reach a broker that lacks an acknowledged change.
   */
  public void waitUntilBrokersCaughtUp() {
    List<Node> running =
        brokers.stream().filter(node -> node.isStarted() && !node.isPaused()).toList();
    if (running.isEmpty()) {
      return;
    }
    long highWatermark = describeQuorum().highWatermark();
    for (Node broker : running) {
      waitUntil(
          broker + " to apply the metadata below highWatermark=" + highWatermark,
          () -> fetchMetadataEndOffset(broker) >= highWatermark);
    }
  }

  /** Applies {@link AdminOperations#createTopics}, and waits until the brokers have the topics. */
  public void createTopics(NewTopic... topics) throws ExecutionException, InterruptedException {
    AdminOperations.createTopics(admin, List.of(topics), this::hasStockNode);
    waitUntilBrokersCaughtUp();
  }

  /** Applies {@link AdminOperations#deleteTopic}, and waits until no broker has the topic. */
  public void deleteTopic(String name) throws ExecutionException, InterruptedException {
    AdminOperations.deleteTopic(admin, name, this::hasStockNode);
    waitUntilBrokersCaughtUp();
  }

  /** Creates {@code bindings}, and waits until the brokers have them. */
  public void createAcls(List<AclBinding> bindings)
      throws ExecutionException, InterruptedException {
    AdminOperations.applyChange(() -> admin.createAcls(bindings).all());
    waitUntilCaughtUp();
    waitUntilBrokersCaughtUp();
  }

  /** Waits for {@code text} in the running process's log, which a background thread writes. */
  public void waitForLogText(Node node, String text) {
    waitUntil("\"%s\" in the log of %s".formatted(text, node), () -> node.readLog().contains(text));
  }

  /**
   * Waits until every started controller has fetched a record that is committed after this call.
   */
  public void waitUntilCaughtUp() {
    long highWatermark = describeQuorum().highWatermark();
    waitUntil(
        "voters past highWatermark=" + highWatermark,
        () ->
            describeQuorum().voters().stream()
                .filter(voter -> getNode(voter.replicaId()).isStarted())
                .allMatch(voter -> voter.logEndOffset() > highWatermark));
  }

  /** Returns the view of a started leader that has committed a record in its epoch. */
  public QuorumInfo describeQuorum() {
    var options = new DescribeMetadataQuorumOptions().timeoutMs(QUERY_TIMEOUT_MS);
    return Waits.retryUntilSuccess(
        "a quorum leader",
        () -> {
          requireNoCrash();
          QuorumInfo quorum = admin.describeMetadataQuorum(options).quorumInfo().get();
          if (quorum.highWatermark() < 0 || !getNode(quorum.leaderId()).isStarted()) {
            throw new IllegalStateException("No established leader in " + quorum);
          }
          return quorum;
        });
  }

  public Node findLeader() {
    return getNode(describeQuorum().leaderId());
  }

  /** Fails if a node has exited by itself. */
  public void requireNoCrash() {
    getNodes().forEach(Node::requireNoCrash);
  }

  public List<String> findStockFaults() {
    return getNodes().stream().flatMap(node -> node.findStockFaults().stream()).toList();
  }

  /** Kills every node. The files stay. */
  @Override
  public void close() throws IOException {
    getNodes().forEach(Node::close);
    admin.close(Duration.ZERO);
    ports.close();
    MemoryWitnesses.deleteAll(directory);
  }

  /** Waits until the quorum has committed a record. It needs no broker. */
  void waitForFirstCommit() {
    var options = new DescribeMetadataQuorumOptions().timeoutMs(QUERY_TIMEOUT_MS);
    try (Admin client = createControllerAdmin(getBootstrapControllers())) {
      waitUntil(
          "the first commit",
          () -> client.describeMetadataQuorum(options).quorumInfo().get().highWatermark() > 0);
    }
  }

  private static Admin createAdmin(Map<String, String> properties) {
    var settings = new HashMap<String, Object>(properties);
    // A client of the controllers that has seen no leader asks again only when its metadata
    // expires.
    settings.put("metadata.max.age.ms", "1000");
    return Admin.create(settings);
  }

  private long fetchMetadataEndOffset(Node broker) throws IOException {
    Map<String, String> security = buildSecurityProperties(Security.NODE_USER);
    // ApiVersions needs no login, and a WireConnection has only the mechanism PLAIN.
    Optional<WireCredentials> credentials =
        "SASL_PLAINTEXT".equals(security.get("security.protocol"))
            ? Optional.empty()
            : WireCredentials.load(security);
    try (var connection =
        new WireConnection(
            broker.getSocketAddress(), Duration.ofMillis(QUERY_TIMEOUT_MS), credentials)) {
      // Brokers keep state for a client id, so this one differs from that of a test's connections.
      connection.setClientId("metadata-offset-reader");
      // This field is the last offset of a broker's image, also on stock.
      return connection.send(ApiVersionsRequest.DEFAULT, 3).finalizedFeaturesEpoch() + 1;
    }
  }

  private Set<Integer> listLiveBrokerIds() throws ExecutionException, InterruptedException {
    var options = new DescribeClusterOptions().timeoutMs(QUERY_TIMEOUT_MS);
    return admin.describeCluster(options).nodes().get().stream()
        .map(broker -> broker.id())
        .collect(Collectors.toSet());
  }
}
