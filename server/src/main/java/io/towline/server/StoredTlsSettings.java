package io.towline.server;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Listeners;
import io.towline.network.transport.NettyNetwork;
import io.towline.server.inspect.StoredMetadata;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller listener's dynamic TLS stores in a node's own copy of the metadata. The node may
 * need them to reach the quorum, which has the current ones.
 */
final class StoredTlsSettings {
  private static final Logger LOG = LoggerFactory.getLogger(StoredTlsSettings.class);

  private StoredTlsSettings() {}

  static void applySettings(Config config, NettyNetwork network) {
    Listeners listeners = network.listeners();
    if (!listeners.getOutboundProtocol(Role.CONTROLLER).usesTls()) {
      return;
    }
    String prefix =
        Listeners.getListenerConfig(config, listeners.getOutboundName(Role.CONTROLLER))
            .prefixes()
            .getFirst();
    Config stored =
        NodeOverrides.read(config, readImage(config))
            .resolveConfig(key ->
                key.startsWith(prefix)
                    && BrokerConfigs.isTlsStoreKey(key.substring(prefix.length())));
    if (!stored.values().equals(config.values())) {
      network.setStoredConfig(stored);
    }
  }

  private static MetadataImage readImage(Config config) {
    try {
      return new StoredMetadata(NodeSettings.getMetadataDirectory(config)).replayUntilDamage();
    } catch (IOException | RuntimeException e) {
      // Opening the quorum's log repairs or reports the damage.
      LOG.warn("Cannot read the dynamic TLS stores from the stored metadata: {}", e.toString());
      return MetadataImage.EMPTY;
    }
  }
}
