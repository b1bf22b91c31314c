package io.towline.broker.admin;

import io.towline.network.Exchange;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the handlers that may block, such as to read a key store, away from the event loops. */
final class BackgroundResponder implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(BackgroundResponder.class);
  private static final int THREAD_COUNT = 2;

  /** Its queue holds at most one request for each connection. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("broker-admin-", 0).daemon().factory());

  /** Runs {@code handler}, which answers {@code exchange}, unless the client has gone by then. */
  void execute(Exchange<?, ?> exchange, Runnable handler) {
    threads.execute(() -> {
      try {
        if (exchange.connection().isOpen()) {
          handler.run();
          return;
        }
      } catch (RuntimeException e) {
        LOG.error(
            "Closing the connection from {}: {} failed",
            exchange.clientAddress().getHostAddress(),
            exchange.api(),
            e);
      }
      exchange.closeConnection();
    });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
