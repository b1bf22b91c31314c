package io.towline.broker.group;

import io.towline.broker.coordinator.Responses;
import io.towline.broker.sharestate.ShareRequests;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.share.ShareGroupDescribeRequest;
import io.towline.protocol.message.share.ShareGroupDescribeResponse;
import io.towline.protocol.message.share.ShareGroupDescribeResponseBuilder;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponse;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponseBuilder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the heartbeats and descriptions of share groups. */
record ShareGroupHandlers(GroupRequests requests, Supplier<MetadataImage> images) {
  void registerApis(ApiRegistry registry) {
    registry.register(
        ShareGroupHeartbeatRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                requests.runHeartbeat(
                    exchange,
                    exchange.request().groupId(),
                    exchange.request().memberId(),
                    (shard, origin) ->
                        shard.getShareGroups().checkHeartbeatOrder(exchange.request(), origin),
                    (shard, origin) -> handleHeartbeat(exchange, shard, origin),
                    refused ->
                        new ShareGroupHeartbeatResponseBuilder()
                            .setErrorCode(refused.error().code())
                            .setErrorMessage(refused.getMessage())
                            .build())));
    registry.register(
        ShareGroupDescribeRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.mapAll(
                        exchange.request().groupIds(), groupId -> describeGroup(exchange, groupId))
                    .thenApply(groups -> new ShareGroupDescribeResponse(0, groups))));
  }

  private ShareGroupHeartbeatResponse handleHeartbeat(
      Exchange<ShareGroupHeartbeatRequest, ?> exchange,
      GroupShard shard,
      RequestOrder.Origin origin) {
    ShareGroupHeartbeatRequest request = exchange.request();
    ShareRequests.requireEnabled(images.get());
    GroupRequests.requireUpgradedBrokers(images.get());
    ShareRequests.requireMemberId(request.memberId());
    GroupRequests.authorizeTopics(
        exchange.caller(), Objects.requireNonNullElse(request.subscribedTopicNames(), List.of()));
    return shard
        .getShareGroups()
        .handleHeartbeatInOrder(request, GroupRequests.describeClient(exchange), origin);
  }

  private CompletableFuture<ShareGroupDescribeResponse.Group> describeGroup(
      Exchange<ShareGroupDescribeRequest, ?> exchange, String groupId) {
    int operations =
        GroupRequests.getOperations(
            exchange.caller(), groupId, exchange.request().includeAuthorizedOperations());
    return requests.run(
        exchange,
        AclOperation.DESCRIBE,
        groupId,
        shard -> {
          ShareRequests.requireEnabled(images.get());
          ShareGroupDescribeResponse.Group group = shard.getShareGroups().describeGroup(groupId);
          GroupRequests.authorizeTopics(
              exchange.caller(),
              group.members().stream()
                  .flatMap(member -> member.assignment().topicPartitions().stream())
                  .map(ConsumerGroupDescribeResponse.Topic::topicName)
                  .distinct()
                  .toList());
          return new ShareGroupDescribeResponseBuilder.Group(group)
              .setAuthorizedOperations(operations)
              .build();
        },
        refused ->
            new ShareGroupDescribeResponseBuilder.Group()
                .setGroupId(groupId)
                .setErrorCode(refused.error().code())
                .setErrorMessage(refused.getMessage())
                .build());
  }
}
