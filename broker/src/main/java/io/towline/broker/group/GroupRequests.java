package io.towline.broker.group;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.shard.Client;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** The steps that all group APIs share: authorize, run on the coordinator, and map a refusal. */
record GroupRequests(GroupCoordinator coordinator) {
  static Client describeClient(Exchange<?, ?> exchange) {
    Caller caller = exchange.caller();
    return new Client(
        Objects.requireNonNullElse(exchange.clientId(), ""),
        "/" + caller.address().getHostAddress(),
        exchange.version(),
        topic -> caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic));
  }

  /** Sends {@code response} when it is ready. An exception at that point is a bug and halts. */
  static <R extends Response> void respond(Exchange<?, R> exchange, CompletableFuture<R> response) {
    Futures.handleResult(
        response,
        (value, failure) -> {
          if (value == null) {
            throw new IllegalStateException("Cannot answer " + exchange.api(), failure);
          }
          exchange.sendResponse(value);
        });
  }

  /** Replaces an {@link ApiException} with the response that reports it. */
  static <T> CompletableFuture<T> recover(
      CompletableFuture<T> result, Function<ApiException, T> refusal) {
    return result.exceptionally(failure -> {
      if (Futures.unwrapFailure(failure) instanceof ApiException refused) {
        return refusal.apply(refused);
      }
      throw new CompletionException(failure);
    });
  }

  /** Returns the result of {@code action} for each item. Repeated items share one result. */
  static <T, R> CompletableFuture<List<R>> mapAll(
      List<T> items, Function<T, CompletableFuture<R>> action) {
    var resultsByItem = new HashMap<T, CompletableFuture<R>>();
    List<CompletableFuture<R>> results =
        items.stream().map(item -> resultsByItem.computeIfAbsent(item, action)).toList();
    return CompletableFuture.allOf(resultsByItem.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  /** Runs {@code action} if the caller may perform {@code operation} on the group. */
  <T> CompletableFuture<T> run(
      Exchange<?, ?> exchange,
      AclOperation operation,
      String groupId,
      Function<GroupShard, T> action,
      Function<ApiException, T> refusal) {
    return runDeferred(
        exchange,
        operation,
        groupId,
        shard -> CompletableFuture.completedFuture(action.apply(shard)),
        refusal);
  }

  <T> CompletableFuture<T> runDeferred(
      Exchange<?, ?> exchange,
      AclOperation operation,
      String groupId,
      Function<GroupShard, CompletableFuture<T>> action,
      Function<ApiException, T> refusal) {
    if (!exchange.caller().authorize(operation, ResourceType.GROUP, groupId)) {
      return CompletableFuture.completedFuture(
          refusal.apply(new ApiException(ErrorCode.GROUP_AUTHORIZATION_FAILED)));
    }
    if (groupId.isEmpty() && !acceptsEmptyGroupId(exchange.api())) {
      return CompletableFuture.completedFuture(
          refusal.apply(new ApiException(ErrorCode.INVALID_GROUP_ID)));
    }
    return recover(coordinator.runDeferred(groupId, getAccess(exchange.api()), action), refusal);
  }

  private static GroupCoordinator.Access getAccess(ApiKey api) {
    return switch (api) {
      case OFFSET_FETCH, DESCRIBE_GROUPS, CONSUMER_GROUP_DESCRIBE, HEARTBEAT ->
          GroupCoordinator.Access.READ;
      default -> GroupCoordinator.Access.WRITE;
    };
  }

  /** Old consumers keep offsets under the empty id. A KIP-848 heartbeat has an error of its own. */
  private static boolean acceptsEmptyGroupId(ApiKey api) {
    return switch (api) {
      case OFFSET_COMMIT, OFFSET_FETCH, DESCRIBE_GROUPS, DELETE_GROUPS, CONSUMER_GROUP_HEARTBEAT ->
          true;
      default -> false;
    };
  }
}
