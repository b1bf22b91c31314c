package io.towline.network.transport.server;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.towline.network.Futures;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.MalformedInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the reasons for which a server closes a connection. */
final class ConnectionFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionFailures.class);

  private ConnectionFailures() {}

  /** Whether {@code cause} refuses a request on a connection that still works. */
  static boolean isRefusal(Throwable cause) {
    return cause instanceof MalformedInputException || cause instanceof MemoryLimitException;
  }

  static void reportEviction(Channel channel, ListenerContext listener) {
    reportFailure(
        channel,
        listener,
        new MemoryLimitException(
            "the node has as many connections as its file descriptors and its heap allow"));
  }

  static void reportFailure(Channel channel, ListenerContext listener, Throwable cause) {
    if (isRefusal(cause)) {
      NetworkCounters counters = listener.counters();
      (cause instanceof MemoryLimitException
              ? counters.evictedConnections
              : counters.malformedRequests)
          .increment();
      LOG.info(
          "Closing the connection from {} on {}: {}",
          channel.remoteAddress(),
          listener.endpoint().listenerName(),
          cause.getMessage());
    } else if (cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof UncheckedIOException) {
      LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    } else if (cause instanceof Error) {
      Futures.reportUncaught(cause);
    } else {
      LOG.error("Closing the connection from {}: a handler failed", channel.remoteAddress(), cause);
    }
  }
}
