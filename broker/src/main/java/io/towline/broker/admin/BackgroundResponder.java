package io.towline.broker.admin;

import io.netty.buffer.Unpooled;
import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.Codec;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and encodes large responses away from the event loops, which serve produce requests. */
final class BackgroundResponder implements AutoCloseable {
  /** A response with at most this many topics or partitions is built on its event loop. */
  static final int MAX_INLINE_ENTRY_COUNT = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(BackgroundResponder.class);
  private static final int THREAD_COUNT = 2;

  /** Its queue holds at most one request for each connection. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("broker-admin-", 0).daemon().factory());

  <Q extends Request<R>, R extends Response> void respond(
      Exchange<Q, R> exchange, Supplier<R> response) {
    execute(
        exchange,
        () -> {
          Codec<R> codec = Api.forRequest(exchange.request()).responseCodec();
          exchange.sendEncodedResponse(
              Unpooled.wrappedBuffer(codec.encode(response.get(), exchange.version())));
        });
  }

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
