package io.towline.network.sasl;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Listeners;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The mechanisms and users of one SASL listener. */
public final class SaslServerConfig {

  private final Map<SaslMechanism, Long> maxSessionMs = new LinkedHashMap<>();
  private final Map<SaslMechanism, SaslMechanism.Authenticator> authenticators = new HashMap<>();
  private final int failureDelayMs;

  /** Reads the listener's keys, or throws {@link ConfigException}. */
  public SaslServerConfig(Config config, String listenerName, CredentialStore credentials) {
    Config listenerConfig = Listeners.getListenerConfig(config, listenerName);
    for (SaslMechanism mechanism : listenerConfig.get(SaslSettings.ENABLED_MECHANISMS)) {
      maxSessionMs.put(
          mechanism,
          SaslPlugins.getMechanismConfig(config, listenerName, mechanism)
              .get(SaslSettings.MAX_REAUTH_MS));
      authenticators.put(
          mechanism, SaslPlugins.createAuthenticator(config, listenerName, mechanism, credentials));
    }
    if (maxSessionMs.isEmpty()) {
      throw listenerConfig.createError(
          SaslSettings.ENABLED_MECHANISMS, "listener %s needs a mechanism".formatted(listenerName));
    }
    failureDelayMs = listenerConfig.get(SaslSettings.FAILURE_DELAY_MS);
  }

  public List<String> getMechanismNames() {
    return maxSessionMs.keySet().stream().map(SaslMechanism::saslName).toList();
  }

  public Optional<SaslMechanism> findMechanism(String name) {
    return maxSessionMs.keySet().stream()
        .filter(mechanism -> mechanism.saslName().equals(name))
        .findFirst();
  }

  public void close() {
    authenticators.values().forEach(SaslMechanism.Authenticator::close);
  }

  public int failureDelayMs() {
    return failureDelayMs;
  }

  /** Whether the credentials of {@code mechanism} are known yet. */
  public boolean canAuthenticate(SaslMechanism mechanism) {
    return requireNonNull(authenticators.get(mechanism)).isReady();
  }

  public SaslServerExchange startExchange(SaslMechanism mechanism) {
    return requireNonNull(authenticators.get(mechanism)).startExchange();
  }

  /** Returns how long a session that starts now is valid, or 0 if it has no end. */
  public long getSessionLifetimeMs(SaslMechanism mechanism, long credentialExpiryTimeMs) {
    long maxMs = requireNonNull(maxSessionMs.get(mechanism));
    if (credentialExpiryTimeMs == Long.MAX_VALUE) {
      return maxMs;
    }
    long remainingMs = Math.max(1, credentialExpiryTimeMs - System.currentTimeMillis());
    return maxMs == 0 ? remainingMs : Math.min(maxMs, remainingMs);
  }
}
