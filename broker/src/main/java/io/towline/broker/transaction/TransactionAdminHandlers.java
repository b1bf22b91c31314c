package io.towline.broker.transaction;

import io.towline.broker.coordinator.Responses;
import io.towline.broker.partition.LocalBroker;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionFilter;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import io.towline.protocol.message.transaction.DescribeTransactionsResponseBuilder;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import io.towline.protocol.message.transaction.ListTransactionsResponseBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Serves DescribeTransactions and ListTransactions. */
record TransactionAdminHandlers(TransactionCoordinator coordinator, LocalBroker broker) {
  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeTransactionsRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.mapAll(
                        exchange.request().transactionalIds(),
                        name -> describeTransaction(exchange.caller(), name))
                    .thenApply(states -> new DescribeTransactionsResponse(0, states))));
    registry.register(
        ListTransactionsRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.recover(
                    listTransactions(exchange.caller(), exchange.request()),
                    refused ->
                        new ListTransactionsResponseBuilder()
                            .setErrorCode(convertListError(refused.error()).code())
                            .build())));
  }

  private CompletableFuture<DescribeTransactionsResponse.Transaction> describeTransaction(
      Caller caller, String name) {
    if (!caller.authorize(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, name)) {
      return CompletableFuture.completedFuture(
          createRefusal(name, ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
    }
    return Responses.recover(
        coordinator.runDeferred(
            name,
            Coordinator.Access.READ,
            shard ->
                CompletableFuture.completedFuture(
                    hideTopics(caller, shard.describeTransaction(name)))),
        refused -> createRefusal(name, refused.error()));
  }

  private static DescribeTransactionsResponse.Transaction hideTopics(
      Caller caller, DescribeTransactionsResponse.Transaction transaction) {
    return new DescribeTransactionsResponseBuilder.Transaction(transaction)
        .setTopics(
            transaction.topics().stream()
                .filter(topic ->
                    caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topic()))
                .toList())
        .build();
  }

  private static DescribeTransactionsResponse.Transaction createRefusal(
      String name, ErrorCode error) {
    return new DescribeTransactionsResponseBuilder.Transaction()
        .setTransactionalId(name)
        .setErrorCode(error.code())
        .build();
  }

  private CompletableFuture<ListTransactionsResponse> listTransactions(
      Caller caller, ListTransactionsRequest request) {
    TransactionFilter filter;
    try {
      filter = new TransactionFilter(request);
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    Topic topic = broker.getImage().getTopic(TransactionCoordinator.TOPIC);
    List<Integer> indexes =
        topic == null
            ? List.of()
            : IntStream.range(0, topic.partitionCount())
                .filter(index -> isListedHere(topic.requirePartition(index)))
                .boxed()
                .toList();
    return coordinator
        .collectAll(indexes, shard -> shard.listTransactions(filter))
        .thenApply(transactions ->
            new ListTransactionsResponse(
                0,
                ErrorCode.NONE.code(),
                filter.listUnknownStates(),
                transactions.stream()
                    .filter(transaction ->
                        caller.isAllowed(
                            AclOperation.DESCRIBE,
                            ResourceType.TRANSACTIONAL_ID,
                            transaction.transactionalId()))
                    .toList()));
  }

  /** A partition without a leader fails the listing, which would otherwise omit its ids. */
  private boolean isListedHere(Partition partition) {
    return partition.leader() == broker.getId() || !partition.hasLeader();
  }

  /** The Java client repeats a listing only after COORDINATOR_LOAD_IN_PROGRESS. */
  private static ErrorCode convertListError(ErrorCode error) {
    return error.isRetriable() ? ErrorCode.COORDINATOR_LOAD_IN_PROGRESS : error;
  }
}
