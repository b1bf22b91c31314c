package io.towline.broker.sharestate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.util.AttributeKey;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.sharestate.ShareStateShard;
import io.towline.network.ApiRegistry;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.DeleteShareGroupStateResponse;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponseBuilder;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.TopicOutcomes;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.share.WriteShareGroupStateResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One API of the share coordinator, as an operation on single partitions.
 *
 * @param <E> a partition of a request
 * @param <O> a partition of a response
 * @param <Q> the request
 * @param <R> the response
 */
record StateApi<
    E extends StateMessages.Entry,
    O extends StateMessages.Result,
    Q extends Request<R> & StateMessages.GroupEntries<E>,
    R extends Response & StateMessages.Results<O>>(
    Class<Q> requestType,
    Coordinator.Access access,
    Operation<E, O> operation,
    BiFunction<String, Map<Uuid, List<E>>, Q> requestFactory,
    Function<Map<Uuid, List<O>>, R> responseFactory,
    BiFunction<Integer, ApiException, O> refusalFactory) {
  private static final AttributeKey<Object> SENDER = AttributeKey.valueOf(StateApi.class, "sender");

  /** Runs on the coordinator's thread. {@code sender} identifies the request's connection. */
  interface Operation<E, O> {
    CompletableFuture<O> apply(ShareStateShard shard, ShareKey key, E entry, Object sender);
  }

  static final StateApi<
          InitializeShareGroupStateRequest.Partition,
          StateOutcome,
          InitializeShareGroupStateRequest,
          InitializeShareGroupStateResponse>
      INITIALIZE =
          new StateApi<>(
              InitializeShareGroupStateRequest.class,
              Coordinator.Access.WRITE,
              ShareStateShard::initializeState,
              (groupId, topics) ->
                  new InitializeShareGroupStateRequest(
                      groupId, listTopics(topics, InitializeShareGroupStateRequest.Topic::new)),
              topics ->
                  new InitializeShareGroupStateResponse(listTopics(topics, TopicOutcomes::new)),
              StateApi::createRefusal);

  static final StateApi<
          ReadShareGroupStateRequest.Partition,
          ReadShareGroupStateResponse.Partition,
          ReadShareGroupStateRequest,
          ReadShareGroupStateResponse>
      READ =
          new StateApi<>(
              ReadShareGroupStateRequest.class,
              Coordinator.Access.WRITE,
              (shard, key, entry, _) -> completedFuture(shard.readState(key, entry)),
              (groupId, topics) ->
                  new ReadShareGroupStateRequest(
                      groupId, listTopics(topics, ReadShareGroupStateRequest.Topic::new)),
              topics ->
                  new ReadShareGroupStateResponse(
                      listTopics(topics, ReadShareGroupStateResponse.Topic::new)),
              (index, refused) ->
                  new ReadShareGroupStateResponse.Partition(
                      index, refused.error().code(), refused.getMessage(), 0, 0, List.of()));

  static final StateApi<
          WriteShareGroupStateRequest.Partition,
          StateOutcome,
          WriteShareGroupStateRequest,
          WriteShareGroupStateResponse>
      WRITE =
          new StateApi<>(
              WriteShareGroupStateRequest.class,
              Coordinator.Access.WRITE,
              (shard, key, entry, sender) -> completedFuture(shard.writeState(key, entry, sender)),
              (groupId, topics) ->
                  new WriteShareGroupStateRequest(
                      groupId, listTopics(topics, WriteShareGroupStateRequest.Topic::new)),
              topics -> new WriteShareGroupStateResponse(listTopics(topics, TopicOutcomes::new)),
              StateApi::createRefusal);

  static final StateApi<
          DeleteShareGroupStateRequest.Partition,
          StateOutcome,
          DeleteShareGroupStateRequest,
          DeleteShareGroupStateResponse>
      DELETE =
          new StateApi<>(
              DeleteShareGroupStateRequest.class,
              Coordinator.Access.WRITE,
              (shard, key, _, sender) -> completedFuture(shard.deleteState(key, sender)),
              (groupId, topics) ->
                  new DeleteShareGroupStateRequest(
                      groupId, listTopics(topics, DeleteShareGroupStateRequest.Topic::new)),
              topics -> new DeleteShareGroupStateResponse(listTopics(topics, TopicOutcomes::new)),
              StateApi::createRefusal);

  static final StateApi<
          ReadShareGroupStateSummaryRequest.Partition,
          ReadShareGroupStateSummaryResponse.Partition,
          ReadShareGroupStateSummaryRequest,
          ReadShareGroupStateSummaryResponse>
      SUMMARY =
          new StateApi<>(
              ReadShareGroupStateSummaryRequest.class,
              Coordinator.Access.READ,
              (shard, key, entry, _) ->
                  completedFuture(
                      shard.readSummary(key, entry.leaderEpoch() == ShareLogEpochs.QUERY_EPOCH)),
              (groupId, topics) ->
                  new ReadShareGroupStateSummaryRequest(
                      groupId, listTopics(topics, ReadShareGroupStateSummaryRequest.Topic::new)),
              topics ->
                  new ReadShareGroupStateSummaryResponse(
                      listTopics(topics, ReadShareGroupStateSummaryResponse.Topic::new)),
              (index, refused) ->
                  new ReadShareGroupStateSummaryResponseBuilder.Partition()
                      .setPartition(index)
                      .setErrorCode(refused.error().code())
                      .setErrorMessage(refused.getMessage())
                      .build());

  /** Runs the operation on this broker. The future never fails. */
  CompletableFuture<O> runLocally(
      ShareCoordinator coordinator, ShareKey key, E entry, Object sender) {
    return Responses.recover(
        coordinator.runDeferred(
            key.toCoordinatorKey(), access, shard -> operation.apply(shard, key, entry, sender)),
        refused -> refusalFactory.apply(key.partition(), refused));
  }

  /** Serves the API to other brokers. */
  void registerHandler(ApiRegistry registry, ShareCoordinator coordinator) {
    registry.register(
        requestType,
        exchange -> {
          boolean isBroker = exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION);
          Object sender = exchange.connection().getOrCreateAttribute(SENDER, Object::new);
          var calls = new ArrayList<CompletableFuture<Map.Entry<Uuid, O>>>();
          for (StateMessages.TopicEntries<E> topic : exchange.request().topics()) {
            for (E entry : topic.partitions()) {
              var key =
                  new ShareKey(exchange.request().groupId(), topic.topicId(), entry.partition());
              CompletableFuture<O> call =
                  isBroker
                      ? runLocally(coordinator, key, entry, sender)
                      : completedFuture(
                          refusalFactory.apply(
                              key.partition(),
                              new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED)));
              calls.add(call.thenApply(result -> Map.entry(key.topicId(), result)));
            }
          }
          Responses.respond(
              exchange,
              Responses.mapAll(calls, call -> call)
                  .thenApply(results ->
                      responseFactory.apply(
                          groupByTopic(results, Map.Entry::getKey, Map.Entry::getValue))));
        });
  }

  static <T, V> Map<Uuid, List<V>> groupByTopic(
      List<T> items, Function<T, Uuid> topicIdGetter, Function<T, V> valueGetter) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                topicIdGetter,
                LinkedHashMap::new,
                Collectors.mapping(valueGetter, Collectors.toList())));
  }

  private static <V, T> List<T> listTopics(
      Map<Uuid, List<V>> topics, BiFunction<Uuid, List<V>, T> topicFactory) {
    return topics.entrySet().stream()
        .map(topic -> topicFactory.apply(topic.getKey(), topic.getValue()))
        .toList();
  }

  private static StateOutcome createRefusal(int index, ApiException refused) {
    return new StateOutcome(index, refused.error().code(), refused.getMessage());
  }
}
