package io.towline.coordinator.transaction;

import io.towline.coordinator.consumer.BoundedMatcher;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The filters of a ListTransactions request. */
public final class TransactionFilter {
  private final Set<String> stateNames;
  private final long[] sortedProducerIds;
  private final long minDurationMs;
  private final @Nullable BoundedMatcher namePattern;
  private final Predicate<String> isVisible;

  /** Throws INVALID_REGULAR_EXPRESSION if the request's pattern is invalid. */
  public TransactionFilter(ListTransactionsRequest request, Predicate<String> isVisible) {
    this.isVisible = isVisible;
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

  boolean matches(TransactionalId id, long wallClockMs) {
    return (stateNames.isEmpty() || stateNames.contains(id.state.displayName))
        && (sortedProducerIds.length == 0
            || Arrays.binarySearch(sortedProducerIds, id.producer.id()) >= 0)
        && (minDurationMs < 0 || wallClockMs - id.startTimestamp > minDurationMs)
        && (namePattern == null || (isVisible.test(id.name) && namePattern.matches(id.name)));
  }
}
