package io.towline.broker.share;

import io.towline.broker.partition.LeaderAddress;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.Replicas;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.share.CurrentLeader;
import io.towline.protocol.message.share.ShareAcknowledgeResponse;
import io.towline.protocol.message.share.ShareFetchResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The partitions of one ShareFetch or ShareAcknowledge response. */
final class PartitionResults {
  private static final class Result {
    @Nullable ApiException fetchError;
    @Nullable ApiException acknowledgeError;
    SharePartition.Delivery delivery = new SharePartition.Delivery(Records.EMPTY, List.of());
  }

  private final Replicas replicas;
  private final String listenerName;
  private final Map<Uuid, Map<Integer, Result>> topics = new LinkedHashMap<>();
  private final Set<FetchResponse.NodeEndpoint> endpoints = new LinkedHashSet<>();

  PartitionResults(Replicas replicas, String listenerName) {
    this.replicas = replicas;
    this.listenerName = listenerName;
  }

  void setAcknowledgeError(PartitionId id, @Nullable ApiException error) {
    getResult(id).acknowledgeError = error;
  }

  void setFetchError(PartitionId id, ApiException error) {
    getResult(id).fetchError = error;
  }

  /** Replaces the error of an earlier check, with which the client would drop the records. */
  void setDelivery(PartitionId id, SharePartition.Delivery delivery) {
    getResult(id).fetchError = null;
    getResult(id).delivery = delivery;
  }

  ShareFetchResponse createFetchResponse(int lockDurationMs) {
    var responses = new ArrayList<ShareFetchResponse.Topic>();
    topics.forEach((topicId, results) -> {
      var partitions = new ArrayList<ShareFetchResponse.Partition>();
      results.forEach((index, result) ->
          partitions.add(
              new ShareFetchResponse.Partition(
                  index,
                  getCode(result.fetchError),
                  getMessage(result.fetchError),
                  getCode(result.acknowledgeError),
                  getMessage(result.acknowledgeError),
                  findLeader(topicId, index, result.fetchError),
                  result.delivery.records(),
                  result.delivery.acquired())));
      responses.add(new ShareFetchResponse.Topic(topicId, partitions));
    });
    return new ShareFetchResponse(
        0, ErrorCode.NONE.code(), null, lockDurationMs, responses, List.copyOf(endpoints));
  }

  ShareAcknowledgeResponse createAcknowledgeResponse(int lockDurationMs) {
    var responses = new ArrayList<ShareAcknowledgeResponse.Topic>();
    topics.forEach((topicId, results) -> {
      var partitions = new ArrayList<ShareAcknowledgeResponse.Partition>();
      results.forEach((index, result) ->
          partitions.add(
              new ShareAcknowledgeResponse.Partition(
                  index,
                  getCode(result.acknowledgeError),
                  getMessage(result.acknowledgeError),
                  findLeader(topicId, index, result.acknowledgeError))));
      responses.add(new ShareAcknowledgeResponse.Topic(topicId, partitions));
    });
    return new ShareAcknowledgeResponse(
        0, ErrorCode.NONE.code(), null, lockDurationMs, responses, List.copyOf(endpoints));
  }

  private CurrentLeader findLeader(Uuid topicId, int index, @Nullable ApiException refusal) {
    if (refusal == null || refusal.error() != ErrorCode.NOT_LEADER_OR_FOLLOWER) {
      return CurrentLeader.UNSET;
    }
    LeaderAddress hint = replicas.findLeaderHint(refusal.error(), topicId, index, listenerName);
    if (hint == null) {
      return CurrentLeader.UNKNOWN;
    }
    endpoints.add(
        new FetchResponse.NodeEndpoint(hint.leaderId(), hint.host(), hint.port(), hint.rack()));
    return new CurrentLeader(hint.leaderId(), hint.leaderEpoch());
  }

  private Result getResult(PartitionId id) {
    return topics
        .computeIfAbsent(id.topicId(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(id.index(), _ -> new Result());
  }

  private static short getCode(@Nullable ApiException refusal) {
    return refusal == null ? ErrorCode.NONE.code() : refusal.error().code();
  }

  private static @Nullable String getMessage(@Nullable ApiException refusal) {
    return refusal == null ? null : refusal.getMessage();
  }
}
