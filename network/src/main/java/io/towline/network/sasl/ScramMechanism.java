package io.towline.network.sasl;

import io.towline.config.Config;
import java.util.Map;

/** SCRAM, with the cluster's credentials and delegation tokens. */
record ScramMechanism(Scram scram) implements SaslMechanism {
  @Override
  public String saslName() {
    return "SCRAM-SHA-" + scram.hashBits();
  }

  @Override
  public String loginModule() {
    return "org.apache.kafka.common.security.scram.ScramLoginModule";
  }

  @Override
  public Authenticator createAuthenticator(
      Config config, String listenerName, CredentialStore credentials) {
    return new Authenticator() {
      @Override
      public boolean isReady() {
        return credentials.isLoaded();
      }

      @Override
      public SaslServerExchange startExchange() {
        return new ScramServer(ScramMechanism.this, credentials);
      }
    };
  }

  @Override
  public Login createLogin(Config config, Map<String, String> jaasOptions) {
    PasswordLogin login = PasswordLogin.parse(config, this, jaasOptions);
    boolean isToken = Boolean.parseBoolean(jaasOptions.get("tokenauth"));
    return _ -> new ScramClient(this, login.userName(), login.password(), isToken);
  }
}
