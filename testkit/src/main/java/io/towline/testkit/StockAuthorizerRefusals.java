package io.towline.testkit;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.UnknownServerException;

/**
 * Exempts one bug of stock, M-990: a controller whose authorizer has not loaded its ACLs answers a
 * forwarded request with UNKNOWN_SERVER_ERROR, without executing it. Each exempted error needs its
 * own entry in the log of a stock controller. Not thread-safe.
 */
public final class StockAuthorizerRefusals {
  private static final Duration BACKOFF = Duration.ofMillis(200);

  /** A blocking admin call. */
  public interface Change<T> {
    T apply() throws ExecutionException, InterruptedException;
  }

  private final Cluster cluster;
  private final Map<String, Integer> exemptedCountsByTopic = new HashMap<>();

  public StockAuthorizerRefusals(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Repeats {@code change} of {@code topic} after each such refusal, for {@link Waits#TIMEOUT}. */
  public <T> T applyChange(String topic, Change<T> change)
      throws ExecutionException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
    while (true) {
      try {
        return change.apply();
      } catch (ExecutionException e) {
        // Stock logs the refusal before it responds.
        if (!(e.getCause() instanceof UnknownServerException)
            || exemptedCountsByTopic.merge(topic, 1, Integer::sum) > countRefusals(topic)
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Waits.sleep(BACKOFF);
      }
    }
  }

  /** Returns how many forwarded requests for {@code topic} stock controllers have refused so. */
  public long countRefusals(String topic) {
    return cluster.getControllers().stream()
        .flatMap(Node::readStockLogs)
        .mapToLong(log -> countRefusals(log.lines().toList(), topic))
        .sum();
  }

  private static long countRefusals(List<String> lines, String topic) {
    return IntStream.range(1, lines.size())
        .filter(index -> lines.get(index).contains("errors.AuthorizerNotReadyException"))
        .mapToObj(index -> lines.get(index - 1))
        .filter(line -> line.contains("Unexpected error handling request Forwarded request"))
        .filter(line -> line.contains("'" + topic + "'"))
        .count();
  }
}
