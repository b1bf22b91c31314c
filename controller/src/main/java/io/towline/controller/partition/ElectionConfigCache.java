package io.towline.controller.partition;

import io.towline.metadata.Configs;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import org.jspecify.annotations.Nullable;

/**
 * The topic configs that each partition change reads, until any config changes. Resolving one costs
 * several cache misses, and the changes of a returning zone alternate between hundreds of topics.
 */
final class ElectionConfigCache {
  private static final int CAPACITY = 1 << 14;

  /** The values for {@code topicName} in {@code generation}. */
  record Values(String topicName, long generation, int minIsr, boolean allowsUncleanElection) {}

  private final EffectiveConfigs effectiveConfigs;
  private final @Nullable Values[] valuesBySlot = new Values[CAPACITY];
  private @Nullable Configs configs;
  private long generation;

  ElectionConfigCache(EffectiveConfigs effectiveConfigs) {
    this.effectiveConfigs = effectiveConfigs;
  }

  @SuppressWarnings("ReferenceEquality") // Configs.equals would compare the configs of every topic.
  Values getValues(MetadataView image, Topic topic) {
    if (image.configs() != configs) {
      configs = image.configs();
      generation++;
    }
    int index = topic.slot() & (CAPACITY - 1);
    Values values = valuesBySlot[index];
    if (values == null
        || values.generation() != generation
        || !values.topicName().equals(topic.name())) {
      values =
          new Values(
              topic.name(),
              generation,
              effectiveConfigs.getTopicValue(image, topic.name(), TopicConfigs.MIN_INSYNC_REPLICAS),
              effectiveConfigs.getTopicValue(
                  image, topic.name(), TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE));
      valuesBySlot[index] = values;
    }
    return values;
  }
}
