package io.towline.broker.group;

import static io.towline.broker.group.GroupRequests.respond;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetCommitRequestBuilder;
import io.towline.protocol.message.group.OffsetCommitResponse;
import io.towline.protocol.message.group.OffsetDeleteRequest;
import io.towline.protocol.message.group.OffsetDeleteResponse;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.message.group.OffsetFetchResponseBuilder;
import io.towline.protocol.message.group.PartitionError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves OffsetCommit, OffsetFetch and OffsetDelete. It resolves and authorizes their topics. */
record OffsetHandlers(GroupRequests requests, Supplier<MetadataImage> images) {
  private static final int TOPIC_ID_VERSION = 10;
  private static final int BATCHED_FETCH_VERSION = 8;
  private static final int TOP_LEVEL_FETCH_ERROR_VERSION = 2;

  /** A requested topic: its metadata if it exists, and why the request may not use it. */
  private record Resolution(String name, @Nullable Topic topic, ErrorCode error) {
    ErrorCode checkPartition(int index) {
      return error == ErrorCode.NONE
              && (topic == null || index < 0 || index >= topic.partitionCount())
          ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
          : error;
    }
  }

  void registerApis(ApiRegistry registry) {
    registry.register(OffsetCommitRequest.class, this::handleCommit);
    registry.register(OffsetFetchRequest.class, this::handleFetch);
    registry.register(OffsetDeleteRequest.class, this::handleDelete);
  }

  private void handleCommit(Exchange<OffsetCommitRequest, OffsetCommitResponse> exchange) {
    OffsetCommitRequest request = exchange.request();
    List<Resolution> resolutions =
        request.topics().stream()
            .map(topic -> resolveTopic(exchange, AclOperation.READ, topic.name(), topic.topicId()))
            .toList();
    var valid = new ArrayList<OffsetCommitRequest.Topic>();
    for (int index = 0; index < resolutions.size(); index++) {
      Resolution resolution = resolutions.get(index);
      valid.add(
          new OffsetCommitRequest.Topic(
              resolution.name,
              resolution.topic == null ? Uuid.ZERO : resolution.topic.id(),
              request.topics().get(index).partitions().stream()
                  .filter(partition ->
                      resolution.checkPartition(partition.partitionIndex()) == ErrorCode.NONE)
                  .toList()));
    }
    OffsetCommitRequest filtered = new OffsetCommitRequestBuilder(request).setTopics(valid).build();
    short version = exchange.version();
    respond(
        exchange,
        requests.run(
            exchange,
            AclOperation.READ,
            request.groupId(),
            shard -> {
              Iterator<ErrorCode> outcomes = shard.commitOffsets(filtered, version).iterator();
              return createCommitResponse(
                  request, resolutions, error -> error == ErrorCode.NONE ? outcomes.next() : error);
            },
            refused ->
                createCommitResponse(
                    request,
                    resolutions,
                    error ->
                        error == ErrorCode.NONE
                                || refused.error() == ErrorCode.GROUP_AUTHORIZATION_FAILED
                            ? refused.error()
                            : error)));
  }

  /** Reports each partition with what {@code outcome} makes of the result of its own check. */
  private static OffsetCommitResponse createCommitResponse(
      OffsetCommitRequest request, List<Resolution> resolutions, UnaryOperator<ErrorCode> outcome) {
    var topics = new ArrayList<OffsetCommitResponse.Topic>();
    for (int index = 0; index < resolutions.size(); index++) {
      OffsetCommitRequest.Topic topic = request.topics().get(index);
      var partitions = new ArrayList<PartitionError>();
      for (OffsetCommitRequest.Partition partition : topic.partitions()) {
        partitions.add(
            new PartitionError(
                partition.partitionIndex(),
                outcome
                    .apply(resolutions.get(index).checkPartition(partition.partitionIndex()))
                    .code()));
      }
      topics.add(new OffsetCommitResponse.Topic(topic.name(), topic.topicId(), partitions));
    }
    return new OffsetCommitResponse(0, topics);
  }

  private void handleFetch(Exchange<OffsetFetchRequest, OffsetFetchResponse> exchange) {
    OffsetFetchRequest request = exchange.request();
    if (exchange.version() >= BATCHED_FETCH_VERSION) {
      respond(
          exchange,
          GroupRequests.mapAll(
                  unifyFullFetches(request.groups()), group -> fetchGroup(exchange, group))
              .thenApply(groups -> new OffsetFetchResponseBuilder().setGroups(groups).build()));
    } else {
      List<OffsetFetchRequest.Topic> topics =
          request.topics() == null
              ? null
              : request.topics().stream()
                  .map(topic ->
                      new OffsetFetchRequest.Topic(
                          topic.name(), Uuid.ZERO, topic.partitionIndexes()))
                  .toList();
      respond(
          exchange,
          fetchGroup(exchange, new OffsetFetchRequest.Group(request.groupId(), null, -1, topics))
              .thenApply(group ->
                  new OffsetFetchResponse(
                      0,
                      group.topics().stream()
                          .map(topic ->
                              new OffsetFetchResponse.NamedTopic(topic.name(), topic.partitions()))
                          .toList(),
                      group.errorCode(),
                      List.of())));
    }
  }

