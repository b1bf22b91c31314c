package io.towline.server.cli;

import java.security.Security;

/**
 * Applies the launcher's duration of a cached failed lookup. The JDK ignores that system property,
 * because its own {@code java.security} file sets the security property that takes precedence.
 */
final class NegativeDnsCache {
  static final String SYSTEM_KEY = "sun.net.inetaddr.negative.ttl";
  static final String SECURITY_KEY = "networkaddress.cache.negative.ttl";
  static final String JDK_DEFAULT_SECONDS = "10";

  private NegativeDnsCache() {}

  /** Keeps an operator's security property. The JDK reads the value once, at the first lookup. */
  static void applySystemProperty() {
    String seconds = System.getProperty(SYSTEM_KEY);
    if (seconds != null && JDK_DEFAULT_SECONDS.equals(Security.getProperty(SECURITY_KEY))) {
      Security.setProperty(SECURITY_KEY, seconds);
    }
  }
}
