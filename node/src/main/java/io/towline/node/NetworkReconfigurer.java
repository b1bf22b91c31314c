package io.towline.node;

import java.util.List;
import io.towline.metadata.config.NodeOverrides;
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
  private @Nullable Config applied;

private List<Map<String, String>> examinedValues = List.of();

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
  public void handleUpdate(MetadataUpdate update) {
    Configs configs = update.image().configs();
    List<Map<String, String>> values =
        List.of(
            configs.get(ConfigResource.CLUSTER_DEFAULT),
            configs.get(ConfigResource.ofBroker(config.get(NodeSettings.NODE_ID))));
    if (!update.isCaughtUp() || isExamined(values)) {
      return;
    }
    examinedValues = values;
    Config next = NodeOverrides.read(config, update.image()).resolveConfig(NetworkReconfigurer::isDynamic);
    if (!next.equals(applied)) {
      applied = next;
      network.reconfigure(next);
    }
  }

  /** Compares by identity, so that setting a value again resolves its references again. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isExamined(List<Map<String, String>> values) {
    return !examinedValues.isEmpty()
        && values.getFirst() == examinedValues.getFirst()
        && values.getLast() == examinedValues.getLast();
  }
}
