package io.towline.metadata.config;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigProviders;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.protocol.ApiException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The dynamic broker values of one node, whose config provider references it resolves. The
 * providers are those of its file and those that the dynamic values declare. Thread-safe.
 */
public final class NodeOverrides {
  private static final Logger LOG = LoggerFactory.getLogger(NodeOverrides.class);

  /** Stock's system property that lists the provider classes that dynamic values may declare. */
  private static final String ALLOWED_CLASSES_PROPERTY =
      "org.apache.kafka.automatic.config.providers";

  private final Config file;
  private final Map<String, String> values;

  public NodeOverrides(
      Config file, Map<String, String> clusterValues, Map<String, String> nodeValues) {
    this.file = file;
    values = new TreeMap<>(clusterValues);
    values.keySet().removeIf(BrokerConfigs::isPerBroker);
    values.putAll(nodeValues);
  }

  /** Returns the overrides of the node whose properties are {@code file}. */
  public static NodeOverrides read(Config file, MetadataView metadata) {
    return new NodeOverrides(
        file,
        metadata.configs().get(ConfigResource.CLUSTER_DEFAULT),
        metadata.configs().get(ConfigResource.ofBroker(file.get(NodeSettings.NODE_ID))));
  }

  /** Returns the keys whose values have a reference, in order. */
  public List<String> listReferencingKeys() {
    return values.entrySet().stream()
        .filter(entry -> ConfigProviders.hasReference(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the file's settings with the resolved overrides of the selected keys. It may read
   * files. A reference that cannot be resolved is logged and stays text, which its consumer then
   * refuses.
   */
  public Config resolveConfig(Predicate<String> isSelected) {
    return resolveConfig(isSelected, _ -> {});
  }

  /** Also passes the failure of each unresolved reference to {@code failureListener}. */
  public Config resolveConfig(
      Predicate<String> isSelected, Consumer<ConfigException> failureListener) {
    var resolved = new HashMap<>(values);
    resolved.keySet().removeIf(isSelected.negate());
    if (resolved.values().stream().anyMatch(ConfigProviders::hasReference)) {
      try (var resolver = ConfigProviders.createDynamicResolver(mergeProviders(), resolved)) {
        resolved.replaceAll((key, text) -> {
          try {
            return resolver.resolveValue(key);
          } catch (ConfigException e) {
            LOG.error("A reference is unresolved: {}", e.getMessage());
            failureListener.accept(e);
            return text;
          }
        });
      }
    }
    return file.withOverrides(resolved);
  }

  /**
   * Returns why the references of {@code key} give no valid value on this node. The message omits
   * the resolved text, which may be a secret.
   */
  public Optional<String> findReferenceError(MetadataView metadata, String key) {
    try {
      BrokerConfigs.validateResolvedValue(
          metadata, key, resolveValue(key, requireNonNull(values.get(key))));
      return Optional.empty();
    } catch (ConfigException e) {
      return Optional.of("%.1000s".formatted(e.getMessage()));
    } catch (ApiException _) {
      return Optional.of(
          "%.200s=%.200s does not resolve to a valid value. Check it and config.providers."
              .formatted(key, values.get(key)));
    }
  }

  /** Resolves {@code text}, a dynamic value of {@code key}, or throws {@link ConfigException}. */
  String resolveValue(String key, String text) {
    return ConfigProviders.hasReference(text)
        ? ConfigProviders.resolveDynamicValue(mergeProviders(), key, text)
        : text;
  }

  /** The file's keys take precedence, so that no dynamic value lifts a provider's restrictions. */
  private Config mergeProviders() {
    var declared = new HashMap<>(values);
    // Matching a client's pattern might never end, and that client could as well omit it.
    declared.keySet().removeIf(key -> key.endsWith(".param.allowlist.pattern"));
    var dynamic = new Config("the dynamic config", declared);
    var names = new LinkedHashSet<>(file.get(ConfigProviders.PROVIDERS));
    Config merged = dynamic.withOverrides(file.values());
    String allowedClasses = System.getProperty(ALLOWED_CLASSES_PROPERTY);
    for (String name : dynamic.get(ConfigProviders.PROVIDERS)) {
      String classKey = "%s.%s.class".formatted(ConfigProviders.PROVIDERS.name(), name);
      if (allowedClasses == null
          || Setting.parseList(allowedClasses)
              .contains(merged.values().getOrDefault(classKey, ""))) {
        names.add(name);
      }
    }
    return merged.withOverrides(Map.of(ConfigProviders.PROVIDERS.name(), String.join(",", names)));
  }
}
