package io.towline.metadata.config;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigProviders;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves config values for one node. The first valid value wins: the resource's own, this node's
 * dynamic value, the cluster default, this node's file, the built-in default. Thread-safe.
 */
public final class EffectiveConfigs {
  private static final Logger LOG = LoggerFactory.getLogger(EffectiveConfigs.class);

  /**
   * What replaces a reference that gives no valid value. The next source's value could delete
   * records that the intended one keeps.
   */
  private static final Map<String, String> SAFE_VALUES =
      Map.of(
          "log.retention.ms", "-1",
          "log.retention.bytes", "-1",
          "log.cleanup.policy", "",
          "log.cleaner.delete.retention.ms", Long.toString(Long.MAX_VALUE),
          "log.cleaner.min.compaction.lag.ms", Long.toString(Long.MAX_VALUE),
          "unclean.leader.election.enable", "false");

  /**
   * Caches that are valid for these dynamic broker values.
   *
   * @param textsByKey the keys' values without an override
   * @param resolvedTexts the values of the candidates that have a config provider reference
   */
  private record InheritedValues(
      Map<String, String> nodeValues,
      Map<String, String> clusterValues,
      Map<ConfigKey<?>, String> textsByKey,
      Map<ConfigEntry.Candidate, String> resolvedTexts) {}

  private final Config config;
  private final ConfigResource nodeResource;
  private volatile @Nullable InheritedValues inheritedValues;

  /**
   * Checks the defaults that {@code config} sets, and throws {@link ConfigException} if invalid.
   */
  public EffectiveConfigs(Config config) {
    this.config = config;
    this.nodeResource = ConfigResource.ofBroker(config.get(NodeSettings.NODE_ID));
    BrokerConfigs.getDefaultSettings().forEach(config::find);
  }

  /** Returns the value of a key that has a default, for the topic {@code topicName}. */
  public <T> T getTopicValue(MetadataView metadata, String topicName, ConfigKey<T> key) {
    return getValue(metadata, metadata.configs().get(ConfigResource.ofTopic(topicName)), key);
  }

  /** Returns the value of a key that has a default, for a resource with {@code overrides}. */
  public <T> T getValue(MetadataView metadata, Map<String, String> overrides, ConfigKey<T> key) {
    if (overrides.containsKey(key.name())) {
      return key.parse(resolveText(metadata, overrides, key));
    }
    return key.parse(
        getInheritedValues(metadata)
            .textsByKey()
            .computeIfAbsent(key, _ -> resolveText(metadata, Map.of(), key)));
  }

  /** Returns the value that this node's file or the built-in default gives {@code key}. */
  public <T> T getStaticValue(ConfigKey<T> key) {
    return getValue(MetadataImage.EMPTY, Map.of(), key);
  }

  /** Returns the entries of a resource with {@code overrides}, in order of name. */
  public List<ConfigEntry> describe(
      MetadataView metadata, ConfigKeys keys, Map<String, String> overrides) {
    return describe(metadata, keys, overrides, Set.of());
  }

  /** Resolves only the keys whose names are in {@code names}, or all if it is empty. */
  public List<ConfigEntry> describe(
      MetadataView metadata, ConfigKeys keys, Map<String, String> overrides, Set<String> names) {
    var entries = new ArrayList<ConfigEntry>();
    for (ConfigKey<?> key : names.isEmpty() ? keys.list() : keys.select(names)) {
      if (!key.isInternal() || overrides.containsKey(key.name())) {
        entries.add(resolve(metadata, overrides, key, keys.overrideSource()));
      }
    }
    return entries;
  }

  /** Returns the entry of one of this node's own keys. */
  public ConfigEntry describeNodeKey(MetadataView metadata, Setting<?> setting) {
    List<ConfigEntry.Candidate> candidates = new ArrayList<>();
    visitNodeValues(
        metadata,
        List.of(new ConfigKey.Synonym(setting.name(), 1)),
        (synonym, candidate) -> candidates.add(candidate));
    addDefault(setting, setting.name(), candidates);
    return candidates.isEmpty()
        ? new ConfigEntry(setting, null, ConfigSource.DEFAULT, candidates)
        : new ConfigEntry(
            setting, candidates.getFirst().value(), candidates.getFirst().source(), candidates);
  }

  /**
   * Returns the value of one of this node's own keys, which must have a default. Unlike {@link
   * #describeNodeKey}, it resolves references.
   */
  public String getNodeText(MetadataView metadata, Setting<?> setting) {
    return resolveReferences(
        metadata,
        describeNodeKey(metadata, setting).candidates().getFirst(),
        text -> setting.parser().apply(text.strip()));
  }

  /** Returns the text of {@code candidate}, or what it refers to if {@code parser} accepts that. */
  private String resolveReferences(
      MetadataView metadata, ConfigEntry.Candidate candidate, Function<String, ?> parser) {
    if (!isDynamic(candidate) || !ConfigProviders.hasReference(candidate.value())) {
      return candidate.value();
    }
    return getInheritedValues(metadata)
        .resolvedTexts()
        .computeIfAbsent(candidate, _ -> readReferences(metadata, candidate, parser));
  }

  private String readReferences(
      MetadataView metadata, ConfigEntry.Candidate candidate, Function<String, ?> parser) {
    try {
      String text =
          NodeOverrides.read(config, metadata).resolveValue(candidate.name(), candidate.value());
      var _ = parser.apply(text);
      return text.strip();
    } catch (ConfigException | IllegalArgumentException e) {
      String safeValue = SAFE_VALUES.get(candidate.name());
      LOG.error(
          "Using {} for {}={}: {}",
          safeValue == null ? "the next source's value" : "'" + safeValue + "'",
          candidate.name(),
          candidate.value(),
          e instanceof ConfigException ? e.getMessage() : "it does not resolve to a valid value");
      return safeValue == null ? candidate.value() : safeValue;
    }
  }

