package io.towline.plugins.authentication;

import io.towline.config.Config;
import io.towline.config.ConfigProviders;
import io.towline.config.NodeSettings;
import io.towline.plugins.PluginClasses;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.network.ListenerName;
import org.jspecify.annotations.Nullable;

/**
 * The keys that stock gives the plug-ins of a listener: its security keys parsed, and the others as
 * text.
 */
final class SecurityProperties {
  private SecurityProperties() {}

  /**
   * Call it on a plug-in's thread, since it loads classes. {@code listenerName} is null for a
   * client.
   */
  static Map<String, Object> parseProperties(Config config, @Nullable String listenerName) {
    Map<String, Object> text = PluginClasses.copyProperties(config);
    // The references are resolved already, and the providers must not start again.
    text.keySet().removeIf(ConfigProviders::isProviderKey);
    if (listenerName == null) {
      text.putAll(
          new AbstractConfig(
                  new ConfigDef().withClientSaslSupport().withClientSslSupport(), text, false)
              .values());
      return text;
    }
    String prefix = ListenerName.normalised(listenerName).configPrefix();
    Map<String, Object> parsed =
        new HashMap<>(
            new AbstractConfig(BrokerSecurityConfigs.CONFIG_DEF, text, false)
                .valuesWithPrefixOverride(prefix));
    text.forEach((key, value) -> {
      // A key with only a mechanism's prefix has no effect on stock.
      if (!parsed.containsKey(key)
          && !parsed.containsKey(key.substring(key.indexOf('.') + 1))
          && !(key.startsWith(prefix) && parsed.containsKey(key.substring(prefix.length())))) {
        parsed.put(key, value);
      }
    });
    parsed.put(NodeSettings.NODE_ID.name(), config.find(NodeSettings.NODE_ID).orElse(-1));
    parsed.put("broker.id", parsed.get(NodeSettings.NODE_ID.name()));
    return parsed;
  }
}
