package io.towline.broker.replication.stock;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.PartitionId;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.data.DescribeProducersResponse.Producer;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Removes the uncommitted batches from a stock leader's description of its producers. A follower
 * can be elected without those batches, and must then store their retries.
 */
final class UncommittedBatchScan {
  /**
   * The only reader that stock serves above the high watermark without counting it as a follower.
   */
  private static final int LOG_END_READER_ID = -3;

  private static final int MAX_BYTES = 1 << 20;

  private final PartitionId id;
  private final int leaderEpoch;
  private final long endOffset;
  private final Map<Long, Producer> unchanged = new LinkedHashMap<>();
  private final List<Producer> rewound = new ArrayList<>();

  /** The first request reads at {@code endOffset}, for the high watermark. */
  private long offset;

  private int requestCount;

  /** {@code endOffset} is a log end that the leader has reported after {@code described}. */
  UncommittedBatchScan(PartitionId id, int leaderEpoch, List<Producer> described, long endOffset) {
    this.id = id;
    this.leaderEpoch = leaderEpoch;
    this.endOffset = endOffset;
    offset = endOffset;
    described.forEach(producer -> unchanged.put(producer.producerId(), producer));
  }

  /**
   * Passes the producers to {@code callback}, or nothing if a new description may succeed. After a
   * permanent failure, the remaining ones are unchanged.
   */
  void sendRequests(
      RequestSender sender, int timeoutMs, Consumer<Optional<List<Producer>>> callback) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setPartition(id.index())
            .setCurrentLeaderEpoch(leaderEpoch)
            .setFetchOffset(offset)
            .setPartitionMaxBytes(MAX_BYTES)
            .build();
    requestCount++;
    Futures.handleResult(
        sender.send(
            Fetches.createRequest(LOG_END_READER_ID, id, position), Fetches.VERSIONS, timeoutMs),
        (response, _) -> {
          FetchResponse.Partition result =
              response == null ? null : Fetches.findPartition(response).orElse(null);
          if (result == null || isTransient(ErrorCode.forCode(result.errorCode()))) {
            callback.accept(Optional.empty());
          } else if (applyResult(result) && offset < endOffset && !unchanged.isEmpty()) {
            sendRequests(sender, timeoutMs, callback);
          } else {
            callback.accept(
                Optional.of(Stream.concat(unchanged.values().stream(), rewound.stream()).toList()));
          }
        });
  }

  private static boolean isTransient(ErrorCode error) {
    // The follower's own fetch reports a corrupt batch.
    return error == ErrorCode.OFFSET_OUT_OF_RANGE
        || (error.isRetriable() && error != ErrorCode.CORRUPT_MESSAGE);
  }

  /** Returns whether {@code offset} has changed. */
  private boolean applyResult(FetchResponse.Partition result) {
    if (result.errorCode() != ErrorCode.NONE.code()) {
      return false;
    }
    if (requestCount == 1) {
      offset = result.highWatermark();
      return true;
    }
    List<RecordBatch> batches;
    try {
      batches = Fetches.readBatches(result);
    } catch (MalformedInputException e) {
      // The follower's own fetch reports that batch.
      return false;
    }
    for (RecordBatch batch : batches) {
      Producer producer = batch.baseSequence() < 0 ? null : unchanged.remove(batch.producerId());
      if (producer != null) {
        rewound.add(
            new Producer(
                producer.producerId(),
                batch.producerEpoch(),
                batch.baseSequence() - 1,
                producer.lastTimestamp(),
                producer.coordinatorEpoch(),
                producer.currentTxnStartOffset()));
      }
      offset = batch.endOffset();
    }
    return !batches.isEmpty();
  }
}
