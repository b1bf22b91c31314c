package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Both sides of one SASL mechanism. {@link SaslMechanisms} has the only instance of each. */
public interface SaslMechanism {
  /** Authenticates the clients of one listener. Thread-safe. */
  interface Authenticator {
    /** Returns whether the credentials are known yet. */
    boolean isReady();

    SaslServerExchange startExchange();

    default void close() {}
  }

  /** Starts the exchanges of outbound connections. Thread-safe. */
  interface Login {
    SaslClientExchange startExchange(String host);

    /** Runs a step of an exchange. A login whose steps can block does so on another thread. */
    default <T> CompletableFuture<T> runStep(Supplier<T> step) {
      return CompletableFuture.completedFuture(step).thenApply(Supplier::get);
    }

    default void close() {}
  }

  /** The name in SaslHandshake and in configuration. */
  String saslName();

  /** The class name under which a JAAS configuration holds this mechanism's options. */
  String loginModule();

  /** Reads the keys of {@code listenerName}, or throws {@link ConfigException}. */
  Authenticator createAuthenticator(
      Config config, String listenerName, CredentialStore credentials);

  /** Returns the login with {@code jaasOptions}, or throws {@link ConfigException}. */
  Login createLogin(Config config, Map<String, String> jaasOptions);

  /**
   * Whether this class implements the callback handler {@code handlerClass} with the keys of {@code
   * config}. It is empty for the mechanism's default handler.
   */
  default boolean implementsHandler(Config config, String handlerClass, boolean isServer) {
    return handlerClass.isEmpty();
  }
}
