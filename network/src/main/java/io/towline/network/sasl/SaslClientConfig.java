package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.function.Supplier;

/** The login with which a node or a tool authenticates to a listener. */
public final class SaslClientConfig {
  private final SaslMechanism mechanism;
  private final Supplier<SaslClientExchange> login;

  private SaslClientConfig(Config config, SaslMechanism mechanism, Map<String, String> options) {
    this.mechanism = mechanism;
    login = mechanism.createLogin(config, options);
  }

  /** Reads a node's login for {@code listenerName}, or throws {@link ConfigException}. */
  public static SaslClientConfig forListener(
      Config config, String listenerName, SaslMechanism mechanism) {
    return new SaslClientConfig(
        config, mechanism, JaasOptions.loadForListener(config, listenerName, mechanism));
  }

  /** Reads the login in a client's properties, or throws {@link ConfigException}. */
  public static SaslClientConfig forClient(Config config, SaslMechanism mechanism) {
    return new SaslClientConfig(config, mechanism, JaasOptions.loadForClient(config, mechanism));
  }

  public SaslMechanism getMechanism() {
    return mechanism;
  }

  public SaslClientExchange startExchange() {
    return login.get();
  }
}
