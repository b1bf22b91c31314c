package io.towline.broker.replication;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ProducerStateTransfer;
import io.towline.config.concurrent.Backoff;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each {@link ProducerStateTransfer} from one broker. A request has one partition, which
 * bounds its response. The connection exists only while a replica waits.
 */
final class ProducerStateFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerStateFetcher.class);
  private static final int TIMEOUT_MS = 5_000;

  private final LocalBroker broker;
  private final int sourceId;
  private final Peers peers;
  private final Scheduler scheduler;

  /** The replicas that are in {@code queue}, or on their way there from another thread. */
  private final Set<PartitionReplica> addedReplicas = ConcurrentHashMap.newKeySet();

  // Confined to the scheduler. The head of the queue is in flight or waits for the backoff.
  private final Queue<PartitionReplica> queue = new ArrayDeque<>();
  private final Backoff backoff = FetchRequestParts.createBackoff();
  private @Nullable RequestSender sender;
  private int consecutiveFailureCount;

  ProducerStateFetcher(LocalBroker broker, int sourceId, Peers peers) {
    this.broker = broker;
    this.sourceId = sourceId;
    this.peers = peers;
    scheduler = peers.getScheduler(sourceId);
  }

  /** Requests the state of {@code replica} for as long as it lists this source. Thread-safe. */
  void addReplica(PartitionReplica replica) {
    if (addedReplicas.add(replica)) {
      scheduler.execute(() -> {
        queue.add(replica);
        if (queue.size() == 1) {
          sendRequest();
        }
      });
    }
  }

  private void sendRequest() {
    PartitionReplica replica = queue.element();
    FetchRequest.Partition position =
        isSourceOf(replica) ? replica.getStateTransfer().createPosition() : null;
    if (position == null) {
      completeAttempt(/* isSourceReachable= */ true);
      return;
    }
    Broker source = broker.getImage().getBroker(sourceId);
    if (sender == null && source != null) {
      sender = peers.connect(source);
    }
    if (sender == null) {
      completeAttempt(/* isSourceReachable= */ false);
      return;
    }
    FetchRequest request =
        Fetches.createRequest(FetchRequest.ANY_REPLICA_READER_ID, replica.getId(), position);
    Futures.handleResult(
        sender.send(request, Fetches.VERSIONS, TIMEOUT_MS),
        (response, _) -> {
          if (response != null) {
            Fetches.findPartition(response)
                .ifPresent(result -> mergeState(replica, position, result));
          }
          completeAttempt(/* isSourceReachable= */ response != null);
        });
  }

  private void mergeState(
      PartitionReplica replica, FetchRequest.Partition position, FetchResponse.Partition result) {
    try {
      if (result.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
          && result.logStartOffset() == position.fetchOffset()
          && replica
              .getStateTransfer()
              .mergeState(sourceId, position, Fetches.readBatches(result))) {
        LOG.info(
            "Merged the producer state of broker {} at offset {} into {}",
            sourceId,
            position.fetchOffset(),
            replica);
      }
    } catch (MalformedInputException e) {
      LOG.warn("Broker {} sent a malformed producer state of {}", sourceId, replica, e);
    }
  }

  private void completeAttempt(boolean isSourceReachable) {
    PartitionReplica replica = queue.remove();
    // The removal precedes the check, so that no concurrent addReplica is lost.
    addedReplicas.remove(replica);
    if (isSourceOf(replica) && addedReplicas.add(replica)) {
      queue.add(replica);
      consecutiveFailureCount++;
    } else {
      consecutiveFailureCount = 0;
      backoff.reset();
    }
    if (sender != null && (queue.isEmpty() || !isSourceReachable)) {
      sender.close();
      sender = null;
    }
    if (queue.isEmpty()) {
      return;
    }
    if (isSourceReachable && consecutiveFailureCount < queue.size()) {
      scheduler.execute(this::sendRequest);
    } else {
      consecutiveFailureCount = 0;
      backoff.increaseDelay();
      scheduler.schedule(this::sendRequest, backoff.getDelayMs());
    }
  }

  private boolean isSourceOf(PartitionReplica replica) {
    return replica.getStateTransfer().listSourceIds().contains(sourceId);
  }
}
