package io.towline.broker.lifecycle;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.node.PeerCapabilities;
import java.util.List;

/**
 * Keeps a Towline broker out of a cluster in which it would stop what stock brokers serve. It runs
 * before the registration, because controllers assign replicas even to a broker that stays fenced.
 */
public final class StockFeatureCheck {
  private StockFeatureCheck() {}

  /**
   * Throws unless the broker of {@code config} may run Towline. A registered Towline broker may
   * always restart, because it can hold the only copy of a partition.
   */
  public static void requireAdmission(MetadataImage image, Config config)
      throws BrokerStartException {
    int brokerId = config.get(NodeSettings.NODE_ID);
    List<Integer> stockIds = PeerCapabilities.listStockBrokerIds(image);
    if (image.getBroker(brokerId) != null && !stockIds.contains(brokerId)) {
      return;
    }
    if (!config.get(ConfigValidator.REMOTE_STORAGE_SYSTEM_ENABLE)) {
      requireNoTieredTopic(image, brokerId);
    }
    // This broker would refuse the groups that the stock coordinators serve.
    List<String> featureNames = listUnsupportedFeatureNames(image);
    if (!stockIds.isEmpty() && !featureNames.isEmpty()) {
      throw new BrokerStartException(
          "Broker %d cannot start as Towline beside the brokers %s. %s. See docs/operations/swap.md."
              .formatted(
                  brokerId,
                  PeerCapabilities.listRelease03BrokerIds(image),
                  formatRemedy(featureNames)));
    }
  }

  /** Returns the names of the enabled features that a registered broker does not serve. */
  public static List<String> listUnsupportedFeatureNames(MetadataImage image) {
    if (PeerCapabilities.listRelease03BrokerIds(image).isEmpty()) {
      return List.of();
    }
    return Feature.RELEASE_0_4_FEATURES.stream()
        .map(Feature::featureName)
        .filter(name -> image.features().getLevel(name) > 0)
        .toList();
  }

  /** Returns the effect of the unsupported {@code featureNames}, and both remedies. */
  public static String formatRemedy(List<String> featureNames) {
    return "Brokers of Towline 0.3.0 cannot serve the groups of the enabled features %s. Upgrade those brokers, or run 'kafka-features.sh --bootstrap-server HOST:PORT disable --feature %s'"
        .formatted(featureNames, String.join(" --feature ", featureNames));
  }

  private static void requireNoTieredTopic(MetadataImage image, int brokerId)
      throws BrokerStartException {
    for (Topic topic : image.getTopics()) {
      if (TopicConfigs.isTiered(image, topic.name())) {
        throw new BrokerStartException(
            "Broker %d cannot serve the tiered topic %s. Set %s=true, and the other brokers' store. See docs/operations/tiered-storage.md."
                .formatted(
                    brokerId, topic.name(), ConfigValidator.REMOTE_STORAGE_SYSTEM_ENABLE.name()));
      }
    }
  }
}
