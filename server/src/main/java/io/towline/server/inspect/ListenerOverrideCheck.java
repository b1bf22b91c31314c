package io.towline.server.inspect;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.node.IgnoredDynamicKeys;
import io.towline.protocol.extension.IncarnationIds;
import java.util.List;
import java.util.Map;

/**
 * Keeps a swap from changing who can connect. A stock broker can enforce dynamic listener and
 * authentication values, which Towline reads only from the properties file.
 */
final class ListenerOverrideCheck {
  private ListenerOverrideCheck() {}

  /**
   * Throws if such a value differs from the file's. The message omits values, which can be secret.
   */
  static void requireFileValues(Config config, MetadataView image) throws BrokerStartException {
    Broker predecessor = image.getBroker(config.get(NodeSettings.NODE_ID));
    if (predecessor != null && IncarnationIds.isFromTowline(predecessor.incarnationId())) {
      // This start is no swap, although an unreadable log directory counts as stock's.
      return;
    }
    List<String> keys =
        NodeOverrides.read(config, image)
            .resolveConfig(ListenerOverrideCheck::isAppliedOnlyByStock)
            .values()
            .entrySet()
            .stream()
            .filter(entry -> !hasFileValue(config, entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (!keys.isEmpty()) {
      throw new BrokerStartException(
          "Broker %d cannot run Towline: the dynamic values of %s differ from %s, and Towline reads these keys only from that file. Copy the values into it, or delete them with kafka-configs."
              .formatted(
                  config.get(NodeSettings.NODE_ID), String.join(", ", keys), config.source()));
    }
  }

  private static boolean hasFileValue(Config config, String key, String value) {
    String fileValue = config.values().get(key);
    return fileValue != null && fileValue.strip().equals(value.strip());
  }

  private static boolean isAppliedOnlyByStock(String key) {
    return IgnoredDynamicKeys.isStaticListenerKey(key)
        && BrokerConfigs.findDynamicType(key) != null
        // Stock ignores a store without a listener prefix too.
        && !BrokerConfigs.isTlsStoreKey(key);
  }
}
