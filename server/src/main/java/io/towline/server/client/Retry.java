package io.towline.server.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Repeats an operation through elections and restarts. */
public final class Retry {
  private static final Duration BACKOFF = Duration.ofMillis(20);

  /** An attempt, which is repeated if it throws a {@link RequestException} that is no denial. */
  public interface Attempt<T> {
    T run() throws IOException;
  }

  private Retry() {}

  /** Returns the first result, or throws the last failure once {@code timeout} has passed. */
  public static <T> T runUntilSuccess(Duration timeout, Attempt<T> attempt) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return attempt.run();
      } catch (RequestException e) {
        if (e instanceof DenialException || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      sleep(BACKOFF);
    }
  }

  public static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
