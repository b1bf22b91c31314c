package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.network.Futures;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Repeats asynchronous steps, without a stack or a chain of futures that grows with their number.
 */
final class AsyncLoop {
  private AsyncLoop() {}

  /** Starts {@code step} on {@code executor} until it yields false, throws or fails. */
  static CompletableFuture<Void> repeatWhile(
      Supplier<CompletableFuture<Boolean>> step, Executor executor) {
    var result = new CompletableFuture<Void>();
    runStep(step, executor, result);
    return result;
  }

  /** Applies {@code action} to one item after the other, until it fails. */
  static <T> CompletableFuture<Void> forEach(
      List<T> items, Function<T, CompletableFuture<?>> action, Executor executor) {
    Iterator<T> remaining = items.iterator();
    return repeatWhile(
        () ->
            remaining.hasNext()
                ? action.apply(remaining.next()).thenApply(_ -> true)
                : completedFuture(false),
        executor);
  }

  /** Runs {@code call}, which may block, on {@code executor}. */
  static <T> CompletableFuture<T> submitCall(Callable<T> call, Executor executor) {
    var result = new CompletableFuture<T>();
    executor.execute(() -> {
      try {
        result.complete(call.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /** Calls {@code step}, which does not block, on {@code executor}. */
  static <T> CompletableFuture<T> startStep(
      Supplier<CompletableFuture<T>> step, Executor executor) {
    return completedFuture(step).thenComposeAsync(Supplier::get, executor);
  }

  private static void runStep(
      Supplier<CompletableFuture<Boolean>> step,
      Executor executor,
      CompletableFuture<Void> result) {
    Futures.handleResult(
        startStep(step, executor),
        (continues, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (Boolean.TRUE.equals(continues)) {
            runStep(step, executor, result);
          } else {
            result.complete(null);
          }
        });
  }
}
