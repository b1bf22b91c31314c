package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.tools.attach.VirtualMachine;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the HTTP endpoints and MBeans of running nodes. */
class MonitoringTest {
  private static final String CONTROLLER_BEAN = "kafka.controller:type=KafkaController,name=";

  @TempDir Path directory;

  @Test
  void exportsEveryMetricThatTheAlertsAndTheDashboardUse() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .start()) {
      String metrics =
          cluster.getNode(1).fetchHttp("/metrics").body()
              + cluster.getNode(101).fetchHttp("/metrics").body();
      Path files = Distribution.getRepositoryRoot().resolve("server/src/dist/monitoring");
      List<String> usedNames =
          Pattern.compile("towline_\\w+")
              .matcher(
                  Files.readString(files.resolve("alerts.yml"))
                      + Files.readString(files.resolve("grafana-dashboard.json")))
              .results()
              .map(MatchResult::group)
              .distinct()
              .toList();
      assertThat(usedNames)
          .hasSizeGreaterThan(10)
          .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
      assertThat(metrics).contains("towline_active_brokers 1.0");
      Matcher version =
          Pattern.compile("\\(build (\\p{XDigit}{6})\\)")
              .matcher(
                  ChildProcess.run(Distribution.TOWLINE.createCommand("--version"), directory)
                      .requireSuccess());
      assertThat(version.find()).isTrue();
      String build = version.group(1);
      assertThat(build).isNotEqualTo("000000");
      assertThat(metrics).contains("towline_build{build=\"" + build);
      assertThat(cluster.getNode(101).fetchHttp("/status.json").body())
          .contains(
              build + "\",\"lag\"", build + "\",\"offlineDirectories\":[]", "\"elections\":[]");
      assertThat(cluster.getNode(1).fetchHttp("/status.json").body())
          .contains("\"leaderId\":1", "\"id\":101");
      assertThat(cluster.getNode(1).fetchHttp("/").body()).contains("<title>Towline</title>");
    }
  }

  // adobe/koperator#310, strimzi-kafka-operator#12760
  @Test
  void isLiveButNotReadyWithoutAQuorum() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(3, Distribution.TOWLINE).format()) {
      Node first = cluster.getNode(1);
      first.start();
      assertThat(
              Waits.retryUntilSuccess("the node serves HTTP", () -> first.fetchHttp("/live"))
                  .statusCode())
          .isEqualTo(200);
      assertThat(first.fetchHttp("/ready").statusCode()).isEqualTo(503);

      cluster.getNode(2).start();
      cluster.getNode(3).start();
      cluster.waitUntil("the node is ready", () -> first.fetchHttp("/ready").statusCode() == 200);

      cluster.getNode(2).kill();
      cluster.getNode(3).kill();
      cluster.waitUntil(
          "the node is not ready", () -> first.fetchHttp("/ready").statusCode() == 503);
      assertThat(first.fetchHttp("/live").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void adminClientThatStartsBeforeTheQuorumWaitsForIt() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(2, Distribution.TOWLINE).format()) {
      Node first = cluster.getNode(1);
      first.start();
      Waits.retryUntilSuccess("the node serves HTTP", () -> first.fetchHttp("/live"));
      // This client's metadata expires, since a follower can register before the leader (N-28).
      try (Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
        var clusterId = admin.describeCluster().clusterId();
        // Each attempt sends ApiVersions and DescribeCluster.
        cluster.waitUntil(
            "the client has failed or retried",
            () ->
                clusterId.isDone()
                    || admin.metrics().values().stream()
                        .anyMatch(metric ->
                            metric.metricName().name().equals("request-total")
                                && (double) metric.metricValue() > 2));
        cluster.getNode(2).start();
        assertThat(clusterId.get()).isNotEmpty();
      }
    }
  }

  @Test
  void showsNoLeaderAndNoOutdatedCountsWithoutAQuorum() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      Node broker = cluster.getNode(101);
      Node leader = cluster.findLeader();
      Node follower = cluster.getNode(3 - leader.getId());
      leader.kill();
      for (Node node : List.of(broker, follower)) {
        cluster.waitUntil(
            node + " shows no leader",
            () -> node.fetchHttp("/metrics").body().contains("towline_quorum_leader_id -1.0"));
        assertThat(node.fetchHttp("/metrics").body())
            .contains("towline_metadata_current 0.0")
            .doesNotContain("towline_active_brokers");
        assertThat(node.fetchHttp("/status.json").body())
            .contains("\"metadataCurrent\":false", "\"cluster\":{\"leaderId\":-1");
        assertThat(node.fetchHttp("/status.json").body())
            .contains(leader.getAddress() + "\",\"reachable\":false");
        cluster.waitUntil(
            node + " reaches the other voter",
            () ->
                node.fetchHttp("/status.json")
                    .body()
                    .contains(follower.getAddress() + "\",\"reachable\":true"));
      }
      assertThat(broker.fetchHttp("/ready").statusCode()).isEqualTo(200);

      Duration outage = Duration.ofSeconds(2);
      Waits.sleep(outage);
      leader.start();
      cluster.waitUntil(
          "the broker has a leader",
          () -> broker.fetchHttp("/metrics").body().contains("towline_metadata_current 1.0"));
      Matcher latest =
          Pattern.compile("\"durationMs\":(\\d+)").matcher(broker.fetchHttp("/status.json").body());
      assertThat(latest.find()).isTrue();
      assertThat(Long.parseLong(latest.group(1))).isGreaterThanOrEqualTo(outage.toMillis());
    }
  }

  // KAFKA-13137
  @Test
  void hasTheMBeansOfAStockControllerWithTheSameValues() throws Exception {
    try (Cluster cluster = startMixedCluster();
        JMXConnector stockConnector = connect(cluster.getNode(1));
        JMXConnector towlineConnector = connect(cluster.getNode(2))) {
      cluster.createTopics(new NewTopic("shipments", 5, (short) 1));
      cluster.getNode(101).terminate();
      MBeanServerConnection stock = stockConnector.getMBeanServerConnection();
      MBeanServerConnection towline = towlineConnector.getMBeanServerConnection();
      for (MBeanServerConnection node : List.of(stock, towline)) {
        var brokerState = new ObjectName(CONTROLLER_BEAN + "BrokerRegistrationState,broker=101");
        cluster.waitUntil(
            "the broker is fenced",
            () ->
                node.isRegistered(brokerState)
                    && node.getAttribute(brokerState, "Value").equals(10));
        Map.of(
                "GlobalTopicCount",
                1,
                "GlobalPartitionCount",
                5,
                "OfflinePartitionsCount",
                5,
                "FencedBrokerCount",
                1,
                "ActiveBrokerCount",
                0,
                "PreferredReplicaImbalanceCount",
                5)
            .forEach((name, value) ->
                cluster.waitUntil(
                    name + " is " + value,
                    () ->
                        node.getAttribute(new ObjectName(CONTROLLER_BEAN + name), "Value")
                            .equals(value)));
      }
      // Only the leader has the heartbeat MBeans.
      assertThat(towline.queryNames(new ObjectName("kafka.controller:*"), null))
          .containsAll(
              stock.queryNames(new ObjectName("kafka.controller:*"), null).stream()
                  .filter(name -> !name.toString().contains("TimeSinceLastHeartbeat"))
                  .toList());
      for (ObjectName name : towline.queryNames(new ObjectName("kafka.server:*"), null)) {
        for (var attribute : towline.getMBeanInfo(name).getAttributes()) {
          if (!attribute.getName().equals("number-of-observers")) {
            assertThat(stock.getAttribute(name, attribute.getName()))
                .as("%s %s", name, attribute.getName())
                .isNotNull();
          }
        }
      }
    }
  }

  /** Stock creates no MBean for a broker that registered before its metrics publisher started. */
  private Cluster startMixedCluster() throws IOException {
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.STOCK_4_4)
        .addControllers(2, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .start(cluster ->
            cluster.waitUntil(
                "stock's metrics publisher",
                () ->
                    cluster
                        .getNode(1)
                        .readLog()
                        .contains("initializing ControllerMetadataMetricsPublisher")));
  }

  @SuppressWarnings("BanJNDI") // The address is that of a process which this test started.
  static JMXConnector connect(Node node) throws Exception {
    VirtualMachine machine = VirtualMachine.attach(Long.toString(node.getPid()));
    try {
      return JMXConnectorFactory.connect(new JMXServiceURL(machine.startLocalManagementAgent()));
    } finally {
      machine.detach();
    }
  }
}
