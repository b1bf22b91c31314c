package io.towline.broker.group;

import static io.towline.broker.coordinator.Responses.respond;

import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.shard.GroupClient;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.OffsetDeleteRequest;
import io.towline.protocol.message.group.OffsetDeleteResponse;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.message.group.OffsetFetchResponseBuilder;
import io.towline.protocol.message.group.PartitionError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves OffsetFetch and OffsetDelete. It resolves and authorizes their topics. */
record OffsetHandlers(GroupRequests requests, Supplier<MetadataImage> images) {

  private static final int BATCHED_FETCH_VERSION = 8;
  private static final int TOP_LEVEL_FETCH_ERROR_VERSION = 2;

  void registerApis(ApiRegistry registry) {

    registry.register(OffsetFetchRequest.class, this::handleFetch);
    registry.register(OffsetDeleteRequest.class, this::handleDelete);
  }

  private void handleFetch(Exchange<OffsetFetchRequest, OffsetFetchResponse> exchange) {
    OffsetFetchRequest request = exchange.request();
    if (exchange.version() >= BATCHED_FETCH_VERSION) {
      respond(
          exchange,
          Responses.mapAll(unifyFullFetches(request.groups()), group -> fetchGroup(exchange, group))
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
      Exchange<OffsetFetchRequest, ?> exchange, OffsetFetchRequest.Group group) {
    boolean requiresStable = exchange.request().requireStable();
    List<OffsetFetchRequest.Topic> requested =
        Objects.requireNonNullElse(group.topics(), List.of());
    var allowed = new ArrayList<OffsetFetchRequest.Topic>();
    var refusedTopics = new ArrayList<OffsetFetchResponse.Topic>();
    for (OffsetFetchRequest.Topic topic : requested) {
      ResolvedTopic resolution =
          ResolvedTopic.resolveTopic(
              images.get(), exchange, AclOperation.DESCRIBE, topic.name(), topic.topicId());
      if (resolution.error() == ErrorCode.NONE) {
        allowed.add(
            new OffsetFetchRequest.Topic(
                resolution.name(), topic.topicId(), topic.partitionIndexes()));
      } else {
        refusedTopics.add(createFetchRefusal(topic, resolution.error()));
      }
    }
    var filtered =
        new OffsetFetchRequest.Group(
            group.groupId(),
            group.memberId(),
            group.memberEpoch(),
            group.topics() == null ? null : allowed);
    GroupClient client = GroupRequests.describeClient(exchange);
    Predicate<String> isVisible =
        topic -> exchange.caller().isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic);
    return requests.run(
        exchange,
        AclOperation.DESCRIBE,
        group.groupId(),
        shard ->
            new OffsetFetchResponse.Group(
                group.groupId(),
                Stream.concat(
                        shard.fetchOffsets(filtered, requiresStable, client).stream()
                            .filter(
                                topic -> group.topics() != null || isVisible.test(topic.name())),
                        refusedTopics.stream())
                    .toList(),
                ErrorCode.NONE.code()),
        refused -> {
          ErrorCode error = convertFetchError(refused.error());
          return new OffsetFetchResponse.Group(
              group.groupId(),
              exchange.version() >= TOP_LEVEL_FETCH_ERROR_VERSION
                  ? List.of()
                  : requested.stream().map(topic -> createFetchRefusal(topic, error)).toList(),
              error.code());
        });
  }

  /** Java consumers before 3.9 retry only two errors of a coordinator, and throw at the others. */
  private static ErrorCode convertFetchError(ErrorCode error) {
    return error.isRetriable() && error != ErrorCode.COORDINATOR_LOAD_IN_PROGRESS
        ? ErrorCode.NOT_COORDINATOR
        : error;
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
    List<ResolvedTopic> resolutions =
        request.topics().stream()
            .map(topic ->
                ResolvedTopic.resolveTopic(
                    images.get(), exchange, AclOperation.READ, topic.name(), Uuid.ZERO))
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
                ResolvedTopic resolution = resolutions.get(index);
                var partitions = new ArrayList<PartitionError>();
                for (OffsetDeleteRequest.Partition partition :
                    request.topics().get(index).partitions()) {
                  ErrorCode error = resolution.checkPartition(partition.partitionIndex());
                  partitions.add(
                      new PartitionError(
                          partition.partitionIndex(),
                          (error == ErrorCode.NONE
                                  ? deleter.apply(resolution.name(), partition.partitionIndex())
                                  : error)
                              .code()));
                }
                topics.add(new OffsetDeleteResponse.Topic(resolution.name(), partitions));
              }
              return new OffsetDeleteResponse(ErrorCode.NONE.code(), 0, topics);
            },
            refused -> new OffsetDeleteResponse(refused.error().code(), 0, List.of())));
  }
}
