package io.towline.broker.group;

import static io.towline.broker.coordinator.Responses.mapAll;
import static io.towline.broker.coordinator.Responses.respond;
import static io.towline.protocol.acl.AclOperation.DESCRIBE;

import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.ListingQuery;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.GroupShard;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.ConsumerGroupDescribeRequest;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponseBuilder;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.DeleteGroupsResponse;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.DescribeGroupsResponseBuilder;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Serves the requests that list, describe and delete groups. */
record GroupAdminHandlers(GroupRequests requests, CoordinatorListings<GroupShard> listings) {
  private static final int GROUP_NOT_FOUND_VERSION = 6;
  private static final ListingQuery<GroupShard, ListGroupsResponse.Group, ListGroupsResponse>
      QUERY =
          new ListingQuery<>(
              GroupShard::listGroups,
              selectors -> new ListGroupsRequest(selectors, List.of()),
              ListGroupsResponse::errorCode,
              ListGroupsResponse::groups,
              ListGroupsResponse.Group::groupId,
              id -> new ListGroupsResponse.Group(id, "", "", ""));

  void registerApis(ApiRegistry registry) {
    registry.register(ListGroupsRequest.class, this::handleList);
    registry.register(
        DescribeGroupsRequest.class,
        exchange ->
            respond(
                exchange,
                mapAll(exchange.request().groups(), groupId -> describeClassic(exchange, groupId))
                    .thenApply(groups -> new DescribeGroupsResponse(0, groups))));
    registry.register(
        ConsumerGroupDescribeRequest.class,
        exchange ->
            respond(
                exchange,
                mapAll(
                        exchange.request().groupIds(),
                        groupId -> describeConsumer(exchange, groupId))
                    .thenApply(groups -> new ConsumerGroupDescribeResponse(0, groups))));
    registry.register(
        DeleteGroupsRequest.class,
        exchange ->
            respond(
                exchange,
                mapAll(
                        exchange.request().groupsNames().stream().distinct().toList(),
                        groupId -> deleteGroup(exchange, groupId))
                    .thenApply(results -> new DeleteGroupsResponse(0, results))));
  }

  private void handleList(Exchange<ListGroupsRequest, ListGroupsResponse> exchange) {
    ListGroupsRequest request = exchange.request();
    Caller caller = exchange.caller();

    Predicate<String> hasState = compileFilter(request.statesFilter());
    Predicate<String> hasType = compileFilter(request.typesFilter());

    if (CoordinatorListings.isPeerRequest(caller, request.statesFilter())) {
      sendListing(
          exchange, listings.listForPeer(request.statesFilter(), QUERY.countResults(exchange)));
      return;
    }

    boolean seesAll = caller.isAllowedOnCluster(DESCRIBE);
    sendListing(
        exchange,
        listings
            .listForClient(exchange, QUERY.countResults(exchange))
            .thenApply(groups ->
                groups.stream()
                    .filter(group ->
                        hasState.test(group.groupState()) && hasType.test(group.groupType()))
                    .filter(group ->
                        seesAll || caller.isAllowed(DESCRIBE, ResourceType.GROUP, group.groupId()))
                    .toList()));
  }

  private static void sendListing(
      Exchange<?, ListGroupsResponse> exchange,
      CompletableFuture<List<ListGroupsResponse.Group>> listing) {
    CompletableFuture<ListGroupsResponse> response =
        listing.thenApply(groups -> new ListGroupsResponse(0, ErrorCode.NONE.code(), groups));

    respond(
        exchange,
        // A listing has no coordinator to find again, so clients do not retry NOT_COORDINATOR.
        Responses.recover(
            response,
            _ ->
                new ListGroupsResponse(
                    0, ErrorCode.COORDINATOR_LOAD_IN_PROGRESS.code(), List.of())));
  }

  private CompletableFuture<DescribeGroupsResponse.Group> describeClassic(
      Exchange<DescribeGroupsRequest, ?> exchange, String groupId) {
    int operations =
        GroupRequests.getOperations(
            exchange.caller(), groupId, exchange.request().includeAuthorizedOperations());
    return requests.run(
        exchange,
        DESCRIBE,
        groupId,
        shard ->
            new DescribeGroupsResponseBuilder.Group(shard.describeClassicGroup(groupId))
                .setAuthorizedOperations(operations)
                .build(),
        refused -> {
          var group = new DescribeGroupsResponseBuilder.Group().setGroupId(groupId);
          if (refused.error() != ErrorCode.GROUP_ID_NOT_FOUND) {
            return group.setErrorCode(refused.error().code()).build();
          }
          group.setGroupState("Dead");
          return exchange.version() < GROUP_NOT_FOUND_VERSION
              ? group.setAuthorizedOperations(operations).build()
              : group
                  .setErrorCode(refused.error().code())
                  .setErrorMessage(refused.getMessage())
                  .build();
        });
  }

  private CompletableFuture<ConsumerGroupDescribeResponse.Group> describeConsumer(
      Exchange<ConsumerGroupDescribeRequest, ?> exchange, String groupId) {
    int operations =
        GroupRequests.getOperations(
            exchange.caller(), groupId, exchange.request().includeAuthorizedOperations());
    Predicate<String> isVisible =
        topic -> exchange.caller().isAllowed(DESCRIBE, ResourceType.TOPIC, topic);
    return requests.run(
        exchange,
        DESCRIBE,
        groupId,
        shard -> {
          ConsumerGroupDescribeResponse.Group group = shard.describeConsumerGroup(groupId);
          if (!GroupRequests.areAllAllowed(
              group.members().stream()
                  .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                  .flatMap(assignment -> assignment.topicPartitions().stream())
                  .map(ConsumerGroupDescribeResponse.Topic::topicName),
              isVisible)) {
            throw new ApiException(
                ErrorCode.TOPIC_AUTHORIZATION_FAILED,
                "The group consumes a topic that the client may not describe.");
          }
          return new ConsumerGroupDescribeResponseBuilder.Group(group)
              .setAuthorizedOperations(operations)
              .build();
        },
        refused ->
            new ConsumerGroupDescribeResponseBuilder.Group()
                .setGroupId(groupId)
                .setErrorCode(refused.error().code())
                .setErrorMessage(refused.getMessage())
                .build());
  }

  private CompletableFuture<DeleteGroupsResponse.Result> deleteGroup(
      Exchange<?, ?> exchange, String groupId) {
    return requests
        .runDeferred(
            exchange,
            AclOperation.DELETE,
            groupId,
            shard -> shard.deleteGroupWithState(groupId),
            ApiException::error)
        .thenApply(error -> new DeleteGroupsResponse.Result(groupId, error.code(), null));
  }

  private static Predicate<String> compileFilter(List<String> filter) {
    var values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    filter.forEach(entry -> values.add(entry.strip()));
    return value -> values.isEmpty() || values.contains(value);
  }
}
