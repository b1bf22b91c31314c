package io.towline.server.setup;

import io.towline.broker.admin.AdminSettings;
import io.towline.broker.lifecycle.LifecycleSettings;
import io.towline.broker.manager.ReplicaSettings;
import io.towline.broker.quota.QuotaSettings;
import io.towline.broker.tiered.TieredSettings;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigProviders;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginSettings;
import io.towline.controller.admin.TokenSettings;
import io.towline.controller.balance.BalanceSettings;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.controller.engine.EngineSettings;
import io.towline.controller.partition.PartitionSettings;
import io.towline.controller.topic.TopicSettings;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.coordinator.transaction.TransactionSettings;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.GroupConfigs;
import io.towline.network.NetworkSettings;
import io.towline.network.sasl.KerberosSettings;
import io.towline.network.sasl.OAuthSettings;
import io.towline.network.sasl.SaslSettings;
import io.towline.network.tls.TlsSettings;
import io.towline.network.transport.SecurityPlugins;
import io.towline.node.follower.SnapshotSettings;
import io.towline.node.relay.RelaySettings;
import io.towline.node.security.SecuritySettings;
import io.towline.raft.QuorumSettings;
import io.towline.server.http.HttpSettings;
import io.towline.server.metrics.MetricSettings;
import io.towline.storage.StorageSettings;
import io.towline.storage.remote.RemoteStoreSettings;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every key that Towline reads, and the check of a properties file against them. */
public final class SettingCatalog {
  private static final String OWN_PREFIX = "towline";

  /** The classes that declare settings, by section of the reference. */
  private static final List<Map.Entry<String, List<Class<?>>>> DECLARATIONS =
      List.of(
          Map.entry(
              "Node",
              List.of(
                  NodeSettings.class,
                  ConfigProviders.class,
                  HttpSettings.class,
                  MetricSettings.class)),
          Map.entry("Plug-ins", List.of(PluginSettings.class)),
          Map.entry("Network", List.of(NetworkSettings.class)),
          Map.entry(
              "Security",
              List.of(
                  SecuritySettings.class,
                  TlsSettings.class,
                  SaslSettings.class,
                  OAuthSettings.class,
                  KerberosSettings.class)),
          Map.entry(
              "Quorum", List.of(QuorumSettings.class, SnapshotSettings.class, RelaySettings.class)),
          Map.entry(
              "Controller",
              List.of(
                  EngineSettings.class,
                  ClusterSettings.class,
                  TopicSettings.class,
                  PartitionSettings.class,
                  BalanceSettings.class,
                  TokenSettings.class,
                  ConfigValidator.class)),
          Map.entry(
              "Broker",
              List.of(
                  LifecycleSettings.class,
                  AdminSettings.class,
                  ReplicaSettings.class,
                  StorageSettings.class,
                  GroupSettings.class,
                  TransactionSettings.class,
                  ShareSettings.class,
                  QuotaSettings.class)),
          Map.entry("Tiered storage", List.of(RemoteStoreSettings.class, TieredSettings.class)));

  /**
   * Stock keys that change what is allowed or stored. Ignoring one would make behavior depend on
   * which node answers.
   */
  private static final Map<String, String> UNSUPPORTED_KEYS =
      Map.of(
          "zookeeper.connect", "ZooKeeper",
          "zookeeper.metadata.migration.enable", "migration from ZooKeeper",
          "unstable.feature.versions.enable", "unstable feature levels");

  /** Keys of earlier versions, which a file may still set. */
  private static final Set<String> REMOVED_KEYS =
      Set.of("towline.quorum.commit.scheduling", "towline.quorum.fan.out.slice.ms");

  private static final Pattern LISTENER_PREFIX =
      Pattern.compile("^listener\\.name\\.[^.]+\\.((plain|scram-sha-\\d+|oauthbearer|gssapi)\\.)?");

  private SettingCatalog() {}

