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
import java.util.regex.Pattern;

/** Applies a node's dynamic connection limits and TLS stores to its network. */
public final class NetworkReconfigurer implements MetadataListener {
  /** Other keys, such as those that select a listener's security, need a restart. */
  private static final Pattern DYNAMIC_KEY =
      Pattern.compile(
          "(listener\\.name\\.[^.]+\\.)?max\\.connections.*|listener\\.name\\.[^.]+\\.ssl\\.(keystore\\..+|truststore\\..+|key\\.password)");

  private final Config config;
  private final Network network;
  private Map<String, String> applied = Map.of();
  private Configs examined = MetadataImage.EMPTY.configs();

  public NetworkReconfigurer(Config config, Network network) {
    this.config = config;
    this.network = network;
  }

  /** Returns whether a change of the network key {@code key} takes effect without a restart. */
  public static boolean isDynamic(String key) {
    return DYNAMIC_KEY.matcher(key).matches();
  }

  @Override
  public boolean canHandleInline(MetadataImage image) {
    return true;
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
