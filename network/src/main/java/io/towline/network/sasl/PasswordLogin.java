package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;

/** The user name and password of outbound connections. */
record PasswordLogin(String userName, String password) {
  /** Reads {@code jaasOptions}, or throws {@link ConfigException}. */
  static PasswordLogin parse(
      Config config, SaslMechanism mechanism, Map<String, String> jaasOptions) {
    var login =
        new PasswordLogin(
            jaasOptions.getOrDefault("username", ""), jaasOptions.getOrDefault("password", ""));
    if (login.userName.isEmpty() || login.password.isEmpty()) {
      throw new ConfigException(
          "%s: the %s login for outbound connections needs the JAAS options username and password"
              .formatted(config.source(), mechanism.saslName()));
    }
    return login;
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return userName;
  }
}
