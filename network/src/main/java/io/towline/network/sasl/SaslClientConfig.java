package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.Optional;

/** The login with which a node or a tool authenticates to a listener. */
public final class SaslClientConfig {
  private final SaslMechanism mechanism;
  private final String userName;
  private final String password;
  private final boolean isToken;

  private SaslClientConfig(Config config, SaslMechanism mechanism, Map<String, String> options) {
    this.mechanism = mechanism;
    userName = options.getOrDefault("username", "");
    password = options.getOrDefault("password", "");
    isToken = Boolean.parseBoolean(options.get("tokenauth"));
    if (userName.isEmpty() || password.isEmpty()) {
      throw new ConfigException(
          "%s: the %s login for outbound connections needs the JAAS options username and password"
              .formatted(config.source(), mechanism.saslName()));
    }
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
    if (mechanism != SaslMechanism.PLAIN) {
      return new ScramClient(mechanism, userName, password, isToken);
    }
    return new SaslClientExchange() {
      @Override
      public byte[] createFirstToken() {
        return ("\0" + userName + "\0" + password).getBytes(UTF_8);
      }

      @Override
      public Optional<byte[]> evaluate(byte[] challenge) {
        return Optional.empty();
      }
    };
  }
}
