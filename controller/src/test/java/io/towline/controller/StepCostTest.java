package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * No operation makes a heartbeat wait for more than a bounded amount of work, which {@link
 * WorkMeter} counts. A broker has the 3,600 replicas of the target size, so a step may visit one
 * broker's partitions, but not the cluster's. See journal/decisions/controller/bounded-steps.md.
 */
class StepCostTest {
  private static final int BROKER_COUNT = Integer.getInteger("towline.step.brokers", 150);
  private static final int TOPIC_COUNT = 12 * BROKER_COUNT;
  private static final int PARTITION_COUNT = TOPIC_COUNT * ZoneCluster.PARTITIONS_PER_TOPIC;
  private static final long MAX_WORK_BYTES = 32 << 20;
  private static final String MIN_ISR = "min.insync.replicas";

  private final SoftAssertions assertions = new SoftAssertions();
  private ZoneCluster cluster;

  @AfterEach
  void checkAssertions() {
    assertions.assertAll();
  }

  @Test
  void rackRestart() {
    startCluster(/* hasStockBrokers= */ false);
    cluster.isShuttingDown = StepCostTest::isInRack;
    checkWorkUntil("shutdown", () -> cluster.countFencedBrokers() == BROKER_COUNT / 3);
    cluster.isUnresponsive = StepCostTest::isInRack;
    cluster.isShuttingDown = _ -> false;
    cluster.runFor(10_000);

    IntStream.range(0, BROKER_COUNT)
        .filter(StepCostTest::isInRack)
        .forEach(cluster::registerBroker);
    checkWorkUntil("registration", () -> cluster.core.getEngine().isIdle());
    cluster.isUnresponsive = _ -> false;
    checkWorkUntil("unfencing", () -> cluster.countFencedBrokers() == 0);

    assertThat(call(new ElectLeadersRequest((byte) 0, null, 0)).replicaElectionResults())
        .hasSize(TOPIC_COUNT);
    checkWork("ElectLeaders for all partitions");

    long endOffset = cluster.image.endOffset() + PARTITION_COUNT;
    IntStream.range(0, BROKER_COUNT).forEach(cluster::proposeFullIsrs);
    checkWorkUntil("ISR expansions", () -> cluster.image.endOffset() >= endOffset);
    checkWorkUntil("returns", () -> count(PartitionCondition.NOT_ON_PREFERRED_LEADER) == 0);
  }

  @Test
  void lossOfARackOfStockBrokers() {
    startCluster(/* hasStockBrokers= */ true);
    cluster.isUnresponsive = StepCostTest::isInRack;
    checkWorkUntil("fencing", () -> cluster.countFencedBrokers() == BROKER_COUNT / 3);

    cluster.startNewEpoch();
    cluster.runFor(2_000);
    checkWork("activation");

    assertThat(call(new UnregisterBrokerRequest(1)).errorCode()).isZero();
    checkWork("unregistration");

    cluster.hasFailedDirectory = brokerId -> brokerId == 4;
    cluster.runFor(1_000);
    assertThat(cluster.countPartitions(p -> p.hasReplica(4) && p.isInIsr(4))).isZero();
    checkWork("directory failure");
  }

  @Test
  void changesWhilePartitionsAreOffline() {
    startCluster(/* hasStockBrokers= */ false);
    cluster.isUnresponsive = brokerId -> brokerId < BROKER_COUNT * 2 / 5;
    checkWorkUntil("silence", () -> cluster.countFencedBrokers() == BROKER_COUNT * 2 / 5);
    assertThat(count(PartitionCondition.LEADERLESS)).isGreaterThan(PARTITION_COUNT / 20);

    setMinIsr(listTopicNames(100), ConfigResource.TOPIC);
    checkWork("minimum ISR of 100 topics");
    setMinIsr(List.of(""), ConfigResource.BROKER);
    // Open: journal/bugs/quorum/Q-740-atomic-steps-are-unbounded.md
    expectExcessWork();
    var feature = new FeatureLevelRecord(Feature.ELR.featureName(), (short) 0);
    runStep(changes -> cluster.core.getMinIsrChanges().appendFeatureRecord(changes, feature));
    checkWork("feature update");

    cluster.startNewEpoch();
    cluster.runFor(2_000);
    checkWork("activation");

    cluster.isUnresponsive = _ -> false;
    checkWorkUntil("unfencing", () -> cluster.countFencedBrokers() == 0);
  }

