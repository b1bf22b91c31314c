package io.towline.broker.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.activity.LeaderEndOffsets;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.sharestate.ShareRequests;
import io.towline.broker.sharestate.ShareStateClient;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.share.ShareGroups;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.AlterShareGroupOffsetsResponse;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsResponse;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsResponse;
import io.towline.protocol.message.share.StateOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests that describe, reset and delete a share group's progress. */
record ShareOffsetHandlers(
    GroupRequests requests,
    Supplier<MetadataImage> images,
    ShareStateClient states,
    LeaderEndOffsets endOffsets) {
  private static final long UNKNOWN = -1;

  /** The calls and futures that find the start offset and the lag of one partition. */
  private static final int PARTITION_LOOKUP_BYTES = 1_024;

  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeShareGroupOffsetsRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.mapAll(
                        exchange.request().groups(), group -> describeGroup(exchange, group))
                    .thenApply(groups -> new DescribeShareGroupOffsetsResponse(0, groups))));
    registry.register(AlterShareGroupOffsetsRequest.class, this::handleAlter);
    registry.register(DeleteShareGroupOffsetsRequest.class, this::handleDelete);
  }

  private CompletableFuture<DescribeShareGroupOffsetsResponse.Group> describeGroup(
      Exchange<?, ?> exchange, DescribeShareGroupOffsetsRequest.Group request) {
    String groupId = request.groupId();
    Caller caller = exchange.caller();
    CompletableFuture<List<DescribeShareGroupOffsetsRequest.Topic>> topics =
        requests.run(
            exchange,
            AclOperation.DESCRIBE,
            groupId,
            shard ->
                request.topics() != null
                    ? request.topics()
                    : getShareGroups(shard).listInitializedTopics(groupId).stream()
                        .filter(topic ->
                            images.get().getTopic(topic.topicId()) != null
                                && caller.isAllowed(
                                    AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topicName()))
                        .map(topic ->
                            new DescribeShareGroupOffsetsRequest.Topic(
                                topic.topicName(), topic.partitions()))
                        .toList(),
            refused -> {
              throw refused;
            });
    return Responses.recover(
        topics
            .thenCompose(listed -> {
              long partitionCount =
                  listed.stream().mapToLong(topic -> topic.partitions().length).sum();
              Responses.reserveResult(exchange, partitionCount * PARTITION_LOOKUP_BYTES);
              return Responses.mapAll(listed, topic -> describeTopic(caller, groupId, topic));
            })
            .thenApply(described ->
                new DescribeShareGroupOffsetsResponse.Group(
                    groupId, described, ErrorCode.NONE.code(), null)),
        refused ->
            new DescribeShareGroupOffsetsResponse.Group(
                groupId, List.of(), refused.error().code(), refused.getMessage()));
  }

  private CompletableFuture<DescribeShareGroupOffsetsResponse.Topic> describeTopic(
      Caller caller, String groupId, DescribeShareGroupOffsetsRequest.Topic request) {
    boolean isAllowed =
        caller.authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, request.topicName());
    Topic topic = isAllowed ? images.get().getTopic(request.topicName()) : null;
    return Responses.mapAll(
            Arrays.stream(request.partitions()).boxed().toList(),
            index ->
                topic == null || topic.getPartition(index) == null
                    ? completedFuture(
                        createEmptyPartition(
                            index,
                            isAllowed ? ErrorCode.NONE : ErrorCode.TOPIC_AUTHORIZATION_FAILED))
                    : describePartition(new ShareKey(groupId, topic.id(), index), topic.name()))
        .thenApply(partitions ->
            new DescribeShareGroupOffsetsResponse.Topic(
                request.topicName(), topic == null ? Uuid.ZERO : topic.id(), partitions));
  }

  /** An unavailable share coordinator fails the group, since clients retry only that error. */
  private CompletableFuture<DescribeShareGroupOffsetsResponse.Partition> describePartition(
      ShareKey key, String topicName) {
    return states
        .readSummary(key)
        .thenCompose(summary -> {
          if (summary.errorCode() != ErrorCode.NONE.code()) {
            throw new ApiException(
                ErrorCode.COORDINATOR_NOT_AVAILABLE,
                "Cannot read the state of %s-%d: %s"
                    .formatted(topicName, key.partition(), summary.errorMessage()));
          }
          CompletableFuture<OptionalLong> endOffset =
              summary.startOffset() < 0 || summary.deliveryCompleteCount() < 0
                  ? completedFuture(OptionalLong.empty())
                  : endOffsets.findEndOffset(topicName, key.partition());
          return endOffset.thenApply(end ->
              new DescribeShareGroupOffsetsResponse.Partition(
                  key.partition(),
                  summary.startOffset(),
                  Math.max(0, summary.leaderEpoch()),
                  end.isEmpty()
                      ? UNKNOWN
                      : Math.max(
                          0,
                          end.getAsLong()
                              - summary.startOffset()
                              - summary.deliveryCompleteCount()),
                  ErrorCode.NONE.code(),
                  null));
        });
  }

  private static DescribeShareGroupOffsetsResponse.Partition createEmptyPartition(
      int index, ErrorCode error) {
    return new DescribeShareGroupOffsetsResponse.Partition(
        index, UNKNOWN, 0, UNKNOWN, error.code(), getMessage(error));
  }

  private void handleAlter(
      Exchange<AlterShareGroupOffsetsRequest, AlterShareGroupOffsetsResponse> exchange) {
    String groupId = exchange.request().groupId();
    List<ReadableTopic> topics =
        exchange.request().topics().stream()
            .map(topic -> resolveTopic(exchange.caller(), topic.topicName()))
            .toList();
    var startOffsets = new LinkedHashMap<ShareKey, Long>();
    for (int position = 0; position < topics.size(); position++) {
      ReadableTopic topic = topics.get(position);
      for (AlterShareGroupOffsetsRequest.Partition partition :
          exchange.request().topics().get(position).partitions()) {
        if (partition.partitionIndex() >= 0
            && partition.partitionIndex() < topic.partitionCount()) {
          startOffsets.put(
              new ShareKey(groupId, topic.id(), partition.partitionIndex()),
              partition.startOffset());
        }
      }
    }
    Responses.respond(
        exchange,
        requests.runDeferred(
            exchange,
            AclOperation.READ,
            groupId,
            shard ->
                getShareGroups(shard)
                    .alterOffsets(groupId, startOffsets)
                    .thenApply(
                        outcomes -> createAlterResponse(exchange.request(), topics, outcomes)),
            refused ->
                new AlterShareGroupOffsetsResponse(
                    0, refused.error().code(), refused.getMessage(), List.of())));
  }

  private static AlterShareGroupOffsetsResponse createAlterResponse(
      AlterShareGroupOffsetsRequest request,
      List<ReadableTopic> topics,
      Map<ShareKey, StateOutcome> outcomes) {
    var results = new ArrayList<AlterShareGroupOffsetsResponse.Topic>();
    for (int position = 0; position < topics.size(); position++) {
      ReadableTopic topic = topics.get(position);
      ErrorCode error =
          topic.error() == ErrorCode.NONE ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION : topic.error();
      results.add(
          new AlterShareGroupOffsetsResponse.Topic(
              topic.name(),
              topic.id(),
              request.topics().get(position).partitions().stream()
                  .map(AlterShareGroupOffsetsRequest.Partition::partitionIndex)
                  .map(index ->
                      outcomes.getOrDefault(
                          new ShareKey(request.groupId(), topic.id(), index),
                          new StateOutcome(index, error.code(), getMessage(error))))
                  .toList()));
    }
    return new AlterShareGroupOffsetsResponse(0, ErrorCode.NONE.code(), null, results);
  }

  private void handleDelete(
      Exchange<DeleteShareGroupOffsetsRequest, DeleteShareGroupOffsetsResponse> exchange) {
    String groupId = exchange.request().groupId();
    List<ReadableTopic> topics =
        exchange.request().topics().stream()
            .map(topic -> resolveTopic(exchange.caller(), topic.topicName()))
            .toList();
    List<Uuid> topicIds =
        topics.stream()
            .filter(topic -> topic.error() == ErrorCode.NONE)
            .map(ReadableTopic::id)
            .distinct()
            .toList();
    Responses.respond(
        exchange,
        requests.runDeferred(
            exchange,
            AclOperation.DELETE,
            groupId,
            shard ->
                getShareGroups(shard)
                    .deleteOffsets(groupId, topicIds)
                    .thenApply(failures ->
                        new DeleteShareGroupOffsetsResponse(
                            0,
                            ErrorCode.NONE.code(),
                            null,
                            topics.stream()
                                .map(topic -> {
                                  StateOutcome outcome =
                                      failures.getOrDefault(
                                          topic.id(),
                                          new StateOutcome(
                                              -1, topic.error().code(), getMessage(topic.error())));
                                  return new DeleteShareGroupOffsetsResponse.Topic(
                                      topic.name(),
                                      topic.id(),
                                      outcome.errorCode(),
                                      outcome.errorMessage());
                                })
                                .toList())),
            refused ->
                new DeleteShareGroupOffsetsResponse(
                    0, refused.error().code(), refused.getMessage(), List.of())));
  }

  private ShareGroups getShareGroups(GroupShard shard) {
    ShareRequests.requireEnabled(images.get());
    return shard.getShareGroups();
  }

  /** A topic of a request. After an error, it has no id and no partitions. */
  private record ReadableTopic(String name, Uuid id, int partitionCount, ErrorCode error) {}

  private ReadableTopic resolveTopic(Caller caller, String name) {
    if (!caller.authorize(AclOperation.READ, ResourceType.TOPIC, name)) {
      return new ReadableTopic(name, Uuid.ZERO, 0, ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
    Topic topic = images.get().getTopic(name);
    return topic == null
        ? new ReadableTopic(name, Uuid.ZERO, 0, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION)
        : new ReadableTopic(name, topic.id(), topic.partitionCount(), ErrorCode.NONE);
  }

  private static @Nullable String getMessage(ErrorCode error) {
    return error == ErrorCode.NONE ? null : error.defaultMessage();
  }
}
