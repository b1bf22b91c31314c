package io.towline.metadata.config;

import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys of one resource type. */
public final class ConfigKeys {
  private final SortedMap<String, ConfigKey<?>> keysByName = new TreeMap<>();
  private final ConfigSource overrideSource;

  ConfigKeys(ConfigSource overrideSource) {
    this.overrideSource = overrideSource;
  }

  /** Returns the keys of a resource type, or null if it accepts any key. */
  public static @Nullable ConfigKeys findForType(byte resourceType) {
    return switch (resourceType) {
      case ConfigResource.TOPIC -> TopicConfigs.KEYS;
      case ConfigResource.GROUP -> GroupConfigs.KEYS;
      case ConfigResource.CLIENT_METRICS -> ClientMetricsConfigs.KEYS;
      default -> null;
    };
  }

  /** Returns the keys in order of name. */
  public List<ConfigKey<?>> list() {
    return List.copyOf(keysByName.values());
  }

  /** Returns the known keys among {@code names}, in order of name. */
  List<ConfigKey<?>> select(Set<String> names) {
    var keys = new ArrayList<ConfigKey<?>>();
    for (String name : names) {
      ConfigKey<?> key = find(name);
      if (key != null) {
        keys.add(key);
      }
    }
    keys.sort(Comparator.comparing(ConfigKey::name));
    return keys;
  }

  public @Nullable ConfigKey<?> find(String name) {
    return keysByName.get(name);
  }

  /** Returns the source that descriptions report for a resource's own value. */
  ConfigSource overrideSource() {
    return overrideSource;
  }

  /** Adds a key during class initialization. */
  <T> ConfigKey<T> add(Setting<T> setting, String... synonymNames) {
    return add(ConfigKey.define(setting, synonymNames));
  }

  <T> ConfigKey<T> add(ConfigKey<T> key) {
    keysByName.put(key.name(), key);
    return key;
  }

  /** Throws {@link ApiException} unless every entry has a known key and a valid value. */
  void validateEach(Map<String, String> values) {
    values.forEach((name, text) -> {
      ConfigKey<?> key = find(name);
      if (key == null) {
        throw new ApiException(ErrorCode.INVALID_CONFIG, "Unknown config name: " + name);
      }
      try {
        key.parse(text);
      } catch (IllegalArgumentException e) {
        throw ValueRules.createValueError(name, text, e);
      }
    });
  }
}
