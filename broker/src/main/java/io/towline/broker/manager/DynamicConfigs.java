package io.towline.broker.manager;

import io.towline.broker.partition.TopicPolicy;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.EffectiveConfigs;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the settings that can change while the broker runs. */
public final class DynamicConfigs {
  private static final Logger LOG = LoggerFactory.getLogger(DynamicConfigs.class);

  private final Config config;
  private final EffectiveConfigs configs;

  public DynamicConfigs(Config config) {
    this.config = config;
    configs = new EffectiveConfigs(config);
  }

  TopicPolicy resolvePolicy(MetadataImage image, Map<String, String> overrides) {
    return TopicPolicy.resolve(configs, image, overrides, config.get(NodeSettings.NODE_ID));
  }

  /** Returns the dynamic value of a broker key, or the file's if that is absent or invalid. */
  public <T> T get(MetadataImage image, Setting<T> setting) {
    try {
      return setting.parser().apply(configs.getNodeText(image, setting).strip());
    } catch (IllegalArgumentException e) {
      LOG.warn("Ignoring the dynamic value of {}: {}", setting.name(), e.getMessage());
      return config.get(setting);
    }
  }
}
