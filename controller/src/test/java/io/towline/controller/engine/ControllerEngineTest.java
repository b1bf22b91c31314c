package io.towline.controller.engine;

import static io.towline.controller.ControllerFixture.buildCreation;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.controller.operation.Priority;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.Compression;
import io.towline.raft.QuorumSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControllerEngineTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  private static ErrorCode getError(CreateTopicsResponse response) {
    return ErrorCode.forCode(response.topics().getFirst().errorCode());
  }

  @Test
  void runsAFailoverStepWhileUrgentOperationsQueue() {
    var fixture = new ControllerFixture();
    var order = new ArrayList<Priority>();
    for (int index = 0; index <= 1_000; index++) {
      Priority priority = index < 1_000 ? Priority.URGENT : Priority.FAILOVER;
      fixture
          .core
          .getEngine()
          .submit(Task.ofSingleStep("test", priority, _ -> order.add(priority)));
    }
    fixture.runUntilIdle();

    assertThat(order.indexOf(Priority.FAILOVER)).isBetween(1, 500);
  }

  @Test
  void respondsOnlyAfterTheCommit() {
    var response =
        controller.submit(new AllocateProducerIdsRequest(1, controller.getBroker(1).epoch()));
    controller.poll();
    assertThat(response).isNotDone();
    controller.commitBatch();
    assertThat(response.join().producerIdStart()).isZero();
    assertThat(controller.getImage().nextProducerId()).isEqualTo(1_000);
  }

  @Test
  void pipelinesOperationsOnUncommittedState() {
    var first = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    var second = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    assertThat(getError(controller.awaitResponse(first))).isEqualTo(ErrorCode.NONE);
    assertThat(getError(second.join())).isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
  }

  @Test
  void dropsUncommittedStateWithTheLeadership() {
    var lost = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    controller.startNewEpoch();
    assertThat(getError(lost.join())).isEqualTo(ErrorCode.NOT_CONTROLLER);
    assertThat(getError(controller.call(buildCreation("a", 1, 1)))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void deposedLeaderGivesNoAnswerFromItsOldState() {
    controller.createTopic("a", 1);
    var exists = controller.submit(buildCreation("a", 1, 1));
    var listing = controller.submit(new ListPartitionReassignmentsRequest(0, null));
    var staleEpoch = controller.submit(new AllocateProducerIdsRequest(1, -5));
    controller.poll();
    assertThat(List.of(exists, listing, staleEpoch)).noneMatch(CompletableFuture::isDone);
    controller.loseLeadership();
    assertThat(
            List.of(
                exists.join().topics().getFirst().errorCode(),
                listing.join().errorCode(),
                staleEpoch.join().errorCode()))
        .containsOnly(ErrorCode.NOT_CONTROLLER.code());
  }

  @Test
  void batchAppendedBeforeARequestDoesNotConfirmIt() {
    var _ = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    var listing = controller.submit(new ListPartitionReassignmentsRequest(0, null));
    controller.poll();
    controller.commitBatch();
    assertThat(listing).isNotDone();
    assertThat(controller.awaitResponse(listing).errorCode()).isZero();
  }

  @Test
  void standbyAnswersNotController() {
    controller.loseLeadership();
    assertThat(controller.call(controller.beginHeartbeat(1).build()).errorCode())
        .isEqualTo(ErrorCode.NOT_CONTROLLER.code());
    assertThat(
            controller
                .call(new DeleteTopicsRequest(List.of(), List.of("unknown"), 0))
                .responses()
                .getFirst()
                .errorCode())
        .isEqualTo(ErrorCode.NOT_CONTROLLER.code());
  }

  @Test
  void steadyHeartbeatWritesNothingAndDoesNotWaitForOtherWrites() {
    var _ = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    var heartbeat = controller.submit(controller.beginHeartbeat(1).build());
    controller.poll();
    assertThat(heartbeat).isDone();
    assertThat(controller.log.getUncommittedBatchCount()).isOne();
  }

  @Test
  void smallChangesAndHeartbeatsPassPacedBulkWork() {
    controller.log.setObserverOffset(0);
    controller.call(buildCreation("unfetched", 2_000, 3));
    var bulk = controller.submit(buildCreation("bulk", 2_000, 3));
    assertThat(getError(controller.call(buildCreation("small", 1, 3)))).isEqualTo(ErrorCode.NONE);
    assertThat(controller.call(controller.beginHeartbeat(1).build()).errorCode()).isZero();
    assertThat(bulk).isNotDone();
    controller.log.setObserverOffset(Long.MAX_VALUE);
    controller.pause(1);
    assertThat(getError(controller.awaitResponse(bulk))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void bulkWorkWaitsBehindAWindowOfUncommittedRecords() {
    var _ = controller.submit(buildCreation("first", 2_000, 3));
    var second = controller.submit(buildCreation("second", 2_000, 3));
    controller.poll();
    assertThat(controller.log.getUncommittedBatchCount()).isOne();
    assertThat(getError(controller.awaitResponse(second))).isEqualTo(ErrorCode.NONE);
  }

  private void reportApplyDelay(long delayMs) {
    long appliedOffset = controller.getImage().endOffset() - 1;
    controller.pause(1);
    controller.call(buildCreation("small", 1, 3));
    controller.pause(delayMs);
    for (int brokerId : new int[] {1, 2}) {
      controller.call(
          controller.beginHeartbeat(brokerId).setCurrentMetadataOffset(appliedOffset).build());
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 2", "400, 1"})
  void completionSharesABulkBatchOnlyIfBrokersApplySlowly(int delayMs, int expectedBatchCount) {
    controller.createTopic("moved", 1, 2);
    controller.reassignPartition("moved", 1, 3);
    reportApplyDelay(delayMs);
    controller.takeBatches();
    var _ = controller.submit(controller.buildIsrChange("moved", 1, 2, 3));
    controller.call(buildCreation("bulk", 500, 3));
    assertThat(controller.getPartition("moved").replicas()).containsExactly(1, 3);
    assertThat(controller.takeBatches()).hasSize(expectedBatchCount);
  }

  @Test
  void bulkWorkWaitsUntilHeartbeatsShowThatEarlierWorkIsApplied() {
    reportApplyDelay(400);
    controller.call(buildCreation("unapplied", 3_000, 3));
    var bulk = controller.submit(buildCreation("bulk", 2_000, 3));
    controller.runFor(200);
    assertThat(bulk).isNotDone();

    controller.runFor(100, 1, 2);
    controller.pause(1);
    assertThat(getError(controller.awaitResponse(bulk))).isEqualTo(ErrorCode.NONE);
  }

  /** 3,000 partitions exceed the smallest window of 3 brokers, but not that of 300. */
  @Test
  void largerClusterMayHaveMoreUnappliedWork() {
    controller.startBrokers(IntStream.rangeClosed(4, 300).toArray());
    long appliedOffset = controller.getImage().endOffset() - 1;
    reportApplyDelay(400);
    for (int brokerId = 3; brokerId <= 30; brokerId++) {
      controller.call(
          controller.beginHeartbeat(brokerId).setCurrentMetadataOffset(appliedOffset).build());
    }
    controller.call(buildCreation("unapplied", 3_000, 3));
    var bulk = controller.submit(buildCreation("bulk", 2_000, 3));
    controller.runFor(200);
    assertThat(bulk).isDone();
  }

  @Test
  void repliesAreSpacedOnlyWhileStockBrokersLagBehindBulkWrites() {
    reportApplyDelay(400);
    controller.runFor(10);
    assertThat(controller.log.getReplyIntervalMicros()).isZero();
    controller.call(buildCreation("bulk", 2_000, 3));
    controller.runFor(10);
    assertThat(controller.log.getReplyIntervalMicros()).isBetween(500, 1000);
    controller.runFor(AdmissionWindow.EXPIRY_MS);
    assertThat(controller.log.getReplyIntervalMicros()).isZero();
  }

  @Test
  void fewDirectFetchersDoNotPaceAClusterWithRelays() {
    controller.startBrokers(IntStream.rangeClosed(4, 10).toArray());
    controller.log.setObserverCount(1);
    controller.log.setObserverOffset(0);
    controller.call(buildCreation("first", 2_000, 3));
    var bulk = controller.submit(buildCreation("second", 2_000, 3));
    controller.runFor(10);
    assertThat(bulk).isDone();
  }

  @Test
  void bulkWorkProceedsWhenBrokersNeverCatchUp() {
    controller.log.setObserverOffset(0);
    controller.call(buildCreation("unfetched", 2_000, 3));
    var bulk = controller.submit(buildCreation("bulk", 200, 3));
    controller.runFor(2_100);
    assertThat(bulk).isDone();
  }

  /** Submits small changes, which the brokers do not receive, until one has to wait. */
  private CompletableFuture<CreateTopicsResponse> fillBacklogWindow() {
    controller.log.setObserverOffset(0);
    for (int index = 0; index < 100; index++) {
      var response = controller.submit(buildCreation("small-" + index, 90, 3));
      controller.runUntilIdle();
      if (!response.isDone()) {
        return response;
      }
    }
    throw new AssertionError("100 creations of 90 partitions did not fill the window");
  }

  @Test
  void smallChangesWaitUntilTheBrokersHaveReceivedEarlierOnes() {
    var waiting = fillBacklogWindow();
    controller.log.setObserverOffset(Long.MAX_VALUE);
    controller.pause(1);
    assertThat(getError(controller.awaitResponse(waiting))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void smallChangesProceedWhenBrokersNeverCatchUp() {
    var waiting = fillBacklogWindow();
    controller.runFor(AdmissionWindow.EXPIRY_MS + 100);
    assertThat(waiting).isDone();
  }

  @Test
  void heartbeatsFencingAndElectionsPassWaitingSmallChanges() {
    controller.createTopic("a", 1, 2, 3);
    var waiting = fillBacklogWindow();
    assertThat(controller.call(controller.beginHeartbeat(2).build()).errorCode()).isZero();
    controller.killBrokers(1);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
    var election =
        controller.call(
            new ElectLeadersRequest(
                (byte) 1, List.of(new ElectLeadersRequest.Topic("a", new int[] {0})), 0));
    assertThat(election.errorCode()).isZero();
    assertThat(waiting).isNotDone();
  }

  @Test
  void requestQueuedBeyondItsTimeoutIsNotExecuted() {
    var response =
        controller.submit(new CreateTopicsRequest(buildCreation("a", 1, 1).topics(), 50, false));
    controller.pause(51);
    assertThat(getError(controller.awaitResponse(response))).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(controller.getImage().topicCount()).isZero();
  }

  @Test
  void recordThatCannotBeEncodedIsRefused() {
    var response =
        controller.call(
            controller.beginRegistration(4).setRack("r".repeat(Short.MAX_VALUE + 1)).build());
    assertThat(response.errorCode()).isEqualTo(ErrorCode.INVALID_REQUEST.code());
    assertThat(controller.getImage().getBroker(4)).isNull();
    controller.startBrokers(4);
  }

  @Test
  void recordAboveTheBatchLimitIsRefusedEvenIfTheOperationMaySplit() {
    var listeners =
        IntStream.range(0, 300)
            .mapToObj(
                index -> new RegisteredEndpoint("L" + index, "h".repeat(30_000), 9092, (short) 0))
            .toList();
    var response = controller.call(controller.beginRegistration(4).setListeners(listeners).build());
    assertThat(response.errorCode()).isEqualTo(ErrorCode.POLICY_VIOLATION.code());
    assertThat(controller.getImage().getBroker(4)).isNull();
    controller.startBrokers(4);
  }

  @Test
  void fullQueueRefusesImmediately() {
    var request = new ListPartitionReassignmentsRequest(0, null);
    var accepted =
        IntStream.range(0, ControllerEngine.MAX_QUEUE_LENGTH)
            .mapToObj(_ -> controller.submit(request))
            .toList();
    assertThat(controller.submit(request).join().errorCode())
        .isEqualTo(ErrorCode.REQUEST_TIMED_OUT.code());
    assertThat(controller.awaitResponse(accepted.getLast()).errorCode()).isZero();
  }

  // KAFKA-14204
  @Test
  void refusesAnAtomicOperationThatExceedsOneBatch() {
    assertThat(getError(controller.call(buildCreation("a", 10_000, 1))))
        .isEqualTo(ErrorCode.POLICY_VIOLATION);
    assertThat(getError(controller.call(buildCreation("a", Integer.MAX_VALUE, 1))))
        .isEqualTo(ErrorCode.POLICY_VIOLATION);
    controller.takeBatches();
    assertThat(getError(controller.call(buildCreation("a", 9_999, 1)))).isEqualTo(ErrorCode.NONE);
    assertThat(controller.takeBatches())
        .singleElement()
        .satisfies(batch -> assertThat(batch).hasSize(10_000));
  }

  @Test
  void refusesAnAtomicOperationAboveTheBatchSizeLimit() {
    var config =
        new CreateTopicsRequest.ConfigEntry(
            "leader.replication.throttled.replicas", "0:1" + ",0:1".repeat(7_000));
    var topics =
        IntStream.range(0, 320)
            .mapToObj(index ->
                new CreateTopicsRequest.Topic(
                    "t" + index, 1, (short) 1, List.of(), List.of(config)))
            .toList();
    assertThat(getError(controller.call(new CreateTopicsRequest(topics, 0, false))))
        .isEqualTo(ErrorCode.POLICY_VIOLATION);
    assertThat(controller.getImage().topicCount()).isZero();
  }

  // KAFKA-14204
  @Test
  void splitsALargeFencingAndRepeatsItIfOnlyAPrefixCommits() {
    controller.call(buildCreation("a", 9_000, 3));
    controller.call(buildCreation("b", 9_000, 3));
    controller.core.handleBrokerExit(1, controller.getBroker(1).epoch());
    controller.poll();
    assertThat(controller.log.getUncommittedBatchCount()).isGreaterThan(1);
    controller.commitBatch();
    controller.startNewEpoch();
    assertThat(controller.getBroker(1).isFenced()).isFalse();
    controller.killBrokers(1);
    assertThat(controller.getImage().getPartitionsOfBroker(1))
        .hasSize(18_000)
        .noneMatch(entry -> entry.partition().isInIsr(1));
    assertThat(controller.takeBatches()).allMatch(batch -> batch.size() <= 10_000);
  }

  @Test
  void neverAppendsARecordThatFailsTheStrictReplay() {
    controller.takeRecords();
    controller.commitRecords(
        new TopicRecord("a", new Uuid(5, 5)), new RemoveTopicRecord(new Uuid(9, 9)));
    assertThat(controller.takeRecords()).isEmpty();
    assertThat(controller.core.getEngine().getStatistics().errorCount.sum()).isOne();
    assertThat(getError(controller.call(buildCreation("a", 1, 1)))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void offsetsFollowControlBatchesBetweenItsOwn() {
    var _ = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    var _ = controller.submit(buildCreation("b", 1, 1));
    controller.poll();
    controller.commitControlRecord();
    controller.runUntilIdle();
    long endOffset = controller.getImage().endOffset();
    assertThat(controller.call(controller.beginRegistration(4).build()).brokerEpoch())
        .isEqualTo(endOffset);
  }

  @Test
  void idleControllerWritesNoOps() {
    controller.takeBatches();
    controller.runFor(2_000, 1, 2, 3);
    assertThat(controller.takeBatches()).hasSize(4).containsOnly(List.of(new NoOpRecord()));
  }

  private static ControllerFixture startCompressingController() {
    return new ControllerFixture(
            MetadataVersion.LATEST, Map.of(EngineSettings.COMPRESSION.name(), "true"))
        .startBrokers(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, false, ZSTD",
    "false, true, false, NONE",
    "true, false, false, NONE",
    "true, true, true, NONE"
  })
  void compressesByDefaultOnlyAmongTowlineNodes(
      boolean isTowlineController, boolean isTowlineBroker, String isStrict, Compression expected) {
    var cluster =
        new ControllerFixture(
            MetadataVersion.LATEST, Map.of(QuorumSettings.STRICT_STOCK_REPLIES.name(), isStrict));
    var random = new SplittableRandom(1);
    cluster.commitRecords(
        new RegisterControllerRecordBuilder()
            .setControllerId(ControllerFixture.NODE_ID)
            .setIncarnationId(
                isTowlineController ? IncarnationIds.generate(random) : Uuid.generate(random))
            .build());
    cluster.startBroker(
        cluster
            .beginRegistration(1)
            .setIncarnationId(
                isTowlineBroker ? IncarnationIds.generate(random) : Uuid.generate(random))
            .build());
    var _ = cluster.submit(buildCreation("a", 1_000, 1));
    cluster.poll();
    assertThat(cluster.log.getLastUncommittedBatch().compression()).isEqualTo(expected);
  }

  /** Starts to move the topics "a" and "b", and commits a bulk batch that no broker fetches. */
  private static void startMovesAndBulkBatch(ControllerFixture cluster, int bulkPartitionCount) {
    cluster.startBrokers(4);
    cluster.createTopic("shrinking", 3, 2, 1);
    for (String name : List.of("a", "b")) {
      cluster.createTopic(name, 1, 2, 3);
      var move = new AlterPartitionReassignmentsRequest.Partition(0, new int[] {1, 2, 4});
      cluster.call(
          new AlterPartitionReassignmentsRequest(
              0, true, List.of(new AlterPartitionReassignmentsRequest.Topic(name, List.of(move)))));
    }
    cluster.log.setObserverOffset(0);
    cluster.call(buildCreation("unfetched", bulkPartitionCount, 3));
  }

  @Test
  void uncompressedCompletionDoesNotWaitForTheDeliveryOfABulkBatch() {
    startMovesAndBulkBatch(controller, 1_200);
    var completion = controller.submit(controller.buildIsrChange("a", 1, 2, 3, 4));
    controller.runUntilIdle();
    assertThat(completion).isDone();
    assertThat(controller.getPartition("a").replicas()).containsExactly(1, 2, 4);
  }

  @Test
  void heartbeatsAndSmallChangesPassQueuedRegistrations() {
    var _ = controller.submit(controller.beginRegistration(4).build());
    var lastRegistration = controller.submit(controller.beginRegistration(5).build());
    var heartbeat = controller.submit(controller.beginHeartbeat(1).setWantFence(true).build());
    var creation = controller.submit(buildCreation("a", 1, 1));
    controller.poll();
    controller.commitBatch();
    assertThat(List.of(heartbeat, creation)).allMatch(CompletableFuture::isDone);
    assertThat(lastRegistration).isNotDone();
    assertThat(controller.awaitResponse(lastRegistration).errorCode()).isZero();
  }

  /** 1,200 partitions fill the window of unfetched writes, and 2,000 that of unapplied ones too. */
  @ParameterizedTest
  @CsvSource({"true, 1200", "false, 2000"})
  void completionsShareABatchAndAShrinkPassesThem(boolean isCompressed, int bulkPartitionCount) {
    ControllerFixture cluster = isCompressed ? startCompressingController() : controller;
    startMovesAndBulkBatch(cluster, bulkPartitionCount);
    var first = cluster.submit(cluster.buildIsrChange("a", 1, 2, 3, 4));
    cluster.runUntilIdle();
    var second = cluster.submit(cluster.buildIsrChange("b", 1, 2, 3, 4));
    assertThat(cluster.alterIsr(cluster.buildIsrChange("shrinking", 3, 2)))
        .isEqualTo(ErrorCode.NONE);
    assertThat(first).isNotDone();

    cluster.takeBatches();
    cluster.log.setObserverOffset(Long.MAX_VALUE);
    cluster.pause(1);
    assertThat(cluster.awaitResponse(second).errorCode()).isZero();
    assertThat(cluster.takeBatches())
        .singleElement()
        .satisfies(batch -> assertThat(batch).hasSize(2));
    assertThat(cluster.getPartition("a").replicas()).containsExactly(1, 2, 4);
  }

  @Test
  void compressedBulkRequestPassesTheWaitingCompletionsOnce() {
    ControllerFixture cluster = startCompressingController();
    cluster.createTopic("moved", 1, 2);
    cluster.reassignPartition("moved", 1, 3);
    cluster.takeBatches();
    var completion = cluster.submit(cluster.buildIsrChange("moved", 1, 2, 3));
    var first = cluster.submit(buildCreation("first", 100, 3));
    var second = cluster.submit(buildCreation("second", 100, 3));

    cluster.poll();
    cluster.commitBatch();
    assertThat(first).isDone();
    assertThat(completion).isNotDone();
    cluster.commitBatch();
    assertThat(List.of(completion, second)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void passedCompletionsNeedNoFurtherBulkRequest() {
    ControllerFixture cluster = startCompressingController();
    cluster.createTopic("moved", 1, 2);
    cluster.reassignPartition("moved", 1, 3);
    var completion = cluster.submit(cluster.buildIsrChange("moved", 1, 2, 3));
    var _ = cluster.submit(buildCreation("bulk", 100, 3));
    cluster.poll();
    cluster.commitBatch();
    assertThat(completion).isNotDone();
    cluster.poll();
    cluster.commitBatch();
    assertThat(completion).isDone();
  }

  @Test
  void completionsWaitUntilTowlineBrokersHaveAppliedThePreviousOnes() {
    var cluster =
        new ControllerFixture(
            MetadataVersion.LATEST, Map.of(EngineSettings.COMPRESSION.name(), "true"));
    var random = new SplittableRandom(1);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.startBroker(
          cluster
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generate(random))
              .build());
    }
    long appliedOffset = cluster.getImage().endOffset() - 1;
    cluster.pause(1);
    for (String name : List.of("a", "b", "c")) {
      cluster.createTopic(name, 1, 2);
      cluster.reassignPartition(name, 1, 3);
    }
    cluster.pause(50);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.call(
          cluster.beginHeartbeat(brokerId).setCurrentMetadataOffset(appliedOffset).build());
    }
    cluster.call(cluster.buildIsrChange("a", 1, 2, 3));
    cluster.takeBatches();

    var second = cluster.submit(cluster.buildIsrChange("b", 1, 2, 3));
    cluster.pause(20);
    cluster.runUntilIdle();
    var third = cluster.submit(cluster.buildIsrChange("c", 1, 2, 3));
    cluster.runUntilIdle();
    assertThat(second).isNotDone();

    cluster.pause(40);
    cluster.awaitResponse(third);
    assertThat(cluster.takeBatches())
        .singleElement()
        .satisfies(batch -> assertThat(batch).hasSize(2));
  }

  @Test
  void expansionToTheMinimumIsrIsNotPaced() {
    controller.startBrokers(4);
    controller.createTopic("a", 1, 2, 3);
    controller.alterIsr(controller.buildIsrChange("a", 1));
    var move = new AlterPartitionReassignmentsRequest.Partition(0, new int[] {1, 2, 4});
    controller.call(
        new AlterPartitionReassignmentsRequest(
            0, true, List.of(new AlterPartitionReassignmentsRequest.Topic("a", List.of(move)))));
    controller.log.setObserverOffset(0);
    controller.call(buildCreation("unfetched", 2_000, 3));
    var expansion = controller.submit(controller.buildIsrChange("a", 1, 2));
    controller.runUntilIdle();
    assertThat(expansion).isDone();
    assertThat(controller.getPartition("a").isr()).containsExactly(1, 2);
  }

  @Test
  void compressedBatchesReplayToTheSameState() {
    var compressing = startCompressingController();
    var _ = compressing.submit(buildCreation("a", 1_000, 3));
    compressing.poll();
    assertThat(compressing.log.getUncommittedBytes()).isLessThan(30_000);
    compressing.runUntilIdle();
    assertThat(compressing.getImage().partitionCount()).isEqualTo(1_000);
  }
}
