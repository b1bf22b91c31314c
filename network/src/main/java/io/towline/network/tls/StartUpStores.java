package io.towline.network.tls;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Listeners;
import java.time.Instant;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the stores of a listener for the time before the node has the current metadata. */
public final class StartUpStores {
  private static final Logger LOG = LoggerFactory.getLogger(StartUpStores.class);

  private StartUpStores() {}

  /**
   * Returns {@code storedConfig} if it replaces an expired certificate of {@code fileConfig}, and
   * otherwise {@code fileConfig}. The stored settings can be outdated, so they never replace a
   * certificate that peers may still accept.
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
          && !StoreChange.isTrusted(file, stored, StoreChange.Usage.CLIENT)) {
        LOG.warn(
            "The certificate of {} in {} has expired; using the stored dynamic TLS stores",
            listenerName,
            fileConfig.source());
        return candidate;
      }
    } catch (ConfigException e) {
      LOG.warn("Cannot load the stored dynamic TLS stores of {}: {}", listenerName, e.getMessage());
    }
    return fileConfig;
  }
}
