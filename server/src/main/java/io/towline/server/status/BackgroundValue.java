package io.towline.server.status;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Computes a value with a blocking call, for readers that must not block. Thread-safe. */
public final class BackgroundValue<T> {
  static final long REFRESH_INTERVAL_MS = 1_000;
  static final long MAX_AGE_MS = 15_000;

  private final Supplier<Optional<T>> source;
  private final Executor executor;
  private final LongSupplier clockMs;

  @GuardedBy("this")
  private Optional<T> value = Optional.empty();

  @GuardedBy("this")
  private boolean isComputing;

  @GuardedBy("this")
  private long computedMs;

  public BackgroundValue(Supplier<Optional<T>> source, Executor executor, LongSupplier clockMs) {
    this.source = source;
    this.executor = executor;
    this.clockMs = clockMs;
    computedMs = clockMs.getAsLong() - MAX_AGE_MS;
  }

  /** Returns the latest value unless that is outdated, and starts the next computation if due. */
  public synchronized Optional<T> refreshValue() {
    long ageMs = clockMs.getAsLong() - computedMs;
    if (!isComputing && ageMs >= REFRESH_INTERVAL_MS) {
      isComputing = true;
      executor.execute(this::computeValue);
    }
    return ageMs < MAX_AGE_MS ? value : Optional.empty();
  }

  private void computeValue() {
    Optional<T> result = Optional.empty();
    try {
      result = source.get();
    } finally {
      synchronized (this) {
        value = result;
        computedMs = clockMs.getAsLong();
        isComputing = false;
      }
    }
  }
}
