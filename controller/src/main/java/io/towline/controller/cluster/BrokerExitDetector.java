package io.towline.controller.cluster;

import io.netty.util.AttributeKey;
import io.towline.metadata.Broker;
import io.towline.network.Connection;
import io.towline.network.ConnectionException;
import io.towline.network.Network;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects a broker's death long before its lease ends: its heartbeat connection closes, and a
 * registered listener that used to accept connections now refuses them. Silence, a timeout or an
 * address that never accepted proves nothing, and is left to the lease. Thread-safe.
 */
public final class BrokerExitDetector {
  /** Opens and closes a TCP connection, like {@link Network#probe}. */
  @FunctionalInterface
  public interface Prober {
    CompletableFuture<Void> probe(String host, int port, int timeoutMs);
  }

  /** Receives the brokers whose processes have ended. */
  @FunctionalInterface
  public interface ExitListener {
    void handleBrokerExit(int brokerId, long brokerEpoch);
  }

  private static final AttributeKey<Watch> WATCH =
      AttributeKey.valueOf(BrokerExitDetector.class, "watch");
  private static final int PROBE_TIMEOUT_MS = 1_000;

  /** A dying process closes its sockets one by one, so its listener may accept for a moment. */
  private static final int MAX_EXIT_PROBE_COUNT = 8;

  private static final int FIRST_RETRY_DELAY_MS = 5;

  /** A stock broker opens its listeners only after it has been unfenced. */
  private static final int MAX_SEARCH_RETRY_COUNT = 11;

  /** One broker incarnation on one heartbeat connection. */
  private final class Watch {
    private final Broker broker;
    private final Connection connection;
    private volatile @Nullable RegisteredEndpoint acceptingEndpoint;

    Watch(Broker broker, Connection connection) {
      this.broker = broker;
      this.connection = connection;
    }

    void findAcceptingEndpoint(int retryCount) {
      if (acceptingEndpoint != null || !connection.isOpen()) {
        return;
      }
      for (RegisteredEndpoint endpoint : broker.endpoints()) {
        var _ =
            prober
                .probe(endpoint.host(), endpoint.port(), PROBE_TIMEOUT_MS)
                .thenRun(() -> acceptingEndpoint = endpoint);
      }
      if (retryCount < MAX_SEARCH_RETRY_COUNT) {
        scheduleRetry(retryCount + 2, () -> findAcceptingEndpoint(retryCount + 1));
      }
    }

    void checkExit(int retryCount) {
      RegisteredEndpoint endpoint = acceptingEndpoint;
      if (endpoint == null) {
        return;
      }
      var _ =
          prober
              .probe(endpoint.host(), endpoint.port(), PROBE_TIMEOUT_MS)
              .whenComplete((_, error) -> {
                if (isRefusal(error)) {
                  listener.handleBrokerExit(broker.id(), broker.epoch());
                } else if (retryCount + 1 < MAX_EXIT_PROBE_COUNT) {
                  scheduleRetry(retryCount, () -> checkExit(retryCount + 1));
                }
              });
    }
  }

  private final Prober prober;
  private final ScheduledExecutorService timer;
  private final ExitListener listener;

  public BrokerExitDetector(Prober prober, ScheduledExecutorService timer, ExitListener listener) {
    this.prober = prober;
    this.timer = timer;
    this.listener = listener;
  }

  /** Watches the connection on which an unfenced {@code broker} has sent an accepted heartbeat. */
  public void watchBroker(Broker broker, Connection connection) {
    var watch = new Watch(broker, connection);
    if (connection.attributes().attr(WATCH).setIfAbsent(watch) == null) {
      connection.addCloseListener(() -> watch.checkExit(0));
      watch.findAcceptingEndpoint(0);
    }
  }

  private void scheduleRetry(int doublingCount, Runnable retry) {
    if (!timer.isShutdown()) {
      var _ =
          timer.schedule(
              retry, (long) FIRST_RETRY_DELAY_MS << doublingCount, TimeUnit.MILLISECONDS);
    }
  }

  private static boolean isRefusal(@Nullable Throwable error) {
    return error instanceof CompletionException
        ? isRefusal(error.getCause())
        : error instanceof ConnectionException failure
            && failure.reason() == ConnectionException.Reason.REFUSED;
  }
}
