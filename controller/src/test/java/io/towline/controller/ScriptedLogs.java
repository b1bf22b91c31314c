package io.towline.controller;

import io.towline.controller.comparison.BrokerChannel;
import io.towline.metadata.Broker;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Brokers that answer log comparisons. Each has the same log for all of its partitions. */
public final class ScriptedLogs implements BrokerChannel {
  private record ScriptedLog(
      long startOffset, long highWatermark, List<Integer> recordEpochs, int deletedEpoch) {}

  private final Map<Integer, ScriptedLog> logs = new HashMap<>();
  private final ArrayDeque<Runnable> pendingResponses = new ArrayDeque<>();
  private final Set<Integer> incompleteBrokerIds = new HashSet<>();
  private final Map<Integer, FetchResponse.SnapshotId> endsAfterGap = new HashMap<>();
  private final Map<Integer, MatchedEpoch> matchedEpochs = new HashMap<>();
  private Function<Broker, DescribeLogDirsResponse> logDirsSource =
      _ -> new DescribeLogDirsResponse(0, (short) 0, List.of());
  private boolean isStock;
  private int requestCount;

  /** Makes the brokers refuse an epoch above their last, as stock does. */
  public void setStock(boolean answersAsStock) {
    isStock = answersAsStock;
  }

  /** Sets a log that has one record for each element of {@code recordEpochs}. */
  public void setLog(int brokerId, long startOffset, long highWatermark, Integer... recordEpochs) {
    logs.put(brokerId, new ScriptedLog(startOffset, highWatermark, List.of(recordEpochs), -1));
  }

  /** Sets a Towline broker's empty log, whose last deleted record had {@code deletedEpoch}. */
  public void setEmptiedLog(int brokerId, long endOffset, int deletedEpoch) {
    logs.put(brokerId, new ScriptedLog(endOffset, endOffset, List.of(), deletedEpoch));
  }

  public void setMatchedEpoch(int brokerId, MatchedEpoch epoch) {
    matchedEpochs.put(brokerId, epoch);
  }

  public void setLacksSegments(int brokerId) {
    incompleteBrokerIds.add(brokerId);
  }

  /** Makes a log continue after an unsynced gap, which starts at the end of its records. */
  public void setEndAfterGap(int brokerId, long endOffset, int epoch) {
    endsAfterGap.put(brokerId, new FetchResponse.SnapshotId(endOffset, epoch));
  }

  public void setLogDirsSource(Function<Broker, DescribeLogDirsResponse> source) {
    logDirsSource = source;
  }

  public int getRequestCount() {
    return requestCount;
  }

  /** Delivers the responses to the requests so far, and returns whether there was one. */
  public boolean deliverResponses() {
    List<Runnable> deliveries = List.copyOf(pendingResponses);
    pendingResponses.clear();
    deliveries.forEach(Runnable::run);
    return !deliveries.isEmpty();
  }

  @Override
  @SuppressWarnings("unchecked") // A request type determines its response type.
  public <R extends Response> CompletableFuture<R> send(
      Broker broker, int listenerIndex, Request<R> request) {
    requestCount++;
    var future = new CompletableFuture<R>();
    ScriptedLog log = logs.get(broker.id());
    if (request instanceof DescribeLogDirsRequest) {
      DescribeLogDirsResponse response = logDirsSource.apply(broker);
      pendingResponses.add(() -> future.complete((R) response));
    } else if (log == null) {
      pendingResponses.add(() -> future.completeExceptionally(new IOException("refused")));
    } else {
      R response =
          (R)
              (request instanceof FetchRequest fetch
                  ? answerFetch(log, fetch, broker.id())
                  : answerListOffsets(log, (ListOffsetsRequest) request));
      pendingResponses.add(() -> future.complete(response));
    }
    return future;
  }

  private FetchResponse answerFetch(ScriptedLog log, FetchRequest request, int brokerId) {
    return new FetchResponse(
        0,
        ErrorCode.NONE.code(),
        0,
        request.topics().stream()
            .map(topic ->
                new FetchResponse.Topic(
                    "",
                    topic.topicId(),
                    topic.partitions().stream()
                        .map(position -> findEpochEnd(log, position, brokerId))
                        .toList()))
            .toList(),
        List.of());
  }

  private FetchResponse.Partition findEpochEnd(
      ScriptedLog log, FetchRequest.Partition position, int brokerId) {
    boolean lacksSegments = incompleteBrokerIds.contains(brokerId);
    var result = new FetchResponseBuilder.Partition().setPartitionIndex(position.partition());
    int queryEpoch = position.lastFetchedEpoch();
    if (isStock
        && log.deletedEpoch < 0
        && log.recordEpochs.stream().allMatch(epoch -> epoch < queryEpoch)) {
      return result.setErrorCode(ErrorCode.OFFSET_OUT_OF_RANGE.code()).build();
    }
    List<Integer> prefix = log.recordEpochs.stream().filter(epoch -> epoch <= queryEpoch).toList();
    int lastEpoch =
        log.recordEpochs.isEmpty()
            ? Math.min(queryEpoch, log.deletedEpoch)
            : prefix.isEmpty() ? queryEpoch : prefix.getLast();
    return result
        .setLogStartOffset(
            lacksSegments ? ReservedValues.MISSING_SEGMENTS_START_OFFSET : log.startOffset)
        .setSnapshotId(endsAfterGap.getOrDefault(brokerId, FetchResponse.SnapshotId.NONE))
        .setHighWatermark(log.highWatermark)
        .setLastStableOffset(
            matchedEpochs.getOrDefault(brokerId, MatchedEpoch.UNKNOWN).encodeValue())
        .setDivergingEpoch(
            new FetchResponse.DivergingEpoch(lastEpoch, log.startOffset + prefix.size()))
        .build();
  }

  private static ListOffsetsResponse answerListOffsets(
      ScriptedLog log, ListOffsetsRequest request) {
    long endOffset = log.startOffset + log.recordEpochs.size();
    return new ListOffsetsResponse(
        0,
        request.topics().stream()
            .map(topic ->
                new ListOffsetsResponse.Topic(
                    topic.name(),
                    topic.partitions().stream()
                        .map(lookup ->
                            new ListOffsetsResponse.Partition(
                                lookup.partitionIndex(),
                                ErrorCode.NONE.code(),
                                -1,
                                endOffset,
                                lookup.currentLeaderEpoch()))
                        .toList()))
            .toList());
  }
}
