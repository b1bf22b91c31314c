package io.towline.broker.coordinator;

import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.HeapSizes;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Turns the futures of coordinator operations into responses. */
public final class Responses {
  /** What a decoded request has reserved for the result of each of its elements. */
  private static final int RESERVED_RESULT_BYTES = 512;

  private Responses() {}

  /**
   * Returns {@code query} with its result counted toward the request's memory. Its size follows the
   * coordinator's state and not the request, and it waits for a leadership confirmation and for the
   * other results. So the coordinator's thread holds at most one result that is not counted.
   */
  public static <S, T> Function<S, T> countResult(Exchange<?, ?> exchange, Function<S, T> query) {
    return shard -> {
      // A request that will be refused builds no further result.
      reserveResult(exchange, 0);
      T result = query.apply(shard);
      long sizeBytes = HeapSizes.estimateBytes(result, exchange.memory().getLimitBytes());
      if (sizeBytes > RESERVED_RESULT_BYTES) {
        reserveResult(exchange, sizeBytes);
      }
      return result;
    };
  }

  /** Throws an {@link ApiException} that clients retry if the request cannot have the memory. */
  public static void reserveResult(Exchange<?, ?> exchange, long sizeBytes) {
    try {
      exchange.memory().reserveResult(sizeBytes);
    } catch (MemoryLimitException e) {
      throw new ApiException(
          ErrorCode.COORDINATOR_LOAD_IN_PROGRESS, "Cannot hold the response: " + e.getMessage());
    }
  }

  /** Sends {@code response} when it is ready. An exception at that point is a bug and halts. */
  public static <R extends Response> void respond(
      Exchange<?, R> exchange, CompletableFuture<R> response) {
    Futures.handleResult(
        response,
        (value, failure) -> {
          if (value == null) {
            throw new IllegalStateException("Cannot answer " + exchange.api(), failure);
          }
          exchange.sendResponse(value);
        });
  }

  /** Replaces an {@link ApiException} with the response that reports it. */
  public static <T> CompletableFuture<T> recover(
      CompletableFuture<T> result, Function<ApiException, T> refusal) {
    return result.exceptionally(failure -> {
      if (Futures.unwrapFailure(failure) instanceof ApiException refused) {
        return refusal.apply(refused);
      }
      throw new CompletionException(failure);
    });
  }

  /** Returns the result of {@code action} for each item. Repeated items share one result. */
  public static <T, R> CompletableFuture<List<R>> mapAll(
      List<T> items, Function<T, CompletableFuture<R>> action) {
    var resultsByItem = new HashMap<T, CompletableFuture<R>>();
    List<CompletableFuture<R>> results =
        items.stream().map(item -> resultsByItem.computeIfAbsent(item, action)).toList();
    return CompletableFuture.allOf(resultsByItem.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }
}
