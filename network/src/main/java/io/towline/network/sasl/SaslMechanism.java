package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.function.Supplier;

/** Both sides of one SASL mechanism. {@link SaslMechanisms} has the only instance of each. */
public interface SaslMechanism {
  /** Authenticates the clients of one listener. Thread-safe. */
  interface Authenticator {
    /** Returns whether the credentials are known yet. */
    boolean isReady();

    SaslServerExchange startExchange();
  }

  /** The name in SaslHandshake and in configuration. */
  String saslName();

  /** The class name under which a JAAS configuration holds this mechanism's options. */
  String loginModule();

  /** Reads the keys of {@code listenerName}, or throws {@link ConfigException}. */
  Authenticator createAuthenticator(
      Config config, String listenerName, CredentialStore credentials);

  /**
   * Returns a factory of exchanges that log in with {@code jaasOptions}, or throws {@link
   * ConfigException}.
   */
  Supplier<SaslClientExchange> createLogin(Config config, Map<String, String> jaasOptions);
}
