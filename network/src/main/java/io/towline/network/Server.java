package io.towline.network;

import io.towline.protocol.ApiKey;
import java.net.InetAddress;
import java.util.Map;

/** The listeners of one role, which share their handlers. Register all handlers, then start it. */
public interface Server extends ApiRegistry, AutoCloseable {
  /**
   * Serves Envelope: the inner request goes to the handler registered for it, as an {@link
   * Exchange} with the forwarded principal.
   */
  void serveEnvelopes();

  /** Limits the rate of new connections. */
  @FunctionalInterface
  interface ConnectionThrottle {
    /**
     * Returns the milliseconds to wait before the connection is served, or -1 to close it.
     *
     * @param isInterBroker whether it is on a separate inter-broker listener
     */
    int chargeConnection(InetAddress address, boolean isInterBroker);
  }

  void setConnectionThrottle(ConnectionThrottle throttle);

  /** The version ranges of the registered APIs. */
  Map<ApiKey, VersionRange> getApiVersions();

  /** Binds the listeners and accepts connections; throws {@code ConfigException} if it cannot. */
  void start();

  /** Closes the listeners and their connections. */
  @Override
  void close();
}
