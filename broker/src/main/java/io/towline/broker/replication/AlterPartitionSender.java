package io.towline.broker.replication;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Partition;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leaders' ISR proposals to the controller: one AlterPartition request at a time, with
 * all that arrived meanwhile. Its state is confined to the broker's scheduler.
 */
public final class AlterPartitionSender {
  private static final Logger LOG = LoggerFactory.getLogger(AlterPartitionSender.class);
  private static final int TIMEOUT_MS = 30_000;
  private static final long RETRY_BACKOFF_MS = 100;

  /** Keeps one request's records within one metadata batch. */
  private static final int MAX_PROPOSALS_PER_REQUEST = 2_000;

  /** A proposal, and the leader that awaits its result. */
  public interface Pending {
    PartitionId partitionId();

    IsrProposal proposal();

    /** Returns whether the leader still awaits the result. */
    boolean isPending();

    /** Reports an attempt without a result, which may still commit. */
    void recordUnanswered();

    void complete(AlterPartitionResponse.Partition result);
  }

  private final int brokerId;
  private final LongSupplier brokerEpoch;
  private final Scheduler scheduler;
  private final ControllerChannel controller;
  private final LinkedHashMap<PartitionId, Pending> queue = new LinkedHashMap<>();
  private Runnable progressListener = () -> {};
  private boolean isSending;
  private int sentCount;

  /** The proposals that have not reached the scheduler, and those that have but lack a result. */
  private final AtomicInteger submittedCount = new AtomicInteger();

  private volatile int acceptedCount;

  public AlterPartitionSender(
      int brokerId, LongSupplier brokerEpoch, Scheduler scheduler, ControllerChannel controller) {
    this.brokerId = brokerId;
    this.brokerEpoch = brokerEpoch;
    this.scheduler = scheduler;
    this.controller = controller;
  }

  /** Sets what runs on the scheduler after {@link #getBacklogCount} may have fallen. */
  void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  /** Queues a proposal. It may be called from any thread, and under the replica's lock. */
  public void submit(Pending pending) {
    submittedCount.incrementAndGet();
    scheduler.execute(() -> {
      queue.put(pending.partitionId(), pending);
      acceptedCount = queue.size() + sentCount;
      submittedCount.decrementAndGet();
      if (!isSending) {
        isSending = true;
        scheduler.execute(this::sendQueued);
      }
    });
  }

  /** Returns about how many proposals are queued or in flight. Any thread may call it. */
  int getBacklogCount() {
    return submittedCount.get() + acceptedCount;
  }

  private static boolean isNotController(AlterPartitionResponse response) {
    return response.isNotController()
        || response.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> partition.errorCode() == ErrorCode.NOT_CONTROLLER.code());
  }

  private static AlterPartitionRequest.Partition encodeProposal(Pending pending) {
    IsrProposal proposal = pending.proposal();
    return new AlterPartitionRequest.Partition(
        pending.partitionId().index(),
        proposal.leaderEpoch(),
        proposal.members().stream().mapToInt(AlterPartitionRequest.BrokerState::brokerId).toArray(),
        proposal.members(),
        proposal.marksBacklog() ? Partition.RECOVERING : Partition.RECOVERED,
        proposal.partitionEpoch());
  }

  private void sendQueued() {
    Map<PartitionId, Pending> sent = new LinkedHashMap<>();
    Map<Uuid, AlterPartitionRequest.Topic> topics = new LinkedHashMap<>();
    while (!queue.isEmpty() && sent.size() < MAX_PROPOSALS_PER_REQUEST) {
      Pending pending = queue.pollFirstEntry().getValue();
      if (pending.isPending()) {
        PartitionId id = pending.partitionId();
        sent.put(id, pending);
        topics
            .computeIfAbsent(
                id.topicId(),
                topicId -> new AlterPartitionRequest.Topic(topicId, new ArrayList<>()))
            .partitions()
            .add(encodeProposal(pending));
      }
    }
    sentCount = sent.size();
    acceptedCount = queue.size() + sentCount;
    isSending = !sent.isEmpty();
    progressListener.run();
    if (isSending) {
      var request =
          new AlterPartitionRequest(
              brokerId, brokerEpoch.getAsLong(), List.copyOf(topics.values()));
      var isRetried = new AtomicBoolean();
      Futures.handleResult(
          controller.send(
              request,
              AlterPartitionSender::isNotController,
              TIMEOUT_MS,
              () -> isRetried.set(true)),
          (response, failure) ->
              scheduler.execute(() -> handleResponse(sent, isRetried.get(), response, failure)));
    }
  }

  private void handleResponse(
      Map<PartitionId, Pending> sent,
      boolean isRetried,
      @Nullable AlterPartitionResponse response,
      @Nullable Throwable failure) {
    if (isRetried) {
      sent.values().forEach(Pending::recordUnanswered);
    }
    if (response == null || response.errorCode() != ErrorCode.NONE.code()) {
      LOG.debug(
          "AlterPartition failed: {}",
          response == null ? failure : ErrorCode.forCode(response.errorCode()));
    } else {
      for (AlterPartitionResponse.Topic topic : response.topics()) {
        for (AlterPartitionResponse.Partition result : topic.partitions()) {
          Pending pending = sent.remove(new PartitionId(topic.topicId(), result.partitionIndex()));
          if (pending != null) {
            pending.complete(result);
          }
        }
      }
    }
    // A proposal without an answer may have committed, so it is repeated and never reverted.
    sent.values().forEach(Pending::recordUnanswered);
    sent.forEach(queue::putIfAbsent);
    if (sent.isEmpty()) {
      sendQueued();
    } else {
      scheduler.schedule(this::sendQueued, RETRY_BACKOFF_MS);
    }
  }
}
