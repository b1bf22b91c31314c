package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A share consumer of one partition. It accepts, rejects, releases and renews at random, sometimes
 * after its locks have expired, and keeps asking deposed leaders.
 */
final class ShareConsumer {
  private static final int MAX_WAIT_MS = 200;

  private record Outcome(ShareHistory.Delivery delivery, byte type) {
    boolean isFinal() {
      return type == AcknowledgementBatch.ACCEPT || type == AcknowledgementBatch.REJECT;
    }
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RecordTracker tracker;
  private final ShareHistory history;
  private final String memberId;
  private final List<ShareHistory.Delivery> held = new ArrayList<>();
  private QuorumNode leader;
  private int sessionEpoch;

  ShareConsumer(
      SimulatedCluster cluster, RecordTracker tracker, ShareHistory history, String memberId) {
    this.cluster = cluster;
    this.tracker = tracker;
    this.history = history;
    this.memberId = memberId;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    leader = cluster.pickLeader(tracker.getId());
  }

  void sendRequest() {
    boolean isRenewal = !held.isEmpty() && random.nextInt(10) == 0;
    boolean isLast = sessionEpoch > 0 && !isRenewal && random.nextInt(30) == 0;
    List<Outcome> outcomes =
        held.stream()
            .map(delivery ->
                new Outcome(delivery, isRenewal ? AcknowledgementBatch.RENEW : drawType()))
            .toList();
    outcomes.stream()
        .filter(Outcome::isFinal)
        .forEach(outcome -> history.recordProcessing(outcome.delivery.offset()));
    if (!isRenewal) {
      held.clear();
    }
    var partition =
        new AcknowledgedTopic.Partition(
            tracker.getId().index(),
            outcomes.stream()
                .map(outcome ->
                    new AcknowledgementBatch(
                        outcome.delivery.offset(),
                        outcome.delivery.offset(),
                        new byte[] {outcome.type}))
                .toList());
    var request =
        new ShareFetchRequestBuilder()
            .setGroupId(ShareClients.GROUP_ID)
            .setMemberId(memberId)
            .setShareSessionEpoch(isLast ? ShareFetchRequest.FINAL_EPOCH : sessionEpoch)
            .setIsRenewAck(isRenewal)
            .setTopics(
                List.of(new AcknowledgedTopic(tracker.getId().topicId(), List.of(partition))));
    if (isRenewal) {
      request.setMaxBytes(0);
    } else {
      request
          .setMaxWaitMs(MAX_WAIT_MS)
          .setMaxRecords(random.nextInt(1, 8))
          .setShareAcquireMode((byte) random.nextInt(2));
    }
    long requestTimeUs = scheduler.getNowUs();
    cluster.sendRequest(
        leader,
        request.build(),
        2 * SimulatedCluster.CLIENT_TIMEOUT_MS,
        response -> {
          scheduler.trace(() ->
              "%s at broker %d, %s: %s".formatted(memberId, leader.getId(), outcomes, response));
          boolean keepsSession =
              response != null
                  && response.errorCode() == ErrorCode.NONE.code()
                  && handleResult(
                      response.responses().getFirst().partitions().getFirst(),
                      outcomes,
                      requestTimeUs)
                  && !isLast;
          sessionEpoch = keepsSession ? sessionEpoch + 1 : 0;
          if (!keepsSession) {
            held.clear();
            leader = cluster.pickLeader(tracker.getId());
          }
          scheduler.scheduleMs(
              random.nextInt(40) == 0 ? random.nextInt(3_000) : random.nextInt(60),
              this::sendRequest);
        });
  }

  private byte drawType() {
    return switch (random.nextInt(8)) {
      case 0 -> AcknowledgementBatch.RELEASE;
      case 1 -> AcknowledgementBatch.REJECT;
      default -> AcknowledgementBatch.ACCEPT;
    };
  }

  /** Returns whether the broker still serves the partition. */
  private boolean handleResult(
      ShareFetchResponse.Partition result, List<Outcome> outcomes, long requestTimeUs) {
    if (result.acknowledgeErrorCode() != ErrorCode.NONE.code()) {
      scheduler.countEvent(
          "share acknowledgement failed: " + ErrorCode.forCode(result.acknowledgeErrorCode()));
      held.clear();
    } else {
      for (Outcome outcome : outcomes) {
        history.recordConfirmation(
            outcome.delivery, outcome.isFinal(), requestTimeUs, scheduler.getNowUs());
        scheduler.countEvent("share acknowledgement confirmed");
      }
    }
    var valuesByOffset = new HashMap<Long, Long>();
    RecordBatch.split(result.records().toBuffer())
        .forEach(batch -> valuesByOffset.put(batch.baseOffset(), RecordTracker.readValue(batch)));
    for (AcquiredRecords acquired : result.acquiredRecords()) {
      for (long offset = acquired.firstOffset(); offset <= acquired.lastOffset(); offset++) {
        tracker.addRecord(offset, requireNonNull(valuesByOffset.get(offset)));
        held.add(new ShareHistory.Delivery(memberId, offset, requestTimeUs, scheduler.getNowUs()));
        history.recordDelivery(held.getLast());
      }
      scheduler.countEvent(acquired.deliveryCount() > 1 ? "share redelivery" : "share delivery");
    }
    return result.errorCode() == ErrorCode.NONE.code();
  }
}
