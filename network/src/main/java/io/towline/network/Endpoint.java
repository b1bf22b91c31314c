package io.towline.network;

import io.towline.protocol.metadata.RegisteredEndpoint;

/**
 * A listener's address.
 *
 * @param listenerName the name in upper case
 * @param host a name or an address without brackets; empty to bind every interface
 */
public record Endpoint(String listenerName, String host, int port, SecurityProtocol protocol) {
  /** Returns the form in which a node registers this address. */
  public RegisteredEndpoint toRegistered() {
    return new RegisteredEndpoint(listenerName, host, port, protocol.id());
  }

  @Override
  public String toString() {
    return "%s://%s:%d".formatted(listenerName, host.contains(":") ? "[" + host + "]" : host, port);
  }
}
