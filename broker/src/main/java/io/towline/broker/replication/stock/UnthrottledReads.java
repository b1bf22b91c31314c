package io.towline.broker.replication.stock;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.PartitionId;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads single batches that a stock leader's replication throttle withholds from a follower. That
 * needs {@code Read} on the topic.
 */
final class UnthrottledReads {
  private record Read(FetchRequest request, Consumer<List<RecordBatch>> callback) {}

  /** Stock serves this reader up to the log end, and applies no replication quota. */
  private static final int UNTHROTTLED_READER_ID = -3;

  private final Queue<Read> reads = new ArrayDeque<>();

  /** {@code callback} gets the batch at {@code position}, or none after a failure. */
  void addPartition(
      PartitionId id, FetchRequest.Partition position, Consumer<List<RecordBatch>> callback) {
    FetchRequest.Partition firstBatch =
        new FetchRequestBuilder.Partition()
            .setPartition(id.index())
            .setCurrentLeaderEpoch(position.currentLeaderEpoch())
            .setFetchOffset(position.fetchOffset())
            .setPartitionMaxBytes(1)
            .build();
    reads.add(new Read(Fetches.createRequest(UNTHROTTLED_READER_ID, id, firstBatch), callback));
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  /** Runs each partition's callback and then {@code completion}. */
  void sendRequests(RequestSender sender, int timeoutMs, Runnable completion) {
    Read read = reads.poll();
    if (read == null) {
      completion.run();
      return;
    }
    Futures.handleResult(
        sender.send(read.request, Fetches.VERSIONS, timeoutMs),
        (response, _) -> {
          read.callback.accept(readBatches(response));
          // Each further request to a silent leader would take another timeout.
          while (response == null && !reads.isEmpty()) {
            reads.remove().callback.accept(List.of());
          }
          sendRequests(sender, timeoutMs, completion);
        });
  }

  private static List<RecordBatch> readBatches(@Nullable FetchResponse response) {
    try {
      return response == null
          ? List.of()
          : Fetches.findPartition(response)
              .filter(result -> result.errorCode() == ErrorCode.NONE.code())
              .map(Fetches::readBatches)
              .orElse(List.of());
    } catch (MalformedInputException e) {
      // The follower's own fetch reports that batch.
      return List.of();
    }
  }
}
