package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Listeners;
import io.towline.network.tls.StartUpStores;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listener's dynamic TLS stores in a node's own copy of the metadata. */
public final class StoredTlsSettings {
  private static final Logger LOG = LoggerFactory.getLogger(StoredTlsSettings.class);

  private StoredTlsSettings() {}

  /**
   * Returns {@code config} with the stores that {@link StartUpStores} selects for the quorum. If
   * the running controllers refuse those and accept the file's or the stored ones, it returns the
   * latter.
   */
  public static Config selectQuorumStores(Config config) {
    var listeners = new Listeners(config);
    if (!listeners.getOutboundProtocol(Role.CONTROLLER).usesTls()) {
      return config;
    }
    String listenerName = listeners.getOutboundName(Role.CONTROLLER);
    Function<Config, QuorumTlsProbe.Result> probe =
        candidate ->
            QuorumTlsProbe.probeControllers(
                Listeners.getListenerConfig(candidate, listenerName),
                QuorumOptions.listControllerAddresses(config));
    Config selected = selectConfig(config, listenerName);
    if (probe.apply(selected) != QuorumTlsProbe.Result.REFUSED) {
      return selected;
    }
    for (Config other : List.of(readStoredConfig(config, listenerName), config)) {
      if (!other.equals(selected) && probe.apply(other) == QuorumTlsProbe.Result.ACCEPTED) {
        LOG.warn(
            "The controllers accept only the {} TLS stores of {}; update {}",
            other.equals(config) ? "file's" : "stored dynamic",
            listenerName,
            config.source());
        return other;
      }
    }
    return selected;
  }

  /** Returns whether stored dynamic stores replace an expired certificate of {@code config}. */
  static boolean hasReplacement(Config config, String listenerName) {
    return !selectConfig(config, listenerName).values().equals(config.values());
  }

  private static Config selectConfig(Config config, String listenerName) {
    return StartUpStores.selectConfig(
        config, listenerName, () -> readStoredConfig(config, listenerName));
  }

  private static Config readStoredConfig(Config config, String listenerName) {
    String prefix = Listeners.getListenerConfig(config, listenerName).prefixes().getFirst();
    try {
      MetadataImage image =
          new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
      return NodeOverrides.read(config, image)
          .resolveConfig(key ->
              key.startsWith(prefix)
                  && BrokerConfigs.isTlsStoreKey(key.substring(prefix.length())));
    } catch (IOException | RuntimeException e) {
      // Opening the quorum's log repairs or reports the damage.
      LOG.warn("Cannot read the dynamic TLS stores from the stored metadata: {}", e.toString());
      return config;
    }
  }
}
