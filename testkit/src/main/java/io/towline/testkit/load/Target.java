package io.towline.testkit.load;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.WireCredentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The addresses of a cluster's nodes, by node id. It has at least three brokers.
 *
 * @param securityProperties a super user's {@code SASL_SSL} settings for every listener, or none
 */
public record Target(
    Map<Integer, InetSocketAddress> controllers,
    Map<Integer, InetSocketAddress> brokers,
    Set<Integer> stockControllerIds,
    Set<Integer> stockBrokerIds,
    Map<String, String> securityProperties) {
  /** A stock client closes a connection after this timeout, and resends on another. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  public static Target describeCluster(Cluster cluster) {
    return new Target(
        listAddresses(cluster.getControllers()),
        listAddresses(cluster.getBrokers()),
        listStockIds(cluster.getControllers()),
        listStockIds(cluster.getBrokers()),
        cluster.buildSecurityProperties(Security.NODE_USER));
  }

  /** Returns the {@code broker.rack} that the consumers assume for {@code brokerId}. */
  public static String getRack(int brokerId) {
    return "rack-" + brokerId;
  }

  NodeChannel createChannel(int nodeId, Duration timeout) {
    InetSocketAddress address =
        Objects.requireNonNull(brokers.getOrDefault(nodeId, controllers.get(nodeId)));
    return new NodeChannel(address, timeout, WireCredentials.load(securityProperties));
  }

  /** Returns the settings that all stock clients share, followed by {@code overrides}. */
  Map<String, Object> buildClientProperties(Map<String, String> overrides) {
    var properties = new HashMap<String, Object>(securityProperties);
    properties.put(
        "bootstrap.servers",
        brokers.values().stream()
            .map(address -> address.getHostString() + ":" + address.getPort())
            .collect(Collectors.joining(",")));
    properties.put("request.timeout.ms", Long.toString(REQUEST_TIMEOUT.toMillis()));
    properties.put("socket.connection.setup.timeout.ms", "1000");
    properties.put("socket.connection.setup.timeout.max.ms", "2000");
    properties.putAll(overrides);
    return properties;
  }

  Admin createAdmin() {
    return Admin.create(buildClientProperties(Map.of("default.api.timeout.ms", "5000")));
  }

  KafkaConsumer<String, String> createConsumer(Map<String, String> overrides) {
    Map<String, Object> properties = buildClientProperties(overrides);
    properties.put("enable.auto.commit", "false");
    properties.put("default.api.timeout.ms", "5000");
    return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
  }

  private static Set<Integer> listStockIds(List<Node> nodes) {
    return nodes.stream()
        .filter(node -> node.getDistribution().isStock())
        .map(Node::getId)
        .collect(Collectors.toSet());
  }

  private static Map<Integer, InetSocketAddress> listAddresses(List<Node> nodes) {
    return nodes.stream().collect(Collectors.toMap(Node::getId, Node::getSocketAddress));
  }
}
