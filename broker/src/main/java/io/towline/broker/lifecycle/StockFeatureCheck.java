package io.towline.broker.lifecycle;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.network.Client;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a Towline broker out of a cluster that uses or enables what only stock brokers serve. It
 * runs before the registration, because controllers assign replicas even to a broker that stays
 * fenced.
 */
public final class StockFeatureCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StockFeatureCheck.class);

  private static final int TIMEOUT_MS = 5_000;
  private static final int MAX_NAMED_COUNT = 20;
  private static final List<String> GROUP_TYPES = List.of("share", "streams");

  private StockFeatureCheck() {}

  /**
   * Throws unless the broker of {@code config} may run Towline, and blocks while it asks the stock
   * brokers for their groups. A registered Towline broker may always restart, because it can hold
   * the only copy of a partition.
   *
   * @return the unfenced stock brokers that did not list their groups
   */
  public static List<Integer> requireAdmission(MetadataImage image, Config config, Network network)
      throws BrokerStartException {
    int brokerId = config.get(NodeSettings.NODE_ID);
    boolean servesAllGroups = config.get(NodeSettings.UNSTABLE_API_VERSIONS_ENABLE);
    List<Integer> stockIds = PeerCapabilities.listStockBrokerIds(image);
    if (stockIds.isEmpty() || (image.getBroker(brokerId) != null && !stockIds.contains(brokerId))) {
      return List.of();
    }
    List<String> uses =
        listTopicUses(image, ConfigValidator.supportsTieredTopics(config), servesAllGroups);
    var silentIds = new ArrayList<Integer>();
    requestGroups(image, stockIds, network)
        .forEach((id, future) -> {
          ListGroupsResponse response = future.exceptionally(_ -> null).join();
          if (response == null || response.errorCode() != ErrorCode.NONE.code()) {
            silentIds.add(id);
            return;
          }
          for (ListGroupsResponse.Group group : response.groups()) {
            String type = group.groupType().toLowerCase(Locale.ROOT);
            if (GROUP_TYPES.contains(type) && !servesAllGroups) {
              uses.add("the %s group '%s'".formatted(type, group.groupId()));
            }
          }
        });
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
    // While a feature is enabled, stock brokers accept its groups at any time, and wait without an
    // error for the coordinators on Towline brokers. The last stock broker leaves no such peer.
    List<String> featureNames = servesAllGroups ? List.of() : listEnabledFeatureNames(image);
    if (!featureNames.isEmpty() && !stockIds.equals(List.of(brokerId))) {
      throw new BrokerStartException(
          "Broker %d cannot run Towline beside stock brokers. %s. Or keep stock Kafka on all brokers. See docs/operations/swap.md."
              .formatted(brokerId, formatRemedy(featureNames)));
    }
    if (!silentIds.isEmpty() && !silentIds.equals(List.of(brokerId))) {
      LOG.warn("Cannot check the stock brokers {} for share and streams groups", silentIds);
    }
    return silentIds;
  }

  /** Returns the names of the enabled features that only stock brokers serve. */
  public static List<String> listEnabledFeatureNames(MetadataImage image) {
    return Feature.STOCK_BROKER_FEATURES.stream()
        .filter(feature -> image.features().getLevel(feature.featureName()) > 0)
        .map(Feature::featureName)
        .toList();
  }

  /** Returns the effect of the enabled {@code featureNames}, and the command that disables them. */
  public static String formatRemedy(List<String> featureNames) {
    return "Towline brokers cannot serve the groups of the enabled features %s. Run 'kafka-features.sh --bootstrap-server HOST:PORT disable --feature %s'"
        .formatted(featureNames, String.join(" --feature ", featureNames));
  }

  private static List<String> listTopicUses(
      MetadataImage image, boolean supportsTieredTopics, boolean servesAllGroups) {
    var uses = new ArrayList<String>();
    if (!servesAllGroups && image.getTopic(TopicNames.SHARE_GROUP_STATE) != null) {
      uses.add("the share groups' topic " + TopicNames.SHARE_GROUP_STATE);
    }
    for (Topic topic : image.getTopics()) {
      if (!supportsTieredTopics && TopicConfigs.isTiered(image, topic.name())) {
        uses.add("the tiered topic " + topic.name());
      }
    }
    return uses;
  }

  private static Map<Integer, CompletableFuture<ListGroupsResponse>> requestGroups(
      MetadataImage image, List<Integer> brokerIds, Network network) {
    Client client = network.createClient(NodeSettings.Role.BROKER, "towline-feature-check");
    String listenerName = network.listeners().getOutboundName(NodeSettings.Role.BROKER);
    var responses = new TreeMap<Integer, CompletableFuture<ListGroupsResponse>>();
    for (int id : brokerIds) {
      Broker broker = requireNonNull(image.getBroker(id));
      RegisteredEndpoint endpoint = broker.getEndpoint(listenerName);
      if (endpoint != null && !broker.isFenced()) {
        RequestSender sender = client.createSender(endpoint.host(), endpoint.port());
        responses.put(
            id,
            sender
                .send(new ListGroupsRequest(List.of(), GROUP_TYPES), TIMEOUT_MS)
                .whenComplete((_, _) -> sender.close()));
      }
    }
    return responses;
  }
}
