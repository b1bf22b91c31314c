package io.towline.broker.group;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.coordinator.RequestOrigins;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.partition.TransactionWatch;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.transaction.ProducerIdentity;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetCommitRequestBuilder;
import io.towline.protocol.message.group.OffsetCommitResponse;
import io.towline.protocol.message.group.PartitionError;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Serves OffsetCommit and TxnOffsetCommit. */
record CommitHandlers(
    GroupRequests requests, OffsetTransactions transactions, Supplier<MetadataImage> images) {
  // The first versions of TxnOffsetCommit with each behavior.
  private static final int LOADING_ERROR_VERSION = 2;
  private static final int ABORTABLE_ERROR_VERSION = 4;
  private static final int IMPLICIT_ADDITION_VERSION = 5;
  private static final int GROUP_ERRORS_VERSION = 6;

  /** A request and its topics, in the same order. */
  private record Commit(OffsetCommitRequest request, List<ResolvedTopic> topics) {
    /**
     * Returns the request without its refused partitions, and with the name and id of each topic.
     */
    OffsetCommitRequest filterPartitions() {
      var valid = new ArrayList<OffsetCommitRequest.Topic>();
      for (int index = 0; index < topics.size(); index++) {
        ResolvedTopic resolved = topics.get(index);
        valid.add(
            new OffsetCommitRequest.Topic(
                resolved.name(),
                resolved.topic() == null ? Uuid.ZERO : resolved.topic().id(),
                request.topics().get(index).partitions().stream()
                    .filter(partition ->
                        resolved.checkPartition(partition.partitionIndex()) == ErrorCode.NONE)
                    .toList()));
      }
      return new OffsetCommitRequestBuilder(request).setTopics(valid).build();
    }

    /** {@code outcomes} has one entry for each partition of {@link #filterPartitions}. */
    OffsetCommitResponse reportOutcomes(List<ErrorCode> outcomes) {
      Iterator<ErrorCode> remaining = outcomes.iterator();
      return createResponse(error -> error == ErrorCode.NONE ? remaining.next() : error);
    }

    OffsetCommitResponse reportRefusal(ErrorCode refusal) {
      boolean hidesTopics =
          refusal == ErrorCode.GROUP_AUTHORIZATION_FAILED
              || refusal == ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      return createResponse(error -> error == ErrorCode.NONE || hidesTopics ? refusal : error);
    }

    /** Reports each partition with what {@code outcome} makes of the result of its own check. */
    private OffsetCommitResponse createResponse(UnaryOperator<ErrorCode> outcome) {
      var results = new ArrayList<OffsetCommitResponse.Topic>();
      for (int index = 0; index < topics.size(); index++) {
        OffsetCommitRequest.Topic topic = request.topics().get(index);
        var partitions = new ArrayList<PartitionError>();
        for (OffsetCommitRequest.Partition partition : topic.partitions()) {
          ErrorCode error = topics.get(index).checkPartition(partition.partitionIndex());
          partitions.add(
              new PartitionError(partition.partitionIndex(), outcome.apply(error).code()));
        }
        results.add(new OffsetCommitResponse.Topic(topic.name(), topic.topicId(), partitions));
      }
      return new OffsetCommitResponse(0, results);
    }
  }

  void registerApis(ApiRegistry registry) {
    registry.register(OffsetCommitRequest.class, this::handleCommit);
    registry.register(TxnOffsetCommitRequest.class, this::handleTransactionalCommit);
  }

  private void handleCommit(Exchange<OffsetCommitRequest, OffsetCommitResponse> exchange) {
    Commit commit = resolveCommit(exchange, exchange.request());
    OffsetCommitRequest filtered = commit.filterPartitions();
    if (!exchange.caller().authorize(AclOperation.READ, ResourceType.GROUP, filtered.groupId())) {
      exchange.sendResponse(commit.reportRefusal(ErrorCode.GROUP_AUTHORIZATION_FAILED));
      return;
    }
    RequestOrder.Origin origin =
        RequestOrigins.createOrigin(exchange, filtered.memberId().hashCode());
    short version = exchange.version();
    CompletableFuture<OffsetCommitResponse> response =
        requests.runWithCurrentTopics(
            exchange,
            filtered.groupId(),
            () ->
                requests
                    .coordinator()
                    .runInOrder(
                        filtered.groupId(),
                        origin,
                        (shard, _) -> shard.checkCommitOrder(filtered, origin),
                        shard ->
                            CompletableFuture.completedFuture(
                                commit.reportOutcomes(
                                    shard.commitInOrder(filtered, version, origin)))));
    Responses.respond(
        exchange, Responses.recover(response, refused -> commit.reportRefusal(refused.error())));
  }

  private void handleTransactionalCommit(
      Exchange<TxnOffsetCommitRequest, TxnOffsetCommitResponse> exchange) {
    Commit commit = resolveCommit(exchange, convertRequest(exchange.request()));
    short version = exchange.version();
    Responses.respond(
        exchange,
        Responses.recover(
                commitInTransaction(exchange, commit.filterPartitions())
                    .thenApply(commit::reportOutcomes),
                refused -> commit.reportRefusal(convertError(refused.error(), version)))
            .thenApply(CommitHandlers::convertResponse));
  }

  private CompletableFuture<List<ErrorCode>> commitInTransaction(
      Exchange<TxnOffsetCommitRequest, ?> exchange, OffsetCommitRequest filtered) {
    TxnOffsetCommitRequest request = exchange.request();
    Caller caller = exchange.caller();
    if (!caller.authorize(
        AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, request.transactionalId())) {
      return CompletableFuture.failedFuture(
          new ApiException(ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
    }
    if (!caller.authorize(AclOperation.READ, ResourceType.GROUP, request.groupId())) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.GROUP_AUTHORIZATION_FAILED));
    }
    if (filtered.topics().stream().allMatch(topic -> topic.partitions().isEmpty())) {
      return CompletableFuture.completedFuture(List.of());
    }
    boolean sharesEpoch = exchange.version() < IMPLICIT_ADDITION_VERSION;
    // A key with each transaction's own epoch would evict the other producers' keys.
    RequestOrder.Origin origin =
        RequestOrigins.createOrigin(
            exchange,
            new ProducerIdentity(request.producerId(), sharesEpoch ? request.producerEpoch() : -1));
    TransactionWatch watch = sharesEpoch ? transactions.watchTransaction(request) : null;
    Supplier<CompletableFuture<List<ErrorCode>>> attempt =
        () ->
            requests
                .runWithCurrentTopics(
                    exchange,
                    request.groupId(),
                    () -> transactions.verifyProducer(request, sharesEpoch, watch))
                .thenCompose(writer ->
                    requests
                        .coordinator()
                        .runInOrder(
                            request.groupId(),
                            origin,
                            (shard, order) ->
                                checkTransactionalOrder(
                                    exchange, origin, order, () -> shard.lowersOffset(filtered)),
                            shard ->
                                CompletableFuture.completedFuture(
                                    shard.commitInTransaction(filtered, writer))));
    if (origin.isRetried()) {
      return attempt.get();
    }
    BooleanSupplier mayRepeat =
        () ->
            exchange.connection().isOpen()
                && !origin.connection().hasRefused(origin.api())
                && (watch == null || !watch.mayHaveEnded());
    if (exchange.version() < LOADING_ERROR_VERSION || ClientRecognition.isSarama(exchange)) {
      return transactions.repeatWhileLeading(request.groupId(), mayRepeat, attempt);
    }
    // kafka-python hangs after any error. After a disconnect it finds the next coordinator, but
    // hangs once this broker is the coordinator again, so that is the last resort.
    return transactions
        .repeatUntilLeading(request.groupId(), mayRepeat, attempt)
        .exceptionallyCompose(failure -> {
          if (Futures.unwrapFailure(failure) instanceof ApiException refused
              && refused.error().isRetriable()) {
            exchange.closeConnection();
            return new CompletableFuture<>();
          }
          return CompletableFuture.failedFuture(failure);
        });
  }

  private static RequestOrder.Decision checkTransactionalOrder(
      Exchange<?, ?> exchange,
      RequestOrder.Origin origin,
      RequestOrder order,
      BooleanSupplier lowersOffset) {
    // kafkajs keeps its connection after a timeout, and its application can send the next request
    // there. So neither an open connection nor a repetition proves anything.
    if (!origin.isRetried()
        && exchange.version() < LOADING_ERROR_VERSION
        && order.precedesElection(origin)
        && lowersOffset.getAsBoolean()) {
      exchange.connection().close();
      return RequestOrder.Decision.REFUSE;
    }
    return order.admitRequest(origin);
  }

  private Commit resolveCommit(Exchange<?, ?> exchange, OffsetCommitRequest request) {
    MetadataImage image = images.get();
    return new Commit(
        request,
        request.topics().stream()
            .map(topic ->
                ResolvedTopic.resolveTopic(
                    image, exchange, AclOperation.READ, topic.name(), topic.topicId()))
            .toList());
  }

  /**
   * Returns the equivalent of {@code error} that a producer of TxnOffsetCommit {@code version}
   * handles.
   */
  static ErrorCode convertError(ErrorCode error, short version) {
    return switch (error) {
      case NOT_LEADER_OR_FOLLOWER, FENCED_LEADER_EPOCH, UNKNOWN_LEADER_EPOCH, KAFKA_STORAGE_ERROR ->
          ErrorCode.NOT_COORDINATOR;
      case NOT_ENOUGH_REPLICAS -> ErrorCode.COORDINATOR_NOT_AVAILABLE;
      // Java producers up to 3.6 treat CONCURRENT_TRANSACTIONS as fatal here.
      case COORDINATOR_LOAD_IN_PROGRESS, CONCURRENT_TRANSACTIONS, REQUEST_TIMED_OUT ->
          version < LOADING_ERROR_VERSION
              ? ErrorCode.COORDINATOR_NOT_AVAILABLE
              : ErrorCode.COORDINATOR_LOAD_IN_PROGRESS;
      case TRANSACTION_ABORTABLE ->
          version < ABORTABLE_ERROR_VERSION ? ErrorCode.INVALID_TXN_STATE : error;
      case GROUP_ID_NOT_FOUND, STALE_MEMBER_EPOCH ->
          version < GROUP_ERRORS_VERSION ? ErrorCode.ILLEGAL_GENERATION : error;
      default -> error;
    };
  }

  private static OffsetCommitRequest convertRequest(TxnOffsetCommitRequest request) {
    var topics = new ArrayList<OffsetCommitRequest.Topic>();
    for (TxnOffsetCommitRequest.Topic topic : request.topics()) {
      topics.add(
          new OffsetCommitRequest.Topic(
              topic.name(),
              topic.topicId(),
              topic.partitions().stream()
                  .map(partition ->
                      new OffsetCommitRequest.Partition(
                          partition.partitionIndex(),
                          partition.committedOffset(),
                          partition.committedLeaderEpoch(),
                          partition.committedMetadata()))
                  .toList()));
    }
    return new OffsetCommitRequest(
        request.groupId(),
        request.generationIdOrMemberEpoch(),
        request.memberId(),
        request.groupInstanceId(),
        -1,
        topics);
  }

  private static TxnOffsetCommitResponse convertResponse(OffsetCommitResponse response) {
    return new TxnOffsetCommitResponse(
        0,
        response.topics().stream()
            .map(topic ->
                new TxnOffsetCommitResponse.Topic(
                    topic.name(), topic.topicId(), topic.partitions()))
            .toList());
  }
}
