package io.towline.server.status;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs a query once for all readers within an interval. Thread-safe. */
final class CachedQuery<T> {
  private static final int TIMEOUT_MS = 1_500;

  private final Supplier<CompletableFuture<Optional<T>>> query;
  private final long intervalNanos;

  @GuardedBy("this")
  private CompletableFuture<Optional<T>> result =
      CompletableFuture.completedFuture(Optional.empty());

  @GuardedBy("this")
  private long startNanos;

  CachedQuery(Duration interval, Supplier<CompletableFuture<Optional<T>>> query) {
    this.query = query;
    intervalNanos = interval.toNanos();
    startNanos = System.nanoTime() - intervalNanos;
  }

  /** Returns a future that is empty after a failure, or after {@link #TIMEOUT_MS}. */
  synchronized CompletableFuture<Optional<T>> readResult() {
    if (result.isDone() && System.nanoTime() - startNanos >= intervalNanos) {
      startNanos = System.nanoTime();
      result = query.get().exceptionally(_ -> Optional.empty());
    }
    return result.copy().completeOnTimeout(Optional.empty(), TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }
}
