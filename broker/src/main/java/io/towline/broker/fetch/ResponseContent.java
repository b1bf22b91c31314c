package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.LeaderAddress;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.Replicas;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Collects the partitions of one fetch response, with the hints that redirect its fetcher. */
final class ResponseContent {
  private static final int FIRST_STORAGE_ERROR_VERSION = 6;
  private static final int FIRST_LEADER_HINT_VERSION = 16;

  private final Replicas replicas;
  private final FetchOrigin fetcher;
  private final boolean readsCommitted;
  private final boolean isConsumer;
  private final boolean acceptsFollower;
  private final Map<SessionEntry.Key, FetchResponse.Topic> topics = new LinkedHashMap<>();
  private List<FetchResponse.NodeEndpoint> endpoints = List.of();

  ResponseContent(Replicas replicas, FetchRequest request, FetchOrigin fetcher) {
    this.replicas = replicas;
    this.fetcher = fetcher;
    readsCommitted = request.isolationLevel() != 0;
    isConsumer = request.getSenderId() == -1;
    acceptsFollower = replicas.getBroker().getFollowerReads().appliesTo(request);
  }

  FetchResponse toResponse(int sessionId) {
    return new FetchResponse(
        0, ErrorCode.NONE.code(), sessionId, List.copyOf(topics.values()), endpoints);
  }

  void addPartition(
      ReadPlan plan,
      ReadBounds bounds,
      Records records,
      List<FetchResponse.AbortedTransaction> abortedTransactions) {
    replicas
        .getBroker()
        .getTraffic()
        .recordFetch(plan.replica(), isConsumer, bounds.error(), records.sizeBytes());
    if (plan.preferredReplicaId() >= 0) {
      fetcher
          .confirmations()
          .getRedirects()
          .recordRedirect(
              requireNonNull(plan.replica()).getId(),
              plan.position().fetchOffset(),
              fetcher.scheduler());
    }
    SessionEntry.Key key = plan.key();
    ErrorCode error =
        bounds.error() == ErrorCode.KAFKA_STORAGE_ERROR
                && fetcher.version() < FIRST_STORAGE_ERROR_VERSION
            ? ErrorCode.NOT_LEADER_OR_FOLLOWER
            : bounds.error();
    // Some clients keep only one of the elements that name the same topic.
    topics
        .computeIfAbsent(
            new SessionEntry.Key(key.topic(), key.topicId(), 0),
            _ -> new FetchResponse.Topic(key.topic(), key.topicId(), new ArrayList<>()))
        .partitions()
        .add(
            new FetchResponse.Partition(
                key.index(),
                error.code(),
                bounds.highWatermark(),
                bounds.lastStableOffset(),
                bounds.startOffset(),
                plan.replica() == null || (readsCommitted && error == ErrorCode.NONE)
                    ? abortedTransactions
                    : null,
                selectPreferredReplica(plan, error),
                records,
                bounds.divergingEpoch(),
                addLeaderHint(key, error),
                FetchResponse.SnapshotId.NONE));
  }

  /** After an error alone, librdkafka 2.0 keeps fetching from its follower for up to 5 minutes. */
  private int selectPreferredReplica(ReadPlan plan, ErrorCode error) {
    if (!acceptsFollower || error != ErrorCode.NOT_LEADER_OR_FOLLOWER) {
      return plan.preferredReplicaId();
    }
    Topic topic = replicas.findTopic(plan.key().topic(), plan.key().topicId());
    LeaderAddress hint =
        topic == null
            ? null
            : replicas.findLeaderHint(
                error, topic.id(), plan.key().index(), fetcher.listenerName());
    return hint == null || hint.leaderId() == replicas.getBroker().getId() ? -1 : hint.leaderId();
  }

  private FetchResponse.CurrentLeader addLeaderHint(SessionEntry.Key key, ErrorCode error) {
    LeaderAddress hint =
        replicas.findLeaderHint(error, key.topicId(), key.index(), fetcher.listenerName());
    if (hint == null || fetcher.version() < FIRST_LEADER_HINT_VERSION) {
      return FetchResponse.CurrentLeader.NONE;
    }
    var endpoint =
        new FetchResponse.NodeEndpoint(hint.leaderId(), hint.host(), hint.port(), hint.rack());
    if (!endpoints.contains(endpoint)) {
      endpoints = Stream.concat(endpoints.stream(), Stream.of(endpoint)).toList();
    }
    return new FetchResponse.CurrentLeader(hint.leaderId(), hint.leaderEpoch());
  }
}
