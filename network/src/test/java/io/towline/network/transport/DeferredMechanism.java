package io.towline.network.transport;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslServerExchange;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A mechanism whose evaluations a test completes. The test resources register it. */
public final class DeferredMechanism implements SaslMechanism, SaslMechanism.Authenticator {
  static final String NAME = "DEFERRED";
  static final BlockingQueue<CompletableFuture<SaslServerExchange.Step>> EVALUATIONS =
      new LinkedBlockingQueue<>();

  @Override
  public String saslName() {
    return NAME;
  }

  @Override
  public String loginModule() {
    return getClass().getName();
  }

  @Override
  public Authenticator createAuthenticator(
      Config config, String listenerName, CredentialStore credentials) {
    return this;
  }

  @Override
  public Login createLogin(Config config, Map<String, String> jaasOptions) {
    throw new ConfigException(NAME + " has no client side");
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public SaslServerExchange startExchange() {
    return _ -> {
      var result = new CompletableFuture<SaslServerExchange.Step>();
      EVALUATIONS.add(result);
      return result;
    };
  }
}
