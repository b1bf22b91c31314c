package io.towline.broker.transaction;

import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.ListingQuery;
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
import java.util.stream.Stream;

/** Serves ListTransactions to clients and to other brokers. */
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
    List<String> states = exchange.request().stateFilters();
    boolean isPeerRequest = CoordinatorListings.isPeerRequest(caller, states);
    ListTransactionsRequest request =
        isPeerRequest
            ? replaceStates(exchange.request(), ListingSelectors.removeFrom(states))
            : exchange.request();
    TransactionFilter filter;
    try {
      filter = new TransactionFilter(request);
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    var query = createQuery(request, filter).countResults(exchange);
    CompletableFuture<List<ListTransactionsResponse.Transaction>> candidates =
        isPeerRequest
            ? listings.listForPeer(states, query)
            : listings
                .listForClient(exchange, query)
                .thenApply(transactions -> filterVisible(caller, transactions));
    return candidates
        .thenCompose(transactions ->
            filter.applyPattern(transactions, coordinator, () -> !exchange.connection().isOpen()))
        .thenApply(transactions -> createResponse(filter, transactions));
  }

  /** Another broker gets no pattern, because matching it can exceed the request's timeout. */
  private static ListingQuery<
          TransactionShard, ListTransactionsResponse.Transaction, ListTransactionsResponse>
      createQuery(ListTransactionsRequest request, TransactionFilter filter) {
    return new ListingQuery<>(
        shard -> shard.listTransactions(filter),
        selectors ->
            new ListTransactionsRequestBuilder(request)
                .setTransactionalIdPattern(null)
                .setStateFilters(
                    Stream.concat(request.stateFilters().stream(), selectors.stream()).toList())
                .build(),
        ListTransactionsResponse::errorCode,
        ListTransactionsResponse::transactionStates,
        ListTransactionsResponse.Transaction::transactionalId,
        id -> new ListTransactionsResponse.Transaction(id, -1, ""));
  }

  private static List<ListTransactionsResponse.Transaction> filterVisible(
      Caller caller, List<ListTransactionsResponse.Transaction> transactions) {
    return transactions.stream()
        .filter(transaction ->
            caller.isAllowed(
                AclOperation.DESCRIBE,
                ResourceType.TRANSACTIONAL_ID,
                transaction.transactionalId()))
        .toList();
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
