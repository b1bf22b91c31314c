package io.towline.systemtests;

import static io.towline.testkit.AdminOperations.describePartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands and pages through which an operator sees the load and moves it. */
class BalanceCommandsTest {
  private static final String TOPIC = "shipments";

  @TempDir Path directory;

  @Test
  void raisesTheFactorAndRemovesABrokerUnderLoad() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .disableBrokerTimeouts()
                .start();
        var producer = startProducer(cluster, 1)) {
      assertThat(runCommand(cluster, 0, "balance", "disable", "--json"))
          .contains("\"isEnabled\":false");
      assertThat(runCommand(cluster, 1, "topic", "set-replication-factor", "shipments", "4"))
          .contains("expected 1 to 3");
      assertThat(
              runCommand(
                  cluster, 0, "topic", "set-replication-factor", "shipments", "2", "--dry-run"))
          .contains("copy 6 replicas", "changed nothing");
      cluster.waitUntilBrokersCaughtUp();
      assertThat(describePartitions(cluster.getAdmin(), TOPIC))
          .allMatch(partition -> partition.replicas().size() == 1);

      runCommand(cluster, 0, "topic", "set-replication-factor", "shipments", "2");
      assertThat(runCommand(cluster, 1, "broker", "remove", "103")).contains("Stop broker 103");
      cluster.getNode(103).terminate();
      assertThat(runCommand(cluster, 0, "broker", "remove", "103")).contains("Removed broker 103.");
      cluster.waitUntilBrokersCaughtUp();

      assertThat(describePartitions(cluster.getAdmin(), TOPIC))
          .allMatch(partition ->
              partition.isr().size() == 2
                  && partition.replicas().stream().noneMatch(node -> node.id() == 103));
      assertThat(runCommand(cluster, 0, "status"))
          .contains("2 registered", "automatic operation off");
      producer.stop();
      producer.verifyRecords();
    }
  }

  @Test
  void namesClientsAndGroupsOnlyToAuthorizedReaders() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .enableSecurity()
            .format()) {
      Node publicBroker = cluster.getNode(101);
      publicBroker.setProperty("towline.http.topic.metrics", "true");
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      try (var producer = startProducer(cluster, 2)) {
        producer.waitForProgress(100);
        cluster.waitUntil("the commit", () -> commitFirstOffset(cluster));

        cluster.waitUntil(
            "the client and the group in towline status",
            () ->
                runCommand(cluster, 0, "status")
                    .matches("(?s).*BUSIEST CLIENT.*\nloader .*\nbilling +[\\d,]+ +shipments-0.*"));
        cluster.waitUntil(
            "the series of the client and of a partition",
            () ->
                publicBroker
                    .fetchHttp("/metrics")
                    .body()
                    .matches("(?s).*client=\"loader\".*partition=\"shipments-\\d\".*"));
        assertThat(cluster.getNode(1).fetchHttp("/status.json").body())
            .contains("\"leaderByteRate\"");
        for (int nodeId : new int[] {1, 102}) {
          for (String path : new String[] {"/status.json", "/metrics"}) {
            assertThat(cluster.getNode(nodeId).fetchHttp(path).body())
                .doesNotContain(TOPIC, "\"loader\"", "billing");
          }
        }
      }
    }
  }

  private static boolean commitFirstOffset(Cluster cluster) throws Exception {
    cluster
        .getAdmin()
        .alterConsumerGroupOffsets(
            "billing", Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(0)))
        .all()
        .get();
    return true;
  }

  private static ProducerWorkload startProducer(Cluster cluster, int replicationFactor)
      throws Exception {
    var properties = new HashMap<>(cluster.buildClientProperties(Security.NODE_USER));
    properties.put("client.id", "loader");
    return ProducerWorkload.start(
        properties,
        new NewTopic(TOPIC, 6, (short) replicationFactor)
            .configs(Map.of("min.insync.replicas", "1")));
  }

  private String runCommand(
      Cluster cluster, int expectedStatus, String commandName, String... arguments) {
    ProcessBuilder command = Distribution.TOWLINE.createCommand(commandName);
    command.command().addAll(List.of(arguments));
    command.command().add("--config=" + cluster.getNode(101).getConfigFile());
    ChildProcess.Result result = ChildProcess.run(command, directory);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(expectedStatus);
    return result.output();
  }
}
