package io.towline.broker.replication;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Backoff;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Builds the parts of a follower's Fetch requests. */
final class FetchRequestParts {
  /** How long a leader may take for a response, apart from the request's {@code maxWaitMs}. */
  static final int TIMEOUT_MS = 30_000;

  private static final int MIN_RETRY_DELAY_MS = 2;
  private static final int MAX_RETRY_DELAY_MS = 1_000;

  private FetchRequestParts() {}

  /** Returns the delay before a follower repeats a failed request. */
  static Backoff createBackoff() {
    return new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
  }

  /** Returns a builder of a request from {@code broker} that has no session and does not wait. */
  static FetchRequestBuilder startRequest(LocalBroker broker) {
    return new FetchRequestBuilder()
        .setReplicaId(broker.getId())
        .setReplicaState(new FetchRequest.ReplicaState(broker.getId(), broker.getEpoch()));
  }

  static List<FetchRequest.Topic> listTopics(Map<PartitionId, FetchRequest.Partition> positions) {
    Map<Uuid, FetchRequest.Topic> topics = new LinkedHashMap<>();
    positions.forEach((id, position) ->
        topics
            .computeIfAbsent(
                id.topicId(), topicId -> new FetchRequest.Topic("", topicId, new ArrayList<>()))
            .partitions()
            .add(position));
    return List.copyOf(topics.values());
  }

  static List<FetchRequest.ForgottenTopic> listForgottenTopics(Collection<PartitionId> ids) {
    return ids.isEmpty()
        ? List.of()
        : ids.stream()
            .collect(
                Collectors.groupingBy(
                    PartitionId::topicId, LinkedHashMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .map(topic ->
                new FetchRequest.ForgottenTopic(
                    "",
                    topic.getKey(),
                    topic.getValue().stream().mapToInt(PartitionId::index).toArray()))
            .toList();
  }
}
