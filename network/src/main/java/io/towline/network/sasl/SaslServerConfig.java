package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.network.Listeners;
import io.towline.protocol.Principal;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The mechanisms and users of one SASL listener. */
public final class SaslServerConfig {
  private static final String PLAIN_USER_PREFIX = "user_";

  private final Map<SaslMechanism, Long> maxSessionMs = new LinkedHashMap<>();
  private final Map<String, String> plainOptions;
  private final CredentialStore credentials;
  private final int failureDelayMs;

  /** Reads the listener's keys, or throws {@link ConfigException}. */
  public SaslServerConfig(Config config, String listenerName, CredentialStore credentials) {
    this.credentials = credentials;
    Config listenerConfig = Listeners.getListenerConfig(config, listenerName);
    for (SaslMechanism mechanism : listenerConfig.get(SaslSettings.ENABLED_MECHANISMS)) {
      maxSessionMs.put(
          mechanism,
          JaasOptions.getMechanismConfig(config, listenerName, mechanism)
              .get(SaslSettings.MAX_REAUTH_MS));
    }
    if (maxSessionMs.isEmpty()) {
      throw listenerConfig.createError(
          SaslSettings.ENABLED_MECHANISMS, "listener %s needs a mechanism".formatted(listenerName));
    }
    plainOptions =
        maxSessionMs.containsKey(SaslMechanism.PLAIN)
            ? JaasOptions.loadForListener(config, listenerName, SaslMechanism.PLAIN)
            : Map.of();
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

  public int failureDelayMs() {
    return failureDelayMs;
  }

  /** Whether the credentials of {@code mechanism} are known yet. */
  public boolean canAuthenticate(SaslMechanism mechanism) {
    return mechanism == SaslMechanism.PLAIN || credentials.isLoaded();
  }

  public SaslServerExchange startExchange(SaslMechanism mechanism) {
    return mechanism == SaslMechanism.PLAIN
        ? this::evaluatePlain
        : new ScramServer(mechanism, credentials);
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

  /** Checks the single token of RFC 4616: authorization id, user name and password. */
  private SaslServerExchange.Step evaluatePlain(byte[] token) {
    String[] fields = new String(token, UTF_8).split("\0", -1);
    if (fields.length != 3 || fields[1].isEmpty() || fields[2].isEmpty()) {
      throw new SaslFailure("the PLAIN token is malformed");
    }
    String userName = fields[1];
    String expectedPassword = plainOptions.get(PLAIN_USER_PREFIX + userName);
    if (expectedPassword == null
        || !MessageDigest.isEqual(fields[2].getBytes(UTF_8), expectedPassword.getBytes(UTF_8))) {
      throw new SaslFailure("unknown PLAIN user '%.200s', or a wrong password".formatted(userName));
    }
    if (!fields[0].isEmpty() && !fields[0].equals(userName)) {
      throw new SaslFailure("PLAIN user '%.200s' asked to act as another user".formatted(userName));
    }
    return new SaslServerExchange.Step(
        new byte[0], Principal.ofUser(userName, false), Long.MAX_VALUE);
  }
}
