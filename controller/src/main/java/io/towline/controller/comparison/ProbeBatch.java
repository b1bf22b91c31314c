package io.towline.controller.comparison;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.LogPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The probes of one request to one broker. */
final class ProbeBatch {
  private final Map<Uuid, Map<Integer, LogProbe>> probesByTopicId = new LinkedHashMap<>();
  private final Map<String, Uuid> topicIdsByName = new LinkedHashMap<>();
  private int answerCount;
  private ErrorCode lastError = ErrorCode.NONE;

  ProbeBatch(List<LogProbe> probes) {
    for (LogProbe probe : probes) {
      probesByTopicId
          .computeIfAbsent(probe.key.topicId(), _ -> new LinkedHashMap<>())
          .put(probe.key.index(), probe);
      topicIdsByName.put(probe.topicName, probe.key.topicId());
    }
  }

  int getAnswerCount() {
    return answerCount;
  }

  ErrorCode getLastError() {
    return lastError;
  }

  /** {@code currentLeaderEpoch} makes a broker refuse until it has stopped writing to the log. */
  FetchRequest buildFetch() {
    var topics = new ArrayList<FetchRequest.Topic>();
    probesByTopicId.forEach((topicId, probes) ->
        topics.add(
            new FetchRequest.Topic(
                "",
                topicId,
                probes.values().stream()
                    .map(probe ->
                        new FetchRequestBuilder.Partition()
                            .setPartition(probe.key.index())
                            .setCurrentLeaderEpoch(probe.leaderEpoch)
                            .setLastFetchedEpoch(probe.getQueryEpoch())
                            .setFetchOffset(Long.MAX_VALUE)
                            .build())
                    .toList())));
    return new FetchRequestBuilder()
        .setReplicaId(FetchRequest.ANY_REPLICA_READER_ID)
        .setReplicaState(new FetchRequest.ReplicaState(FetchRequest.ANY_REPLICA_READER_ID, -1))
        .setTopics(topics)
        .build();
  }

  void applyFetchResponse(FetchResponse response) {
    lastError = ErrorCode.forCode(response.errorCode());
    for (FetchResponse.Topic topic : response.responses()) {
      for (FetchResponse.Partition result : topic.partitions()) {
        LogProbe probe = removeProbe(topic.topicId(), result.partitionIndex());
        if (probe != null) {
          applyFetchResult(probe, result);
        }
      }
    }
  }

  ListOffsetsRequest buildListOffsets() {
    var topics = new ArrayList<ListOffsetsRequest.Topic>();
    topicIdsByName.forEach((name, topicId) ->
        topics.add(
            new ListOffsetsRequest.Topic(
                name,
                requireNonNull(probesByTopicId.get(topicId)).values().stream()
                    .map(probe ->
                        new ListOffsetsRequest.Partition(
                            probe.key.index(), probe.leaderEpoch, ListOffsetsRequest.LATEST))
                    .toList())));
    return new ListOffsetsRequest(FetchRequest.ANY_REPLICA_READER_ID, (byte) 0, topics, 0);
  }

  void applyListOffsetsResponse(ListOffsetsResponse response) {
    for (ListOffsetsResponse.Topic topic : response.topics()) {
      for (ListOffsetsResponse.Partition result : topic.partitions()) {
        LogProbe probe =
            removeProbe(
                topicIdsByName.getOrDefault(topic.name(), Uuid.ZERO), result.partitionIndex());
        if (probe != null && result.errorCode() == ErrorCode.NONE.code() && result.offset() >= 0) {
          probe.recordEnd(new LogPosition(result.offset(), LogProbe.NO_EPOCH), result.offset());
          answerCount++;
        } else {
          lastError = ErrorCode.forCode(result.errorCode());
        }
      }
    }
  }

  private void applyFetchResult(LogProbe probe, FetchResponse.Partition result) {
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    FetchResponse.DivergingEpoch end = result.divergingEpoch();
    if (error == ErrorCode.NONE && end.endOffset() >= 0) {
      probe.startOffset = result.logStartOffset();
      probe.lacksSegments = result.logStartOffset() == ReservedValues.MISSING_SEGMENTS_START_OFFSET;
      MatchedEpoch matched = MatchedEpoch.decodeValue(result.lastStableOffset());
      // A later epoch than the metadata's shows that the quorum has lost metadata.
      probe.matchedEpoch =
          probe.isDurable && matched.epoch() < probe.leaderEpoch ? matched : MatchedEpoch.UNKNOWN;
      FetchResponse.SnapshotId wholeEnd = result.snapshotId();
      if (wholeEnd.endOffset() >= 0 && wholeEnd.epoch() <= probe.getQueryEpoch()) {
        // A broker of release 0.3.0 reports a gap in a converted log as its end.
        end = new FetchResponse.DivergingEpoch(wholeEnd.epoch(), wholeEnd.endOffset());
      }
      // A stock broker can report an epoch in which it led without writing a record.
      boolean isEmptied =
          probe.isDurable && !probe.isEndKnown() && end.endOffset() == probe.startOffset;
      if (isEmptied) {
        probe.deletedEpoch = end.epoch();
      }
      probe.recordEnd(
          new LogPosition(end.endOffset(), isEmptied ? LogProbe.NO_EPOCH : end.epoch()),
          Math.max(result.highWatermark(), result.logStartOffset()));
      answerCount++;
    } else if (error == ErrorCode.OFFSET_OUT_OF_RANGE && !probe.isEndKnown()) {
      probe.recordMissingEpoch();
      answerCount++;
    } else {
      // An earlier Towline release ignores lastFetchedEpoch in this request.
      lastError = error == ErrorCode.NONE ? ErrorCode.UNSUPPORTED_VERSION : error;
    }
  }

  /** Removing the probe keeps a repeated result from answering its next query. */
  private @Nullable LogProbe removeProbe(Uuid topicId, int index) {
    Map<Integer, LogProbe> probes = probesByTopicId.get(topicId);
    return probes == null ? null : probes.remove(index);
  }
}
