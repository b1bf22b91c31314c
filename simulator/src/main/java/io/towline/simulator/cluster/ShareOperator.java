package io.towline.simulator.cluster;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Deletes, resets and consumes one partition of a share group, one step at a time. The deliveries
 * must follow from the latest confirmed reset and the acknowledgements since.
 */
final class ShareOperator {
  static final String GROUP_ID = "operated";

  private static final String TOPIC_NAME = SimulatedCluster.DATA_TOPIC_NAME;

  /** Exceeds a coordinator's retries, so that no step overlaps the next. */
  private static final int TIMEOUT_MS = 60_000;

  private static final int RETRY_DELAY_MS = 100;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final PartitionId id;
  private final int recordCount;
  private final BitSet confirmedOffsets = new BitSet();
  private long resetOffset;
  private long nextOffset;
  private int memberCount;

  ShareOperator(SimulatedCluster cluster, int recordCount) {
    this.cluster = cluster;
    this.recordCount = recordCount;
    scheduler = cluster.getScheduler();
    id = cluster.getTrackers().getFirst().getId();
  }

  void runRound() {
    switch (scheduler.getRandom().nextInt(3)) {
      case 0 -> deleteGroup();
      case 1 -> deleteOffsets();
      default -> {}
    }
    resetOffsets(scheduler.getRandom().nextInt(recordCount / 2));
    repeatCall(
        new ShareGroupHeartbeatRequest(GROUP_ID, "member", 0, null, List.of(TOPIC_NAME)),
        response -> response.errorCode() == ErrorCode.NONE.code());
    for (int step = scheduler.getRandom().nextInt(1, 5); step > 0; step--) {
      cluster.runUntil(() -> false, scheduler.drawLogUniform(1, 6_000));
      // The last member may keep its locks beyond the next deletion and reset.
      consumeRecords(/* acknowledges= */ step > 1 || scheduler.getRandom().nextBoolean());
    }
    repeatCall(
        new ShareGroupHeartbeatRequest(GROUP_ID, "member", -1, null, null),
        response -> !ErrorCode.forCode(response.errorCode()).isRetriable());
  }

  private void deleteGroup() {
    repeatCall(
        new DeleteGroupsRequest(List.of(GROUP_ID)),
        response -> isDeleted(response.results().getFirst().errorCode()));
    scheduler.countEvent("share group deleted");
  }

  private void deleteOffsets() {
    repeatCall(
        new DeleteShareGroupOffsetsRequest(
            GROUP_ID, List.of(new DeleteShareGroupOffsetsRequest.Topic(TOPIC_NAME))),
        response ->
            isDeleted(
                response.responses().isEmpty()
                    ? response.errorCode()
                    : response.responses().getFirst().errorCode()));
    scheduler.countEvent("share offsets deleted");
  }

  private static boolean isDeleted(short errorCode) {
    return List.of(
            ErrorCode.NONE, ErrorCode.GROUP_ID_NOT_FOUND, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION)
        .contains(ErrorCode.forCode(errorCode));
  }

  private void resetOffsets(long offset) {
    var partition = new AlterShareGroupOffsetsRequest.Partition(id.index(), offset);
    repeatCall(
        new AlterShareGroupOffsetsRequest(
            GROUP_ID,
            List.of(new AlterShareGroupOffsetsRequest.Topic(TOPIC_NAME, List.of(partition)))),
        response ->
            response.errorCode() == ErrorCode.NONE.code()
                && response.responses().getFirst().partitions().getFirst().errorCode()
                    == ErrorCode.NONE.code());
    scheduler.trace(() -> "the share group is reset to " + offset);
    resetOffset = offset;
    nextOffset = offset;
    confirmedOffsets.clear();
  }

