package io.towline.broker.transaction;

import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.transaction.TransactionFilter;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import io.towline.protocol.message.transaction.ListTransactionsResponseBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Serves ListTransactions to clients and to former coordinators. */
record ListTransactionsHandler(CoordinatorListings<TransactionShard> listings) {
  void handle(Exchange<ListTransactionsRequest, ListTransactionsResponse> exchange) {
    Responses.respond(
        exchange,
        Responses.recover(
            listTransactions(exchange),
            refused ->
                new ListTransactionsResponseBuilder()
                    .setErrorCode(convertError(refused.error()).code())
                    .build()));
  }

  private CompletableFuture<ListTransactionsResponse> listTransactions(
      Exchange<ListTransactionsRequest, ListTransactionsResponse> exchange) {
    Caller caller = exchange.caller();
    ListTransactionsRequest request = exchange.request();
    List<String> states = request.stateFilters();
    List<Integer> indexes = CoordinatorListings.parseSelectors(caller, states);
    Predicate<String> isVisible =
        name -> caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, name);
    TransactionFilter filter;
    try {
      filter =
          new TransactionFilter(
              indexes.isEmpty()
                  ? request
                  : replaceStates(request, CoordinatorListings.removeSelectors(states)),
              name -> !indexes.isEmpty() || isVisible.test(name));
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (!indexes.isEmpty()) {
      return listings
          .listOmitted(indexes, states, shard -> shard.listTransactions(filter))
          .thenApply(transactions -> createResponse(filter, transactions));
    }
    return listings
        .listShare(
            exchange,
            shard -> shard.listTransactions(filter),
            selectors ->
                replaceStates(request, Stream.concat(states.stream(), selectors.stream()).toList()),
            ListTransactionsResponse::errorCode,
            ListTransactionsResponse::transactionStates,
            ListTransactionsResponse.Transaction::transactionalId)
        .thenApply(transactions ->
            createResponse(
                filter,
                transactions.stream()
                    .filter(transaction -> isVisible.test(transaction.transactionalId()))
                    .toList()));
  }

  private static ListTransactionsRequest replaceStates(
      ListTransactionsRequest request, List<String> states) {
    return new ListTransactionsRequestBuilder(request).setStateFilters(states).build();
  }

  private static ListTransactionsResponse createResponse(
      TransactionFilter filter, List<ListTransactionsResponse.Transaction> transactions) {
    return new ListTransactionsResponse(
        0, ErrorCode.NONE.code(), filter.listUnknownStates(), transactions);
  }

  /** The Java client repeats a listing only after COORDINATOR_LOAD_IN_PROGRESS. */
  private static ErrorCode convertError(ErrorCode error) {
    return error.isRetriable() ? ErrorCode.COORDINATOR_LOAD_IN_PROGRESS : error;
  }
}