  /** Returns the settings by section, in declaration order. */
  public static Map<String, List<Setting<?>>> getSections() {
    var sections = new LinkedHashMap<String, List<Setting<?>>>();
    DECLARATIONS.forEach(section ->
        sections.put(
            section.getKey(),
            section.getValue().stream().flatMap(SettingCatalog::readSettings).toList()));
    sections.put("Topic defaults", List.copyOf(BrokerConfigs.getDefaultSettings()));
    sections.put("Group defaults", BrokerConfigs.getGroupDefaultSettings());
    sections.put("Group limits", List.copyOf(GroupConfigs.getLimitSettings()));
    return sections;
  }

  public static List<Setting<?>> getSettings() {
    return getSections().values().stream().flatMap(List::stream).toList();
  }

  /**
   * Parses every value, and returns the keys that have no meaning in Towline.
   *
   * @throws ConfigException for a bad value, an unsupported stock key or an unknown {@code
   *     towline.} key
   */
  public static List<String> validate(Config config) {
    SecurityPlugins.checkBuiltInOnly(config);
    var knownKeys = new TreeSet<String>();
    for (Setting<?> setting : getSettings()) {
      knownKeys.add(setting.name());
      // A listener checks the SASL keys that it uses. Elsewhere they may name any mechanism.
      if (config.isSet(setting) && !setting.name().startsWith("sasl.")) {
        var _ = config.find(setting);
      }
    }
    var ignoredKeys = new ArrayList<String>();
    new TreeMap<>(config.values())
        .forEach((key, value) -> {
          if (knownKeys.contains(LISTENER_PREFIX.matcher(key).replaceFirst(""))
              || (ConfigValidator.supportsTieredTopics(config)
                  && key.startsWith(config.get(RemoteStoreSettings.CONFIG_PREFIX)))
              || key.startsWith(
                  config.get(TieredSettings.METADATA_MANAGER_PREFIX) + "remote.log.metadata.topic.")
              || key.startsWith(ConfigProviders.PROVIDERS.name() + ".")) {
            return;
          }
          if (REMOVED_KEYS.contains(key)) {
            ignoredKeys.add(key);
            return;
          }
          if (UNSUPPORTED_KEYS.containsKey(key)
              && !value.isEmpty()
              && !value.equalsIgnoreCase("false")) {
            throw new ConfigException(
                "%s: %s=%s: Towline does not support %s"
                    .formatted(config.source(), key, value, UNSUPPORTED_KEYS.get(key)));
          }
          String similarKey =
              knownKeys.stream()
                  .max(Comparator.comparingDouble(known -> computeSimilarity(key, known)))
                  .orElseThrow();
          if (key.toLowerCase(Locale.ROOT).startsWith(OWN_PREFIX)
              || (similarKey.startsWith(OWN_PREFIX) && computeSimilarity(key, similarKey) > 0.8)) {
            throw new ConfigException(
                "%s: %s=%s: unknown key. Did you mean %s?"
                    .formatted(config.source(), key, value, similarKey));
          }
          ignoredKeys.add(key);
        });
    return ignoredKeys;
  }

  /** Returns the share of adjacent character pairs that both keys have, from 0 to 1. */
  private static double computeSimilarity(String key, String knownKey) {
    String text = key.toLowerCase(Locale.ROOT);
    long sharedCount =
        IntStream.range(1, text.length())
            .filter(index -> knownKey.contains(text.substring(index - 1, index + 1)))
            .count();
    return (double) sharedCount / Math.max(text.length(), knownKey.length());
  }

  private static Stream<Setting<?>> readSettings(Class<?> declaringClass) {
    return Arrays.stream(declaringClass.getFields())
        .filter(
            field -> field.getType() == Setting.class && Modifier.isStatic(field.getModifiers()))
        .map(SettingCatalog::readSetting);
  }

  private static Setting<?> readSetting(Field field) {
    try {
      return (Setting<?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read " + field, e);
    }
  }
}