  private void consumeRecords(boolean acknowledges) {
    String memberId = "consumer-" + memberCount++;
    ShareFetchRequest fetch =
        new ShareFetchRequestBuilder()
            .setGroupId(GROUP_ID)
            .setMemberId(memberId)
            .setMaxWaitMs(200)
            .setMaxRecords(2)
            .setShareAcquireMode(ShareFetchRequest.RECORD_LIMIT_MODE)
            .setTopics(createTopics(List.of()))
            .build();
    var acquired = new ArrayList<AcquiredRecords>();
    repeatUntil(
        "a delivery",
        () -> {
          callNode(cluster.pickLeader(id), fetch).stream()
              .flatMap(response -> response.responses().stream())
              .forEach(topic -> acquired.addAll(topic.partitions().getFirst().acquiredRecords()));
          return !acquired.isEmpty();
        });
    acquired.forEach(this::checkDelivery);
    if (!acknowledges) {
      return;
    }
    List<AcknowledgementBatch> batches =
        acquired.stream()
            .map(range ->
                new AcknowledgementBatch(
                    range.firstOffset(),
                    range.lastOffset(),
                    new byte[] {AcknowledgementBatch.ACCEPT}))
            .toList();
    if (callNode(
            cluster.pickLeader(id),
            new ShareAcknowledgeRequest(
                GROUP_ID, memberId, ShareFetchRequest.FINAL_EPOCH, false, createTopics(batches)))
        .stream()
        .flatMap(response -> response.responses().stream())
        .anyMatch(topic -> topic.partitions().getFirst().errorCode() == ErrorCode.NONE.code())) {
      scheduler.countEvent("share acknowledgement confirmed");
      acquired.forEach(
          range -> confirmedOffsets.set((int) range.firstOffset(), (int) range.lastOffset() + 1));
    }
  }

  private void checkDelivery(AcquiredRecords range) {
    if (range.firstOffset() > nextOffset) {
      throw new SafetyViolation(
          "Skipped record: %s follows the reset to %d, and offset %d was not delivered"
              .formatted(range, resetOffset, nextOffset));
    }
    if (range.firstOffset() < resetOffset
        || !confirmedOffsets
            .get((int) range.firstOffset(), (int) range.lastOffset() + 1)
            .isEmpty()) {
      throw new SafetyViolation(
          "Redelivery: %s follows the reset to %d and the acknowledgements of %s"
              .formatted(range, resetOffset, confirmedOffsets));
    }
    nextOffset = Math.max(nextOffset, range.lastOffset() + 1);
  }

  private List<AcknowledgedTopic> createTopics(List<AcknowledgementBatch> batches) {
    return List.of(
        new AcknowledgedTopic(
            id.topicId(), List.of(new AcknowledgedTopic.Partition(id.index(), batches))));
  }

  private <R extends Response> void repeatCall(Request<R> request, Predicate<R> isSuccess) {
    repeatUntil(
        "the success of " + request,
        () ->
            callNode(ShareClients.pickGroupCoordinator(cluster, GROUP_ID), request)
                .filter(isSuccess)
                .isPresent());
  }

  private void repeatUntil(String description, BooleanSupplier attempt) {
    long deadlineMs = scheduler.getNowMs() + ClusterProgress.PROGRESS_TIMEOUT_MS;
    while (!attempt.getAsBoolean()) {
      if (scheduler.getNowMs() > deadlineMs) {
        throw new IllegalStateException(
            "Progress: expected %s within %d ms"
                .formatted(description, ClusterProgress.PROGRESS_TIMEOUT_MS));
      }
      cluster.runUntil(() -> false, RETRY_DELAY_MS);
    }
  }

  private <R extends Response> Optional<R> callNode(QuorumNode node, Request<R> request) {
    var result = new CompletableFuture<Optional<R>>();
    cluster.sendRequest(
        node, request, TIMEOUT_MS, response -> result.complete(Optional.ofNullable(response)));
    ClusterProgress.waitUntil(cluster, "a request ends", result::isDone);
    return result.resultNow();
  }
}
