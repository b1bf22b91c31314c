package io.towline.testkit;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;

/** Polling for conditions that other processes bring about. */
public final class Waits {
  /**
   * The timeout of every wait. It is not a speed requirement, so it allows for a slow, loaded
   * machine.
   */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Code that throws {@link AssertionError} unless a condition holds. */
  public interface Assertion {
    void verify() throws Exception;
  }

  private Waits() {}

  /** Polls until {@code condition} is true. An exception counts as false. */
  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitForValue(description, () -> condition.call() ? Optional.of(true) : Optional.empty());
  }

  /** Repeats {@code action} until it throws no exception, and returns its result. */
  public static <T> T retryUntilSuccess(String description, Callable<T> action) {
    return waitForValue(description, () -> Optional.of(action.call()));
  }

  /** Repeats {@code assertion} until it passes, for a state that a delayed node leaves briefly. */
  public static void waitUntilAsserted(String description, Assertion assertion) {
    waitUntil(
        description,
        () -> {
          try {
            assertion.verify();
            return true;
          } catch (AssertionError e) {
            throw new IllegalStateException(e);
          }
        });
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AssertionError("Interrupted", e);
    }
  }

  private static <T> T waitForValue(String description, Callable<Optional<T>> poll) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Exception lastFailure = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        Optional<T> value = poll.call();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (Exception e) {
        lastFailure = e;
      }
      sleep(POLL_INTERVAL);
    }
    throw new AssertionError(
        "Timed out after " + TIMEOUT + " waiting for: " + description, lastFailure);
  }
}
