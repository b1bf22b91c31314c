package io.towline.broker.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.coordinator.CoordinatorLookup;
import io.towline.broker.coordinator.RequestOrigins;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.ProducerIdentity;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.metadata.TopicNames;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnResponse;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest.Transaction;
import io.towline.protocol.message.transaction.AddPartitionsToTxnResponse;
import io.towline.protocol.message.transaction.AddPartitionsToTxnResponseBuilder;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.EndTxnResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Authorizes and serves InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn. */
record ProducerHandlers(
    TransactionCoordinator coordinator,
    PartitionAdditions additions,
    ProducerIdAllocator producerIds,
    CoordinatorLookup lookup) {
  private static final int FENCED_ERROR_INIT_VERSION = 4;
  private static final int FENCED_ERROR_VERSION = 2;
  private static final int EPOCH_BUMP_END_VERSION = 5;

  /** The heap that a partition index in a request needs until the response is sent. */
  private static final int PARTITION_BYTES = 96;

  void registerApis(ApiRegistry registry) {
    registry.register(InitProducerIdRequest.class, this::handleInit);
    registry.register(AddPartitionsToTxnRequest.class, this::handleAddPartitions);
    registry.register(
        AddOffsetsToTxnRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                addOffsets(exchange)
                    .thenApply(error ->
                        new AddOffsetsToTxnResponse(0, convertError(exchange, error).code()))));
    registry.register(EndTxnRequest.class, this::handleEnd);
  }

  private void handleInit(Exchange<InitProducerIdRequest, InitProducerIdResponse> exchange) {
    InitProducerIdRequest request = exchange.request();
    String name = request.transactionalId();
    if (name == null) {
      producerIds.handle(request, exchange.caller(), exchange::sendResponse);
      return;
    }
    ProducerIdentity sender =
        request.producerId() == -1
            ? null
            : new ProducerIdentity(request.producerId(), request.producerEpoch());
    runOperation(
        exchange,
        name,
        // The hash bounds the key's size. A collision costs one retry.
        RequestOrigins.createOrigin(exchange, name.hashCode()),
        shard -> {
          ApiException.requireValidRequest(
              (sender == null) == (request.producerEpoch() == -1),
              "producerId and producerEpoch must be given together");
          return shard.initProducer(name, request.transactionTimeoutMs(), sender);
        },
        (error, producer) ->
            new InitProducerIdResponse(0, error.code(), producer.id(), producer.epoch()));
  }

  private void handleEnd(Exchange<EndTxnRequest, EndTxnResponse> exchange) {
    EndTxnRequest request = exchange.request();
    var sender = new ProducerIdentity(request.producerId(), request.producerEpoch());
    boolean bumpsEpoch = exchange.version() >= EPOCH_BUMP_END_VERSION;
    runOperation(
        exchange,
        request.transactionalId(),
        bumpsEpoch ? null : RequestOrigins.createOrigin(exchange, sender),
        shard ->
            shard.endTransaction(
                request.transactionalId(), sender, request.committed(), bumpsEpoch),
        (error, producer) -> new EndTxnResponse(0, error.code(), producer.id(), producer.epoch()));
  }

  private <R extends Response> void runOperation(
      Exchange<?, R> exchange,
      String transactionalId,
      RequestOrder.@Nullable Origin origin,
      Function<TransactionShard, CompletableFuture<ProducerIdentity>> operation,
      BiFunction<ErrorCode, ProducerIdentity, R> responseFactory) {
    CompletableFuture<ProducerIdentity> result =
        mayWrite(exchange, transactionalId)
            ? coordinator.runInOrder(transactionalId, origin, operation)
            : CompletableFuture.failedFuture(
                new ApiException(ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
    Responses.respond(
        exchange,
        Responses.recover(
            result.thenApply(producer -> responseFactory.apply(ErrorCode.NONE, producer)),
            refused ->
                responseFactory.apply(
                    convertError(exchange, refused.error()),
                    new ProducerIdentity(-1, (short) -1))));
  }

  private void handleAddPartitions(
      Exchange<AddPartitionsToTxnRequest, AddPartitionsToTxnResponse> exchange) {
    AddPartitionsToTxnRequest request = exchange.request();
    long partitionCount =
        Stream.concat(
                request.v3AndBelowTopics().stream(),
                request.transactions().stream()
                    .flatMap(transaction -> transaction.topics().stream()))
            .mapToLong(topic -> topic.partitions().length)
            .sum();
    exchange.memory().reserve(partitionCount * PARTITION_BYTES);
    Responses.respond(
        exchange,
        exchange.version() >= PartitionAdditions.BROKER_VERSION
            ? addForBroker(exchange)
            : addForClient(exchange));
  }

  private CompletableFuture<AddPartitionsToTxnResponse> addForBroker(
      Exchange<AddPartitionsToTxnRequest, ?> exchange) {
    var response = new AddPartitionsToTxnResponseBuilder();
    if (!exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
      return completedFuture(
          response.setErrorCode(ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code()).build());
    }
    int leaderId = ClientIds.parseBrokerId(exchange.clientId());
    return Responses.mapAll(
            exchange.request().transactions(),
            transaction ->
                additions
                    .serveLeader(transaction, leaderId)
                    .thenApply(errors ->
                        new AddPartitionsToTxnResponse.Transaction(
                            transaction.transactionalId(),
                            PartitionAdditions.createResults(transaction, errors))))
        .thenApply(results -> response.setResultsByTransaction(results).build());
  }

  private CompletableFuture<AddPartitionsToTxnResponse> addForClient(
      Exchange<AddPartitionsToTxnRequest, ?> exchange) {
    AddPartitionsToTxnRequest request = exchange.request();
    var transaction =
        new Transaction(
            request.v3AndBelowTransactionalId(),
            request.v3AndBelowProducerId(),
            request.v3AndBelowProducerEpoch(),
            false,
            request.v3AndBelowTopics());
    CompletableFuture<Function<NamedPartition, ErrorCode>> result =
        mayWrite(exchange, transaction.transactionalId())
            ? additions.serveRequest(
                transaction,
                findDeniedTopics(exchange.caller(), transaction),
                RequestOrigins.createOrigin(
                    exchange,
                    new ProducerIdentity(transaction.producerId(), transaction.producerEpoch())))
            : completedFuture(_ -> ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    return result.thenApply(errors ->
        new AddPartitionsToTxnResponseBuilder()
            .setResultsByTopicV3AndBelow(
                PartitionAdditions.createResults(
                    transaction, errors.andThen(error -> convertError(exchange, error))))
            .build());
  }

  /** Only AddOffsetsToTxn adds a partition of an internal topic. */
  private static Set<String> findDeniedTopics(Caller caller, Transaction transaction) {
    return transaction.topics().stream()
        .map(AddPartitionsToTxnRequest.Topic::name)
        .filter(name ->
            TopicNames.isInternal(name)
                || !caller.authorize(AclOperation.WRITE, ResourceType.TOPIC, name))
        .collect(Collectors.toSet());
  }

  private CompletableFuture<ErrorCode> addOffsets(Exchange<AddOffsetsToTxnRequest, ?> exchange) {
    AddOffsetsToTxnRequest request = exchange.request();
    if (!mayWrite(exchange, request.transactionalId())) {
      return completedFuture(ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }
    if (!exchange.caller().authorize(AclOperation.READ, ResourceType.GROUP, request.groupId())) {
      return completedFuture(ErrorCode.GROUP_AUTHORIZATION_FAILED);
    }
    var sender = new ProducerIdentity(request.producerId(), request.producerEpoch());
    RequestOrder.Origin origin = RequestOrigins.createOrigin(exchange, sender);
    // kafkajs does not retry this request, so it waits for the topic's creation.
    return Responses.recover(
        lookup
            .findOrCreateOffsetsTopic()
            .thenCompose(topic -> {
              var partition =
                  new NamedPartition(
                      topic.name(),
                      Coordinator.getPartitionIndex(request.groupId(), topic.partitionCount()));
              return coordinator.runInOrder(
                  request.transactionalId(),
                  origin,
                  shard ->
                      shard.addPartitions(
                          request.transactionalId(), sender, List.of(partition), false));
            }),
        ApiException::error);
  }

  private static boolean mayWrite(Exchange<?, ?> exchange, String transactionalId) {
    return exchange
        .caller()
        .authorize(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, transactionalId);
  }

  private static ErrorCode convertError(Exchange<?, ?> exchange, ErrorCode error) {
    int firstVersion =
        exchange.api() == ApiKey.INIT_PRODUCER_ID
            ? FENCED_ERROR_INIT_VERSION
            : FENCED_ERROR_VERSION;
    return error == ErrorCode.PRODUCER_FENCED && exchange.version() < firstVersion
        ? ErrorCode.INVALID_PRODUCER_EPOCH
        : error;
  }
}
