package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters of a static quorum advertise addresses at which nothing listens. */
class StaticVoterAddressTest {
  @TempDir Path directory;

  @Test
  void nodesAndToolsUseTheConfiguredAddresses() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .format()) {
      for (Node voter : cluster.getControllers()) {
        voter.setProperty("advertised.listeners", "CONTROLLER://127.0.0.2:" + voter.getPort());
      }
      cluster.getNodes().forEach(Node::start);
      for (Node node : cluster.getNodes()) {
        cluster.waitUntil(node + " is ready", () -> node.fetchHttp("/ready").statusCode() == 200);
      }
      for (Node voter : cluster.getControllers()) {
        // Other nodes may not reach the addresses in this voter's file.
        cluster.waitUntil(
            voter + " names the advertised host",
            () -> listLeaderHosts(voter).equals(List.of("127.0.0.2")));
      }
      String configFile = cluster.getBrokers().getFirst().getConfigFile().toString();
      ChildProcess.Result status =
          ChildProcess.run(
              Distribution.TOWLINE.createCommand("status", "--config", configFile), directory);
      assertThat(status.exitStatus()).as(status.output()).isZero();
    }
  }

  private static List<String> listLeaderHosts(Node voter) throws IOException {
    var partition =
        new FetchRequestBuilder.Partition().setCurrentLeaderEpoch(0).setLastFetchedEpoch(0).build();
    var topic = new FetchRequest.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition));
    try (var connection = new WireConnection(voter)) {
      return connection
          .send(new FetchRequestBuilder().setTopics(List.of(topic)).build(), 17)
          .nodeEndpoints()
          .stream()
          .map(FetchResponse.NodeEndpoint::host)
          .toList();
    }
  }
}
