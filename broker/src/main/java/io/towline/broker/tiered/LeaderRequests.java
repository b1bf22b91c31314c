package io.towline.broker.tiered;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.network.VersionRange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends requests about single partitions to their leaders. A future fails on any error.
 * Thread-safe.
 */
final class LeaderRequests {
  private static final int TIMEOUT_MS = 30_000;
  private static final int FETCH_BYTES = 1 << 20;

  /** A partition and the leader that is to answer, in {@code leaderEpoch} unless that is -1. */
  record Target(String topic, PartitionId id, int leaderId, int leaderEpoch) {}

  private final int brokerId;
  private final PeerClient<ProduceRequest, ProduceResponse> produces;
  private final PeerClient<FetchRequest, FetchResponse> fetches;
  private final PeerClient<ListOffsetsRequest, ListOffsetsResponse> offsetLookups;
  private final PeerClient<OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse> epochLookups;

  LeaderRequests(LocalBroker broker, Peers peers) {
    brokerId = broker.getId();
    produces =
        new PeerClient<>(
            peers, broker::getImage, List::getFirst, VersionRange.atLeast(3), TIMEOUT_MS);
    fetches =
        new PeerClient<>(peers, broker::getImage, List::getFirst, Fetches.VERSIONS, TIMEOUT_MS);
    offsetLookups =
        new PeerClient<>(
            peers, broker::getImage, List::getFirst, VersionRange.atLeast(8), TIMEOUT_MS);
    epochLookups =
        new PeerClient<>(
            peers, broker::getImage, List::getFirst, VersionRange.atLeast(3), TIMEOUT_MS);
  }

  /** Completes once all in-sync replicas have {@code batch}. */
  CompletableFuture<Void> produceBatch(Target target, ByteBuffer batch) {
    var topic =
        new ProduceRequest.Topic(
            target.topic,
            target.id.topicId(),
            List.of(new ProduceRequest.Partition(target.id.index(), new Records.Memory(batch))));
    return produces
        .sendAlone(
            target.leaderId, new ProduceRequest(null, (short) -1, TIMEOUT_MS, List.of(topic)))
        .thenAccept(response ->
            requireSuccess(
                target,
                response.responses().getFirst().partitionResponses().getFirst().errorCode()));
  }

  /** Reads committed records without waiting. The result may have an error. */
  CompletableFuture<FetchResponse.Partition> fetchRecords(Target target, long offset) {
    return fetchRecords(target, offset, -1, FETCH_BYTES);
  }

  private CompletableFuture<FetchResponse.Partition> fetchRecords(
      Target target, long offset, int senderId, int maxBytes) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setPartition(target.id.index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(maxBytes)
            .build();
    return fetches
        .sendAlone(target.leaderId, Fetches.createRequest(senderId, target.id, position))
        .thenApply(response -> {
          requireSuccess(target, response.errorCode());
          return Fetches.findPartition(response).orElseThrow();
        });
  }

  CompletableFuture<Long> listOffset(Target target, long timestamp) {
    return listOffset(target, timestamp, brokerId);
  }

  /** Returns the first local offset of the replica on the target's broker, which need not lead. */
  CompletableFuture<Long> findLocalStart(Target target) {
    return listOffset(
        target, ListOffsetsRequest.EARLIEST_LOCAL, FetchRequest.ANY_REPLICA_READER_ID);
  }

  /**
   * The same for a stock broker, which lists its log start offset instead once tiered storage is
   * off. It then refuses a Fetch below its first local offset, so a bisection finds that, if it is
   * from {@code minOffset} to {@code maxOffset}. The future fails if the replica ends before those.
   */
  CompletableFuture<Long> findStockLocalStart(Target target, long minOffset, long maxOffset) {
    return findLocalStart(target)
        .thenCompose(listedOffset ->
            listedOffset >= maxOffset
                ? CompletableFuture.completedFuture(listedOffset)
                : probeOffset(target, maxOffset)
                    .thenCompose(result -> {
                      requireSuccess(target, result.errorCode());
                      return bisectLocalStart(target, Math.max(minOffset, listedOffset), maxOffset);
                    }));
  }

  private CompletableFuture<Long> bisectLocalStart(Target target, long minOffset, long maxOffset) {
    if (minOffset >= maxOffset) {
      return CompletableFuture.completedFuture(maxOffset);
    }
    long offset = (minOffset + maxOffset) >>> 1;
    return probeOffset(target, offset)
        .thenCompose(result -> {
          if (result.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()) {
            return bisectLocalStart(target, offset + 1, maxOffset);
          }
          requireSuccess(target, result.errorCode());
          return bisectLocalStart(target, minOffset, offset);
        });
  }

  private CompletableFuture<FetchResponse.Partition> probeOffset(Target target, long offset) {
    return fetchRecords(target, offset, FetchRequest.ANY_REPLICA_READER_ID, 1);
  }

  private CompletableFuture<Long> listOffset(Target target, long timestamp, int senderId) {
    var topic =
        new ListOffsetsRequest.Topic(
            target.topic,
            List.of(
                new ListOffsetsRequest.Partition(
                    target.id.index(), target.leaderEpoch, timestamp)));
    return offsetLookups
        .sendAlone(
            target.leaderId, new ListOffsetsRequest(senderId, (byte) 0, List.of(topic), TIMEOUT_MS))
        .thenApply(response -> {
          ListOffsetsResponse.Partition result =
              response.topics().getFirst().partitions().getFirst();
          requireSuccess(target, result.errorCode());
          return result.offset();
        });
  }

  /** Returns {@link EpochCache#findEnd} of the leader's log, or -1 in both fields. */
  CompletableFuture<EpochCache.EpochEnd> findEpochEnd(Target target, int epoch) {
    var topic =
        new OffsetForLeaderEpochRequest.Topic(
            target.topic,
            List.of(
                new OffsetForLeaderEpochRequest.Partition(
                    target.id.index(), target.leaderEpoch, epoch)));
    return epochLookups
        .sendAlone(target.leaderId, new OffsetForLeaderEpochRequest(brokerId, List.of(topic)))
        .thenApply(response -> {
          OffsetForLeaderEpochResponse.Partition result =
              response.topics().getFirst().partitions().getFirst();
          requireSuccess(target, result.errorCode());
          return new EpochCache.EpochEnd(result.leaderEpoch(), result.endOffset());
        });
  }

  static void requireSuccess(Target target, short errorCode) {
    ErrorCode error = ErrorCode.forCode(errorCode);
    if (error != ErrorCode.NONE) {
      throw new ApiException(
          error,
          "Broker %d returned %s for %s-%d"
              .formatted(target.leaderId, error, target.topic, target.id.index()));
    }
  }
}
