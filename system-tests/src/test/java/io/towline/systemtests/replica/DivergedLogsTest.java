package io.towline.systemtests.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.DivergenceOperator;
import io.towline.testkit.history.Event;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three brokers lose power one after another, and the last two have diverged tails. */
class DivergedLogsTest {
  private static final String TOPIC = "events";
  private static final int COMMITTED_COUNT = 2;
  private static final int FIRST_TAIL_END = 10;
  private static final String SECOND_TAIL = "second tail";
  private static final String OFFLINE_METRIC = "offline_partitions";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void partitionReturnsWithoutAnOperatorAlsoAfterARestartOfTheController(Distribution distribution)
      throws Exception {
    try (Cluster cluster = startCluster(distribution, distribution)) {
      TopicFixture topic = createDivergedLogs(cluster);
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
      TopicFixture topic = createDivergedLogs(cluster);
      cluster.waitUntil(
          "broker 103 to lead", () -> readMatchedEpoch(cluster.getNode(103)).isLeader());
      restartController(cluster);
      cluster.getNode(103).kill();

      rebootBrokers(cluster);

      topic.waitForIsrSize(3);
      // Neither tail is committed, and the last leader's log wins.
      assertThat(topic.readValues())
          .hasSize(FIRST_TAIL_END)
          .startsWith("value-0", "value-1")
          .doesNotContain(SECOND_TAIL);
    }
  }

  // journal/bugs/replication/R-008-diverged-tail-wins.md
  @Test
  void stockReplicaNeedsAnUncleanElectionIfTheControllerMissedTheLastOne() throws Exception {
    Path historyFile = directory.resolve("history.jsonl");
    try (Cluster cluster = startCluster(Distribution.STOCK_4_4, Distribution.TOWLINE);
        var history = new HistoryWriter(historyFile);
        var _ = new DivergenceOperator(cluster, history)) {
      TopicFixture topic = createDivergedLogs(cluster);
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
    return new ClusterBuilder(directory)
        .addControllers(1, Distribution.TOWLINE)
        .addBrokers(1, otherBrokers)
        .addBrokers(1, secondBroker)
        .addBrokers(1, otherBrokers)
        .disableBrokerTimeouts()
        .setProperty("replica.lag.time.max.ms", "600000")
        // Otherwise the first leader removes the paused follower, which then cannot succeed it.
        .setProperty("towline.replica.stall.timeout.ms", "0")
        .start();
  }

  /** Leaves broker 103 as the leader, with a tail of broker 101 that 102 has replaced. */
  private static TopicFixture createDivergedLogs(Cluster cluster) throws Exception {
    Node first = cluster.getNode(101);
    Node second = cluster.getNode(102);
    Node third = cluster.getNode(103);
    var topic = TopicFixture.create(cluster, TOPIC);
    topic.sendRecords(COMMITTED_COUNT);
    topic.waitForIsrSize(3);

    second.pause();
    for (int offset = COMMITTED_COUNT; offset < FIRST_TAIL_END; offset++) {
      assertThat(appendRecord(first, "first tail")).isTrue();
    }
    cluster.waitUntil("the tail on " + third, () -> readFirstEpochEnd(third) == FIRST_TAIL_END);
    third.pause();
    first.kill();
    second.resume();

    cluster.waitUntil("an append on " + second, () -> appendRecord(second, SECOND_TAIL));
    assertThat(readFirstEpochEnd(second)).isBetween((long) COMMITTED_COUNT, FIRST_TAIL_END - 1L);
    second.kill();
    third.resume();
    topic.waitForIsrSize(1);
    return topic;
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
    assertThat(topic.readValues()).startsWith("value-0", "value-1").endsWith(SECOND_TAIL);
  }

  /** Sends one record with {@code acks=1}, and returns whether the broker has appended it. */
  private static boolean appendRecord(Node broker, String value) throws IOException {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(System.currentTimeMillis(), null, UTF_8.encode(value))
            .build(0, -1);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(batch));
    var topic = new ProduceRequest.Topic(TOPIC, Uuid.ZERO, List.of(partition));
    try (var connection = new WireConnection(broker)) {
      var response = connection.send(new ProduceRequest(null, (short) 1, 100, List.of(topic)), 9);
      ErrorCode error =
          ErrorCode.forCode(
              response.responses().getFirst().partitionResponses().getFirst().errorCode());
      return error == ErrorCode.NONE || error == ErrorCode.REQUEST_TIMED_OUT;
    }
  }

  /** Returns where the records of leader epoch 0 end in the log of {@code broker}. */
  private static long readFirstEpochEnd(Node broker) throws IOException {
    return probeLog(broker).divergingEpoch().endOffset();
  }

  private static MatchedEpoch readMatchedEpoch(Node broker) throws IOException {
    return MatchedEpoch.decodeValue(probeLog(broker).lastStableOffset());
  }

  private static FetchResponse.Partition probeLog(Node broker) throws IOException {
    var position =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(0)
            .setFetchOffset(Long.MAX_VALUE)
            .build();
    var request =
        new FetchRequestBuilder()
            .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
            .setTopics(List.of(new FetchRequest.Topic(TOPIC, Uuid.ZERO, List.of(position))))
            .build();
    try (var connection = new WireConnection(broker)) {
      return connection.send(request, 12).responses().getFirst().partitions().getFirst();
    }
  }
}
