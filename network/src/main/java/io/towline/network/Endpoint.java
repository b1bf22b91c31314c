package io.towline.network;

/**
 * A listener's address.
 *
 * @param listenerName the name in upper case
 * @param host a name or an address without brackets; empty to bind every interface
 */
public record Endpoint(String listenerName, String host, int port, SecurityProtocol protocol) {
  @Override
  public String toString() {
    return "%s://%s:%d".formatted(listenerName, host.contains(":") ? "[" + host + "]" : host, port);
  }
}
