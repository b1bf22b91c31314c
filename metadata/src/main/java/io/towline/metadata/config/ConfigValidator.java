package io.towline.metadata.config;

import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.MetadataView;
import io.towline.protocol.ApiException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks the whole set of overrides that a resource would have. Brokers apply whatever is logged,
 * so this is the only check. Every method throws {@link ApiException}. Thread-safe.
 */
public final class ConfigValidator {
  public static final Setting<Boolean> REMOTE_STORAGE_SYSTEM_ENABLE =
      Setting.defineBoolean(
          "remote.log.storage.system.enable",
          false,
          "Whether a controller accepts tiered topics, and a broker serves them.");

  private static final long NO_LIMIT = -1;
  private static final long SAME_AS_TOTAL = -2;

  private final Config config;
  private final EffectiveConfigs defaults;
  private final boolean isRemoteStorageAllowed;

  public ConfigValidator(Config config) {
    this.config = config;
    this.defaults = new EffectiveConfigs(config);
    this.isRemoteStorageAllowed = config.get(REMOTE_STORAGE_SYSTEM_ENABLE);
    GroupConfigs.getLimitSettings().forEach(config::get);
  }

  /**
   * Whether a Towline broker with {@code config} serves tiered topics, and a controller expects
   * that.
   */
  public static boolean supportsTieredTopics(Config config) {
    return config.get(REMOTE_STORAGE_SYSTEM_ENABLE)
        && config.get(NodeSettings.UNSTABLE_API_VERSIONS_ENABLE);
  }

  public boolean supportsTieredTopics() {
    return supportsTieredTopics(config);
  }

  /** Checks the change of a topic's overrides; {@code previous} is empty for a new topic. */
  public void validateTopic(
      MetadataView metadata, Map<String, String> previous, Map<String, String> values) {
    TopicConfigs.KEYS.validateEach(values);
    selectChanges(previous, values)
        .forEach((name, text) -> ReleaseRules.validateTopicValue(metadata, name, text));
    var topic = new TopicValues(defaults, metadata, values);
    requireValidConfig(
        topic.get(TopicConfigs.MIN_COMPACTION_LAG_MS)
            <= topic.get(TopicConfigs.MAX_COMPACTION_LAG_MS),
        "min.compaction.lag.ms must not exceed max.compaction.lag.ms.");
    if (topic.get(TopicConfigs.REMOTE_STORAGE_ENABLE)) {
      requireValidConfig(
          isRemoteStorageAllowed,
          "remote.storage.enable=true needs remote.log.storage.system.enable=true on the controllers.");
      requireValidConfig(
          !topic.get(TopicConfigs.CLEANUP_POLICY).contains("compact"),
          "remote.storage.enable=true cannot be combined with compaction.");
      validateLocalRetention(
          topic,
          TopicConfigs.RETENTION_BYTES,
          TopicConfigs.LOCAL_RETENTION_BYTES,
          TopicConfigs.REMOTE_COPY_LAG_BYTES);
      validateLocalRetention(
          topic,
          TopicConfigs.RETENTION_MS,
          TopicConfigs.LOCAL_RETENTION_MS,
          TopicConfigs.REMOTE_COPY_LAG_MS);
    } else {
      requireValidConfig(
          !defaults.getValue(metadata, previous, TopicConfigs.REMOTE_STORAGE_ENABLE)
              || topic.get(TopicConfigs.REMOTE_LOG_DELETE_ON_DISABLE),
          "Turning remote.storage.enable off needs remote.log.delete.on.disable=true. To keep the remote data, set remote.log.copy.disable=true instead.");
    }
  }

  public void validateGroup(Map<String, String> values) {
    GroupConfigs.validate(values, config, defaults);
  }

  /** Also checks that the cluster's releases have the keys that change. */
  public void validateGroup(
      MetadataView metadata, Map<String, String> previous, Map<String, String> values) {
    validateGroup(values);
    selectChanges(previous, values)
        .keySet()
        .forEach(name -> ReleaseRules.validateGroupKey(metadata, name));
  }

  public void validateClientMetrics(
      MetadataView metadata, Map<String, String> previous, Map<String, String> values) {
    ClientMetricsConfigs.validate(values);
    selectChanges(previous, values)
        .forEach((name, text) -> ReleaseRules.validateClientMetricsValue(metadata, name, text));
  }

  /** A value that an older release has stored must not block the change of another key. */
  private static Map<String, String> selectChanges(
      Map<String, String> previous, Map<String, String> values) {
    var changes = new TreeMap<>(values);
    previous.forEach(changes::remove);
    return changes;
  }

  private static void validateLocalRetention(
      TopicValues topic,
      ConfigKey<Long> totalKey,
      ConfigKey<Long> localKey,
      ConfigKey<Long> lagKey) {
    long total = topic.get(totalKey);
    long local = topic.get(localKey) == SAME_AS_TOTAL ? total : topic.get(localKey);
    requireValidConfig(
        total < 0 || (local != NO_LIMIT && local <= total),
        "%s=%d must not exceed %s=%d.".formatted(localKey.name(), local, totalKey.name(), total));
    requireValidConfig(
        local < 0 || topic.get(lagKey) <= local,
        "%s must not exceed the local retention of %d.".formatted(lagKey.name(), local));
    requireValidConfig(
        local == total || !topic.get(TopicConfigs.REMOTE_LOG_COPY_DISABLE),
        "With remote.log.copy.disable=true, %s must equal %s."
            .formatted(localKey.name(), totalKey.name()));
  }

  private record TopicValues(
      EffectiveConfigs defaults, MetadataView metadata, Map<String, String> overrides) {
    <T> T get(ConfigKey<T> key) {
      return defaults.getValue(metadata, overrides, key);
    }
  }
}
