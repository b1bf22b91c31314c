package io.towline.broker.coordinator;

import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * How one listing gets its entries from this broker and from others.
 *
 * @param peerRequest builds the request to another broker, with the given selectors in its state
 *     filter
 * @param entryKey returns an entry's group id or transactional id
 * @param entryFactory creates an entry that has only the given id
 * @param <S> the state of one partition
 * @param <T> an entry
 */
public record ListingQuery<S, T, R extends Response>(
    Function<S, List<T>> localEntries,
    Function<List<String>, Request<R>> peerRequest,
    ToIntFunction<R> peerErrorCode,
    Function<R, List<T>> peerEntries,
    Function<T, String> entryKey,
    Function<String, T> entryFactory) {
  /** Returns the query whose entries count toward the memory of {@code exchange}. */
  public ListingQuery<S, T, R> countResults(Exchange<?, ?> exchange) {
    return new ListingQuery<>(
        Responses.countResult(exchange, localEntries),
        peerRequest,
        peerErrorCode,
        Responses.countResult(exchange, peerEntries),
        entryKey,
        entryFactory);
  }
}
