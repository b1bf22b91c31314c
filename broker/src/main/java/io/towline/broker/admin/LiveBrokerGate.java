package io.towline.broker.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Exchange;
import java.util.function.Supplier;

/**
 * Holds the requests that list brokers while none is unfenced. librdkafka's admin client does not
 * ask again after an empty list, but does after a disconnect.
 */
record LiveBrokerGate(Supplier<MetadataImage> images) {
  private static final int POLL_INTERVAL_MS = 20;
  private static final int TIMEOUT_MS = 2_000;

  /** Runs {@code handler} once a broker is unfenced, or closes the connection. */
  void runWhenOpen(Exchange<?, ?> exchange, Runnable handler) {
    if (hasUnfencedBroker()) {
      handler.run();
    } else {
      pollBrokers(exchange, handler, TIMEOUT_MS);
    }
  }

  private void pollBrokers(Exchange<?, ?> exchange, Runnable handler, int remainingMs) {
    if (hasUnfencedBroker()) {
      // Unlike a timer's task, this reports the handler's exception to the connection.
      exchange.continueOnBulkLoop(handler);
    } else if (remainingMs <= 0 || !exchange.connection().isOpen()) {
      exchange.closeConnection();
    } else {
      var _ =
          exchange
              .eventLoop()
              .schedule(
                  () -> pollBrokers(exchange, handler, remainingMs - POLL_INTERVAL_MS),
                  POLL_INTERVAL_MS,
                  MILLISECONDS);
    }
  }

  private boolean hasUnfencedBroker() {
    for (Broker broker : images.get().cluster().brokers()) {
      if (!broker.isFenced()) {
        return true;
      }
    }
    return false;
  }
}
