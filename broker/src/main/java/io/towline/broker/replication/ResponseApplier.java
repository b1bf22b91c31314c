package io.towline.broker.replication;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.follower.FetchOutcome;
import io.towline.broker.replication.stock.StockLookups;
import io.towline.network.RequestSender;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the partitions of one Fetch response to their replicas, on the fetcher's thread. */
final class ResponseApplier {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseApplier.class);

  /** Receives the result of each partition that is not removed. */
  interface Listener {
    /** The replica has applied a response with {@code byteCount} bytes of records. */
    void handleProgress(FollowedPartition partition, int byteCount);

    /** The fetch is to be repeated after the partition's backoff. */
    void handleFailure(FollowedPartition partition);
  }

  private final Listener listener;

  /** Null unless the leader is stock. */
  private final @Nullable StockLookups lookups;

  ResponseApplier(LocalBroker broker, int leaderId, Listener listener) {
    this.listener = listener;
    lookups = broker.isStockBroker(leaderId) ? new StockLookups(broker) : null;
  }

  void applyPartition(
      FollowedPartition partition,
      FetchRequest.Partition position,
      FetchResponse.Partition response) {
    List<RecordBatch> batches;
    try {
      batches = Fetches.readBatches(response);
    } catch (MalformedInputException e) {
      recordFailure(partition, e.toString());
      return;
    }
    int byteCount = Objects.requireNonNullElse(response.records(), Records.EMPTY).sizeBytes();
    if (lookups == null) {
      applyBatches(partition, position, response, batches, byteCount);
      return;
    }
    lookups.completeResponse(
        partition.replica,
        position,
        response,
        batches,
        (completed, allBatches) ->
            applyBatches(partition, position, completed, allBatches, byteCount),
        problem -> recordFailure(partition, problem));
  }

  /** Whether some partitions are applied only in {@link #sendLookups}. */
  boolean needsLookups() {
    return lookups != null && !lookups.isEmpty();
  }

  /** Requests what a stock leader's response lacks, applies it, and runs {@code completion}. */
  void sendLookups(RequestSender sender, Runnable completion) {
    Objects.requireNonNull(lookups).sendRequests(sender, FetchRequestParts.TIMEOUT_MS, completion);
  }

  private void applyBatches(
      FollowedPartition partition,
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches,
      int byteCount) {
    if (partition.isRemoved) {
      return;
    }
    FetchOutcome outcome;
    try {
      outcome = partition.replica.getFetches().applyFetch(position, response, batches);
    } catch (MalformedInputException e) {
      outcome = new FetchOutcome.Unapplied(e.toString());
    }
    if (outcome instanceof FetchOutcome.Unapplied(String reason)) {
      // A restart from the remote store is progress, and its offset stays local only for a while.
      if (position.fetchOffset() != partition.failedOffset) {
        partition.failedOffset = position.fetchOffset();
        partition.backoff.reset();
      }
      recordFailure(
          partition,
          lookups == null ? reason : lookups.findProblem(partition.replica).orElse(reason));
      return;
    }
    partition.backoff.reset();
    if (byteCount > 0) {
      partition.recordBytes(byteCount);
      long offsetCount = partition.replica.getLog().getEndOffset() - position.fetchOffset();
      partition.bytesPerOffset = Math.ceilDiv(byteCount, Math.max(1, offsetCount));
    }
    listener.handleProgress(partition, byteCount);
  }

  private void recordFailure(FollowedPartition partition, String problem) {
    if (partition.isRemoved) {
      return;
    }
    // Most errors mean that one of the two brokers is a few milliseconds behind in metadata.
    if (partition.backoff.increaseDelay()) {
      LOG.warn(
          "Cannot replicate {} from broker {}, and will keep trying: {}",
          partition.replica,
          partition.leaderId,
          problem);
    }
    listener.handleFailure(partition);
  }
}
