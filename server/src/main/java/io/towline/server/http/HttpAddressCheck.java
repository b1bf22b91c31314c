package io.towline.server.http;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Checks an explicit {@link HttpSettings#LISTENER} without listening on it. */
public final class HttpAddressCheck {
  private HttpAddressCheck() {}

  /** Throws {@link ConfigException} unless the host is one of this machine's. */
  public static void requireLocalHost(Config config) {
    bindAddress(config, /* usesPort= */ false);
  }

  /** Throws {@link ConfigException} unless this process could listen on the address now. */
  public static void requireFreeAddress(Config config) {
    bindAddress(config, /* usesPort= */ true);
  }

  private static void bindAddress(Config config, boolean usesPort) {
    InetSocketAddress address = config.get(HttpSettings.LISTENER).orElse(null);
    if (address == null || !config.isSet(HttpSettings.LISTENER)) {
      return;
    }
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.getHostString(), usesPort ? address.getPort() : 0));
    } catch (IOException e) {
      throw config.createError(HttpSettings.LISTENER, "cannot listen: " + e.getMessage());
    }
  }
}