  @Test
  void administration() {
    startCluster(/* hasStockBrokers= */ false);
    cluster.runFor(2_000);
    checkWork("idle");

    for (Query query :
        List.of(
            new Query.Status(),
            new Query.Busiest(),
            new Query.Topology(),
            new Query.DryRun(new BalanceCommand.Drain(List.of(1))))) {
      runStep(changes ->
          assertThat(cluster.core.getBalancer().prepareReport(changes, query)).isNotNull());
      checkWork(query.toString());
    }

    for (List<String> names : splitIntoRequests(listTopicNames(TOPIC_COUNT), 20)) {
      call(
          new AlterPartitionReassignmentsRequest(
              0, true, names.stream().map(this::buildReassignment).toList()));
    }
    assertThat(count(PartitionCondition.REASSIGNING)).isEqualTo(PARTITION_COUNT);
    checkWork("reassignments");
    assertThat(call(new ListPartitionReassignmentsRequest(0, null)).topics())
        .hasSize(TOPIC_COUNT)
        .allMatch(topic -> topic.partitions().size() == ZoneCluster.PARTITIONS_PER_TOPIC);
    checkWork("ListPartitionReassignments");

    call(new DeleteTopicsRequest(List.of(), listTopicNames(100), 0));
    assertThat(cluster.image.topicCount()).isEqualTo(TOPIC_COUNT - 100);
    checkWork("deletion of 10,000 partitions");

    call(new DeleteTopicsRequest(List.of(), listTopicNames(Math.min(TOPIC_COUNT, 10_000)), 0));
    // Open: journal/bugs/quorum/Q-740-atomic-steps-are-unbounded.md
    expectExcessWork();
  }

  @Test
  void cleanupAfterManyDeletions() {
    cluster = new ZoneCluster(3, 0);
    List<List<String>> requests = splitIntoRequests(listTopicNames(30_000), 5_000);
    for (List<String> names : requests) {
      call(
          new CreateTopicsRequest(
              names.stream()
                  .flatMap(name -> ControllerFixture.buildCreation(name, 1, 1).topics().stream())
                  .toList(),
              0,
              false));
    }
    assertThat(cluster.image.topicCount()).isEqualTo(30_000);
    requests.forEach(names -> call(new DeleteTopicsRequest(List.of(), names, 0)));
    assertThat(cluster.image.topicCount()).isZero();
    cluster.work.takeLargestBytes();

    checkWorkUntil("tombstone cleanup", () -> cluster.image.configs().byResource().size() < 10);
  }

  private void startCluster(boolean hasStockBrokers) {
    cluster = new ZoneCluster(BROKER_COUNT, TOPIC_COUNT, hasStockBrokers);
    cluster.work.takeLargestBytes();
  }

  private void checkWorkUntil(String operation, BooleanSupplier condition) {
    cluster.runUntil(condition, 120_000);
    assertThat(condition.getAsBoolean()).as("the end of %s", operation).isTrue();
    checkWork(operation);
  }

  private void checkWork(String operation) {
    long bytes = cluster.work.takeLargestBytes();
    assertions
        .assertThat(bytes)
        .as("allocated bytes of %s", operation)
        .isBetween(1L, MAX_WORK_BYTES);
  }

  private void expectExcessWork() {
    long bytes = cluster.work.takeLargestBytes();
    assertThatThrownBy(() -> assertThat(bytes).isLessThanOrEqualTo(MAX_WORK_BYTES))
        .isInstanceOf(AssertionError.class);
  }

  private <R extends Response> R call(Request<R> request) {
    return cluster.callHandler(cluster.core.getHandler(request), request);
  }

  private void runStep(Consumer<ChangeSet> step) {
    cluster.core.getEngine().submit(Task.ofSingleStep("test", Priority.NORMAL, step));
    cluster.runFor(1_000);
    assertThat(cluster.core.getEngine().getStatistics().errorCount.sum()).isZero();
  }

  private void setMinIsr(List<String> resourceNames, byte resourceType) {
    List<ConfigRecord> records =
        resourceNames.stream()
            .map(name -> new ConfigRecord(resourceType, name, MIN_ISR, "3"))
            .toList();
    runStep(changes -> cluster.core.getMinIsrChanges().appendConfigRecords(changes, records));
  }

  /** Replaces the last replica of each partition with the next broker of its rack. */
  private AlterPartitionReassignmentsRequest.Topic buildReassignment(String topicName) {
    Topic topic = cluster.image.getTopic(topicName);
    return new AlterPartitionReassignmentsRequest.Topic(
        topicName,
        IntStream.range(0, topic.partitionCount())
            .mapToObj(index -> {
              int[] replicas = topic.requirePartition(index).replicas().clone();
              replicas[2] = (replicas[2] + 3) % BROKER_COUNT;
              return new AlterPartitionReassignmentsRequest.Partition(index, replicas);
            })
            .toList());
  }

  private int count(PartitionCondition condition) {
    return cluster.image.countPartitions(condition);
  }

  private static List<String> listTopicNames(int topicCount) {
    return IntStream.range(0, topicCount).mapToObj(index -> "topic" + index).toList();
  }

  private static List<List<String>> splitIntoRequests(List<String> names, int requestSize) {
    return names.stream().gather(Gatherers.windowFixed(requestSize)).toList();
  }

  private static boolean isInRack(int brokerId) {
    return brokerId % 3 == 0;
  }
}
