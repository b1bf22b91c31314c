package io.towline.broker.group;

import io.towline.broker.coordinator.RequestOrigins;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.metadata.MetadataView;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The steps that all group APIs share: authorize, run on the coordinator, and map a refusal. */
record GroupRequests(GroupCoordinator coordinator, TopicNameCheck nameCheck) {
  static GroupClient describeClient(Exchange<?, ?> exchange) {
    Caller caller = exchange.caller();
    return new GroupClient(
        Objects.requireNonNullElse(exchange.clientId(), ""),
        "/" + caller.address().getHostAddress(),
        exchange.version(),
        topics ->
            caller
                .authorizer()
                .filterAllowed(
                    caller.principal(),
                    caller.address(),
                    AclOperation.DESCRIBE,
                    ResourceType.TOPIC,
                    topics),
        caller.authorizer().hasExternalState());
  }

  static int getOperations(Caller caller, String groupId, boolean isRequested) {
    return isRequested
        ? caller.getAuthorizedOperations(ResourceType.GROUP, groupId)
        : Integer.MIN_VALUE;
  }

  /** Throws unless {@code caller} may describe all topics with {@code names}. */
  static void authorizeTopics(Caller caller, List<String> names) {
    if (!areAllAllowed(
        names.stream(),
        name -> caller.authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, name))) {
      throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
  }

  /**
   * Checks every name, also after a denial. Under an authorizer plug-in, a handler runs again for
   * each batch of checks that it reveals.
   */
  static boolean areAllAllowed(Stream<String> names, Predicate<String> check) {
    return names.distinct().filter(check.negate()).toList().isEmpty();
  }

  /**
   * Throws while a broker of release 0.3.0 is registered. A share group would wait without an error
   * for the roles on that broker, and a streams group would fail when its coordinator moves there.
   */
  static void requireUpgradedBrokers(MetadataView metadata) {
    List<Integer> brokerIds = PeerCapabilities.listRelease03BrokerIds(metadata);
    if (!brokerIds.isEmpty()) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION,
          "The brokers %s run Towline 0.3.0, which lacks this group type. Upgrade or unregister them."
              .formatted(brokerIds));
    }
  }

  /** Runs {@code action} if the caller may perform {@code operation} on the group. */
  <T> CompletableFuture<T> run(
      Exchange<?, ?> exchange,
      AclOperation operation,
      String groupId,
      Function<GroupShard, T> action,
      Function<ApiException, T> refusal) {
    Function<GroupShard, T> counted =
        getAccess(exchange.api()) == Coordinator.Access.READ
            ? Responses.countResult(exchange, action)
            : action;
    return runDeferred(
        exchange, operation, groupId, counted.andThen(CompletableFuture::completedFuture), refusal);
  }

  <T> CompletableFuture<T> runDeferred(
      Exchange<?, ?> exchange,
      AclOperation operation,
      String groupId,
      Function<GroupShard, CompletableFuture<T>> action,
      Function<ApiException, T> refusal) {
    ErrorCode error = checkGroup(exchange, operation, groupId);
    if (error != ErrorCode.NONE) {
      return refuseRequest(error, refusal);
    }
    Coordinator.Access access = getAccess(exchange.api());
    if (exchange.api() == ApiKey.OFFSET_FETCH) {
      return Responses.recover(
          runWithCurrentTopics(
              exchange, groupId, () -> coordinator.runDeferred(groupId, access, action)),
          refusal);
    }
    return Responses.recover(
        exchange.api() == ApiKey.HEARTBEAT
            ? coordinator.runAfterLoad(groupId, access, action)
            : coordinator.runDeferred(groupId, access, action),
        refusal);
  }

  /** Like {@link #run}, for a member's heartbeat that runs only if {@code check} admits it. */
  <T> CompletableFuture<T> runHeartbeat(
      Exchange<?, ?> exchange,
      String groupId,
      String memberId,
      BiFunction<GroupShard, RequestOrder.Origin, RequestOrder.Decision> check,
      BiFunction<GroupShard, RequestOrder.Origin, T> action,
      Function<ApiException, T> refusal) {
    ErrorCode error = checkGroup(exchange, AclOperation.READ, groupId);
    if (error != ErrorCode.NONE) {
      return refuseRequest(error, refusal);
    }
    RequestOrder.Origin origin = RequestOrigins.createOrigin(exchange, memberId.hashCode());
    return Responses.recover(
        coordinator.runInOrder(
            groupId,
            origin,
            (shard, _) -> check.apply(shard, origin),
            shard -> CompletableFuture.completedFuture(action.apply(shard, origin))),
        refusal);
  }

  private static ErrorCode checkGroup(
      Exchange<?, ?> exchange, AclOperation operation, String groupId) {
    if (!exchange.caller().authorize(operation, ResourceType.GROUP, groupId)) {
      return ErrorCode.GROUP_AUTHORIZATION_FAILED;
    }
    return groupId.isEmpty() && !acceptsEmptyGroupId(exchange.api())
        ? ErrorCode.INVALID_GROUP_ID
        : ErrorCode.NONE;
  }

  /** Runs {@code operation} once the topic names of the request are unambiguous. */
  <T> CompletableFuture<T> runWithCurrentTopics(
      Exchange<?, ?> exchange, String groupId, Supplier<CompletableFuture<T>> operation) {
    if (ResolvedTopic.usesIds(exchange) || nameCheck.hasReuseBarrier()) {
      return operation.get();
    }
    // A fetch must not return a deleted topic's offset, whereas the deletion may follow a commit.
    CompletableFuture<Boolean> admission =
        switch (exchange.api()) {
          case OFFSET_FETCH -> nameCheck.waitUntilCurrent();
          case OFFSET_COMMIT -> nameCheck.waitUntilNoTopicIsReplaced(exchange.connection());
          default -> nameCheck.waitUntilNoTopicIsReplaced();
        };
    // The shard refuses with NOT_COORDINATOR instead if this broker has been deposed.
    return admission.thenCompose(isCurrent ->
        isCurrent
            ? operation.get()
            : coordinator.runDeferred(
                groupId,
                Coordinator.Access.READ,
                _ ->
                    CompletableFuture.failedFuture(
                        new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS))));
  }

  /** If {@code refusal} throws, the result fails. */
  private static <T> CompletableFuture<T> refuseRequest(
      ErrorCode error, Function<ApiException, T> refusal) {
    return Responses.recover(CompletableFuture.failedFuture(new ApiException(error)), refusal);
  }

  private static Coordinator.Access getAccess(ApiKey api) {
    return switch (api) {
      case OFFSET_FETCH,
          DESCRIBE_GROUPS,
          CONSUMER_GROUP_DESCRIBE,
          HEARTBEAT,
          SHARE_GROUP_DESCRIBE,
          STREAMS_GROUP_DESCRIBE,
          DESCRIBE_SHARE_GROUP_OFFSETS ->
          Coordinator.Access.READ;
      default -> Coordinator.Access.WRITE;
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
