package io.towline.broker.replication;

import io.towline.broker.partition.IsrProposal;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leaders' ISR proposals to the controller: one AlterPartition request at a time, with
 * all that arrived meanwhile. Its state is confined to the broker's scheduler.
 */
public final class IsrProposals {
  private static final Logger LOG = LoggerFactory.getLogger(IsrProposals.class);
  private static final int TIMEOUT_MS = 30_000;
  private static final long RETRY_BACKOFF_MS = 100;

  /** Keeps one request's records within one metadata batch. */
  private static final int MAX_PROPOSALS_PER_REQUEST = 2_000;

  private record Pending(PartitionReplica replica, IsrProposal proposal) {
    void recordUnanswered() {
      replica.recordUnansweredProposal(proposal);
    }
  }

  private final LocalBroker broker;
  private final ControllerChannel controller;
  private final Consumer<PartitionId> epochRaiser;
  private final LinkedHashMap<PartitionId, Pending> queue = new LinkedHashMap<>();
  private boolean isSending;

  /**
   * Takes {@code epochRaiser}, which raises a partition's epoch without an AlterPartition. A stock
   * controller writes no record for an unchanged ISR of one.
   */
  public IsrProposals(
      LocalBroker broker, ControllerChannel controller, Consumer<PartitionId> epochRaiser) {
    this.epochRaiser = epochRaiser;
    this.broker = broker;
    this.controller = controller;
  }

  /** Queues a proposal. It may be called from any thread, and under the replica's lock. */
  public void submit(PartitionReplica replica, IsrProposal proposal) {
    broker
        .getScheduler()
        .execute(() -> {
          queue.put(replica.getId(), new Pending(replica, proposal));
          if (!isSending) {
            isSending = true;
            broker.getScheduler().execute(this::sendQueued);
          }
        });
  }

  private static boolean isNotController(AlterPartitionResponse response) {
    return response.isNotController()
        || response.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> partition.errorCode() == ErrorCode.NOT_CONTROLLER.code());
  }

  private static AlterPartitionRequest.Partition encodeProposal(Pending pending) {
    IsrProposal proposal = pending.proposal;
    return new AlterPartitionRequest.Partition(
        pending.replica.getId().index(),
        proposal.leaderEpoch(),
        proposal.members().stream().mapToInt(AlterPartitionRequest.BrokerState::brokerId).toArray(),
        proposal.members(),
        Partition.RECOVERED,
        proposal.partitionEpoch());
  }

  private void sendQueued() {
    Map<PartitionId, Pending> sent = new LinkedHashMap<>();
    Map<Uuid, AlterPartitionRequest.Topic> topics = new LinkedHashMap<>();
    while (!queue.isEmpty() && sent.size() < MAX_PROPOSALS_PER_REQUEST) {
      Pending pending = queue.pollFirstEntry().getValue();
      if (pending.replica.isPending(pending.proposal)) {
        PartitionId id = pending.replica.getId();
        sent.put(id, pending);
        topics
            .computeIfAbsent(
                id.topicId(),
                topicId -> new AlterPartitionRequest.Topic(topicId, new ArrayList<>()))
            .partitions()
            .add(encodeProposal(pending));
      }
    }
    isSending = !sent.isEmpty();
    if (isSending) {
      var request =
          new AlterPartitionRequest(
              broker.getId(), broker.getEpoch(), List.copyOf(topics.values()));
      var isRetried = new AtomicBoolean();
      Futures.handleResult(
          controller.send(
              request, IsrProposals::isNotController, TIMEOUT_MS, () -> isRetried.set(true)),
          (response, failure) ->
              broker
                  .getScheduler()
                  .execute(() -> handleResponse(sent, isRetried.get(), response, failure)));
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
            pending.replica.completeProposal(pending.proposal, result);
            if (result.errorCode() == ErrorCode.NONE.code()
                && result.partitionEpoch() == pending.proposal.partitionEpoch()
                && pending.replica.hasUnansweredProposal()) {
              epochRaiser.accept(pending.replica.getId());
            }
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
      broker.getScheduler().schedule(this::sendQueued, RETRY_BACKOFF_MS);
    }
  }
}
