package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.Optional;

/** The login with which this node authenticates to its peers on one listener. */
public final class SaslClientConfig {
  private final SaslMechanism mechanism;
  private final String userName;
  private final String password;

  /** Reads the listener's JAAS entry, or throws {@link ConfigException}. */
  public SaslClientConfig(Config config, String listenerName, SaslMechanism mechanism) {
    Map<String, String> options = JaasOptions.load(config, listenerName, mechanism);
    this.mechanism = mechanism;
    userName = options.getOrDefault("username", "");
    password = options.getOrDefault("password", "");
    if (userName.isEmpty() || password.isEmpty()) {
      throw new ConfigException(
          "%s: the %s login of listener %s needs the options username and password, with which this node connects to its peers"
              .formatted(config.source(), mechanism.saslName(), listenerName));
    }
  }

  public SaslMechanism mechanism() {
    return mechanism;
  }

  public SaslClientExchange startExchange() {
    if (mechanism != SaslMechanism.PLAIN) {
      return new ScramClient(mechanism, userName, password);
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
