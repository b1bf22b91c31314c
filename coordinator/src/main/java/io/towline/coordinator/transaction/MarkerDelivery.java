package io.towline.coordinator.transaction;

import io.towline.config.concurrent.Backoff;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.ShardHost;
import io.towline.coordinator.shard.Timers;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the marker of one prepared transaction to each of its partitions, and retries until all
 * have it.
 */
final class MarkerDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerDelivery.class);
  private static final int MIN_RETRY_DELAY_MS = 5;
  private static final int MAX_RETRY_DELAY_MS = 500;

  /** How often an unanswered marker is checked for a new leader. */
  private static final long LEADER_CHECK_INTERVAL_MS = 100;

  /** One request to one broker. */
  private static final class Attempt {
    final int brokerId;
    final List<NamedPartition> partitions = new ArrayList<>();

    /** Set once another broker leads one of the partitions. */
    volatile boolean isSuperseded;

    Attempt(int brokerId) {
      this.brokerId = brokerId;
    }
  }

  private final ShardContext context;
  private final ClusterAccess cluster;
  private final TransactionalId id;
  private final Runnable completion;
  private final Timers.Timer retryTimer;
  private final Map<NamedPartition, Attempt> inFlight = new HashMap<>();
  private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);

  private boolean isComplete;
  private boolean isConfirming;

  /** The previous coordinator may have known a topic that this broker's image does not have yet. */
  private final MetadataCatchUp catchUp;

  MarkerDelivery(
      ShardContext context, ClusterAccess cluster, TransactionalId id, Runnable completion) {
    this.context = context;
    this.cluster = cluster;
    this.id = id;
    this.completion = completion;
    catchUp = new MetadataCatchUp(context, cluster);
    retryTimer = context.getTimers().create(this::retryMarkers);
  }

  /** Sends each missing marker that is not on its way to the current leader. */
  void sendMarkers(MetadataView metadata) {
    var attempts = new TreeMap<Integer, Attempt>();
    for (NamedPartition partition : List.copyOf(id.partitions)) {
      Partition state = partition.findState(metadata);
      Attempt previous = inFlight.get(partition);
      if (state == null) {
        if (catchUp.isReachedBy(metadata)) {
          id.partitions.remove(partition);
        }
      } else if (needsAttempt(partition, state)) {
        if (previous != null) {
          previous.isSuperseded = true;
        }
        Attempt attempt = attempts.computeIfAbsent(state.leader(), Attempt::new);
        attempt.partitions.add(partition);
        inFlight.put(partition, attempt);
      }
    }
    attempts.values().forEach(this::sendAttempt);
    retryTimer.restart(LEADER_CHECK_INTERVAL_MS);
    completeIfDelivered();
  }

  /**
   * Sends markers only after a confirmation of the leadership. A successor's marker does not fence
   * them in a replica that was copied without producer state after that marker's deletion.
   */
  private void retryMarkers() {
    MetadataView metadata = context.getMetadata();
    if (id.partitions.stream()
        .noneMatch(partition -> needsAttempt(partition, partition.findState(metadata)))) {
      sendMarkers(metadata);
    } else if (!isConfirming) {
      isConfirming = true;
      context.getHost().confirmLeadership(this::handleConfirmation);
    }
  }

  private void handleConfirmation(boolean isConfirmed) {
    isConfirming = false;
    if (isComplete) {
      return;
    }
    if (isConfirmed) {
      sendMarkers(context.getMetadata());
    } else {
      retryTimer.restart(MAX_RETRY_DELAY_MS);
    }
  }

  private boolean needsAttempt(NamedPartition partition, @Nullable Partition state) {
    Attempt previous = inFlight.get(partition);
    return state != null
        && state.hasLeader()
        && (previous == null || previous.brokerId != state.leader());
  }

  private void sendAttempt(Attempt attempt) {
    ShardHost host = context.getHost();
    var marker =
        new WriteTxnMarkersRequest.Marker(
            id.producer.id(),
            id.producer.epoch(),
            id.state.isCommitted(),
            NamedPartition.groupByTopic(attempt.partitions, WriteTxnMarkersRequest.Topic::new),
            host.getLeaderEpoch(),
            (byte) id.transactionVersion);
    cluster.sendMarker(
        attempt.brokerId,
        marker,
        () -> attempt.isSuperseded || host.isClosed(),
        results -> host.submitTask(() -> handleResults(attempt, results)));
  }

  private void handleResults(Attempt attempt, List<WriteTxnMarkersResponse.Topic> results) {
    if (isComplete) {
      // The partitions of the id now belong to a later transaction.
      return;
    }
    for (WriteTxnMarkersResponse.Topic topic : results) {
      for (WriteTxnMarkersResponse.Partition result : topic.partitions()) {
        var partition = new NamedPartition(topic.name(), result.partitionIndex());
        if (!attempt.equals(inFlight.get(partition))) {
          // The marker that is on its way to the new leader must not arrive during the next
          // transaction.
          continue;
        }
        if (result.errorCode() == ErrorCode.NONE.code()) {
          id.partitions.remove(partition);
        } else if (result.errorCode() == ErrorCode.INVALID_PRODUCER_EPOCH.code()) {
          // No retry can succeed, and the partition has no open transaction in the marker's epoch.
          LOG.warn(
              "Skipping the marker of {} in {}, which has a later epoch", id.producer, partition);
          id.partitions.remove(partition);
        }
      }
    }
    attempt.partitions.forEach(partition -> inFlight.remove(partition, attempt));
    if (attempt.partitions.stream().anyMatch(id.partitions::contains)) {
      retryTimer.restart(backoff.recordFailure());
    }
    completeIfDelivered();
  }

  private void completeIfDelivered() {
    if (id.partitions.isEmpty()) {
      isComplete = true;
      retryTimer.cancel();
      completion.run();
    }
  }
}
