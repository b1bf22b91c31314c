package io.towline.broker.transaction;

import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.Responses;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionFilter;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.extension.ListingSelectors;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequestBuilder;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import io.towline.protocol.message.transaction.ListTransactionsResponseBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Serves ListTransactions to clients and to former coordinators. */
record ListTransactionsHandler(
    TransactionCoordinator coordinator, CoordinatorListings<TransactionShard> listings) {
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
    TransactionFilter filter;
    try {
      filter =
          new TransactionFilter(
              indexes.isEmpty()
                  ? request
                  : replaceStates(request, ListingSelectors.removeFrom(states)));
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<List<ListTransactionsResponse.Transaction>> candidates =
        indexes.isEmpty()
            ? listVisibleShare(exchange, filter)
            : listings.listOmitted(indexes, states, shard -> shard.listTransactions(filter));
    return candidates
        .thenCompose(transactions ->
            filter.applyPattern(transactions, coordinator, () -> !exchange.connection().isOpen()))
        .thenApply(transactions -> createResponse(filter, transactions));
  }

  /** A successor gets no pattern, because matching it can exceed the request's timeout. */
  private CompletableFuture<List<ListTransactionsResponse.Transaction>> listVisibleShare(
      Exchange<ListTransactionsRequest, ListTransactionsResponse> exchange,
      TransactionFilter filter) {
    ListTransactionsRequest request =
        new ListTransactionsRequestBuilder(exchange.request())
            .setTransactionalIdPattern(null)
            .build();
    Predicate<String> isVisible =
        name ->
            exchange.caller().isAllowed(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, name);
    return listings
        .listShare(
            exchange,
            shard -> shard.listTransactions(filter),
            selectors ->
                replaceStates(
                    request,
                    Stream.concat(request.stateFilters().stream(), selectors.stream()).toList()),
            ListTransactionsResponse::errorCode,
            ListTransactionsResponse::transactionStates,
            ListTransactionsResponse.Transaction::transactionalId)
        .thenApply(transactions ->
            transactions.stream()
                .filter(transaction -> isVisible.test(transaction.transactionalId()))
                .toList());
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
