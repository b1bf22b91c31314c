package io.towline.server.http;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** Chooses the address under which other nodes' pages link to this one. */
public final class PageAddress {
  private static final Pattern WILDCARD = Pattern.compile("0\\.0\\.0\\.0|[0:]*");
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[\\d.]+|[0:]+:1");

  private PageAddress() {}

  /** Returns HOST:PORT, or nothing if {@code listener} is on loopback but the cluster is not. */
  public static String chooseAddress(InetSocketAddress listener, String advertisedHost) {
    String host = listener.getHostString();
    if (WILDCARD.matcher(host).matches()) {
      host = advertisedHost;
    } else if (LOOPBACK.matcher(host).matches() && !LOOPBACK.matcher(advertisedHost).matches()) {
      return "";
    }
    return host.isEmpty()
        ? ""
        : (host.contains(":") ? "[" + host + "]" : host) + ":" + listener.getPort();
  }
}