  @SuppressWarnings("ReferenceEquality") // An image shares the maps that did not change.
  private InheritedValues getInheritedValues(MetadataView metadata) {
    Map<String, String> nodeValues = metadata.configs().get(nodeResource);
    Map<String, String> clusterValues = metadata.configs().get(ConfigResource.CLUSTER_DEFAULT);
    InheritedValues current = inheritedValues;
    if (current == null
        || current.nodeValues() != nodeValues
        || current.clusterValues() != clusterValues) {
      current =
          new InheritedValues(
              nodeValues,
              clusterValues,
              Collections.synchronizedMap(new IdentityHashMap<>()),
              new ConcurrentHashMap<>());
      inheritedValues = current;
    }
    return current;
  }

  private String resolveText(
      MetadataView metadata, Map<String, String> overrides, ConfigKey<?> key) {
    return Objects.requireNonNull(
        resolve(metadata, overrides, key, ConfigSource.TOPIC).value(), key.name());
  }

  private ConfigEntry resolve(
      MetadataView metadata,
      Map<String, String> overrides,
      ConfigKey<?> key,
      ConfigSource overrideSource) {
    List<ConfigEntry.Candidate> candidates = new ArrayList<>();
    List<String> values = new ArrayList<>();
    // A stock controller logs broker values unchecked; stock brokers then ignore invalid ones too.
    BiConsumer<ConfigKey.Synonym, ConfigEntry.Candidate> addIfValid =
        (synonym, candidate) -> {
          try {
            String value =
                synonym.convert(
                    resolveReferences(
                        metadata, candidate, text -> key.parse(synonym.convert(text))));
            key.parse(value);
            values.add(value);
            candidates.add(candidate);
          } catch (IllegalArgumentException e) {
            LOG.debug(
                "Ignoring {} from {}: {}", candidate.name(), candidate.source(), e.getMessage());
          }
        };
    visitValues(
        overrides, overrideSource, List.of(new ConfigKey.Synonym(key.name(), 1)), addIfValid);
    visitNodeValues(metadata, key.synonyms(), addIfValid);
    removeStoredStaticKeys(key, candidates, values);
    ConfigSource source =
        candidates.isEmpty() ? ConfigSource.DEFAULT : candidates.getFirst().source();
    if (!key.synonyms().isEmpty()) {
      addDefault(key.setting(), key.synonyms().getFirst().name(), candidates);
    }
    return new ConfigEntry(
        key.setting(),
        values.isEmpty() ? key.setting().defaultText() : values.getFirst(),
        source,
        candidates);
  }

  /**
   * Stock brokers ignore a key such as {@code log.retention.hours} in the metadata, but releases up
   * to 0.2.0 applied it. So that a change from neither deletes records, it can only extend
   * retention.
   */
  private static void removeStoredStaticKeys(
      ConfigKey<?> key, List<ConfigEntry.Candidate> candidates, List<String> values) {
    for (int index = candidates.size() - 1; index >= 0; index--) {
      ConfigEntry.Candidate candidate = candidates.get(index);
      if (!isDynamic(candidate) || !BrokerConfigs.isStaticSynonym(candidate.name())) {
        continue;
      }
      String nextValue =
          index + 1 < values.size()
              ? values.get(index + 1)
              : Objects.requireNonNull(key.setting().defaultText());
      // As an unsigned number, -1 is the longest retention.
      if (!key.equals(TopicConfigs.RETENTION_MS)
          || Long.compareUnsigned(
                  TopicConfigs.RETENTION_MS.parse(values.get(index)),
                  TopicConfigs.RETENTION_MS.parse(nextValue))
              <= 0) {
        candidates.remove(index);
        values.remove(index);
      }
    }
  }

  private static boolean isDynamic(ConfigEntry.Candidate candidate) {
    return candidate.source() == ConfigSource.DYNAMIC_BROKER
        || candidate.source() == ConfigSource.DYNAMIC_CLUSTER_DEFAULT;
  }

  private void visitNodeValues(
      MetadataView metadata,
      List<ConfigKey.Synonym> synonyms,
      BiConsumer<ConfigKey.Synonym, ConfigEntry.Candidate> visitor) {
    visitValues(
        metadata.configs().get(nodeResource), ConfigSource.DYNAMIC_BROKER, synonyms, visitor);
    visitValues(
        metadata.configs().get(ConfigResource.CLUSTER_DEFAULT),
        ConfigSource.DYNAMIC_CLUSTER_DEFAULT,
        synonyms,
        visitor);
    visitValues(config.values(), ConfigSource.STATIC_FILE, synonyms, visitor);
  }

  private static void visitValues(
      Map<String, String> values,
      ConfigSource source,
      List<ConfigKey.Synonym> synonyms,
      BiConsumer<ConfigKey.Synonym, ConfigEntry.Candidate> visitor) {
    for (ConfigKey.Synonym synonym : synonyms) {
      String text = values.get(synonym.name());
      if (text != null) {
        visitor.accept(synonym, new ConfigEntry.Candidate(synonym.name(), text, source));
      }
    }
  }

  private static void addDefault(
      Setting<?> setting, String name, List<ConfigEntry.Candidate> candidates) {
    if (setting.defaultText() != null) {
      candidates.add(new ConfigEntry.Candidate(name, setting.defaultText(), ConfigSource.DEFAULT));
    }
  }
}
