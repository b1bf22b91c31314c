package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.fault.ProxyNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two Towline voters hand the leadership to each other, beside a stock voter and broker. */
@NeedsCompiler
class SlowControllerTest {
  @Test
  void leaderWithSlowLinkOrWithoutBrokersHandsOver(@TempDir Path directory) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.TOWLINE)
            .addControllers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .setProperty("towline.quorum.suspicion.timeout.ms", "30000");
    try (Cluster cluster = builder.format();
        var network = new ProxyNetwork(cluster)) {
      // Only a handover may end an epoch. Brokers keep the default, since a stock broker stays with
      // a silent leader for this long.
      for (Node voter : cluster.getControllers()) {
        voter.setProperty("controller.quorum.fetch.timeout.ms", "30000");
      }
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node slow = electTowlineLeader(cluster);

      var delay = impairOutput(slow, cluster.getNodes(), Optional.of(Duration.ofMillis(200)));
      network.addImpairment(delay);
      waitForHandover(cluster, slow, "slow_link", "its round trips to a majority take");
      network.removeImpairment(delay);

      Node isolated = electTowlineLeader(cluster);
      network.addImpairment(impairOutput(isolated, cluster.getBrokers(), Optional.empty()));
      waitForHandover(cluster, isolated, "unreachable_for_brokers", "0 brokers fetch from it");

      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private static Node electTowlineLeader(Cluster cluster) {
    Node leader = cluster.findLeader();
    while (leader.getDistribution().isStock()) {
      leader.terminate();
      leader.start();
      cluster.waitUntilCaughtUp();
      leader = cluster.findLeader();
    }
    return leader;
  }

  private static ProxyNetwork.Impairment impairOutput(
      Node sender, List<Node> receivers, Optional<Duration> delay) {
    return new ProxyNetwork.Impairment(
        receivers.stream()
            .map(receiver -> new ProxyNetwork.Link(sender, receiver))
            .collect(Collectors.toSet()),
        delay);
  }

  private static void waitForHandover(Cluster cluster, Node leader, String label, String reason)
      throws Exception {
    String metric = "towline_quorum_handovers_total{reason=\"%s\"} ".formatted(label);
    cluster.waitUntil(
        "a handover for " + label,
        () ->
            !leader.fetchHttp("/metrics").body().contains(metric + "0")
                && !cluster.findLeader().equals(leader));

    // A leader lists only the observers that have fetched in its epoch.
    cluster.waitUntil(
        "both brokers to follow the successor",
        () -> cluster.describeQuorum().observers().size() == cluster.getBrokers().size());
    cluster.getAdmin().createTopics(List.of(new NewTopic(label, 1, (short) 1))).all().get();
    assertThat(leader.fetchHttp("/metrics").body()).contains(metric);
    assertThat(leader.readLog()).containsPattern("Resigning as leader of epoch \\d+: " + reason);
    var command =
        Distribution.TOWLINE.createCommand(
            "status", "--bootstrap-controller", cluster.getBootstrapControllers());
    // The command leaves out a voter that answers late.
    cluster.waitUntil(
        "the reason in the status",
        () -> ChildProcess.run(command, cluster.getDirectory()).requireSuccess().contains(reason));
    for (Node voter : cluster.getControllers()) {
      if (!voter.getDistribution().isStock()) {
        cluster.waitUntil(
            "the reason in /status.json of " + voter,
            () -> voter.fetchHttp("/status.json").body().contains(reason));
      }
    }
  }
}
