package io.towline.broker.transaction;

import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import io.towline.protocol.message.transaction.DescribeTransactionsResponseBuilder;
import java.util.concurrent.CompletableFuture;

/** Serves DescribeTransactions. */
record DescribeTransactionsHandler(TransactionCoordinator coordinator) {
  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeTransactionsRequest.class,
        exchange ->
            Responses.respond(
                exchange,
                Responses.mapAll(
                        exchange.request().transactionalIds(),
                        name -> describeTransaction(exchange, name))
                    .thenApply(states -> new DescribeTransactionsResponse(0, states))));
  }

  private CompletableFuture<DescribeTransactionsResponse.Transaction> describeTransaction(
      Exchange<?, ?> exchange, String name) {
    Caller caller = exchange.caller();
    if (!caller.authorize(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, name)) {
      return CompletableFuture.completedFuture(
          createRefusal(name, ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
    }
    return Responses.recover(
        coordinator.runDeferred(
            name,
            Coordinator.Access.READ,
            Responses.countResult(
                    exchange,
                    (TransactionShard shard) -> hideTopics(caller, shard.describeTransaction(name)))
                .andThen(CompletableFuture::completedFuture)),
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
}
