package io.towline.simulator.cluster;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Catches what production code reports to the thread's uncaught-exception handler to halt a server.
 */
final class UncaughtFailures implements AutoCloseable {
  private final Thread.UncaughtExceptionHandler previousHandler =
      Thread.currentThread().getUncaughtExceptionHandler();
  private @Nullable Throwable failure;

  UncaughtFailures() {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, cause) -> failure = Objects.requireNonNullElse(failure, cause));
  }

  /** Throws the first failure since the last call, if any. */
  void rethrow() {
    Throwable cause = failure;
    failure = null;
    if (cause != null) {
      throw cause instanceof RuntimeException unchecked
          ? unchecked
          : new IllegalStateException(cause);
    }
  }

  @Override
  public void close() {
    Thread.currentThread().setUncaughtExceptionHandler(previousHandler);
  }
}
