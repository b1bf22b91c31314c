package io.towline.node;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.network.Network;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies a node's dynamic connection limits and TLS stores to its network. */
public final class NetworkReconfigurer implements MetadataListener {
  private final Config config;
  private final Network network;

  /** Null until the first call of {@link Network#reconfigure}, which completes the start-up. */
  private @Nullable Map<String, String> applied;

  private Configs examined = MetadataImage.EMPTY.configs();

  public NetworkReconfigurer(Config config, Network network) {
    this.config = config;
    this.network = network;
  }

  /** Returns whether a change of the network key {@code key} takes effect without a restart. */
  public static boolean isDynamic(String key) {
    String plainKey = BrokerConfigs.removeListenerPrefix(key);
    return plainKey.startsWith("max.connections")
        || (!plainKey.equals(key) && BrokerConfigs.isTlsStoreKey(plainKey));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Images share the configs that did not change.
  public void handleUpdate(MetadataUpdate update) {
    Configs configs = update.image().configs();
    if (!update.isCaughtUp() || configs == examined) {
      return;
    }
    examined = configs;
    var overrides = new HashMap<>(configs.get(ConfigResource.CLUSTER_DEFAULT));
    overrides.keySet().removeIf(BrokerConfigs::isPerBroker);
    overrides.putAll(configs.get(ConfigResource.ofBroker(config.get(NodeSettings.NODE_ID))));
    overrides.keySet().removeIf(key -> !isDynamic(key));
    if (!overrides.equals(applied)) {
      applied = overrides;
      network.reconfigure(config.withOverrides(overrides));
    }
  }
}
