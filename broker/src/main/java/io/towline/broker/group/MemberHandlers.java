package io.towline.broker.group;

import static io.towline.broker.coordinator.Responses.respond;
import static io.towline.broker.group.GroupRequests.describeClient;
import static io.towline.protocol.acl.AclOperation.READ;

import io.towline.broker.coordinator.RequestOrigins;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.Feature;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponseBuilder;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.HeartbeatResponse;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.LeaveGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves the requests with which members join, stay in and leave a group. */
record MemberHandlers(GroupRequests requests, Supplier<MetadataImage> images) {
  private static final int BATCHED_LEAVE_VERSION = 3;
  private static final int NAMED_PROTOCOL_SYNC_VERSION = 5;

  /** The Java client repeats a refused KIP-848 join without a backoff. */
  private static final long JOIN_REFUSAL_DELAY_MS = 250;

  void registerApis(ApiRegistry registry) {
    registry.register(JoinGroupRequest.class, this::handleJoin);
    registry.register(SyncGroupRequest.class, this::handleSync);
    registry.register(HeartbeatRequest.class, this::handleHeartbeat);
    registry.register(LeaveGroupRequest.class, this::handleLeave);
    registry.register(ConsumerGroupHeartbeatRequest.class, this::handleConsumerHeartbeat);
  }

  private void handleJoin(Exchange<JoinGroupRequest, JoinGroupResponse> exchange) {
    JoinGroupRequest request = exchange.request();
    GroupClient client = describeClient(exchange);
    respondDeferredFromShard(
        exchange,
        request.groupId(),
        shard -> shard.getConsumerGroups().join(request, client),
        refused -> JoinGroupResponse.ofError(refused.error(), request.memberId()));
  }

  private void handleSync(Exchange<SyncGroupRequest, SyncGroupResponse> exchange) {
    SyncGroupRequest request = exchange.request();
    if (exchange.version() >= NAMED_PROTOCOL_SYNC_VERSION
        && (request.protocolType() == null || request.protocolName() == null)) {
      exchange.sendResponse(SyncGroupResponse.ofError(ErrorCode.INCONSISTENT_GROUP_PROTOCOL));
      return;
    }
    // Clients treat a loading coordinator here as a fatal error, so they are told to rejoin
    // instead.
    respondDeferredFromShard(
        exchange,
        request.groupId(),
        shard -> shard.getConsumerGroups().sync(request),
        refused ->
            SyncGroupResponse.ofError(
                isLoading(refused) ? ErrorCode.REBALANCE_IN_PROGRESS : refused.error()));
  }

  private void handleHeartbeat(Exchange<HeartbeatRequest, HeartbeatResponse> exchange) {
    HeartbeatRequest request = exchange.request();
    respondFromShard(
        exchange,
        request.groupId(),
        shard ->
            new HeartbeatResponse(0, shard.getConsumerGroups().handleHeartbeat(request).code()),
        refused -> new HeartbeatResponse(0, refused.error().code()));
  }

  private void handleLeave(Exchange<LeaveGroupRequest, LeaveGroupResponse> exchange) {
    LeaveGroupRequest request = exchange.request();
    boolean isBatched = exchange.version() >= BATCHED_LEAVE_VERSION;
    List<LeaveGroupRequest.Member> members =
        isBatched
            ? request.members()
            : List.of(new LeaveGroupRequest.Member(request.memberId(), null, null));
    respondFromShard(
        exchange,
        request.groupId(),
        shard -> {
          List<LeaveGroupResponse.Member> results =
              shard.getConsumerGroups().leaveGroup(request.groupId(), members);
          return new LeaveGroupResponse(
              0, isBatched ? ErrorCode.NONE.code() : results.getFirst().errorCode(), results);
        },
        refused -> new LeaveGroupResponse(0, refused.error().code(), List.of()));
  }

  private void handleConsumerHeartbeat(
      Exchange<ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse> exchange) {
    ConsumerGroupHeartbeatRequest request = exchange.request();
    if (images.get().features().getLevel(Feature.GROUP.featureName()) == 0) {
      exchange.sendResponse(
          createRefusal(
              new ApiException(
                  ErrorCode.UNSUPPORTED_VERSION,
                  "The cluster has group.version=0. Use group.protocol=classic.")));
      return;
    }
    List<String> topics = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
    boolean maySubscribe =
        topics.stream()
            .allMatch(topic ->
                exchange.caller().authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, topic));
    GroupClient client = describeClient(exchange);
    if (!exchange.caller().authorize(READ, ResourceType.GROUP, request.groupId())) {
      exchange.sendResponse(createRefusal(new ApiException(ErrorCode.GROUP_AUTHORIZATION_FAILED)));
      return;
    }
    RequestOrder.Origin origin =
        RequestOrigins.createOrigin(exchange, request.memberId().hashCode());
    CompletableFuture<ConsumerGroupHeartbeatResponse> response =
        Responses.recover(
            requests
                .coordinator()
                .runInOrder(
                    request.groupId(),
                    origin,
                    (shard, _) -> shard.getConsumerGroups().checkHeartbeatOrder(request, origin),
                    shard ->
                        CompletableFuture.completedFuture(
                            maySubscribe
                                ? shard
                                    .getConsumerGroups()
                                    .handleHeartbeatInOrder(request, client, origin)
                                : createRefusal(
                                    new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED)))),
            MemberHandlers::createRefusal);
    respond(
        exchange,
        response.thenCompose(value ->
            request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_EPOCH
                    && value.errorCode() == ErrorCode.COORDINATOR_LOAD_IN_PROGRESS.code()
                ? delayRefusal(exchange, value)
                : CompletableFuture.completedFuture(value)));
  }

  private static <R> CompletableFuture<R> delayRefusal(Exchange<?, ?> exchange, R refusal) {
    var delayed = new CompletableFuture<R>();
    exchange.scheduler().schedule(() -> delayed.complete(refusal), JOIN_REFUSAL_DELAY_MS);
    return delayed;
  }

  private <R extends Response> void respondFromShard(
      Exchange<?, R> exchange,
      String groupId,
      Function<GroupShard, R> action,
      Function<ApiException, R> refusal) {
    respond(exchange, requests.run(exchange, READ, groupId, action, refusal));
  }

  private <R extends Response> void respondDeferredFromShard(
      Exchange<?, R> exchange,
      String groupId,
      Function<GroupShard, CompletableFuture<R>> action,
      Function<ApiException, R> refusal) {
    respond(exchange, requests.runDeferred(exchange, READ, groupId, action, refusal));
  }

  private static ConsumerGroupHeartbeatResponse createRefusal(ApiException refused) {
    return new ConsumerGroupHeartbeatResponseBuilder()
        .setErrorCode(refused.error().code())
        .setErrorMessage(refused.getMessage())
        .build();
  }

  private static boolean isLoading(ApiException refused) {
    return refused.error() == ErrorCode.COORDINATOR_LOAD_IN_PROGRESS;
  }
}
