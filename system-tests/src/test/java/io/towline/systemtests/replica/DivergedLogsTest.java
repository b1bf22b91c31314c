package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.fault.DivergenceOperator;
import io.towline.testkit.history.Event;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three brokers lose power one after another, and the last two have diverged tails. */
class DivergedLogsTest {
  private static final String OFFLINE_METRIC = "offline_partitions";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void partitionReturnsWithoutAnOperatorAlsoAfterARestartOfTheController(Distribution distribution)
      throws Exception {
    try (Cluster cluster = startCluster(distribution, distribution)) {
      TopicFixture topic = DivergedLogs.createTopic(cluster);
      cluster.getNode(103).kill();
      Node controller = cluster.getControllers().getFirst();
      cluster.waitUntil(
          "the partition to be offline", () -> controller.readMetric(OFFLINE_METRIC) == 1);
      restartController(cluster);

      rebootBrokers(cluster);

      assertSecondTailSurvives(topic);
    }
  }

  // journal/bugs/replication/R-008-diverged-tail-wins.md
  @Test
  void towlineReplicasNeedNoOperatorIfTheControllerMissedTheLastElection() throws Exception {
    try (Cluster cluster = startCluster(Distribution.TOWLINE, Distribution.TOWLINE)) {
      TopicFixture topic = DivergedLogs.createTopic(cluster);
      cluster.waitUntil(
          "broker 103 to lead",
          () -> DivergedLogs.readMatchedEpoch(cluster.getNode(103)).isLeader());
      restartController(cluster);
      cluster.getNode(103).kill();

      rebootBrokers(cluster);

      topic.waitForIsrSize(3);
      // Neither tail is committed, and the last leader's log wins.
      assertThat(topic.readValues())
          .hasSize(DivergedLogs.FIRST_TAIL_END)
          .startsWith("value-0", "value-1")
          .doesNotContain(DivergedLogs.SECOND_TAIL);
    }
  }

  // journal/bugs/replication/R-008-diverged-tail-wins.md
  @Test
  void stockReplicaNeedsAnUncleanElectionIfTheControllerMissedTheLastOne() throws Exception {
    Path historyFile = directory.resolve("history.jsonl");
    try (Cluster cluster = startCluster(Distribution.STOCK_4_4, Distribution.TOWLINE);
        var history = new HistoryWriter(historyFile);
        var _ = new DivergenceOperator(cluster, history)) {
      TopicFixture topic = DivergedLogs.createTopic(cluster);
      restartController(cluster);
      cluster.getNode(103).kill();

      rebootBrokers(cluster);

      assertSecondTailSurvives(topic);
    }
    assertThat(History.read(historyFile).events())
        .isNotEmpty()
        .hasOnlyElementsOfType(Event.Action.class);
  }

  private Cluster startCluster(Distribution secondBroker, Distribution otherBrokers)
      throws IOException {
    return DivergedLogs.describeCluster(directory, secondBroker, otherBrokers).start();
  }

  private static void restartController(Cluster cluster) {
    Node controller = cluster.getControllers().getFirst();
    controller.terminate();
    controller.start();
  }

  private static void rebootBrokers(Cluster cluster) throws IOException {
    for (Node broker : cluster.getBrokers()) {
      broker.deleteMemoryWitnesses();
      broker.start();
    }
    cluster.waitUntilServing();
  }

  private static void assertSecondTailSurvives(TopicFixture topic) {
    topic.waitForIsrSize(3);
    assertThat(topic.readValues())
        .startsWith("value-0", "value-1")
        .endsWith(DivergedLogs.SECOND_TAIL);
  }
}
