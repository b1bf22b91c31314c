package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.towline.network.Exchange;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves snapshots and old log from one thread that may wait for the disk. Its connections live
 * there too, so a mass catch-up takes one core at most and delays no live observer.
 */
final class CatchUpLoop {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpLoop.class);

  /** Reads bytes and sends the response. */
  @FunctionalInterface
  interface Transfer {
    void run() throws IOException;
  }

  private final EventLoop eventLoop;

  CatchUpLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /** Runs {@code transfer}. If it fails, the connection closes and the observer asks again. */
  void submit(Exchange<?, ?> exchange, Transfer transfer) {
    eventLoop.execute(() -> {
      try {
        transfer.run();
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot read the metadata log or a snapshot for {}", exchange.clientAddress(), e);
        exchange.closeConnection();
      }
    });
  }
}
