package io.towline.network;

import io.towline.protocol.ApiKey;
import java.util.Map;

/** The listeners of one role, which share their handlers. Register all handlers, then start it. */
public interface Server extends ApiRegistry, AutoCloseable {
  /**
   * Serves Envelope: the inner request goes to the handler registered for it, as an {@link
   * Exchange} with the forwarded principal.
   */
  void serveEnvelopes();

  /** The version ranges of the registered APIs. */
  Map<ApiKey, VersionRange> getApiVersions();

  /** Binds the listeners and accepts connections; throws {@code ConfigException} if it cannot. */
  void start();

  /** Closes the listeners and their connections. */
  @Override
  void close();
}
