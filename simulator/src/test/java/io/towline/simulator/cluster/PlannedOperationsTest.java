package io.towline.simulator.cluster;

import static io.towline.simulator.cluster.ClusterProgress.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.partition.PartitionSettings;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.engine.Connection;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs an operator's procedures without any fault, under {@code acks=1} producers and with
 * followers that trail their leaders. After every step, each leader must have every acknowledged
 * record.
 */
class PlannedOperationsTest {
  private static final int BROKER_COUNT = 4;
  private static final int PRODUCE_INTERVAL_MS = 20;
  private static final int MAX_FETCH_DELAY_US = 50_000;
  private static final int ELECTION_INTERVAL_SECONDS = 5;

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private int minIsrSize;
  private long nextValue;

  static LongStream listSeeds() {
    return LongStream.range(0, 9);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedRecord(long seed) {
    try (var failures = new UncaughtFailures()) {
      startCluster(seed, failures);
      var operations =
          new ArrayList<Runnable>(
              List.of(
                  this::restartLeader,
                  this::restartCluster,
                  this::electNextReplicas,
                  this::reassignPartitions,
                  this::cancelDrainAfterFailover,
                  this::startRebalance));
      Collections.shuffle(operations, scheduler.getRandom());
      for (Runnable operation : operations) {
        operation.run();
        waitUntil(cluster, "the preferred leaders have full ISRs", this::isSettled);
        long endOffset = getTracker().getEndOffset();
        waitUntil(cluster, "writes resume", () -> getTracker().getEndOffset() > endOffset + 10);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noOptionalMoveTakesTheLeadershipOfAnExemptBroker(long seed) {
    try (var failures = new UncaughtFailures()) {
      startCluster(seed, failures);
      QuorumNode stopped = cluster.getQuorum().getNode(cluster.getPartition(getTracker()).leader());
      stopBroker(stopped);
      cluster.getBrokerNodes().forEach(node -> sendKafkajsRequest(cluster, node));
      runFor(1_000);
      List<Integer> leaderIds = listLeaderIds();

      stopped.start();
      runFor(3_000L * ELECTION_INTERVAL_SECONDS);
      startRebalance();

      assertThat(cluster.getPartition(getTracker()).isInIsr(stopped.getId())).isTrue();
      assertThat(listLeaderIds()).isEqualTo(leaderIds);
    }
  }

  @Test
  void leadershipsReturnFromBrokersThatAreExemptForAnotherTopic() {
    try (var failures = new UncaughtFailures()) {
      startCluster(0, failures);
      cluster.getBrokerNodes().forEach(node -> sendKafkajsRequest(cluster, node, "other"));
      runFor(1_000);

      restartLeader();
      runFor(3_000L * ELECTION_INTERVAL_SECONDS);

      assertThat(isSettled()).isTrue();
    }
  }

  // Expected to fail: journal/bugs/replication/R-603-kafkajs-prevents-returns.md
  @Test
  void leadershipsOfATopicWithAKafkajsProducerReturnAfterARestart() {
    try (var failures = new UncaughtFailures()) {
      startCluster(0, failures);
      cluster.getBrokerNodes().forEach(node -> sendKafkajsRequest(cluster, node));
      runFor(1_000);
      List<Integer> expectedIds = listLeaderIds();

      restartLeader();
      runFor(3_000L * ELECTION_INTERVAL_SECONDS);

      assertThat(cluster.getPartition(getTracker()).isInIsr(expectedIds.getFirst())).isTrue();
      List<Integer> leaderIds = listLeaderIds();
      assertThatThrownBy(() -> assertThat(leaderIds).isEqualTo(expectedIds))
          .isInstanceOf(AssertionError.class);
    }
  }

  private void startCluster(long seed, UncaughtFailures failures) {
    scheduler = new Scheduler(seed);
    minIsrSize = seed < 6 ? 2 : 3;
    cluster =
        new SimulatedCluster(
            scheduler,
            failures,
            ClusterSpec.create(3)
                .withObservers(Collections.nCopies(BROKER_COUNT, Implementation.TOWLINE)),
            MetadataVersion.LATEST,
            Map.of(
                "min.insync.replicas",
                Integer.toString(minIsrSize),
                StorageSettings.SYNC_THREADS.name(),
                "1",
                PartitionSettings.IMBALANCE_CHECK_INTERVAL_SECONDS.name(),
                Integer.toString(ELECTION_INTERVAL_SECONDS)));
    cluster.setFenceSupport(true);
    ClusterScenario.startCluster(cluster);
    runFor(2_000);
    cluster
        .getQuorum()
        .getNetwork()
        .setExtraDelayUs(message ->
            message.body() instanceof FetchRequest
                    && !cluster.getQuorum().getNode(message.destinationId()).isController()
                ? scheduler.getRandom().nextInt(MAX_FETCH_DELAY_US)
                : 0);
    cluster.getTrackers().forEach(this::produceRecords);
    runFor(500);
  }

  private void produceRecords(RecordTracker tracker) {
    long value = nextValue++;
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(
                DataClients.RECORD_TIMESTAMP_MS,
                null,
                ByteBuffer.allocate(Long.BYTES).putLong(0, value))
            .build(0, -1);
    var partition =
        new ProduceRequest.Partition(tracker.getId().index(), new Records.Memory(batch));
    cluster.sendRequest(
        cluster.pickLeader(tracker.getId()),
        new ProduceRequest(
            null,
            (short) 1,
            SimulatedCluster.ATTEMPT_TIMEOUT_MS,
            List.of(new ProduceRequest.Topic("", tracker.getId().topicId(), List.of(partition)))),
        response -> {
          ProduceResponse.Partition result =
              response == null
                  ? null
                  : response.responses().getFirst().partitionResponses().getFirst();
          if (result != null && result.errorCode() == ErrorCode.NONE.code()) {
            tracker.addRecord(result.baseOffset(), value);
          }
        });
    scheduler.scheduleMs(PRODUCE_INTERVAL_MS, () -> produceRecords(tracker));
  }

  static void sendKafkajsRequest(SimulatedCluster cluster, QuorumNode node) {
    sendKafkajsRequest(cluster, node, SimulatedCluster.DATA_TOPIC_NAME);
  }

  /** AddPartitionsToTxn in version 1 without a handshake makes a broker exempt. */
  private static void sendKafkajsRequest(
      SimulatedCluster cluster, QuorumNode node, String topicName) {
    var topic = new AddPartitionsToTxnRequest.Topic(topicName, new int[] {0});
    Connection connection = cluster.connectClient(node);
    connection.setVersionLimit(_ -> 1);
    connection.send(
        new AddPartitionsToTxnRequest(List.of(), "id", 0, (short) 0, List.of(topic)),
        SimulatedCluster.CLIENT_TIMEOUT_MS,
        _ -> {},
        _ -> {});
  }

  private void restartLeader() {
    QuorumNode node = cluster.getQuorum().getNode(cluster.getPartition(getTracker()).leader());
    stopBroker(node);
    node.start();
  }

  /** The quorum ends once the ISR is below its minimum. Its leader stops and returns last. */
  private void restartCluster() {
    QuorumNode leader = cluster.getQuorum().getNode(cluster.getPartition(getTracker()).leader());
    List<QuorumNode> others =
        cluster.getQuorum().getNodes().stream().filter(node -> !node.equals(leader)).toList();
    List<QuorumNode> brokers = others.stream().filter(node -> !node.isController()).toList();
    Iterator<QuorumNode> running = brokers.iterator();
    while (cluster.getPartition(getTracker()).isr().length >= minIsrSize) {
      stopBroker(running.next());
    }
    runFor(500);
    others.stream().filter(QuorumNode::isController).forEach(QuorumNode::kill);
    runFor(2_000);
    running.forEachRemaining(this::stopBroker);
    stopBroker(leader);
    others.forEach(QuorumNode::start);
    runFor(20_000);
    leader.start();
  }

  private void electNextReplicas() {
    LeaderRotation.rotateLeaders(cluster, getTopic(), 1);
    runFor(500);
  }

  /** A target may remove the leader, or leave it to the periodic election. */
  private void reassignPartitions() {
    var nodes = new ArrayList<>(cluster.getBrokerNodes());
    Collections.shuffle(nodes, scheduler.getRandom());
    int[] target = nodes.stream().limit(3).mapToInt(QuorumNode::getId).toArray();
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            SimulatedCluster.DATA_TOPIC_NAME,
            IntStream.range(0, getTopic().partitionCount())
                .mapToObj(index -> new AlterPartitionReassignmentsRequest.Partition(index, target))
                .toList());
    cluster.sendRequest(
        requireNonNull(cluster.getQuorum().findLeader()),
        new AlterPartitionReassignmentsRequest(0, true, List.of(topic)),
        _ -> {});
    runFor(500);
  }

  private void cancelDrainAfterFailover() {
    List<Integer> drainedIds = List.of(cluster.getPartition(getTracker()).leader());
    submitCommand(new BalanceCommand.Drain(drainedIds));
    waitUntil(
        cluster, "the drain starts", () -> cluster.getPartition(getTracker()).isReassigning());
    QuorumNode controller = requireNonNull(cluster.getQuorum().findLeader());
    controller.kill();
    controller.start();
    runFor(5_000);
    submitCommand(new BalanceCommand.Cancel());
    submitCommand(new BalanceCommand.Undrain(drainedIds));
    runFor(500);
  }

  private void startRebalance() {
    submitCommand(new BalanceCommand.Start(true));
    runFor(500);
    waitUntil(
        cluster,
        "the rebalance ends",
        () -> BalanceStore.getRun(cluster.getHistory().getLatestImage()) == BalanceStore.Run.NONE);
  }

  private void stopBroker(QuorumNode node) {
    var exit = new CompletableFuture<Void>();
    requireNonNull(cluster.findBroker(node.getId())).beginShutdown(() -> exit.complete(null));
    waitUntil(cluster, "the broker stops", exit::isDone);
  }

  private void submitCommand(BalanceCommand command) {
    cluster.getControllers().forEach(controller -> controller.submitCommand(command));
  }

  private boolean isSettled() {
    return cluster.getTrackers().stream()
        .map(cluster::getPartition)
        .allMatch(partition ->
            partition.hasPreferredLeader()
                && !partition.isReassigning()
                && partition.isr().length == partition.replicas().length);
  }

  private List<Integer> listLeaderIds() {
    return cluster.getTrackers().stream()
        .map(cluster::getPartition)
        .map(Partition::leader)
        .toList();
  }

  private RecordTracker getTracker() {
    return cluster.getTrackers().getFirst();
  }

  private Topic getTopic() {
    return requireNonNull(
        cluster.getHistory().getLatestImage().getTopic(SimulatedCluster.DATA_TOPIC_NAME));
  }

  private void runFor(long durationMs) {
    cluster.runUntil(() -> false, durationMs);
  }
}
