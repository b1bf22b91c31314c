package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;

/** The login with which a node or a tool authenticates to a listener. */
public record SaslClientConfig(SaslMechanism mechanism, SaslMechanism.Login login) {
  /** Reads a node's login for {@code listenerName}, or throws {@link ConfigException}. */
  public static SaslClientConfig forListener(
      Config config, String listenerName, SaslMechanism mechanism) {
    return new SaslClientConfig(
        mechanism, SaslPlugins.createLogin(config, listenerName, mechanism));
  }

  /** Reads the login in a client's properties, or throws {@link ConfigException}. */
  public static SaslClientConfig forClient(Config config, SaslMechanism mechanism) {
    return new SaslClientConfig(mechanism, SaslPlugins.createLogin(config, null, mechanism));
  }
}
