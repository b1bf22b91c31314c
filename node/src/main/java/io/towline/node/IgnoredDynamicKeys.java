package io.towline.node;

import io.towline.config.ConfigProviders;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the dynamic broker keys that are stored for stock brokers and have no effect on this node.
 */
public final class IgnoredDynamicKeys implements MetadataListener {
  private static final Logger LOG = LoggerFactory.getLogger(IgnoredDynamicKeys.class);

  /** What takes effect besides the topic defaults and the keys of {@link NetworkReconfigurer}. */
  private static final Set<String> APPLIED_KEYS =
      Set.of(
          BrokerConfigs.CORDONED_LOG_DIRS,
          BrokerConfigs.FIXED_REPLICATION_TOPICS,
          BrokerConfigs.EXPANDABLE_TOPIC_IDS,
          BrokerConfigs.RETENTION_PAUSED,
          BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE,
          "follower.replication.throttled.rate",
          "leader.replication.throttled.rate",
          "producer.id.expiration.ms",
          "replica.alter.log.dirs.io.max.bytes.per.second");

  /** The keys that tune stock's renewal of a login, which decide no access. */
  private static final Pattern UNUSED_LOGIN_KEY =
      Pattern.compile("sasl\\.(kerberos\\.(kinit|min|ticket)|login\\.refresh)\\..+");

  private final int nodeId;
  private List<Map<String, String>> examinedOverrides = List.of();

  public IgnoredDynamicKeys(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the ignored keys of the cluster default and of this node, in order. */
  public List<String> listKeys(MetadataImage image) {
    return getOverrides(image).stream()
        .flatMap(overrides -> overrides.keySet().stream())
        .filter(key -> !isApplied(key))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    List<Map<String, String>> overrides = getOverrides(update.image());
    if (update.isCaughtUp() && !overrides.equals(examinedOverrides)) {
      examinedOverrides = overrides;
      List<String> keys = listKeys(update.image());
      if (!keys.isEmpty()) {
        LOG.warn(
            "These dynamic broker keys have no effect in Towline: {}", String.join(", ", keys));
      }
    }
  }

  private List<Map<String, String>> getOverrides(MetadataImage image) {
    return List.of(
        image.configs().get(ConfigResource.CLUSTER_DEFAULT),
        image.configs().get(ConfigResource.ofBroker(nodeId)));
  }

  /** Returns whether {@code key} configures listeners, and Towline reads it only from the file. */
  public static boolean isStaticListenerKey(String key) {
    return BrokerConfigs.isPerBroker(key)
        && !key.equals(BrokerConfigs.CORDONED_LOG_DIRS)
        && !UNUSED_LOGIN_KEY.matcher(BrokerConfigs.removeListenerPrefix(key)).matches()
        && !NetworkReconfigurer.isDynamic(key);
  }

  /** Returns whether the dynamic broker key {@code key} has an effect on a Towline node. */
  public static boolean isApplied(String key) {
    return APPLIED_KEYS.contains(key)
        || ConfigProviders.isProviderKey(key)
        || NetworkReconfigurer.isDynamic(key)
        || BrokerConfigs.getDefaultSettings().stream()
            .anyMatch(setting -> setting.name().equals(key) && !BrokerConfigs.isStaticSynonym(key));
  }
}