  /**
   * Replaces each fetch of all offsets of a group with the first, so that they share one result.
   */
  private static List<OffsetFetchRequest.Group> unifyFullFetches(
      List<OffsetFetchRequest.Group> groups) {
    var firstByGroupId = new HashMap<String, OffsetFetchRequest.Group>();
    return groups.stream()
        .map(group ->
            group.topics() == null
                ? firstByGroupId.computeIfAbsent(group.groupId(), _ -> group)
                : group)
        .toList();
  }

  private CompletableFuture<OffsetFetchResponse.Group> fetchGroup(
      Exchange<?, ?> exchange, OffsetFetchRequest.Group group) {
    List<OffsetFetchRequest.Topic> requested =
        Objects.requireNonNullElse(group.topics(), List.of());
    var allowed = new ArrayList<OffsetFetchRequest.Topic>();
    var refusedTopics = new ArrayList<OffsetFetchResponse.Topic>();
    for (OffsetFetchRequest.Topic topic : requested) {
      Resolution resolution =
          resolveTopic(exchange, AclOperation.DESCRIBE, topic.name(), topic.topicId());
      if (resolution.error == ErrorCode.NONE) {
        allowed.add(
            new OffsetFetchRequest.Topic(
                resolution.name, topic.topicId(), topic.partitionIndexes()));
      } else {
        refusedTopics.add(createFetchRefusal(topic, resolution.error));
      }
    }
    var filtered =
        new OffsetFetchRequest.Group(
            group.groupId(),
            group.memberId(),
            group.memberEpoch(),
            group.topics() == null ? null : allowed);
    Predicate<String> isVisible = GroupRequests.describeClient(exchange).mayDescribeTopic();
    return requests.run(
        exchange,
        AclOperation.DESCRIBE,
        group.groupId(),
        shard ->
            new OffsetFetchResponse.Group(
                group.groupId(),
                Stream.concat(
                        shard.fetchOffsets(filtered).stream()
                            .filter(
                                topic -> group.topics() != null || isVisible.test(topic.name())),
                        refusedTopics.stream())
                    .toList(),
                ErrorCode.NONE.code()),
        refused ->
            new OffsetFetchResponse.Group(
                group.groupId(),
                exchange.version() >= TOP_LEVEL_FETCH_ERROR_VERSION
                    ? List.of()
                    : requested.stream()
                        .map(topic -> createFetchRefusal(topic, refused.error()))
                        .toList(),
                refused.error().code()));
  }

  private static OffsetFetchResponse.Topic createFetchRefusal(
      OffsetFetchRequest.Topic topic, ErrorCode error) {
    return new OffsetFetchResponse.Topic(
        topic.name(),
        topic.topicId(),
        Arrays.stream(topic.partitionIndexes())
            .mapToObj(index -> OffsetFetchResponse.Partition.ofNoOffset(index, error))
            .toList());
  }

  private void handleDelete(Exchange<OffsetDeleteRequest, OffsetDeleteResponse> exchange) {
    OffsetDeleteRequest request = exchange.request();
    List<Resolution> resolutions =
        request.topics().stream()
            .map(topic -> resolveTopic(exchange, AclOperation.READ, topic.name(), Uuid.ZERO))
            .toList();
    respond(
        exchange,
        requests.run(
            exchange,
            AclOperation.DELETE,
            request.groupId(),
            shard -> {
              BiFunction<String, Integer, ErrorCode> deleter =
                  shard.prepareOffsetDeletion(request.groupId());
              var topics = new ArrayList<OffsetDeleteResponse.Topic>();
              for (int index = 0; index < resolutions.size(); index++) {
                Resolution resolution = resolutions.get(index);
                var partitions = new ArrayList<PartitionError>();
                for (OffsetDeleteRequest.Partition partition :
                    request.topics().get(index).partitions()) {
                  ErrorCode error = resolution.checkPartition(partition.partitionIndex());
                  partitions.add(
                      new PartitionError(
                          partition.partitionIndex(),
                          (error == ErrorCode.NONE
                                  ? deleter.apply(resolution.name, partition.partitionIndex())
                                  : error)
                              .code()));
                }
                topics.add(new OffsetDeleteResponse.Topic(resolution.name, partitions));
              }
              return new OffsetDeleteResponse(ErrorCode.NONE.code(), 0, topics);
            },
            refused -> new OffsetDeleteResponse(refused.error().code(), 0, List.of())));
  }

  private Resolution resolveTopic(
      Exchange<?, ?> exchange, AclOperation operation, String name, Uuid topicId) {
    boolean usesIds = exchange.version() >= TOPIC_ID_VERSION;
    Topic topic = usesIds ? images.get().getTopic(topicId) : images.get().getTopic(name);
    if (usesIds && topic == null) {
      return new Resolution(name, null, ErrorCode.UNKNOWN_TOPIC_ID);
    }
    String resolvedName = topic == null ? name : topic.name();
    boolean isAllowed = exchange.caller().authorize(operation, ResourceType.TOPIC, resolvedName);
    return new Resolution(
        resolvedName, topic, isAllowed ? ErrorCode.NONE : ErrorCode.TOPIC_AUTHORIZATION_FAILED);
  }
}
