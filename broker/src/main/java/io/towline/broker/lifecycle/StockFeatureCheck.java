package io.towline.broker.lifecycle;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.node.PeerCapabilities;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a Towline broker out of a cluster in which it would stop what stock brokers serve. It runs
 * before the registration, because controllers assign replicas even to a broker that stays fenced.
 */
public final class StockFeatureCheck {
  private static final int MAX_NAMED_COUNT = 20;

  private StockFeatureCheck() {}

  /**
   * Throws unless the broker of {@code config} may run Towline. A registered Towline broker may
   * always restart, because it can hold the only copy of a partition.
   */
  public static void requireAdmission(MetadataImage image, Config config)
      throws BrokerStartException {
    int brokerId = config.get(NodeSettings.NODE_ID);
    List<Integer> stockIds = PeerCapabilities.listStockBrokerIds(image);
    if (stockIds.isEmpty() || (image.getBroker(brokerId) != null && !stockIds.contains(brokerId))) {
      return;
    }
    List<String> uses = listTopicUses(image, ConfigValidator.supportsTieredTopics(config));
    if (!uses.isEmpty()) {
      throw new BrokerStartException(
          ("Broker %d cannot run Towline, because the cluster uses features that Towline brokers lack: %s%s."
                  + " Delete those, or keep stock Kafka on all brokers. See docs/operations/swap.md.")
              .formatted(
                  brokerId,
                  String.join(", ", uses.subList(0, Math.min(uses.size(), MAX_NAMED_COUNT))),
                  uses.size() > MAX_NAMED_COUNT
                      ? " and %d more".formatted(uses.size() - MAX_NAMED_COUNT)
                      : ""));
    }
    // This broker would refuse the groups that the stock coordinators serve.
    List<String> featureNames = listUnsupportedFeatureNames(image);
    if (!featureNames.isEmpty()) {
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

  private static List<String> listTopicUses(MetadataImage image, boolean supportsTieredTopics) {
    var uses = new ArrayList<String>();
    for (Topic topic : image.getTopics()) {
      if (!supportsTieredTopics && TopicConfigs.isTiered(image, topic.name())) {
        uses.add("the tiered topic " + topic.name());
      }
    }
    return uses;
  }
}
