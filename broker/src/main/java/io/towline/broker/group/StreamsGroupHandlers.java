package io.towline.broker.group;

import static java.util.Objects.requireNonNull;

import io.towline.broker.admin.TopicCreator;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.streams.StreamsGroups;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.Feature;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupDescribeRequest;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponseBuilder;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequest;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponseBuilder;
import io.towline.protocol.message.streams.StreamsGroupTopologyDescriptionUpdateRequest;
import io.towline.protocol.message.streams.StreamsGroupTopologyDescriptionUpdateResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Serves the requests of streams groups, and creates their internal topics as the member's user.
 */
record StreamsGroupHandlers(
    GroupRequests requests, Supplier<MetadataImage> images, TopicCreator topicCreator) {
  private static final byte DESCRIPTION_NOT_STORED = 1;

  void registerApis(ApiRegistry registry) {
    registry.register(StreamsGroupHeartbeatRequest.class, this::handleHeartbeat);
    registry.register(
        StreamsGroupDescribeRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.mapAll(
                        exchange.request().groupIds(), groupId -> describeGroup(exchange, groupId))
                    .thenApply(groups -> new StreamsGroupDescribeResponse(0, groups))));
    // No heartbeat response asks for a description, as on a stock broker without a plug-in.
    registry.register(
        StreamsGroupTopologyDescriptionUpdateRequest.class,
        exchange ->
            exchange.sendResponse(
                new StreamsGroupTopologyDescriptionUpdateResponse(
                    0,
                    ErrorCode.UNSUPPORTED_VERSION.code(),
                    "The broker stores no topology descriptions.")));
  }

  private void handleHeartbeat(
      Exchange<StreamsGroupHeartbeatRequest, StreamsGroupHeartbeatResponse> exchange) {
    StreamsGroupHeartbeatRequest request = exchange.request();
    CompletableFuture<StreamsGroups.Heartbeat> heartbeat =
        requests.runHeartbeat(
            exchange,
            request.groupId(),
            request.memberId(),
            (shard, origin) -> shard.getStreamsGroups().checkHeartbeatOrder(request, origin),
            (shard, origin) -> {
              GroupRequests.requireUpgradedBrokers(images.get());
              if (request.topology() != null) {
                GroupRequests.authorizeTopics(
                    exchange.caller(), List.copyOf(request.topology().listTopicNames()));
              }
              return getStreamsGroups(shard)
                  .handleHeartbeatInOrder(request, GroupRequests.describeClient(exchange), origin);
            },
            refused ->
                new StreamsGroups.Heartbeat(
                    new StreamsGroupHeartbeatResponseBuilder()
                        .setErrorCode(refused.error().code())
                        .setErrorMessage(refused.getMessage())
                        .setStatus(List.of())
                        .build(),
                    List.of()));
    Responses.respond(
        exchange,
        heartbeat.thenApply(result ->
            result.missingTopics().isEmpty() ? result.response() : createTopics(exchange, result)));
  }

  private StreamsGroupHeartbeatResponse createTopics(
      Exchange<?, ?> exchange, StreamsGroups.Heartbeat heartbeat) {
    Caller caller = exchange.caller();
    List<String> deniedNames =
        heartbeat.missingTopics().stream()
            .map(CreateTopicsRequest.Topic::name)
            .filter(name ->
                !caller.isAllowedOnCluster(AclOperation.CREATE)
                    && !caller.isAllowed(AclOperation.CREATE, ResourceType.TOPIC, name))
            .toList();
    if (deniedNames.isEmpty()) {
      topicCreator.createAsClient(heartbeat.missingTopics(), exchange);
      return heartbeat.response();
    }
    List<Status> statuses =
        requireNonNull(heartbeat.response().status()).stream()
            .map(status ->
                status.statusCode() != Status.MISSING_INTERNAL_TOPICS
                    ? status
                    : new Status(
                        status.statusCode(),
                        "%s; Unauthorized to CREATE on topic %s."
                            .formatted(status.statusDetail(), deniedNames.getFirst())))
            .toList();
    return new StreamsGroupHeartbeatResponseBuilder(heartbeat.response())
        .setStatus(statuses)
        .build();
  }

  private CompletableFuture<StreamsGroupDescribeResponse.Group> describeGroup(
      Exchange<StreamsGroupDescribeRequest, ?> exchange, String groupId) {
    int operations =
        GroupRequests.getOperations(
            exchange.caller(), groupId, exchange.request().includeAuthorizedOperations());
    return requests.run(
        exchange,
        AclOperation.DESCRIBE,
        groupId,
        shard -> {
          StreamsGroupDescribeResponse.Group group = getStreamsGroups(shard).describeGroup(groupId);
          for (StreamsGroupDescribeResponse.Subtopology part :
              requireNonNull(requireNonNull(group.topology()).subtopologies())) {
            GroupRequests.authorizeTopics(
                exchange.caller(),
                Stream.of(
                        part.sourceTopics().stream(),
                        part.repartitionSinkTopics().stream(),
                        part.repartitionSourceTopics().stream().map(InternalTopic::name),
                        part.stateChangelogTopics().stream().map(InternalTopic::name))
                    .flatMap(names -> names)
                    .toList());
          }
          return new StreamsGroupDescribeResponseBuilder.Group(group)
              .setAuthorizedOperations(operations)
              .setTopologyDescriptionStatus(
                  exchange.request().includeTopologyDescription() ? DESCRIPTION_NOT_STORED : 0)
              .build();
        },
        refused ->
            new StreamsGroupDescribeResponseBuilder.Group()
                .setGroupId(groupId)
                .setErrorCode(refused.error().code())
                .setErrorMessage(refused.getMessage())
                .build());
  }

  private StreamsGroups getStreamsGroups(GroupShard shard) {
    if (images.get().features().getLevel(Feature.STREAMS.featureName()) == 0) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION,
          "The cluster has streams.version=0. Use group.protocol=classic.");
    }
    return shard.getStreamsGroups();
  }
}
