package io.towline.coordinator.transaction;

import io.towline.coordinator.consumer.BoundedMatcher;
import io.towline.coordinator.consumer.PatternScan;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.ListTransactionsResponse.Transaction;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The filters of a ListTransactions request. */
public final class TransactionFilter {
  private final Set<String> stateNames;
  private final long[] sortedProducerIds;
  private final long minDurationMs;
  private final @Nullable BoundedMatcher namePattern;

  /** Throws INVALID_REGULAR_EXPRESSION if the request's pattern is invalid. */
  public TransactionFilter(ListTransactionsRequest request) {
    stateNames = new LinkedHashSet<>(request.stateFilters());
    sortedProducerIds = Arrays.stream(request.producerIdFilters()).sorted().toArray();
    minDurationMs = request.durationFilter();
    String regex = request.transactionalIdPattern();
    namePattern = regex == null || regex.isEmpty() ? null : new BoundedMatcher(regex);
  }

  public List<String> listUnknownStates() {
    var unknown = new LinkedHashSet<>(stateNames);
    Arrays.stream(TransactionState.values()).forEach(state -> unknown.remove(state.displayName));
    return List.copyOf(unknown);
  }

  /** Tests all filters except the pattern. */
  boolean matches(TransactionState state, long producerId, long durationMs) {
    return (stateNames.isEmpty() || stateNames.contains(state.displayName))
        && (sortedProducerIds.length == 0
            || Arrays.binarySearch(sortedProducerIds, producerId) >= 0)
        && (minDurationMs < 0 || durationMs > minDurationMs);
  }

  /**
   * Applies the pattern in bounded steps, so that it delays no transaction. The future fails with
   * INVALID_REGULAR_EXPRESSION if the pattern is too costly. The result is incomplete once {@code
   * isCancelled} holds.
   */
  public CompletableFuture<List<Transaction>> applyPattern(
      List<Transaction> transactions,
      TransactionCoordinator coordinator,
      BooleanSupplier isCancelled) {
    if (namePattern == null) {
      return CompletableFuture.completedFuture(transactions);
    }
    var scan =
        new PatternScan(
            namePattern, transactions.stream().map(Transaction::transactionalId).iterator());
    return coordinator
        .runInBackground(() -> !isCancelled.getAsBoolean() && scan.runStep())
        .thenApply(_ -> {
          Set<String> names = new HashSet<>(scan.getNames());
          return transactions.stream()
              .filter(transaction -> names.contains(transaction.transactionalId()))
              .toList();
        });
  }
}
