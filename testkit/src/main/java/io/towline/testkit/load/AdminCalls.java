package io.towline.testkit.load;

import io.towline.testkit.history.HistoryWriter;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.RetriableException;

/** Separates the errors of stock's admin client that a fault may cause from all others. */
final class AdminCalls {
  private AdminCalls() {}

  /** Returns the result, or nothing after an error. One that is not retriable is recorded. */
  static <T> Optional<T> waitForResult(Future<T> call, HistoryWriter history)
      throws InterruptedException {
    try {
      return Optional.of(call.get());
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof RetriableException)) {
        history.appendFailure("admin client", e);
      }
      return Optional.empty();
    }
  }
}
