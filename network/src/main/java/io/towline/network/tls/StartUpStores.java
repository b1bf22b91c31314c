package io.towline.network.tls;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Listeners;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the stores of a listener for the time before the node has the current metadata. */
public final class StartUpStores {
  private static final Logger LOG = LoggerFactory.getLogger(StartUpStores.class);

  private StartUpStores() {}

  /**
   * Returns {@code storedConfig} if it replaces an expired certificate of {@code fileConfig}, and
   * otherwise {@code fileConfig}. The stored settings can be outdated, so they never replace a
   * certificate that peers may still accept, nor a trust store that may be the later one.
   *
   * @param storedConfig {@code fileConfig} with the dynamic stores of the node's previous run
   */
  public static Config selectConfig(
      Config fileConfig, String listenerName, Supplier<Config> storedConfig) {
    KeyMaterial file;
    try {
      file = KeyMaterial.load(Listeners.getListenerConfig(fileConfig, listenerName));
    } catch (ConfigException _) {
      // The listener's TlsContext reports this error.
      return fileConfig;
    }
    Instant now = Instant.now();
    if (file.findExpiry().filter(now::isAfter).isEmpty()) {
      return fileConfig;
    }
    Config candidate = storedConfig.get();
    try {
      KeyMaterial stored = KeyMaterial.load(Listeners.getListenerConfig(candidate, listenerName));
      // The JDK accepts an expired certificate that is itself in the trust store.
      if (stored.findExpiry().filter(now::isBefore).isPresent()
          && !StoreChange.isTrusted(file, stored, StoreChange.Usage.CLIENT)
          && (!hasNewAuthority(file, stored)
              || StoreChange.isTrusted(stored, file, StoreChange.Usage.CLIENT))) {
        LOG.warn(
            "The certificate of {} in {} has expired; using the stored dynamic TLS stores",
            listenerName,
            fileConfig.source());
        return hasNewAuthority(file, stored) ? restoreTrustStore(candidate, fileConfig) : candidate;
      }
    } catch (ConfigException e) {
      LOG.warn("Cannot load the stored dynamic TLS stores of {}: {}", listenerName, e.getMessage());
    }
    return fileConfig;
  }

  private static Config restoreTrustStore(Config storedConfig, Config fileConfig) {
    var values = new HashMap<>(storedConfig.values());
    values.keySet().removeIf(key -> key.contains("ssl.truststore."));
    fileConfig.values().forEach(values::putIfAbsent);
    return new Config(fileConfig.source(), values);
  }

  /**
   * Returns whether only {@code file} trusts an authority, other than an issuer of its own expired
   * certificate. Its trust store may then be the later one, and peers may request no certificate.
   */
  private static boolean hasNewAuthority(KeyMaterial file, KeyMaterial stored) {
    List<X509Certificate> storedAuthorities = listAuthorities(stored);
    return listAuthorities(file).stream()
        .filter(authority -> !storedAuthorities.contains(authority))
        .anyMatch(authority ->
            file.chains().stream()
                .flatMap(List::stream)
                .noneMatch(certificate -> isSignedBy(certificate, authority)));
  }

  private static List<X509Certificate> listAuthorities(KeyMaterial material) {
    var trustManager = (X509TrustManager) material.trustManagers().getTrustManagers()[0];
    return List.of(trustManager.getAcceptedIssuers());
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
