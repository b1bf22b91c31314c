package io.towline.testkit.load;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request once, to one node. Stock clients choose the node and retry by themselves, so
 * they can neither address a deposed leader nor tell how often a request ran.
 */
final class NodeChannel {
  private final InetSocketAddress address;
  private final Duration timeout;
  private final Optional<WireCredentials> credentials;
  private @Nullable WireConnection connection;

  NodeChannel(InetSocketAddress address, Duration timeout, Optional<WireCredentials> credentials) {
    this.credentials = credentials;
    this.address = address;
    this.timeout = timeout;
  }

  /** Returns the response, or nothing if the connection fails or the timeout passes. */
  <R extends Response> Optional<R> send(Request<R> request, int version) {
    try {
      return connect() && connection != null
          ? Optional.of(connection.send(request, version))
          : Optional.empty();
    } catch (IOException _) {
      close();
      return Optional.empty();
    }
  }

  /** Connects if necessary, and returns whether there is a connection. */
  boolean connect() {
    try {
      if (connection == null) {
        connection = new WireConnection(address, timeout, credentials);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      connection = null;
    }
  }
}
